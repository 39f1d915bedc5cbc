// A *stream* carries the new entries of all slots that one core leads and one other core follows
// (journal/decisions/replication/replication-streams.md). The leader numbers them and sends them in
// blocks. The follower answers with ranges of indexes that are durable, and the leader with ranges
// that are committed.
//
// A range means exactly one append reply, or one commit notice, for each entry in it, and an index
// is added only when that message could be sent. It says nothing about any other entry. So an entry
// that was lost, fenced, refused or left uncommitted merely lies between two ranges, and its slot
// recovers by probing while the others continue.
#pragma once

#include <vector>

#include "replication/core_services.h"

namespace slotkv::replication {

// The news of a commit waits this long for other messages to share a system call with.
inline constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(2);

// The leader's end of one core's streams. It also decides when each peer's StreamWriter is flushed.
class StreamSender {
 public:
  explicit StreamSender(const CoreServices& core);

  // Returns whether the stream to `peer`, and its link, can take another entry.
  static bool HasRoom(const Peer& peer);
  // Returns whether the uncommitted entries of the stream take less than the *credit* that `peer`
  // has granted it. A stream without such entries always has credit
  // (journal/decisions/replication/flow-control.md).
  bool HasCredit(Peer& peer);
  // Requires: each of `peers` has room, `replica` is serving, and `entry` is its last one.
  void SendEntry(std::span<Peer* const> peers, const Replica& replica,
                 const protocol::LogEntry& entry, uint32_t credit_cost);
  // Call it when a leader has committed an entry.
  void OnCommit();
  // Call it when the writes of a commit window have been appended.
  void OnWindowFlushed(Instant now);
  // Call it when entries have become durable on this node.
  void OnDurable();
  void HandleDurableRange(Peer& peer, Member sender, const StreamRange& range);
  void HandleStampEcho(Member sender, const StampEcho& echo) const;

  // Makes the next flush include the writer of `peer`.
  void ScheduleFlush(Peer& peer);
  void FlushIfDue(Instant now);
  // Sends what is due, and requests the next poll.
  void Poll(Instant now);
  // Adds the slots of the entries in flight to the retry sweep. Call it when that is about to
  // start. A slot whose entries complete between two ticks is thus never ticked.
  void Tick();

 private:
  // Returns whether that can advance the commit.
  bool RecordAcknowledgement(Replica& replica, PeerProcess sender, Sequence sequence);
  void CollectCommittedEntries(Peer& peer);
  void ActivatePeer(Peer& peer);
  void FlushWriters();
  void RequestFlush(Instant time);

  const CoreServices core_;
  // The encoded entries to which the writers refer. Each is stored once for all of its peers.
  std::vector<char> entry_buffer_;
  size_t buffered_bytes_ = 0;         // It leaves room for kMaxEntryPrefixBytes.
  std::vector<Peer*> active_peers_;   // Those with entries in flight or buffered output.
  bool has_delayed_entries_ = false;  // In `entry_buffer_`.
  Instant flush_time_ = Instant::max();
};

}  // namespace slotkv::replication
