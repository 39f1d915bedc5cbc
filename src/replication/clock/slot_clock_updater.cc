#include "replication/clock/slot_clock_updater.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/slot_hash.h"
#include "replication/clock/unix_time_estimator.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

// A reboot of all replicas loses up to this much of the time before it.
constexpr Duration kCheckpointInterval = 10s;
// A clock that is this close to the Unix time is not set again, which would need a write.
constexpr Duration kAlignmentTolerance = 5ms;

// A smaller lead is within the error of a restart, and is not worth writing a key again.
constexpr Duration kMinPostponement = 150ms;

Duration ConvertToSlotTime(uint64_t unix_time_ms) {
  return std::chrono::milliseconds(
      std::clamp<uint64_t>(unix_time_ms, 1s / 1ms, kMaxSlotTime / 1ms));
}

SlotTimeStamp ReadUnixTime(const ReplicatorHost& host) {
  return {ConvertToSlotTime(host.GetUnixTimeMs()), host.GetTime()};
}

// Returns the median of the Unix times of the voters that have answered the seal. One that may
// agree with `own` counts as `own`, which no message has delayed.
SlotTimeStamp GetMedianUnixTime(const Adoption& adoption, SlotTimeStamp own) {
  constexpr Duration kTolerance = UnixTimeEstimator::kTolerance;
  absl::InlinedVector<Duration, protocol::kReplicaCount> times;
  for (const Adoption::Answer& answer : adoption.answers) {
    const Duration time = ConvertToSlotTime(answer.unix_time_ms);
    const Duration min_time = time + (own.monotonic_time - answer.stamp.monotonic_time);
    const Duration max_time = time + (own.monotonic_time - adoption.start_time);
    const bool may_agree =
        own.slot_time >= min_time - kTolerance && own.slot_time <= max_time + kTolerance;
    times.push_back(may_agree ? own.slot_time : min_time);
  }
  std::ranges::sort(times);
  if (!times.empty()) own.slot_time = times[(times.size() - 1) / 2];
  return own;
}

// Returns whether the log of `replica` continues one that ends at `position`, and has committed
// nothing after it.
bool IsUncommittedAfter(const Replica& replica, LogPosition position) {
  const storage::SlotLogState log = replica.GetLogState();
  if (position.sequence <= log.committed.sequence) return position == log.committed;
  return position.sequence <= log.last.sequence &&
         replica.GetUncommittedEpoch(position.sequence) == position.epoch;
}

// Returns ClockLead::postponed_puts for the uncommitted entries after `sequence`.
std::vector<std::string> PostponePuts(const Replica& replica, Sequence sequence, Duration lead) {
  absl::btree_map<std::string_view, protocol::Mutation> last_mutations;
  while (sequence < replica.GetLogState().last.sequence) {
    ByteReader reader(replica.partition.GetUncommittedEntry(replica.slot, ++sequence).mutations);
    while (!reader.IsAtEnd()) {
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      last_mutations[mutation.key] = mutation;
    }
  }
  const uint64_t lead_ms = std::chrono::ceil<std::chrono::milliseconds>(lead).count();
  std::vector<std::string> puts;
  for (auto [key, mutation] : last_mutations) {
    if (!mutation.HasExpiry()) continue;
    if (!SLOTKV_PLANTED_BUG("advance_clock_without_postponing")) {
      mutation.expiry_time_ms =
          std::min(mutation.expiry_time_ms + lead_ms, 2 * protocol::kMaxExpiryMs);
    }
    protocol::AppendMutation(puts.emplace_back(), mutation);
  }
  return puts;
}

}  // namespace

void SlotClockUpdater::RestoreClocks(std::span<const storage::StoredClock> clocks) {
  const Instant now = core_.host.GetTime();
  absl::btree_map<BootId, Instant> last_times;  // The latest known time of each boot.
  for (const storage::StoredClock& clock : clocks) {
    last_times[clock.boot_id] = std::max(last_times[clock.boot_id], clock.monotonic_time);
  }
  for (auto& [boot_id, time] : last_times) {
    if (boot_id == core_.options.boot_id || SLOTKV_PLANTED_BUG("ignore_boot_id")) {
      time = std::max(time, now);
    }
  }
  for (const storage::StoredClock& clock : clocks) {
    const Replica* const replica = core_.replicas.FindReplica(clock.slot);
    if (replica == nullptr) continue;
    const Duration elapsed = last_times[clock.boot_id] - clock.monotonic_time;
    core_.clocks.AnchorClock(clock.slot, replica->GetLogState().last.sequence,
                             {clock.slot_time + elapsed, now});
    StoreClock(*replica);
  }
}

SlotTimeStamp SlotClockUpdater::PrepareClock(const Replica& replica, Instant now) {
  const SlotTimeStamp stamp = core_.clocks.ReadClock(replica.slot, now);
  if (stamp.IsSet() && HasExpiryTime(replica) && !SLOTKV_PLANTED_BUG("follow_wall_clock")) {
    return stamp;
  }
  const SlotTimeStamp aligned = ReadUnixTime(core_.host);
  if (stamp.IsSet() &&
      std::chrono::abs(aligned.GetOffset() - stamp.GetOffset()) <= kAlignmentTolerance) {
    return stamp;
  }
  core_.clocks.AnchorClock(replica.slot, replica.GetLogState().last.sequence, aligned);
  return aligned;
}

