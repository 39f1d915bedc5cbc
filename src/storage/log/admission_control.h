#pragma once

#include <memory>

#include "storage/cleaner/cleaner.h"
#include "storage/log/log_sealer.h"

namespace slotkv::storage {

// Decides whether a write may be appended, so that nothing can fail once it has been. The public
// methods without a comment are those of Partition.
class AdmissionControl {
 public:
  AdmissionControl(PartitionContext& context, SlotTable& slots, Contents& contents,
                   LogWriter& writer, const LogSealer& sealer, const Cleaner& cleaner,
                   SpaceBudget& space);

  Reservation ReserveSpace(SlotId slot, std::string_view mutations, WriteOrigin origin);
  size_t GetFollowerCredit() const;
  Pressure GetPressure() const;
  bool AddsKeys(SlotId slot, std::string_view mutations) const {
    return contents_.CountAbsentKeys({slot}, mutations) > 0;
  }

  // Calls OnWritable() if a write has got kBusy since the last call.
  void NotifyWriters();
  // Sets PartitionStats::capacity_bytes to the live bytes at which a leader is refused.
  void UpdateCapacityStatistic() const;

 private:
  // Reads the `counts` of `reservation`, and may reset its `reserves_index`. So does CheckIndex().
  Admission DecideAdmission(SlotId slot, std::string_view mutations, WriteOrigin origin,
                            Reservation& reservation);
  // Returns whether `mutations`, which have a put, only replace one committed record by one that is
  // not larger.
  bool IsOverwrite(SlotId slot, std::string_view mutations) const;
  // Returns the memory of uncommitted entries at which `origin` is refused.
  size_t GetMemoryLimit(WriteOrigin origin) const;
  bool MustYieldMemory(SlotId slot, std::string_view mutations) const;
  Admission CheckIndex(SlotId slot, std::string_view mutations, WriteOrigin origin,
                       Reservation& reservation);
  // Ends the index reservations of the uncommitted entries that add no key.
  void ReleaseNeedlessReservations(const SlotState& state);
  // `size` is in log bytes. Unless `has_puts`, the entry may use the reserve for deletes.
  Admission CheckHeadroom(int64_t size, bool has_puts, WriteOrigin origin);
  // Decides for an entry that lacks `required_bytes` of headroom, which no work in progress frees.
  Admission CheckReserves(int64_t size, int64_t required_bytes, bool has_puts, WriteOrigin origin);
  // Returns the result for a write that has to wait for uncommitted entries.
  Admission GetBacklogResult() const;
  bool IsSpaceExpected() const;
  bool LacksSegments() const;

  PartitionContext& context_;
  SlotTable& slots_;
  Contents& contents_;
  LogWriter& writer_;
  const LogSealer& sealer_;
  const Cleaner& cleaner_;
  SpaceBudget& space_;
  const std::unique_ptr<io::Timer> retry_timer_;
  Instant index_pressure_end_time_ = Instant::min();  // After a refusal as a follower.
  bool has_waiting_writer_ = false;
};

}  // namespace slotkv::storage
