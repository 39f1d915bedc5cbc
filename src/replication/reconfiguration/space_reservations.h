#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <vector>

#include "replication/core_services.h"
#include "replication/replica.h"

namespace slotkv::replication {

// The disk space and index memory that a core sets aside for the data that its learners have yet to
// receive. A leader states the slot's size in its probes, and sends nothing else until one is
// answered, so a replica that does not fit costs no transfer. See
// journal/decisions/replication/space-reservation.md.
class SpaceReservations {
 public:
  explicit SpaceReservations(const CoreServices& core)
      : core_(core), totals_(core.options.partitions.size()) {}

  // Reserves what `replica` lacks of a slot with `leader_usage`, in place of its earlier
  // reservation. If that does not fit, tells the controller and returns false.
  bool ReserveSpace(const Replica& replica, const storage::SpaceUsage& leader_usage);
  // Releases `disk_bytes` that have arrived, and the same fraction of the index bytes.
  void ReleaseReceivedBytes(const Replica& replica, uint64_t disk_bytes);
  void CancelReservation(const Replica& replica);
  // Until CancelReservation(), `replica` does not count as a new one although it is empty.
  void RecordDroppedContents(const Replica& replica) { dropped_slots_.set(replica.slot); }

 private:
  // Returns the fill up to which the partition accepts `replica`.
  double GetMaxFill(const Replica& replica, const storage::SpaceUsage& leader_usage) const;
  void ReportRefusal(const Replica& replica, storage::Space required, double fill);

  const CoreServices core_;
  absl::flat_hash_map<SlotId, storage::Space> reservations_;  // None has zero disk bytes.
  std::vector<storage::Space> totals_;                        // By partition index.
  std::bitset<kSlotCount> dropped_slots_;
  Instant next_log_time_ = Instant::min();
};

}  // namespace slotkv::replication
