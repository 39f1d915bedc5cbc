// The clock of each slot at this node (journal/decisions/clocks/slot-time.md).
//
// Invariant: for each put in the replica's log, the clock has advanced by no more than the real
// time since the leader received the put, counted from its expiry time less its time to live. A
// key therefore lives at least that long, whichever replica leads. Three rules keep the invariant:
// - Each entry with an expiry time comes with a stamp that its sender read after it had the entry.
//   The receiver *anchors* its clock at that stamp, even backwards: the sender may have been
//   paused.
// - After its anchor, a clock advances only by time that has provably passed: on this node's
//   monotonic clock, in a pause that began after the anchor, or on the sender's monotonic clock.
// - A clock adopts a higher reading only from a replica whose log has all of its stamped entries,
//   or once every voter has overwritten the other puts with later expiry times (ClockLead).
#pragma once

#include <optional>

#include "base/on_demand_array.h"
#include "base/prefetch.h"
#include "base/sequence_locked.h"
#include "replication/clock/peer_clocks.h"
#include "replication/clock/slot_time.h"

namespace slotkv::replication {

// Threads: any core calls the const methods, and the owner core of a slot the others.
class SlotClockTable {
 public:
  static constexpr size_t kMemoryBytes = kSlotCount * kCacheLineBytes;

  explicit SlotClockTable(const PeerClocks& peers) : peers_(peers) {}

  void PrefetchClock(SlotId slot) const { PrefetchLine<Access::kWrite>(&slots_[slot]); }
  // The result is unset if the clock is. Its `monotonic_time` may be after `now`.
  SlotTimeStamp ReadClock(SlotId slot, Instant now) const;
  // Returns an upper bound on the clock of the replica that has sent the last stamp, or nullopt if
  // there is none.
  std::optional<SlotTimeStamp> ReadSenderClock(SlotId slot, Instant now) const;

  // Sets the clock to `stamp`, a reading on this node that covers the log through `sequence`.
  void AnchorClock(SlotId slot, Sequence sequence, SlotTimeStamp stamp);
  // The same for a `stamp` from ReadClock(). A pause that it lacks still counts, if that began
  // after `arrival_time` and after the previous anchor.
  void AnchorClockAtArrival(SlotId slot, Sequence sequence, SlotTimeStamp stamp,
                            Instant arrival_time);
  // The same for a `stamp` from `sender`. Requires: `now` was read after its arrival.
  void AnchorClock(SlotId slot, Sequence sequence, SlotTimeStamp stamp, Member sender, Instant now);
  // Returns whether a replica whose log ends at `other_last` has every stamped entry of this one,
  // whose log ends at `own_last`.
  bool HasAllStamps(SlotId slot, LogPosition own_last, LogPosition other_last);

  // Returns what must be durable before the entry of the latest anchor is, or nullopt if the
  // previous result still serves. After a restart, the clock may be anchored at either.
  // Unless `may_advance`, the result also covers every log that the previous one did.
  std::optional<SlotTimeStamp> UpdateStoredStamp(SlotId slot, bool may_advance);
  // Returns the latest result of UpdateStoredStamp(), advanced to `now`. Requires: there is one.
  SlotTimeStamp ReadStoredClock(SlotId slot, Instant now);

 private:
  struct Anchor {
    Member GetSender() const { return {static_cast<NodeId>(sender_node), sender_incarnation}; }

    SlotTimeStamp stamp;  // On this node's monotonic clock.
    Instant sender_time;
    uint64_t sender_node : 16;
    uint64_t sender_incarnation : 48;  // Zero if this node has read the stamp.
  };

  struct alignas(kCacheLineBytes) SlotState {
    SequenceLocked<Anchor> anchor;
    Sequence stamp_sequence;
    Duration stored_offset;  // Of the latest stored stamp, or zero.
  };
  static_assert(kSlotCount * sizeof(SlotState) == kMemoryBytes);

  void StoreAnchor(SlotId slot, Sequence sequence, const Anchor& anchor);

  const PeerClocks& peers_;
  OnDemandArray<SlotState> slots_{kSlotCount};  // A node without expiry times writes none.
};

}  // namespace slotkv::replication
