#include "server/history_check.h"

#include <fmt/core.h>

#include "protocol/slot_hash.h"
#include "storage/format/layout_file.h"

namespace slotkv::server {

std::vector<LastCommit> ListLastCommits(const storage::Partition& partition, size_t partition_index,
                                        size_t partition_count) {
  std::vector<LastCommit> commits;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (protocol::GetPartitionIndex(slot, partition_count) != partition_index) continue;
    const Epoch epoch = partition.GetLogState(slot).committed.epoch;
    if (epoch != 0) commits.push_back({slot, epoch});
  }
  return commits;
}

absl::Status CheckLastCommit(LastCommit commit, size_t partition_index,
                             const protocol::SlotMap& stored_map, const protocol::SlotMap& map) {
  const protocol::SlotAssignment& assignment = map.GetAssignment(commit.slot);
  if (commit.epoch <= assignment.active.epoch ||
      commit.epoch == assignment.GetLatestConfiguration().epoch) {
    return absl::OkStatus();
  }
  // Only a provisional activation commits in another epoch. The node had stored that pending
  // configuration, and a later one stays pending until an activation.
  const protocol::SlotAssignment& stored = stored_map.GetAssignment(commit.slot);
  if (commit.epoch > stored.active.epoch && commit.epoch <= stored.GetLatestConfiguration().epoch) {
    return absl::OkStatus();
  }
  return storage::MakeDirectoryError(fmt::format(
      "partition-{}.data has a commit of slot {} in epoch {}, which etcd's slot map does not "
      "know, as after the cluster has returned to an older copy",
      partition_index, commit.slot, commit.epoch));
}

}  // namespace slotkv::server
