#include "server/history_check.h"

#include <fmt/core.h>

#include "control/confirmation/superseded_epochs.h"
#include "protocol/slot_hash.h"

namespace slotkv::server {

std::vector<LogEnd> ListLogEnds(const storage::Partition& partition, size_t partition_index,
                                size_t partition_count) {
  std::vector<LogEnd> ends;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (protocol::GetPartitionIndex(slot, partition_count) != partition_index) continue;
    const Epoch epoch = partition.GetLogState(slot).last.epoch;
    if (epoch != 0) ends.push_back({slot, epoch});
  }
  return ends;
}

absl::Status CheckLogEnd(LogEnd end, size_t partition_index, const protocol::SlotMap& map) {
  if (!control::IsEpochUnknown(map, end.slot, end.epoch)) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "partition-{}.data has an entry of slot {} in epoch {}, which etcd's slot map does not "
      "know. If only etcd was restored, keep the file: start the other nodes, then this one "
      "again, and run `slotkv cluster restore-metadata`. If the nodes have returned to an older "
      "copy too, restore that copy of the file, or move it away to rebuild it from the peers",
      partition_index, end.slot, end.epoch));
}

}  // namespace slotkv::server
