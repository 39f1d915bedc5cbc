#include "replication/write/cut_gate.h"

#include "base/instrumentation.h"
#include "protocol/stream_format.h"

namespace slotkv::replication {
namespace {

// After this long another client may replace a cut, whose client has probably failed.
constexpr Duration kExclusiveDuration = std::chrono::seconds(2);
// After this long a write ends the cut, so that later ones no longer check their slots' records.
constexpr Duration kMaxCutDuration = std::chrono::seconds(30);

}  // namespace

std::optional<CutGate::Serial> CutGate::HoldWrites(Instant now, uint64_t priority) {
  if (priority < min_priority_.load() && now < min_priority_end_time_.load()) return std::nullopt;
  min_priority_.store(priority);
  min_priority_end_time_.store(now + kExclusiveDuration);
  Instant next_hold_time = next_hold_time_.load();
  if ((now < next_hold_time && !SLOTKV_PLANTED_BUG("cut_without_interval")) ||
      !next_hold_time_.compare_exchange_strong(next_hold_time, now + kExclusiveDuration)) {
    SLOTKV_PROBE("replication.cut_refused");
    return std::nullopt;
  }
  const Serial serial = hold_count_.fetch_add(1) % INT32_MAX + 1;
  holder_priority_.store(priority);
  hold_time_.store(now);
  state_.store({serial, Phase::kHolding});
  return serial;
}

bool CutGate::ReleaseWrites(Serial serial, Instant now) {
  if (uint64_t priority = holder_priority_.load(); state_.load().serial == serial) {
    min_priority_.compare_exchange_strong(priority, 0);
  }
  if (SLOTKV_PLANTED_BUG("cut_ignores_hold_timeout")) {
    ChangePhase(serial, Phase::kIdle, Phase::kReleased);
  }
  return EndHold(serial, Phase::kReleased, now) || state_.load() == State{serial, Phase::kReleased};
}

void CutGate::EndCut(Serial serial, Instant now) {
  if (EndHold(serial, Phase::kIdle, now) || ChangePhase(serial, Phase::kReleased, Phase::kIdle)) {
    next_hold_time_.store(interval_end_time_.load());
  }
}

bool CutGate::AdmitWrite(SlotId slot, Sequence last_sequence, Instant now) {
  const auto [serial, phase] = state_.load();
  const Duration max_duration =
      phase == Phase::kHolding ? protocol::kMaxCutHoldDuration : kMaxCutDuration;
  if (phase == Phase::kIdle) return true;
  if (now >= hold_time_.load() + max_duration) {
    SLOTKV_PROBE("replication.cut_timed_out");
    EndCut(serial, now);
    return true;
  }
  if (phase == Phase::kHolding && !SLOTKV_PLANTED_BUG("cut_without_hold")) {
    SLOTKV_PROBE("replication.write_held_for_cut");
    return false;
  }
  if (records_[slot].serial != serial && !SLOTKV_PLANTED_BUG("cut_includes_released_writes")) {
    records_[slot] = {serial, static_cast<uint32_t>(last_sequence)};
  }
  return true;
}

std::optional<LogPosition> CutGate::FindPosition(Serial serial, SlotId slot,
                                                 LogPosition committed) const {
  if (state_.load() != State{serial, Phase::kReleased}) return std::nullopt;
  const SlotRecord record = records_[slot];
  if (record.serial != serial) return committed;
  const auto later_count = static_cast<int32_t>(committed.sequence - record.last_sequence_bits);
  return LogPosition{committed.epoch, committed.sequence - std::max(later_count, 0)};
}

bool CutGate::ChangePhase(Serial serial, Phase expected_phase, Phase phase) {
  State expected_state{serial, expected_phase};
  return state_.compare_exchange_strong(expected_state, {serial, phase});
}

bool CutGate::EndHold(Serial serial, Phase phase, Instant now) {
  const Instant hold_time = hold_time_.load();
  if (!ChangePhase(serial, Phase::kHolding, phase)) return false;
  const Duration duration = std::min(now - hold_time, protocol::kMaxCutHoldDuration);
  interval_end_time_.store(hold_time + duration + protocol::ComputeCutHoldInterval(duration));
  return true;
}

}  // namespace slotkv::replication
