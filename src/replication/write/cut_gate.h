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

// It has one cut at a time, which a *serial* identifies.
class CutGate {
 public:
  using Serial = uint32_t;  // Not zero.
  static constexpr size_t kMemoryBytes = kSlotCount * sizeof(uint64_t);

  // Threads: any, for these three.
  // Returns nullopt if another cut is in progress, the previous hold is too recent, or a client
  // with a higher `priority` has recently asked and not yet released a hold. All nodes therefore
  // prefer the same client.
  std::optional<Serial> HoldWrites(Instant now, uint64_t priority);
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
  // A race between cores changes only which client is next.
  std::atomic<uint64_t> holder_priority_{0};
  std::atomic<uint64_t> min_priority_{0};
  std::atomic<Instant> min_priority_end_time_{Instant::min()};
  OnDemandArray<SlotRecord> records_{kSlotCount};
};

}  // namespace slotkv::replication
