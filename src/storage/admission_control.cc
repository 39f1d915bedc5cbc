#include "storage/admission_control.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// Most waits end with a poll for another reason. This one covers the rest.
constexpr Duration kRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kLayoutRetryDelay = std::chrono::milliseconds(500);

}  // namespace

AdmissionControl::AdmissionControl(PartitionContext& context, io::FileSystem& file_system,
                                   SlotTable& slots, Contents& contents, const LogWriter& writer,
                                   const LogSealer& sealer, const Cleaner& cleaner,
                                   SpaceBudget& space)
    : context_(context),
      file_system_(file_system),
      slots_(slots),
      contents_(contents),
      writer_(writer),
      sealer_(sealer),
      cleaner_(cleaner),
      space_(space),
      retry_timer_(context.loop.CreateTimer([this] { context_.SchedulePoll(); })) {}

Admission AdmissionControl::CheckAdmission(SlotId slot, std::string_view mutations,
                                           WriteOrigin origin) {
  const Admission admission = Decide(slot, mutations, origin);
  if (admission == Admission::kBusy) {
    has_waiting_writer_ = true;
    retry_timer_->StartIfInactive(kRetryDelay);
  }
  return admission;
}

Pressure AdmissionControl::GetPressure() const {
  const bool lacks_segments = !space_.CanGrow() && cleaner_.IsStarved() &&
                              space_.GetHeadroom() + space_.GetUncommittedReserve() < 0;
  const bool is_at_capacity = space_.IsAtCapacity(WriteOrigin::kLeader);
  return {.is_disk_full = lacks_segments || is_at_capacity,
          .is_index_full = context_.index.GetFill() != IndexFill::kNormal,
          .is_repairing = lacks_segments && !is_at_capacity && cleaner_.HasDamagedSegments()};
}

void AdmissionControl::NotifyWriters() {
  if (!std::exchange(has_waiting_writer_, false)) return;
  retry_timer_->Cancel();
  context_.listener->OnWritable();
}

Admission AdmissionControl::Decide(SlotId slot, std::string_view mutations, WriteOrigin origin) {
  // A reconfiguration needs an empty entry before it can commit anything and so make room.
  if (mutations.empty()) return Admission::kAdmitted;
  const size_t memory_limit =
      context_.budget.uncommitted_bytes * (origin == WriteOrigin::kLeader ? 1 : 2);
  if (slots_.GetPool().GetMemoryBytes() >= memory_limit) return GetBacklogResult();
  const MutationCounts counts = CountMutations(mutations);
  if (counts.has_expiry) {
    const Admission admission = PrepareForExpiry();
    if (admission != Admission::kAdmitted) return admission;
  }
  if (counts.put_count > 0) {
    if (space_.IsAtCapacity(origin)) {
      return contents_.IsCollecting() ? Admission::kBusy : Admission::kDiskFull;
    }
    const Admission admission = CheckIndex(slot, mutations, counts.put_count, origin);
    if (admission != Admission::kAdmitted) return admission;
  }
  return CheckHeadroom(counts, origin);
}

Admission AdmissionControl::PrepareForExpiry() {
  if (layout_write_time_) {
    if (!is_layout_write_done_.load()) return Admission::kBusy;
    if (!absl::IsResourceExhausted(layout_status_)) {
      return context_.CheckWriteStatus(layout_status_) ? Admission::kAdmitted : Admission::kBusy;
    }
    SLOTKV_PROBE("admission.no_space_for_layout");
    if (context_.loop.GetTime() < *layout_write_time_ + kLayoutRetryDelay) {
      return Admission::kDiskFull;
    }
    is_layout_write_done_.store(false);
  }
  layout_write_time_ = context_.loop.GetTime();
  context_.index.ExpectExpiringKeys();
  // The write blocks, and all partitions share the file.
  context_.loop.Post(kControlLoop, [this] {
    layout_status_ = AllowExpiryTimes(context_.geometry, file_system_);
    is_layout_write_done_.store(true);
  });
  return Admission::kBusy;
}

