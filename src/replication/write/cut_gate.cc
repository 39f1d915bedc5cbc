#include "replication/write/cut_gate.h"

#include <tuple>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/stream_format.h"

namespace slotkv::replication {
namespace {

// After this long another client may replace a cut, whose client has probably failed.
constexpr Duration kExclusiveDuration = std::chrono::seconds(2);
// After this long a write ends the cut, so that later ones no longer check their slots' records.
constexpr Duration kMaxCutDuration = std::chrono::seconds(30);
// No node can check a wait, so longer ones only order the clients of one credential and address.
constexpr uint64_t kMaxTrustedWaitNs = 1'000'000'000;
// The credentials and addresses take turns of this length, which exceeds kExclusiveDuration.
constexpr uint64_t kTurnMs = 3000;

// The higher rank goes first. Each turn of a pair reverses the order of the other one, so of any
// two credentials or addresses, each is ahead in one.
auto ComputeRank(const CutClaim& claim, uint64_t unix_time_ms) {
  const uint64_t turn = unix_time_ms / kTurnMs;
  const auto rank_id = [&](uint64_t id) {
    const uint64_t hash = ComputeChecksum(AsBytes(id), turn / 2);
    return turn % 2 == 0 ? hash : ~hash;
  };
  return std::tuple(std::min(claim.wait_ns, kMaxTrustedWaitNs), rank_id(claim.credential_id),
                    rank_id(claim.source_id), claim.wait_ns);
}

}  // namespace

bool CutGate::HoldWrites(Instant now, uint64_t unix_time_ms, const CutClaim& claim,
                         uint64_t token) {
  const CutClaim strongest{claim_credential_id_.load(), claim_source_id_.load(),
                           claim_wait_ns_.load()};
  if (now < claim_end_time_.load() &&
      ComputeRank(claim, unix_time_ms) < ComputeRank(strongest, unix_time_ms)) {
    return false;
  }
  claim_credential_id_.store(claim.credential_id);
  claim_source_id_.store(claim.source_id);
  claim_wait_ns_.store(claim.wait_ns);
  claim_end_time_.store(now + kExclusiveDuration);
  claim_serial_.store(0);
  Instant next_hold_time = next_hold_time_.load();
  if ((now < next_hold_time && !SLOTKV_PLANTED_BUG("cut_without_interval")) ||
      !next_hold_time_.compare_exchange_strong(next_hold_time, now + kExclusiveDuration)) {
    SLOTKV_PROBE("replication.cut_refused");
    return false;
  }
  const Serial serial = hold_count_.fetch_add(1) % INT32_MAX + 1;
  claim_serial_.store(serial);
  token_.store(token);
  hold_time_.store(now);
  state_.store({serial, Phase::kHolding});
  return true;
}

CutGate::Serial CutGate::FindSerial(uint64_t token) const {
  const Serial serial = state_.load().serial;
  return token == token_.load() ? serial : 0;
}

bool CutGate::ReleaseWrites(Serial serial, Instant now) {
  if (serial != 0 && serial == claim_serial_.load()) claim_end_time_.store(Instant::min());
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
