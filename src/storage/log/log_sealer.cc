#include "storage/log/log_sealer.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kSlotCountPerStep = 256;
// Carried origins take at most this fraction of a segment, so they cannot keep the log moving.
constexpr size_t kCarriedOriginDivisor = 16;

}  // namespace

void LogSealer::Poll(bool is_space_short) {
  if (next_state_index_) QueueMarks();
  if (is_advancing_) return;
  if (CanSeal()) {
    if (const auto& footer = segments_[segments_.unsealed_log.front()].footer) {
      footer->Flush();
      if (footer->IsWriting()) return;
    }
    return Advance(/*should_seal=*/true, is_space_short);
  }
  RelogStalledEntries(is_space_short);
  if (segments_.sealed_log.size() > GetWindowSize(is_space_short)) {
    Advance(/*should_seal=*/false, is_space_short);
  }
}

bool LogSealer::CanSeal() const {
  return segments_.unsealed_log.size() > 1 &&
         segments_[segments_.unsealed_log.front()].uncommitted_fragment_count == 0;
}

size_t LogSealer::GetWindowSize(bool is_space_short) const {
  const Geometry& geometry = context_.geometry;
  // An idle slot's mark and clock are rewritten once per window. They alone must not keep the log
  // moving.
  const size_t marks_bytes =
      slots_.GetStates().size() * sizeof(SlotMark) + slots_.GetClockCount() * sizeof(ClockFrame);
  const size_t min_size = 4 * marks_bytes / geometry.segment_bytes;
  if (is_space_short) return min_size;
  const size_t economical_size =
      std::min<size_t>(128 * marks_bytes / geometry.segment_bytes, geometry.segment_count / 32);
  return std::max({min_size, economical_size, size_t{2}});
}

void LogSealer::RelogStalledEntries(bool is_space_short) {
  if (segments_.unsealed_log.empty() || writer_.IsRelogging()) return;
  const SegmentOrdinal last_ordinal = segments_.GetOrdinal(segments_.unsealed_log.back());
  if (std::exchange(has_started_relog_, false)) relog_end_ordinal_ = last_ordinal;
  // A relog that cannot finish would block the empty entries that end the stall.
  if (segments_.unsealed_log.size() < 2 || !space_.HasRoomForRelog()) return;
  // Entries in the newest segments are most likely about to commit.
  const ptrdiff_t recent_count = is_space_short ? 1 : 2;
  // Relogged entries fill less than three times their size, so relogging cannot go on by itself.
  // When space is short, marks and empty entries would use up the space for the relog while it
  // waits that long, so each new segment allows one.
  const bool is_urgent = is_space_short && last_ordinal > relog_end_ordinal_;
  const uint64_t tolerated_bytes = (is_urgent ? 1 : 3) * slots_.GetPool().GetLogBytes();
  if (segments_.unsealed_log.size() <=
      recent_count + tolerated_bytes / context_.geometry.segment_bytes)
    return;
  const SegmentOrdinal recent_ordinal =
      segments_.GetOrdinal(segments_.unsealed_log.end()[-recent_count]);
  for (SlotState& state : slots_.GetStates()) {
    const auto entries = state.GetUncommitted();
    if (entries.empty() || !entries.front()->is_formatted) continue;
    const uint64_t offset = entries.front()->placement.front().offset;
    if (segments_.GetOrdinal(context_.geometry.GetSegmentIndex(offset)) < recent_ordinal) {
      writer_.QueueRelog(state);
      has_started_relog_ = true;
    }
  }
}

void LogSealer::Advance(bool should_seal, bool is_space_short) {
  const size_t window_size = GetWindowSize(is_space_short);
  const size_t sealed_count = segments_.sealed_log.size() + should_seal;
  const size_t first_index = sealed_count - std::min(sealed_count, window_size);
  replay_ordinal_ =
      segments_.GetOrdinal(first_index < segments_.sealed_log.size()
                               ? segments_.sealed_log[first_index]
                               : segments_.unsealed_log[first_index - segments_.sealed_log.size()]);
  if (replay_ordinal_ > segments_.header.replay_ordinal) {
    writer_.QueueOrigins(
        context_.listener->CarryOrigins(context_.partition_index, replay_ordinal_,
                                        context_.geometry.segment_bytes / kCarriedOriginDivisor));
  }
  is_advancing_ = true;
  should_seal_ = should_seal;
  if (replay_ordinal_ <= min_mark_ordinal_) {
    if (replay_ordinal_ > segments_.header.replay_ordinal)
      SLOTKV_PROBE("storage.marks_still_in_window");
    next_state_index_ = slots_.GetStates().size();
  } else {
    // Renewing the older half of the window saves the visits of all slots at the next seals.
    const size_t middle_index = first_index + (is_space_short ? 0 : window_size / 2);
    min_mark_ordinal_ = middle_index < segments_.sealed_log.size()
                            ? segments_.GetOrdinal(segments_.sealed_log[middle_index])
                            : replay_ordinal_;
    next_state_index_ = 0;
  }
  QueueMarks();
}

void LogSealer::QueueMarks() {
  const auto states = slots_.GetStates();
  const SegmentOrdinal min_ordinal =
      SLOTKV_PLANTED_BUG("renew_too_few_marks") ? replay_ordinal_ : min_mark_ordinal_;
  for (size_t& index = *next_state_index_; index < states.size();) {
    SlotState& state = states[index++];
    const LoggedClock* const clock = slots_.FindClock(state);
    state.should_repeat_clock = clock != nullptr && clock->ordinal < min_ordinal;
    if (state.should_repeat_clock || (state.generation != 0 && state.mark_ordinal < min_ordinal)) {
      writer_.QueueMark(state);
    }
    if (index % kSlotCountPerStep == 0 && context_.ShouldYield()) return context_.SchedulePoll();
  }
  next_state_index_.reset();
  // The footer lists commits, so their marks must be durable before it counts.
  writer_.FlushMarks([this] { FinishAdvance(); });
}

// These changes become durable with the next manifest, on which every use of them waits.
void LogSealer::FinishAdvance() {
  if (should_seal_) {
    Segment& segment = segments_[segments_.unsealed_log.front()];
    segment.entry.kind = SegmentKind::kSealedLog;
    segment.entry.page_count = segment.footer ? segment.footer->GetPageCount() : 0;
    segment.footer.reset();
    segments_.sealed_log.push_back(segments_.unsealed_log.front());
    segments_.unsealed_log.pop_front();
  }
  ManifestHeader& header = segments_.header;
  header.replay_ordinal = replay_ordinal_;
  auto& window = segments_.sealed_log;
  for (; !window.empty() && segments_.GetOrdinal(window.front()) < replay_ordinal_;
       window.pop_front()) {
    header.forgotten_timestamp_ms =
        std::max(header.forgotten_timestamp_ms, segments_[window.front()].max_timestamp_ms);
  }
  is_advancing_ = false;
  context_.SchedulePoll();
}

}  // namespace slotkv::storage
