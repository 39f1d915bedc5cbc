#include "server/stored_epochs.h"

#include <fmt/core.h>

#include "storage/format/layout_file.h"

namespace slotkv::server {

absl::Status CheckStoredEpochs(const protocol::SlotMap& map, NodeId node, size_t partition_index,
                               std::span<const storage::SlotEpoch> logs) {
  size_t match_count = 0;
  size_t conflict_count = 0;
  for (const auto [slot, epoch] : logs) {
    const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
    // Such a process made the first entry of the epoch durable, and has accepted no later epoch.
    const bool is_settled_voter = map.FindNode(node) != nullptr &&
                                  assignment.active.HasVoter(map.GetCurrentMember(node)) &&
                                  !assignment.pending && assignment.recovery_sources.empty();
    if (epoch > map.version || (is_settled_voter && epoch != assignment.active.epoch)) {
      ++conflict_count;
    } else {
      ++match_count;
    }
  }
  // A foreign file differs as a whole. Replication repairs single slots, as after a lost write.
  if (conflict_count <= match_count) return absl::OkStatus();
  return storage::MakeDirectoryError(fmt::format(
      "{} and the stored slot map come from different data directories or times: {} of its {} "
      "slots have an epoch that contradicts map version {}",
      storage::GetPartitionFileName(partition_index), conflict_count, logs.size(), map.version));
}

}  // namespace slotkv::server
