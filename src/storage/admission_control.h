#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "storage/cleaner.h"
#include "storage/log_sealer.h"

namespace slotkv::storage {

// Decides whether a write may be appended, so that nothing can fail once it has been. The public
// methods other than NotifyWriters() are those of Partition.
class AdmissionControl {
 public:
  AdmissionControl(PartitionContext& context, io::FileSystem& file_system, SlotTable& slots,
                   Contents& contents, const LogWriter& writer, const LogSealer& sealer,
                   const Cleaner& cleaner, SpaceBudget& space);

  Admission CheckAdmission(SlotId slot, std::string_view mutations, WriteOrigin origin);
  Pressure GetPressure() const;
  bool AddsKeys(SlotId slot, std::string_view mutations) const {
    return contents_.CountAbsentKeys({slot}, mutations) > 0;
  }

  // Calls OnWritable() if a write has got kBusy since the last call.
  void NotifyWriters();

 private:
  Admission Decide(SlotId slot, std::string_view mutations, WriteOrigin origin);
  // Returns kAdmitted if the partition may store expiry times, and starts to prepare it if not.
  Admission PrepareForExpiry();
  Admission CheckIndex(SlotId slot, std::string_view mutations, size_t put_count,
                       WriteOrigin origin);
  Admission CheckHeadroom(const MutationCounts& counts, WriteOrigin origin);
  // Returns the result for a write that has to wait for uncommitted entries.
  Admission GetBacklogResult() const;
  bool IsSpaceExpected() const;

  PartitionContext& context_;
  io::FileSystem& file_system_;
  SlotTable& slots_;
  Contents& contents_;
  const LogWriter& writer_;
  const LogSealer& sealer_;
  const Cleaner& cleaner_;
  SpaceBudget& space_;
  const std::unique_ptr<io::Timer> retry_timer_;
  bool has_waiting_writer_ = false;
  std::optional<Instant> layout_write_time_;  // When the latest attempt started.
  // The control loop sets these at the end of that attempt.
  absl::Status layout_status_;
  std::atomic<bool> is_layout_write_done_{false};
};

}  // namespace slotkv::storage
