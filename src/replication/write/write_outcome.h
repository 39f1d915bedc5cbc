#pragma once

#include "replication/core_services.h"
#include "replication/lease/read_gate.h"

namespace slotkv::replication {

// Finishes the writes that wait, also after this node has ceased to lead their slot.
//
// A leader that takes a slot over adopts the log through some position and discards what follows.
// Its *takeover notice* tells the previous leader that position, and so the outcome of each write.
class WriteOutcomes {
 public:
  WriteOutcomes(const CoreServices& core, ReadGate& read_gate)
      : core_(core), read_gate_(read_gate) {}

  // `operation.position` must be at or after that of every earlier write.
  static void AwaitCommit(Replica& replica, WriteOperation& operation) {
    replica.appended_writes.GetMutable().Push(operation);
  }
  // Finishes the writes whose outcome the commit of `position` decides.
  void FinishAppendedWrites(Replica& replica, LogPosition position,
                            uint32_t deleted_key_count) const;

  // Asks the slot's leader for its takeover notice, if this node is a former leader whose writes
  // await their outcomes.
  void RequestTakeoverNotice(const Replica& replica) const;
  // Call it when `replica` is activated. An old leader that is no longer a follower still owes its
  // clients their outcomes.
  void AnnounceTakeover(Replica& replica);
  // Does nothing unless this process has taken the slot over.
  void SendTakeoverNotice(const Replica& replica, NodeId receiver);
  // Redirects, or refuses as retryable, the writes whose entries `takeover` has discarded.
  void RefuseDiscardedWrites(Replica& replica, const Takeover& takeover) const;

  // Each finishes writes with an unknown outcome: those whose deadline has passed, or all of them
  // once the contents were replaced, since a copy does not record which writes it includes.
  static void ExpireAppendedWrites(Replica& replica, Instant now);
  static void AbandonAppendedWrites(Replica& replica);

 private:
  // Requires: the entry that `operation` awaits can never commit.
  void RefuseDiscardedWrite(WriteOperation& operation) const;

  const CoreServices core_;
  ReadGate& read_gate_;
};

}  // namespace slotkv::replication
