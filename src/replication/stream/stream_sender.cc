#include "replication/stream/stream_sender.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/stream/follower_messages.h"
#include "replication/stream/window_traversal.h"

namespace slotkv::replication {
namespace {

// A larger send costs no less per byte.
constexpr size_t kMaxBufferedBytes = 60 * kKiB;
// The entries of a commit window wait this long for the acknowledgements that its sync produces.
constexpr Duration kMaxSyncWait = std::chrono::milliseconds(1);
// Bounds the memory for a follower that receives entries and acknowledges none.
constexpr size_t kMaxUnacknowledgedCount = 65536;

}  // namespace

StreamSender::StreamSender(const CoreServices& core)
    : core_(core),
      entry_buffer_(kMaxEntryPrefixBytes +
                    std::min(kMaxBufferedBytes, core.options.link_window_bytes / 4)) {}

bool StreamSender::HasRoom(const Peer& peer) {
  return peer.outgoing->unacknowledged.GetSize() < kMaxUnacknowledgedCount && !peer.IsLinkFull();
}

bool StreamSender::HasCredit(Peer& peer) {
  const OutgoingStream& stream = *peer.outgoing;
  if (stream.uncommitted.GetCostBytes() < stream.credit_bytes) return true;
  CollectCommittedEntries(peer);
  if (stream.uncommitted.GetCostBytes() < stream.credit_bytes) return true;
  SLOTKV_PROBE("replication.write_held_for_credit");
  ScheduleFlush(peer);
  // Writers do not wait for a follower that has stopped acknowledging.
  return !stream.unacknowledged.IsEmpty() &&
         stream.unacknowledged.IsOverdue(stream.unacknowledged[0]);
}

void StreamSender::SendEntry(std::span<Peer* const> peers, const Replica& replica,
                             const protocol::LogEntry& entry, uint32_t credit_cost) {
  const Sequence distance = entry.position.sequence - replica.commits.GetCommitSequence();
  const SlotTimeStamp stamp = ReadEntryStamp(core_, replica.slot, entry);
  const StreamEntryHeader header{
      .slot = replica.slot,
      .commit_distance =
          static_cast<uint16_t>(distance <= StreamEntryHeader::kMaxCommitDistance ? distance : 0),
      .is_delayable = static_cast<uint16_t>(entry.is_delayable && !core_.window.IsFlushUrgent()),
      .has_stamp = static_cast<uint16_t>(stamp.IsSet()),
      .payload_bytes =
          static_cast<uint32_t>(entry.absorbed_requests.size() + entry.mutations.size()),
      .entry_type = static_cast<uint32_t>(entry.type),
      .absorbed_count = entry.GetAbsorbedCount(),
      .position = entry.position,
      .request = entry.request};
  char* const start = entry_buffer_.data() + buffered_bytes_;
  char* end = StoreFixed(start, header);
  if (stamp.IsSet()) end = StoreFixed(end, stamp);
  buffered_bytes_ += end - start + header.payload_bytes;
  end = StoreBytes(end, entry.absorbed_requests);
  const bool is_buffered = buffered_bytes_ + kMaxEntryPrefixBytes <= entry_buffer_.size();
  if (is_buffered) {
    end = StoreBytes(end, entry.mutations);
    // Lookups have evicted the buffer since its last use.
    PrefetchBuffer<Access::kWrite>(end, entry_buffer_.size() - buffered_bytes_);
  }
  for (Peer* const peer : peers) {
    const StreamIndex index = peer->writer.AddEntry({start, end});
    if (!is_buffered) peer->writer.Flush(entry.mutations);
    peer->outgoing.GetMutable().Push(index, replica.slot, entry.position, credit_cost);
    ActivatePeer(*peer);
  }
  has_delayed_entries_ |= entry.is_delayable;
  if (!entry.is_delayable) RequestFlush(Instant::min());
  if (!is_buffered) FlushWriters();
  core_.sweeps.ScheduleRetrySweep();
}

void StreamSender::OnCommit() {
  if (flush_time_ != Instant::max()) return;
  const Instant now = core_.host.GetTime();
  RequestFlush(now + kCommitNoticeDelay + core_.window.GetMaxDelay(now));
}

void StreamSender::OnWindowFlushed(Instant now) {
  if (has_delayed_entries_) RequestFlush(now + kMaxSyncWait);
}

void StreamSender::OnDurable() {
  if (has_delayed_entries_) RequestFlush(Instant::min());
}

void StreamSender::HandleStampEcho(Member sender, const StampEcho& echo) const {
  if (!core_.cluster.HasMap() || echo.leader != core_.cluster.GetSelf().incarnation) return;
  core_.peer_clocks.RecordSample(sender,
                                 {echo.stamp_time, echo.arrival_time, core_.host.GetTime()});
}

void StreamSender::HandleDurableRange(Peer& peer, Member sender, const StreamRange& range) {
  // A link delivers to the newest process of a node, whose indexes start again from zero.
  if (range.leader != core_.cluster.GetSelf().incarnation &&
      !SLOTKV_PLANTED_BUG("range_of_other_process")) {
    return;
  }
  ++peer.outgoing.GetMutable().acknowledgement_count;
  if (range.credit_bytes != 0) peer.outgoing.GetMutable().credit_bytes = range.credit_bytes;
  const auto record_acknowledgement = [&](Replica& replica, LogPosition position) {
    if (replica.GetEpoch() == position.epoch && replica.IsLeader() &&
        RecordAcknowledgement(replica, {&peer, sender.incarnation}, position.sequence) &&
        position.sequence > replica.commits.GetCommitSequence()) {
      core_.sweeps.AddToCommitSweep(replica.slot);
    }
  };
  ConsumeRange(core_, peer.outgoing.GetMutable().unacknowledged, range, record_acknowledgement);
  core_.sweeps.StartCommitSweep();
}

void StreamSender::ActivatePeer(Peer& peer) {
  if (!std::exchange(peer.outgoing.GetMutable().is_active, true)) active_peers_.push_back(&peer);
}

void StreamSender::ScheduleFlush(Peer& peer) {
  ActivatePeer(peer);
  RequestFlush(Instant::min());
}

void StreamSender::FlushIfDue(Instant now) {
  if (now < flush_time_) return;
  flush_time_ = Instant::max();
  for (Peer* const peer : active_peers_) CollectCommittedEntries(*peer);
  FlushWriters();
  std::erase_if(active_peers_, [](Peer* peer) {
    peer->outgoing.GetMutable().is_active = !peer->outgoing->IsEmpty();
    return !peer->outgoing->is_active;
  });
}

void StreamSender::Poll(Instant now) {
  FlushIfDue(now);
  core_.poll_timer.RequestPoll(flush_time_);
  if (!active_peers_.empty()) core_.sweeps.ScheduleRetrySweep();
}

void StreamSender::Tick() {
  for (Peer* const peer : active_peers_) {
    TickWindows(core_, peer->outgoing.GetMutable());
    RequestFlush(Instant::min());
  }
  if (!ShouldFreeLargeBuffers(core_)) return;
  core_.peers.VisitPeers([](Peer& peer) { peer.outgoing.GetMutable().FreeLargeBuffers(); });
}

bool StreamSender::RecordAcknowledgement(Replica& replica, PeerProcess sender, Sequence sequence) {
  if (!replica.IsCompact()) {
    Progress* const progress =
        replica.GetLeadership()->FindProgress({sender.peer->endpoint.node, sender.incarnation});
    return progress != nullptr &&
           RecordDurableSequence(core_.reports, replica, *progress, sequence);
  }
  const CompactVoters& voters = replica.GetCompactVoters();
  for (size_t index = 0; index < voters.size(); ++index) {
    const PeerProcess& voter = core_.peers.GetProcess(voters[index].process);
    if (voter == sender ||
        (voter.peer == sender.peer && SLOTKV_PLANTED_BUG("compact_voter_of_any_process"))) {
      return replica.RaiseDurableSequence(index, sequence);
    }
  }
  return false;
}

void StreamSender::CollectCommittedEntries(Peer& peer) {
  StreamWindows& stream = peer.outgoing.GetMutable();
  const auto collect_entry = [&](const EntryWindow::Entry& entry, Replica& replica) {
    if (replica.GetEpoch() == entry.position.epoch && replica.IsLeader()) {
      const Sequence sequence = entry.position.sequence;
      if (sequence <= replica.commits.GetCommitSequence()) {
        peer.writer.AddCommittedIndex(core_.cluster.GetSelf().incarnation, entry.index);
        return true;
      }
      // Later entries wait only for what they need too: the logs at both ends of the stream,
      // and the grantees.
      const bool is_advancing = stream.unacknowledged.HasEntryThrough(entry.index) ||
                                core_.sweeps.IsInCommitSweep(entry.slot) ||
                                sequence > replica.GetLogState().durable_sequence ||
                                sequence <= replica.GetVoterSequence();
      if (is_advancing && !stream.uncommitted.IsOverdue(entry)) return false;
      SLOTKV_PROBE("replication.stream_passed_uncommitted_entry");
      replica.GetLeadership()->RequireCommitNotice(sequence);
    }
    core_.sweeps.ScheduleRetry(replica);
    return true;
  };
  ConsumeEntries(core_, stream.uncommitted, PrefetchScope::kReplica, collect_entry);
}

void StreamSender::FlushWriters() {
  for (Peer* const peer : active_peers_) peer->writer.Flush();
  buffered_bytes_ = 0;
  has_delayed_entries_ = false;
}

void StreamSender::RequestFlush(Instant time) {
  if (time >= flush_time_) return;
  flush_time_ = time;
  core_.poll_timer.RequestPoll(time);
}

}  // namespace slotkv::replication