ClockLead SlotClockUpdater::AdoptClock(const Replica& replica) {
  const LogPosition last = replica.GetLogState().last;
  if (!HasExpiryTime(replica)) {
    core_.clocks.AnchorClock(replica.slot, last.sequence, {});
    return {};
  }
  const Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  // Each reading keeps its own time, so that a later pause counts once it is known.
  SlotTimeStamp stamp = core_.clocks.ReadClock(replica.slot, Instant());
  // Records of storage formats 2 and 3 have Unix times and no clock.
  if (!stamp.IsSet()) stamp = GetMedianUnixTime(adoption, ReadUnixTime(core_.host));
  for (const Adoption::Answer& answer : adoption.answers) {
    if (answer.stamp.IsSet() && core_.clocks.HasAllStamps(replica.slot, last, answer.last) &&
        answer.stamp.GetOffset() > stamp.GetOffset()) {
      stamp = answer.stamp;
    }
  }
  core_.clocks.AnchorClock(replica.slot, last.sequence, stamp);
  stamp = core_.ReadSlotClock(replica.slot);

  // A voter that has the whole log and has not restarted has a clock that no reboot has set back.
  if (std::ranges::any_of(adoption.answers, [&](const Adoption::Answer& answer) {
        return answer.last >= last && adoption.active.HasVoter(answer.member);
      })) {
    return {};
  }
  Duration max_lead = kMinPostponement;
  std::optional<Sequence> covered_sequence;
  for (const Adoption::Answer& answer : adoption.answers) {
    const Duration lead = answer.stamp.GetOffset() - stamp.GetOffset();
    if (answer.stamp.IsSet() && answer.is_verified && lead > max_lead &&
        IsUncommittedAfter(replica, answer.last)) {
      max_lead = lead;
      covered_sequence = answer.last.sequence;
    }
  }
  if (!covered_sequence) return {};
  return {max_lead, PostponePuts(replica, *covered_sequence, max_lead)};
}

void SlotClockUpdater::AdvanceClock(const Replica& replica, Duration lead) {
  SlotTimeStamp stamp = core_.ReadSlotClock(replica.slot);
  stamp.slot_time += lead;
  core_.clocks.AnchorClock(replica.slot, replica.GetLogState().last.sequence, stamp);
}

void SlotClockUpdater::StampOwnEntry(const Replica& replica, Sequence sequence) {
  // Only a new expiry time needs a later anchor, which would exclude a pause that is not known yet.
  core_.clocks.AnchorClock(replica.slot, sequence, core_.clocks.ReadClock(replica.slot, Instant()));
  StoreClock(replica);
}

void SlotClockUpdater::AcceptStamp(const Replica& replica, Sequence sequence, SlotTimeStamp stamp,
                                   Member sender, bool replaces_log) {
  core_.clocks.AnchorClock(replica.slot, sequence, stamp, sender, core_.host.GetTime());
  // A crash can keep the clock and lose the change, and the old log needs the lower clock.
  StoreClock(replica, /*may_advance=*/!replaces_log);
}

void SlotClockUpdater::StoreClock(const Replica& replica, bool may_advance) {
  if (const auto stamp = core_.clocks.UpdateStoredStamp(replica.slot, may_advance)) {
    WriteStamp(replica.slot, *stamp);
    checkpoint_slots_[GetPartitionIndex(replica.slot)] = replica.slot;
    if (checkpoint_time_ == Instant::max()) {
      checkpoint_time_ = stamp->monotonic_time + kCheckpointInterval;
    }
  }
}

void SlotClockUpdater::Poll(Instant now) {
  if (now >= checkpoint_time_) {
    checkpoint_time_ = now + kCheckpointInterval;
    for (size_t index = 0; index < checkpoint_slots_.size(); ++index) {
      const std::optional<SlotId> slot = checkpoint_slots_[index];
      if (slot &&
          core_.options.index->GetPartition(index).GetStats().expiring_key_count.Get() > 0 &&
          core_.options.partitions[index]
              ->ReserveSpace(*slot, {}, storage::WriteOrigin::kLeader)
              .IsGranted()) {
        WriteStamp(*slot, core_.clocks.ReadStoredClock(*slot, now));
      }
    }
  }
  core_.poll_timer.RequestPoll(checkpoint_time_);
}

size_t SlotClockUpdater::GetPartitionIndex(SlotId slot) const {
  return protocol::GetPartitionIndex(slot, core_.options.partitions.size());
}

bool SlotClockUpdater::HasExpiryTime(const Replica& replica) const {
  const SlotId slot = replica.slot;
  if (core_.options.index->GetPartition(GetPartitionIndex(slot)).GetExpiringKeyCount(slot) > 0) {
    return true;
  }
  const storage::SlotLogState log = replica.GetLogState();
  for (Sequence sequence = log.last.sequence; sequence > log.committed.sequence; --sequence) {
    if (protocol::HasExpiryTime(replica.partition.GetUncommittedEntry(slot, sequence).mutations)) {
      return !SLOTKV_PLANTED_BUG("reset_clock_of_uncommitted_put");
    }
  }
  return false;
}

void SlotClockUpdater::WriteStamp(SlotId slot, SlotTimeStamp stamp) {
  core_.options.partitions[GetPartitionIndex(slot)]->StoreClock(
      {slot, core_.options.boot_id, stamp.slot_time, stamp.monotonic_time});
}

}  // namespace slotkv::replication