Admission AdmissionControl::CheckIndex(SlotId slot, std::string_view mutations, size_t put_count,
                                       WriteOrigin origin) {
  // Every uncommitted put counts as a new key, so the usual case needs no lookup.
  PartitionIndex& index = context_.index;
  // A leader leaves most of the room to followers, or the nodes' own uncommitted puts could each
  // keep the others' from committing.
  const size_t reserved_count =
      slots_.GetPool().GetPutCount() * (origin == WriteOrigin::kLeader ? 4 : 1);
  const IndexFill limit =
      origin == WriteOrigin::kLeader ? IndexFill::kNearlyFull : IndexFill::kFull;
  if (index.CanInsert(reserved_count + put_count) && index.GetFill() < limit) {
    return Admission::kAdmitted;
  }
  SLOTKV_PROBE("admission.index_lookup");
  size_t absent_count = contents_.CountAbsentKeys({slot}, mutations);
  if (const SlotState* const state = slots_.Find(slot); state && state->copy_generation != 0) {
    absent_count =
        std::max(absent_count, contents_.CountAbsentKeys({slot, TableKind::kStaging}, mutations));
  }
  // The last call of CanInsert() decides GetFill(), so it must not count the reservations.
  const bool fits_with_reservations = index.CanInsert(reserved_count + absent_count);
  const bool is_limited_by_reservations = index.GetFill() == IndexFill::kFull;
  index.CanInsert(absent_count);
  if (absent_count == 0) return Admission::kAdmitted;
  if (index.GetFill() >= limit) {
    return contents_.IsCollecting() ? Admission::kBusy : Admission::kIndexFull;
  }
  if (fits_with_reservations) return Admission::kAdmitted;
  if (is_limited_by_reservations) {
    // The reservations may be those of the slot's own entries, which await the activation.
    const Admission admission = GetBacklogResult();
    return admission == Admission::kBacklog && origin == WriteOrigin::kPendingVoter
               ? Admission::kIndexFull
               : admission;
  }
  contents_.ScheduleCollection();
  return Admission::kBusy;
}

Admission AdmissionControl::CheckHeadroom(const MutationCounts& counts, WriteOrigin origin) {
  const auto size = static_cast<int64_t>(counts.GetLogBytes());
  const bool has_puts = counts.put_count > 0;
  int64_t required_bytes = size;
  if (!has_puts) {
    required_bytes -= space_.GetDeleteReserve();
  } else if (origin != WriteOrigin::kLeader) {
    required_bytes -= space_.GetDeleteReserve() / 4;
  }
  const int64_t headroom = space_.GetHeadroom();
  if (headroom >= required_bytes) {
    if (!has_puts || !cleaner_.IsWorking() || space_.ConsumeCredit(size))
      return Admission::kAdmitted;
    SLOTKV_PROBE("admission.throttled");
    return Admission::kBusy;
  }
  if (IsSpaceExpected()) {
    space_.Demand(required_bytes);
    return Admission::kBusy;
  }
  SLOTKV_PROBE("admission.no_segment");
  // Only a delete can create garbage now, so one at a time may exceed the reserve.
  if (!has_puts)
    return space_.GetUncommittedReserve() == 0 ? Admission::kAdmitted : GetBacklogResult();
  if (headroom + space_.GetUncommittedReserve() >= required_bytes) return GetBacklogResult();
  // A follower must refuse, so that it drops the contents that keep those segments in use.
  if (origin == WriteOrigin::kLeader && cleaner_.HasDamagedSegments()) return Admission::kBusy;
  return Admission::kDiskFull;
}

Admission AdmissionControl::GetBacklogResult() const {
  return writer_.IsIdle() ? Admission::kBacklog : Admission::kBusy;
}

bool AdmissionControl::IsSpaceExpected() const {
  return space_.CanGrow() || !cleaner_.IsStarved() || sealer_.IsWorking() ||
         contents_.IsCollecting() || context_.poll_timer->IsActive();
}

}  // namespace slotkv::storage
