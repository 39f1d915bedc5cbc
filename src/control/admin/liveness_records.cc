#include "control/admin/liveness_records.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "control/admin/admin_commands.h"

namespace slotkv::control {
namespace {

constexpr size_t kRoundsPerRenewal = 5;
// In this time a node learns from a slow etcd that it is marked down, and renews its record.
constexpr Duration kObservationPeriod = std::chrono::seconds(4);

}  // namespace

LivenessRecords::LivenessRecords(const AgentOptions& options, const AgentContext& context)
    : node_(options.node),
      key_prefix_(fmt::format("/{}/liveness/", options.cluster_name)),
      loop_(context.loop),
      store_(context.metadata_store) {}

std::string LivenessRecords::GetKey(size_t node) const {
  return fmt::format("{}{:04x}", key_prefix_, node);
}

void LivenessRecords::RenewRecords(const protocol::SlotMap& map, const PeerLiveness& peers) {
  if (++round_count_ % kRoundsPerRenewal != 0) return;
  std::set<NodeId> lost_nodes = ListLostNodes(map);
  Transaction transaction;
  for (const NodeId node : lost_nodes) {
    // An ordinary failover usually ends before the second renewal, and so costs no write.
    if (previous_lost_nodes_.contains(node) && (node == node_ || peers.HearsPeer(node)) &&
        transaction.puts.size() < kMaxTransactionKeyCount) {
      transaction.puts.push_back({GetKey(node), fmt::format("{:016x}", loop_.GetRandom())});
    }
  }
  previous_lost_nodes_ = std::move(lost_nodes);
  if (!transaction.puts.empty()) store_.Execute(std::move(transaction), [](const auto&) {});
}

void LivenessRecords::FindRunningNodes(NodesCallback on_done) {
  ReadRecords([this, on_done = std::move(on_done)](absl::StatusOr<Records> records) mutable {
    if (!records.ok()) return on_done(records.status());
    observation_timers_.remove_if([](const auto& timer) { return !timer->IsActive(); });
    observation_timers_.push_back(loop_.CreateTimer(
        [this, records = *std::move(records), on_done = std::move(on_done)]() mutable {
          CompareRecords(std::move(records), std::move(on_done));
        }));
    observation_timers_.back()->Start(kObservationPeriod);
  });
}

void LivenessRecords::CompareRecords(Records previous_records, NodesCallback on_done) {
  ReadRecords([previous_records = std::move(previous_records),
               on_done = std::move(on_done)](const absl::StatusOr<Records>& records) mutable {
    if (!records.ok()) return on_done(records.status());
    std::set<NodeId> nodes;
    for (const auto& [node, value] : *records) {
      if (previous_records[node] != value) nodes.insert(node);
    }
    on_done(std::move(nodes));
  });
}

void LivenessRecords::ReadRecords(Callback<void(absl::StatusOr<Records>)> on_done) {
  store_.Execute(
      {.reads = {{GetKey(0), GetKey(kMaxNodeCount)}}},
      [this, on_done = std::move(on_done)](absl::StatusOr<TransactionResult> result) mutable {
        if (!result.ok()) return on_done(result.status());
        Records records;
        for (auto& [key, value] : result->values) {
          uint32_t node = 0;
          if (absl::SimpleHexAtoi(key.substr(key_prefix_.size()), &node)) {
            records[node] = std::move(value);
          }
        }
        on_done(std::move(records));
      });
}

}  // namespace slotkv::control
