#include "replication/stream/stream_receiver.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/instrumentation.h"
#include "replication/entry_codec.h"
#include "replication/stream/window_traversal.h"

namespace slotkv::replication {
namespace {

struct BlockEntry {
  StreamEntryHeader header;
  SlotTimeStamp stamp;
  std::string_view payload;
};
using BlockEntries = absl::InlinedVector<BlockEntry, kMaxBlockEntryCount>;

AppendMessage MakeAppendMessage(const StreamEntryHeader& header, SlotTimeStamp stamp) {
  const auto [epoch, sequence] = header.position;
  return {.header = {.type = MessageType::kAppend,
                     .flags = header.is_delayable != 0 ? kDelayableEntryFlag : uint8_t{0},
                     .slot = header.slot,
                     .entry_type = static_cast<protocol::EntryType>(header.entry_type),
                     .absorbed_count = static_cast<uint8_t>(header.absorbed_count),
                     .epoch = epoch},
          .committed = {epoch, header.commit_distance == 0 ? 0 : sequence - header.commit_distance},
          .previous_sequence = sequence - 1,
          .entry_epoch = epoch,
          .request = header.request,
          .stamp = stamp};
}

// Returns false if the block is malformed.
bool ReadBlockEntries(ByteReader& reader, BlockEntries& entries) {
  while (reader.IsValid() && !reader.IsAtEnd()) {
    const auto header = reader.ReadFixed<StreamEntryHeader>();
    const auto stamp = header.has_stamp != 0 ? reader.ReadFixed<SlotTimeStamp>() : SlotTimeStamp{};
    const std::string_view payload = reader.ReadBytes(header.payload_bytes);
    if (entries.size() == kMaxBlockEntryCount || header.slot >= kSlotCount ||
        header.position.sequence <= header.commit_distance ||
        !IsValidEntry(MakeAppendMessage(header, stamp), payload)) {
      return false;
    }
    entries.push_back({header, stamp, payload});
  }
  return reader.IsValid();
}

}  // namespace

bool StreamReceiver::HandleBlock(Peer& peer, Member sender, std::string_view message) {
  ByteReader reader(message);
  const StreamIndex first_index = reader.ReadFixed<StreamBlock>().first_index;
  BlockEntries entries;
  if (!ReadBlockEntries(reader, entries)) return true;

  IncomingStream& stream = peer.incoming.GetMutable();
  if (std::exchange(stream.leader, sender.incarnation) != sender.incarnation) {
    constexpr StreamRange kNoEntry{.first_index = UINT64_MAX, .end_index = UINT64_MAX};
    for (EntryWindow* window : {&stream.unacknowledged, &stream.uncommitted}) {
      ConsumeRange(core_, *window, kNoEntry, [](Replica&, LogPosition) {});
    }
    stream.next_index = 0;
  }

  std::array<SlotId, kMaxBlockEntryCount> slots;
  for (size_t offset = 0; offset < entries.size(); ++offset) {
    slots[offset] = entries[offset].header.slot;
    if (entries[offset].stamp.IsSet()) core_.clocks.PrefetchClock(slots[offset]);
  }
  PrefetchReplicas(core_.replicas, std::span(slots).first(entries.size()), PrefetchScope::kLog);
  for (size_t offset = 0; offset < entries.size(); ++offset) {
    const StreamIndex index = first_index + offset;
    // A postponed block is delivered again from its start.
    if (index < stream.next_index) continue;
    const auto& [header, stamp, payload] = entries[offset];
    const AcceptResult result = AcceptEntry(sender, MakeAppendMessage(header, stamp), payload);
    if (result == AcceptResult::kPostponed) return false;
    stream.next_index = index + 1;
    if (result != AcceptResult::kAppended) continue;
    if (stamp.IsSet()) {
      peer.writer.SetStampEcho(sender.incarnation, stamp.monotonic_time, core_.host.GetTime());
    }
    stream.Push(index, header.slot, header.position);
    if (!std::exchange(stream.is_active, true)) active_peers_.push_back(&peer);
    core_.sweeps.ScheduleRetrySweep();
    if (SLOTKV_PLANTED_BUG("acknowledge_before_sync")) OnDurable();
  }
  return true;
}

void StreamReceiver::HandleCommittedRange(Peer& peer, const StreamRange& range) {
  if (range.leader != peer.incoming->leader && !SLOTKV_PLANTED_BUG("range_of_other_process"))
    return;
  const auto record_commit = [&](Replica& replica, LogPosition position) {
    if (replica.AcceptsCommitNotices() && replica.RecordCommit(position)) {
      core_.sweeps.AddToCommitSweep(replica.slot);
    }
  };
  ConsumeRange(core_, peer.incoming.GetMutable().uncommitted, range, record_commit);
  core_.sweeps.StartCommitSweep();
}

void StreamReceiver::OnDurable() {
  has_durable_entries_ = true;
  core_.poll_timer.RequestPoll(Instant::min());
}

void StreamReceiver::Poll() {
  if (std::exchange(has_durable_entries_, false)) {
    const size_t credit_bytes = ComputeCredit();
    for (Peer* const peer : active_peers_) {
      peer->writer.SetCredit(credit_bytes);
      CollectDurableEntries(*peer);
    }
  }
  if (!active_peers_.empty()) core_.sweeps.ScheduleRetrySweep();
}

void StreamReceiver::Tick() {
  std::erase_if(active_peers_, [this](Peer* peer) {
    IncomingStream& stream = peer->incoming.GetMutable();
    TickWindows(core_, stream);
    stream.is_active = !stream.IsEmpty();
    if (ShouldFreeLargeBuffers(core_)) stream.FreeLargeBuffers();
    return !stream.is_active;
  });
}

AcceptResult StreamReceiver::AcceptEntry(Member sender, const AppendMessage& message,
                                         std::string_view payload) {
  const MessageHeader& header = message.header;
  if (!map_applier_.AdvanceToEpoch(header.slot, header.epoch, sender.node)) {
    return AcceptResult::kPostponed;
  }
  Replica* const replica = core_.replicas.FindReplica(header.slot);
  if (replica == nullptr || replica->IsInstalling() || header.epoch != replica->GetEpoch() ||
      !replica->IsFollowerOf(sender)) {
    SLOTKV_PROBE("replication.stream_entry_fenced");
    return AcceptResult::kRefused;
  }
  return follower_.HandleStreamEntry(*replica, message, payload);
}

size_t StreamReceiver::ComputeCredit() const {
  // All entries of a stream can be for one partition.
  size_t credit_bytes = SIZE_MAX;
  for (const storage::Partition* const partition : core_.options.partitions) {
    if (partition != nullptr) credit_bytes = std::min(credit_bytes, partition->GetFollowerCredit());
  }
  return credit_bytes / std::max(active_peers_.size(), protocol::kReplicaCount - 1);
}

void StreamReceiver::CollectDurableEntries(Peer& peer) {
  const auto collect_entry = [&](const EntryWindow::Entry& entry, Replica& replica) {
    const Acknowledgement acknowledgement =
        Follower::AcknowledgeStreamEntry(replica, entry.position);
    if (acknowledgement == Acknowledgement::kDurable) {
      peer.writer.AddDurableIndex(peer.incoming->leader, entry.index);
      stream_sender_.ScheduleFlush(peer);
    }
    return acknowledgement != Acknowledgement::kAwaitsDurability;
  };
  ConsumeEntries(core_, peer.incoming.GetMutable().unacknowledged, PrefetchScope::kLog,
                 collect_entry);
}

}  // namespace slotkv::replication
