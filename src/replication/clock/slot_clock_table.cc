#include "replication/clock/slot_clock_table.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// The offset of a follower varies with the delay of each stamp. It stores one that is lower by this
// margin, so that few stamps need a write.
constexpr Duration kFollowerStoreMargin = std::chrono::milliseconds(50);

}  // namespace

SlotTimeStamp SlotClockTable::ReadClock(SlotId slot, Instant now) const {
  const Anchor anchor = slots_[slot].anchor.Load();
  if (!anchor.stamp.IsSet()) return {};
  const PauseLog::Pause pause = peers_.GetPauses().SumPausesAfter(anchor.stamp.monotonic_time);
  // The receiver of the result would otherwise count the pause again.
  now = std::max(now, pause.end_time);
  const auto measure_since = [&](Instant time) {
    return std::max(now - time - peers_.GetMaxJumpAfter(time), Duration::zero());
  };
  Duration elapsed = measure_since(anchor.stamp.monotonic_time) + pause.duration;
  // A later sample of the sender makes up for a delay of the stamp.
  if (anchor.sender_incarnation != 0) {
    const auto sample = peers_.FindSample(anchor.GetSender(), anchor.sender_time);
    if (sample &&
        (sample->peer_time > anchor.sender_time || SLOTKV_PLANTED_BUG("use_sample_before_stamp"))) {
      now = std::max(now, sample->reply_time);
      elapsed = std::max(
          elapsed, sample->peer_time - anchor.sender_time + measure_since(sample->reply_time));
    }
  }
  return {anchor.stamp.slot_time + elapsed, now};
}

std::optional<SlotTimeStamp> SlotClockTable::ReadSenderClock(SlotId slot, Instant now) const {
  const Anchor anchor = slots_[slot].anchor.Load();
  const std::optional<ClockSample> sample = peers_.FindSample(anchor.GetSender());
  if (!sample) return std::nullopt;
  const Instant max_sender_time = sample->peer_time + (now - sample->request_time) +
                                  peers_.GetPauses().GetMaxPauseAfter(sample->request_time);
  // This node's own reading includes the pauses that the leader has added since its stamp.
  return SlotTimeStamp{std::max(anchor.stamp.slot_time + (max_sender_time - anchor.sender_time),
                                ReadClock(slot, now).slot_time),
                       now};
}

void SlotClockTable::AnchorClock(SlotId slot, Sequence sequence, SlotTimeStamp stamp) {
  StoreAnchor(slot, sequence, {stamp, {}, 0, 0});
}

void SlotClockTable::AnchorClockAtArrival(SlotId slot, Sequence sequence, SlotTimeStamp stamp,
                                          Instant arrival_time) {
  // `stamp` may include any recorded pause, which must not count again.
  const Instant time = std::min(
      stamp.monotonic_time, std::max({arrival_time, slots_[slot].anchor.Load().stamp.monotonic_time,
                                      peers_.GetPauses().SumPausesAfter(Instant::min()).end_time}));
  AnchorClock(slot, sequence, {stamp.slot_time - (stamp.monotonic_time - time), time});
}

void SlotClockTable::AnchorClock(SlotId slot, Sequence sequence, SlotTimeStamp stamp, Member sender,
                                 Instant now) {
  if (SLOTKV_PLANTED_BUG("slot_time_never_decreases")) {
    stamp.slot_time = std::max(stamp.slot_time, ReadClock(slot, now).slot_time);
  }
  StoreAnchor(slot, sequence,
              {{stamp.slot_time, now}, stamp.monotonic_time, sender.node, sender.incarnation});
}

bool SlotClockTable::HasAllStamps(SlotId slot, LogPosition own_last, LogPosition other_last) {
  // Of two logs that end in one epoch, one is a prefix of the other.
  return (other_last.epoch == own_last.epoch &&
          other_last.sequence >= slots_[slot].stamp_sequence) ||
         SLOTKV_PLANTED_BUG("adopt_clock_of_shorter_log");
}

std::optional<SlotTimeStamp> SlotClockTable::UpdateStoredStamp(SlotId slot, bool may_advance) {
  SlotState& state = slots_[slot];
  const Anchor anchor = state.anchor.Load();
  if (!anchor.stamp.IsSet()) return std::nullopt;
  const Duration margin = anchor.sender_incarnation == 0 ? Duration::zero() : kFollowerStoreMargin;
  if (state.stored_offset != Duration::zero()) {
    const Duration lead = anchor.stamp.GetOffset() - state.stored_offset;
    const bool must_decrease = lead < Duration::zero() && !SLOTKV_PLANTED_BUG("keep_stored_clock");
    if (!must_decrease && !(may_advance && lead > 3 * margin)) return std::nullopt;
  }
  const SlotTimeStamp stamp{anchor.stamp.slot_time - margin, anchor.stamp.monotonic_time};
  state.stored_offset = stamp.GetOffset();
  return stamp;
}

SlotTimeStamp SlotClockTable::ReadStoredClock(SlotId slot, Instant now) {
  return {slots_[slot].stored_offset + now.time_since_epoch(), now};
}

void SlotClockTable::StoreAnchor(SlotId slot, Sequence sequence, const Anchor& anchor) {
  SlotState& state = slots_[slot];
  if (!anchor.stamp.IsSet() && !state.anchor.Load().stamp.IsSet()) return;
  state.anchor.Store(anchor.stamp.IsSet() ? anchor : Anchor{});
  state.stamp_sequence = sequence;
}

}  // namespace slotkv::replication
