#include "server/history_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/slot_hash.h"
#include "storage/format/layout_file.h"

namespace slotkv::server {

NewestCommit FindNewestCommit(const storage::Partition& partition, size_t partition_index,
                              size_t partition_count) {
  NewestCommit newest;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (protocol::GetPartitionIndex(slot, partition_count) != partition_index) continue;
    const Epoch epoch = partition.GetLogState(slot).committed.epoch;
    if (epoch > newest.epoch) newest = {slot, epoch};
  }
  return newest;
}

absl::Status CheckNewestCommit(NewestCommit commit, size_t partition_index,
                               MapVersion stored_version, const protocol::SlotMap& map) {
  // A node stores a map before it uses its epochs. `slot_maps` may be an older copy, though.
  const protocol::SlotAssignment& assignment = map.GetAssignment(commit.slot);
  if (commit.epoch <= std::max(stored_version, assignment.active.epoch) ||
      commit.epoch == assignment.GetLatestConfiguration().epoch) {
    return absl::OkStatus();
  }
  return storage::MakeDirectoryError(fmt::format(
      "partition-{}.data has a commit of slot {} in epoch {}, which neither slot_maps nor etcd "
      "knows, as after the cluster has returned to an older copy",
      partition_index, commit.slot, commit.epoch));
}

}  // namespace slotkv::server
