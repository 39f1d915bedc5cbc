#pragma once

#include "client/stream/stream_caller.h"

namespace slotkv::client {

// The progress of one ChangeItem during one call. Only AddEntry() advances its cursor, so gaps,
// duplicates and other histories are excluded here, whichever replica or read supplies the entries.
class SlotRead {
 public:
  // `leader_position` was read during the call.
  SlotRead(ChangeItem& item, const protocol::SlotPosition& leader_position);

  SlotId GetSlot() const { return item_.cursor.slot; }
  const protocol::SlotPosition& GetLeaderPosition() const { return leader_position_; }
  Sequence GetNextSequence() const { return position_.sequence + 1; }
  uint64_t CountMissingEntries() const { return end_sequence_ - position_.sequence; }
  size_t GetByteCount() const { return item_.buffer.size(); }
  bool HasAdvanced() const { return position_.sequence > item_.cursor.sequence; }
  bool NeedsEntries() const { return status_ == Status::kOk && CountMissingEntries() > 0; }
  bool IsDeferred() const { return is_deferred_; }
  // Returns whether each replica that was asked so far lacks the first entry.
  bool NeedsOtherSource() const { return NeedsEntries() && !HasAdvanced() && !is_deferred_; }
  ChangeItem::LogSearch& GetLogSearch() const { return item_.log_search; }

  // Ignores an entry that is not needed. Returns false if the log of `entry` lacks the next one.
  bool AddEntry(const StreamEntry& entry);
  // Leaves the rest to the next call.
  void Defer() { is_deferred_ = true; }
  void Resume() { is_deferred_ = false; }
  // After kTimeout, it only defers.
  void RecordFailure(Status status);
  // Stores the result in the item. Returns whether it has advanced or failed.
  bool Finish();

  protocol::SlotPosition source;  // Of the replica that is being read.

 private:
  ChangeItem& item_;
  const protocol::SlotPosition leader_position_;
  const Sequence end_sequence_;
  LogPosition position_;
  Status status_ = Status::kOk;
  bool is_deferred_ = false;
};

}  // namespace slotkv::client
