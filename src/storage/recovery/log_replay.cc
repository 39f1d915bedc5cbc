#include "storage/recovery/log_replay.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {

template <typename Visitor>
bool LogReplay::VisitFrames(const LogScanner::Batch& batch, Visitor visit) const {
  const Salt segment_salt = segments_.GetSalt(context_.geometry.GetSegmentOffset(batch.segment));
  const uint32_t end_offset = batch.offset + sizeof(BatchHeader) + batch.frames.size();
  for (std::string_view bytes = batch.frames; !bytes.empty();) {
    const uint32_t offset = end_offset - bytes.size();
    const Salt salt = segment_salt.Advance(offset);
    const auto frame = ConsumeFrame(bytes, salt);
    if (!frame || !context_.OwnsSlot(frame->header.mark.slot)) return false;
    const uint32_t size = end_offset - bytes.size() - offset;
    if (!visit(LocatedFrame{*frame,
                            {salt.offset, size},
                            MakeLogAddress(segments_.GetOrdinal(batch.segment), offset),
                            salt.Advance(sizeof(FrameHeader))})) {
      return false;
    }
  }
  return true;
}

bool LogReplay::Analyze(const LogScanner::Batch& batch) {
  Segment& segment = segments_[batch.segment];
  const bool is_sealed = segment.entry.HasFooter();
  if (!is_sealed) segment.entry.body_bytes = batch.offset + batch.size;
  return VisitFrames(batch, [&](const LocatedFrame& frame) {
    frame.MakeEntry().VisitRequests([&](protocol::RequestId request) {
      segment.max_timestamp_ms = std::max(segment.max_timestamp_ms, request.timestamp_ms);
    });
    AnalyzeFrame(frame, segment.entry.ordinal);
    return is_sealed || VisitRecords(frame.records, frame.records_salt,
                                     [&](const protocol::Mutation& mutation, Location) {
                                       segment.record_count += CountFooterEntries(mutation);
                                     });
  });
}

void LogReplay::AnalyzeFrame(const LocatedFrame& frame, SegmentOrdinal ordinal) {
  const SlotMark& mark = frame.header.mark;
  segments_.header.last_generation = std::max(segments_.header.last_generation, mark.generation);
  if (mark.type == FrameType::kCopy) return;
  if (mark.type == FrameType::kOrigins) {
    return protocol::VisitOrigins(frame.MakeEntry().GetOrigins(), [this](const auto& origin) {
      if (origin.kind == protocol::OriginKind::kSettled) origins_.AddSettlement(origin);
    });
  }
  SlotState& state = slots_.GetOrCreate(mark.slot);
  if (mark.type == FrameType::kClock) return slots_.SetClock(state, frame.clock, ordinal);
  if (state.generation != mark.generation) {
    slots_.ResetLog(state, mark.generation, {});
    histories_.erase(mark.slot);
  }
  if (mark.type == FrameType::kMark || mark.type == FrameType::kInstall) {
    state.committed = mark.position;
    state.mark_ordinal = ordinal;
    if (mark.type == FrameType::kMark) {
      state.has_corrupt_records = (mark.flags & kCorruptRecordsFlag) != 0;
    }
    return;
  }
  History& history = histories_[mark.slot];
  const Sequence sequence = mark.position.sequence;
  if (mark.type == FrameType::kRelogEnd) {
    const Rewind start{frame.header.request.nonce, sequence};
    history.rewinds.push_back(start);
    history.relogs.push_back({start, frame.address});
  } else if (mark.type == FrameType::kEntry && (mark.flags & kFirstFragment) != 0) {
    if (sequence <= history.max_sequence) history.rewinds.push_back({frame.address, sequence});
    history.max_sequence = sequence;
  } else {
    history.max_sequence = std::max(history.max_sequence, sequence);
  }
}

bool LogReplay::IsInFinalLog(const LocatedFrame& frame) const {
  const SlotMark& mark = frame.header.mark;
  const auto history = histories_.find(mark.slot);
  if ((mark.type != FrameType::kEntry && mark.type != FrameType::kReloggedEntry) ||
      mark.generation != slots_.GetGeneration(mark.slot) || history == histories_.end()) {
    return false;
  }
  const Sequence sequence = mark.position.sequence;
  const auto covers_frame = [&](const Relog& relog) {
    return frame.address >= relog.start.address && frame.address < relog.end_address &&
           sequence >= relog.start.first_sequence;
  };
  const auto voids_frame = [&](const Rewind& rewind) {
    return frame.address < rewind.address && sequence >= rewind.first_sequence;
  };
  if (mark.type == FrameType::kReloggedEntry &&
      std::ranges::none_of(history->second.relogs, covers_frame)) {
    SLOTKV_PROBE("recovery.relog_void");
    return false;
  }
  if (std::ranges::none_of(history->second.rewinds, voids_frame)) return true;
  SLOTKV_PROBE("recovery.entry_superseded");
  return false;
}

