#include "control/catalog/cluster_progress.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "control/membership/data_nodes.h"

namespace slotkv::control {

using protocol::CatalogVersion;
using protocol::SlotMap;

void ClusterProgress::RecordProgress(Member sender, NodeProgress progress) {
  Report& report = reports_[sender.node];
  if (sender.incarnation >= report.incarnation) report = {sender.incarnation, std::move(progress)};
}

const NodeProgress& ClusterProgress::GetProgress(Member member) const {
  static const NodeProgress kNoProgress;
  const auto entry = reports_.find(member.node);
  return entry != reports_.end() && entry->second.incarnation == member.incarnation
             ? entry->second.progress
             : kNoProgress;
}

bool ClusterProgress::IsStoredByMajority(const SlotMap& map, CatalogVersion version) const {
  const DataNodes data_nodes(map);
  size_t voter_count = 0;
  size_t holder_count = 0;
  for (const auto& [node, info] : map.nodes) {
    if (!data_nodes.HasVoter(node)) continue;
    ++voter_count;
    if (GetProgress({node, info.incarnation}).stored_version >= version) ++holder_count;
  }
  return 2 * holder_count > voter_count;
}

bool ClusterProgress::IsStoredRedundantly(const SlotMap& map, CatalogVersion version) const {
  return std::ranges::count_if(map.nodes, [&](const auto& entry) {
           return GetProgress(map.GetCurrentMember(entry.first)).stored_version >= version;
         }) >= 2;
}

bool ClusterProgress::IsInstalledOnLiveNodes(const SlotMap& map, CatalogVersion version) const {
  return std::ranges::all_of(map.nodes, [&](const auto& entry) {
    const Member member = map.GetCurrentMember(entry.first);
    return !map.IsLiveOrStopping(member) || GetProgress(member).installed_version >= version;
  });
}

bool ClusterProgress::HaveAllNodesPromised(const SlotMap& map, protocol::CatalogStamp stamp) const {
  return std::ranges::all_of(map.nodes, [&](const auto& entry) {
    return entry.second.state == protocol::NodeState::kDown ||
           GetProgress(map.GetCurrentMember(entry.first)).promised_stamp == stamp;
  });
}

std::optional<protocol::CatalogCommand> ClusterProgress::FindCompletion(
    const SlotMap& map, protocol::SlotTaskId task_id) const {
  protocol::TaskProgress total;
  for (const auto& [node, report] : reports_) {
    for (const protocol::TaskProgress& progress : report.progress.tasks) {
      if (progress.task_id == task_id) total.Merge(progress);
    }
  }
  // A follower answers reads, so it must know of a drop before it receives the deletes.
  const auto lacks_catalog = [&](Member voter) {
    return GetProgress(voter).installed_version < task_id.barrier_version &&
           !SLOTKV_PLANTED_BUG("barrier_skips_followers");
  };
  for (const auto& [first, last, assignment] : map.ranges) {
    const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
    if (std::ranges::any_of(configuration.voters, lacks_catalog)) return std::nullopt;
    // A slot without a configuration has no entry, and its first leader has a later map.
    for (size_t slot = first; slot <= last && configuration.epoch != 0; ++slot) {
      if (!total.HasSlot(slot)) return std::nullopt;
    }
  }
  if (task_id.table_id == 0) return protocol::CompleteBarrier{task_id.barrier_version};
  return protocol::CompleteDrop{task_id.table_id, total.deleted_row_count};
}

}  // namespace slotkv::control
