#include "replication/transfer/sequential_replayer.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/stream/follower_messages.h"

namespace slotkv::replication {
namespace {

using std::chrono::milliseconds;

// A pass starts once no slot has been added for this long.
constexpr Duration kStartDelay = milliseconds(50);
constexpr Duration kLinkPollInterval = milliseconds(1);
constexpr Duration kLinkTimeout = milliseconds(3000);
// A random read costs about as much as reading this many bytes sequentially.
constexpr uint64_t kRandomReadBytes = 4 * kKiB;
// The log grows during a pass, which may therefore read this multiple of what it saves.
constexpr uint64_t kMaxCostMultiple = 2;
// A pass ends once the entries after gaps exceed the sent ones by this count.
constexpr size_t kMaxExcessGapCount = 256;

}  // namespace

void SequentialReplayer::RecordAbsence(NodeId node) {
  for (size_t index = 0; index < core_.options.partitions.size(); ++index) {
    if (const storage::Partition* const partition = core_.options.partitions[index]) {
      absence_cursors_[{node, index}] = partition->GetRetainedLogCursor();
    }
  }
}

bool SequentialReplayer::AddSlot(const Replica& replica, Progress& progress) {
  const size_t partition_index = core_.replicas.GetPartitionIndex(replica.slot);
  const auto absence = absence_cursors_.find({progress.GetMember().node, partition_index});
  if (absence == absence_cursors_.end() || !progress.ClaimSequentialReplay()) return false;
  const std::optional<storage::LogCursor> retained_cursor =
      replica.partition.FindLogCursor(replica.slot, progress.GetNextSequence());
  const storage::LogCursor cursor = retained_cursor.value_or(absence->second);
  auto pass = std::ranges::find_if(passes_, [&](const Pass& pass) {
    return !pass.has_started && &pass.partition == &replica.partition &&
           &pass.peer == &progress.GetPeer() && pass.member == progress.GetMember();
  });
  if (pass == passes_.end()) {
    pass =
        passes_.insert(pass, {replica.partition, progress.GetPeer(), progress.GetMember(), cursor});
  }
  pass->slots.Push(replica.slot);
  pass->cursor.address = std::min(pass->cursor.address, cursor.address);
  // Without the pass, a replay would read each missed entry, or a copy each key.
  const uint64_t saved_read_count =
      retained_cursor
          ? replica.GetLogState().committed.sequence + 1 - progress.GetNextSequence()
          : core_.options.index->GetPartition(partition_index).GetKeyCount(replica.slot) + 1;
  pass->remaining_bytes += kMaxCostMultiple * kRandomReadBytes * saved_read_count;
  pass->step_time = core_.host.GetTime();
  core_.poll_timer.RequestPoll(pass->step_time + kStartDelay);
  return true;
}

void SequentialReplayer::Poll(Instant now, absl::FunctionRef<void(SlotId, Peer&)> resume_slot) {
  passes_.remove_if([&](Pass& pass) {
    if (pass.is_reading || ContinuePass(pass, now)) return false;
    while (!pass.slots.IsEmpty()) resume_slot(pass.slots.Pop(), pass.peer);
    return true;
  });
}

bool SequentialReplayer::ContinuePass(Pass& pass, Instant now) {
  if (pass.remaining_bytes == 0 || pass.gap_count > pass.sent_count + kMaxExcessGapCount ||
      now - pass.step_time > kLinkTimeout || !core_.cluster.GetMap().IsResponsive(pass.member)) {
    return false;
  }
  Instant read_time = pass.has_started ? rate_limiter_.GetNextTime() : pass.step_time + kStartDelay;
  if (pass.peer.link.GetBacklogBytes() > core_.options.link_window_bytes / 2) {
    read_time = now + kLinkPollInterval;
  }
  if (read_time > now) {
    core_.poll_timer.RequestPoll(read_time);
    return true;
  }
  if (!std::exchange(pass.has_started, true) &&
      kMaxCostMultiple * pass.partition.CountLogBytes(pass.cursor) > pass.remaining_bytes) {
    return false;
  }
  pass.is_reading = true;
  pass.partition.ReadLog(pass.cursor, [this, &pass](const storage::LogReadResult& result) {
    pass.is_reading = false;
    pass.step_time = core_.host.GetTime();
    pass.cursor = result.next_cursor;
    pass.remaining_bytes -= result.byte_count == 0
                                ? pass.remaining_bytes
                                : std::min(pass.remaining_bytes, result.byte_count);
    SendEntries(pass, result.entries);
    core_.poll_timer.RequestPoll(Instant::min());
  });
  return true;
}

void SequentialReplayer::SendEntries(Pass& pass, std::span<const storage::SlotEntry> entries) {
  size_t cost_bytes = 0;
  for (const auto& [slot, entry] : entries) {
    Replica* const replica = pass.slots.Contains(slot) ? core_.replicas.FindReplica(slot) : nullptr;
    if (replica == nullptr || !replica->IsLeader()) continue;
    Progress* const progress = replica->GetLeadership()->FindProgress(pass.member);
    if (progress == nullptr || !progress->AwaitsReplay()) continue;
    if (entry.position.sequence > progress->GetNextSequence()) ++pass.gap_count;
    if (entry.position.sequence != progress->GetNextSequence()) continue;
    SLOTKV_PROBE("replication.sequential_replay");
    SendNextEntry(core_, *replica, *progress, replica->GetLogState().committed, entry);
    ++pass.sent_count;
    cost_bytes += entry.mutations.size() + kEntryOverheadBytes;
  }
  rate_limiter_.ConsumeBytes(pass.step_time, cost_bytes);
}

}  // namespace slotkv::replication