bool LogReplay::CollectChanges(const LogScanner::Batch& batch,
                               std::vector<FooterEntry>& changes) const {
  return VisitFrames(batch, [&](const LocatedFrame& frame) {
    const SlotMark& mark = frame.header.mark;
    const bool is_committed =
        mark.type == FrameType::kCopy
            ? mark.generation == slots_.GetGeneration(mark.slot)
            : IsInFinalLog(frame) &&
                  mark.position.sequence <= slots_.Find(mark.slot)->committed.sequence;
    return !is_committed ||
           VisitRecords(
               frame.records, frame.records_salt,
               [&](const protocol::Mutation& mutation, Location location) {
                 changes.push_back(contents_.MakeFooterEntry(mark.slot, mark.generation, mutation,
                                                             batch.segment, location));
                 if (!mutation.HasExpiry()) return;
                 changes.push_back(changes.back().MakeExpiryEntry(mutation.expiry_time_ms));
               });
  });
}

bool LogReplay::RestoreLogs(const LogScanner::Batch& batch) {
  const ManifestEntry& segment = segments_[batch.segment].entry;
  return VisitFrames(batch, [&](const LocatedFrame& frame) {
    const SlotMark& mark = frame.header.mark;
    if (mark.type == FrameType::kInstall || mark.generation != slots_.GetGeneration(mark.slot)) {
      frame.MakeEntry().VisitRequests([this](protocol::RequestId request) { Forget(request); });
    }
    protocol::VisitOrigins(frame.MakeEntry().GetOrigins(),
                           [this](const auto& origin) { origins_.AddOrigin(origin); });
    if (!IsInFinalLog(frame)) return true;
    SlotState& state = slots_.GetOrCreate(mark.slot);
    if (mark.position.sequence <= state.committed.sequence) {
      RestoreCommitted(state, frame, segment.ordinal);
      return true;
    }
    // An uncommitted entry in a sealed segment was discarded.
    return segment.HasFooter() || RestoreUncommitted(state, frame);
  });
}

void LogReplay::RestoreCommitted(SlotState& state, const LocatedFrame& frame,
                                 SegmentOrdinal ordinal) {
  const SlotMark& mark = frame.header.mark;
  const bool is_first = (mark.flags & kFirstFragment) != 0;
  if (is_first) committed_fragments_.clear();
  // The log can begin in the middle of an entry.
  if (is_first || !committed_fragments_.empty()) {
    committed_fragments_.push_back({frame.location, ordinal});
  }
  if ((mark.flags & kLastFragment) == 0) return;
  if (!committed_fragments_.empty()) {
    retained_.Add(slots_.GetRetainedChain(state), mark.position.sequence,
                  std::exchange(committed_fragments_, {}));
  }
  const protocol::LogEntry entry = frame.MakeEntry();
  entry.VisitRequests([&](protocol::RequestId request) {
    if (request != protocol::RequestId{}) requests_.push_back({mark.slot, entry.type, request});
  });
  while (requests_.size() * sizeof(RecoveryReport::Request) >
         context_.budget.retained_entry_count * RetainedLog::kBytesPerEntry) {
    Forget(requests_.front().id);
    requests_.pop_front();
  }
}

bool LogReplay::RestoreUncommitted(SlotState& state, const LocatedFrame& frame) {
  const SlotMark& mark = frame.header.mark;
  if ((mark.flags & kFirstFragment) != 0) {
    partial_mutations_.clear();
    partial_placement_.clear();
  } else if (partial_placement_.empty()) {
    return true;
  }
  partial_placement_.push_back(frame.location);
  if (!VisitRecords(frame.records, frame.records_salt,
                    [&](const protocol::Mutation& mutation, Location) {
                      partial_mutations_.append(GetEncodedBytes(mutation));
                    })) {
    return false;
  }
  // An entry after a gap belongs to a suffix whose beginning was discarded.
  if ((mark.flags & kLastFragment) == 0 || mark.position.sequence != state.GetLastSequence() + 1) {
    return true;
  }
  SLOTKV_PROBE("recovery.uncommitted_entry");
  auto entry = slots_.GetPool().Acquire(frame.MakeEntry(partial_mutations_),
                                        Reservation::MakeUnchecked(partial_mutations_));
  for (const Location& location : partial_placement_)
    slots_.AddFragment(entry->placement, location);
  entry->is_formatted = true;
  if (entry->counts.has_expiry) context_.index.ExpectExpiringKeys();
  state.AddEntry(std::move(entry));
  ++state.durable_count;
  return true;
}

void LogReplay::Forget(const protocol::RequestId& request) {
  forgotten_timestamp_ms_ = std::max(forgotten_timestamp_ms_, request.timestamp_ms);
}

RecoveryReport LogReplay::CreateReport() {
  RecoveryReport report{.file_salt = segments_.header.salt,
                        .recent_requests = {requests_.begin(), requests_.end()},
                        .forgotten_timestamp_ms = std::max(forgotten_timestamp_ms_,
                                                           segments_.header.forgotten_timestamp_ms),
                        .unsettled_origins = origins_.TakeOrigins()};
  for (const SlotState& state : slots_.GetStates()) {
    if (state.generation != 0) report.slots.push_back(state.slot);
    if (state.GetLastSequence() > 0 &&
        state.GetLastPosition().epoch <= context_.geometry.max_unbound_epoch) {
      report.unbound_slots.push_back(state.slot);
    }
    if (const LoggedClock* const clock = slots_.FindClock(state)) {
      report.clocks.push_back({state.slot, clock->boot_id, Duration(clock->slot_time_ns),
                               Instant(Duration(clock->monotonic_time_ns))});
    }
  }
  std::ranges::sort(report.slots);
  return report;
}

}  // namespace slotkv::storage
