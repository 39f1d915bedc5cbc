// One node's part of a cut (journal/decisions/streams/cuts.md).
//
// A client makes every leader *hold* its clients' writes before their append. Once all have
// answered, at some time T, it *releases* them. If each node was still holding at its release, the
// writes that it appended before the hold began before T, and all others become visible after T.
// No clock takes part in that argument: times only limit how long and how often writes wait.
#pragma once

#include <atomic>
#include <optional>

#include "base/on_demand_array.h"
#include "base/types.h"

namespace slotkv::replication {

// Who asks for a hold. The node knows the two IDs, which are equal on all nodes.
struct CutClaim {
  uint64_t credential_id = 0;
  uint64_t source_id = 0;
  uint64_t wait_ns = 0;  // For how long the client says that it has tried.
};

// It has one cut at a time, which a *serial* identifies. Its client knows it by a secret *token*,
// since a release by anybody else would make the cut wrong.
class CutGate {
 public:
  using Serial = uint32_t;  // Not zero.
  static constexpr size_t kMemoryBytes = kSlotCount * sizeof(uint64_t);

  // Threads: any, for these four.
  // Returns false if another cut is in progress, the previous hold is too recent, or a client with
  // a stronger claim has recently asked and not yet released a hold. All nodes therefore prefer the
  // same client. `unix_time_ms` affects only that preference. Requires: `token` is random.
  bool HoldWrites(Instant now, uint64_t unix_time_ms, const CutClaim& claim, uint64_t token);
  Serial FindSerial(uint64_t token) const;  // Returns zero unless `token` is the last hold's.
  // Returns whether no write was admitted between the hold and the first such call.
  bool ReleaseWrites(Serial serial, Instant now);
  void EndCut(Serial serial, Instant now);

  // Threads: the owner core of `slot`, for the others.
  bool HasCut() const { return state_.load().phase != Phase::kIdle; }
  // Returns whether a client's write may follow `last_sequence` now. Only needed if HasCut().
  bool AdmitWrite(SlotId slot, Sequence last_sequence, Instant now);
  // Returns the position of `slot` in the released cut, or nullopt if the cut has ended.
  // `committed` must include every write that was visible at the release. The result counts only if
  // this node served a read in its epoch before the hold, so that no other leader has added to it.
  std::optional<LogPosition> FindPosition(Serial serial, SlotId slot, LogPosition committed) const;

 private:
  enum class Phase : uint32_t { kIdle, kHolding, kReleased };
  struct alignas(uint64_t) State {
    Serial serial;
    Phase phase;

    bool operator==(const State&) const = default;
  };
  // The end of a slot's log before its first write after the release of `serial`.
  struct SlotRecord {
    Serial serial;
    uint32_t last_sequence_bits;  // The low ones.
  };
  static_assert(kSlotCount * sizeof(SlotRecord) == kMemoryBytes);

  // Both return false unless the cut `serial` was in the expected phase.
  bool ChangePhase(Serial serial, Phase expected_phase, Phase phase);
  bool EndHold(Serial serial, Phase phase, Instant now);

  alignas(kCacheLineBytes) std::atomic<State> state_{State{0, Phase::kIdle}};
  std::atomic<uint32_t> hold_count_{0};
  std::atomic<Instant> hold_time_{Instant::min()};
  std::atomic<Instant> interval_end_time_{Instant::min()};  // Of the interval after the last hold.
  std::atomic<Instant> next_hold_time_{Instant::min()};
  std::atomic<uint64_t> token_{0};  // Stored before `state_`.
  // The strongest recent claim. A race between cores changes only which client is next.
  std::atomic<uint64_t> claim_credential_id_{0};
  std::atomic<uint64_t> claim_source_id_{0};
  std::atomic<uint64_t> claim_wait_ns_{0};
  std::atomic<Instant> claim_end_time_{Instant::min()};
  std::atomic<Serial> claim_serial_{0};  // Of the hold that it has got, or zero.
  OnDemandArray<SlotRecord> records_{kSlotCount};
};

}  // namespace slotkv::replication
