#include "replication/clock/pause_log.h"

#include <algorithm>
#include <span>

#include "base/instrumentation.h"

namespace slotkv::replication {

void PauseLog::RecordPause(const Pause& pause) {
  pauses_.Update([&](Pauses& pauses) {
    size_t index = pauses.count;
    Duration overlapped_duration{};
    while (index > 0 && pauses.entries[index - 1].end_time >= pause.start_time &&
           !SLOTKV_PLANTED_BUG("count_pause_twice")) {
      overlapped_duration += pauses.entries[--index].duration;
    }
    // A later start covers more slots, and a longer duration advances them further.
    if (index < pauses.count && pause.start_time + pause.duration <=
                                    pauses.entries[index].start_time + overlapped_duration) {
      return;
    }
    SLOTKV_PROBE("replication.pause_recorded");
    pauses.count = index;
    if (pauses.count == kCapacity) MergeShortestPause(pauses);
    pauses.entries[pauses.count++] = pause;
    max_start_time_.store(SLOTKV_PLANTED_BUG("count_pause_before_stamp") ? pause.end_time
                                                                         : pause.start_time);
  });
}

Duration PauseLog::GetMaxPauseAfter(Instant time) const {
  Duration duration{};
  if (max_start_time_.load() == Instant::min()) return duration;
  const Pauses pauses = pauses_.Load();
  for (const Pause& pause : std::span(pauses.entries).first(pauses.count)) {
    if (pause.end_time >= time) duration += pause.duration;
  }
  return duration;
}

PauseLog::Pause PauseLog::SumRecordedPauses(Instant time) const {
  Pause sum{time, time, {}};
  const Pauses pauses = pauses_.Load();
  for (const Pause& pause : std::span(pauses.entries).first(pauses.count)) {
    if (pause.start_time > time ||
        (pause.end_time > time && SLOTKV_PLANTED_BUG("count_pause_before_stamp"))) {
      sum = {time, pause.end_time, sum.duration + pause.duration};
    }
  }
  return sum;
}

void PauseLog::MergeShortestPause(Pauses& pauses) {
  const std::span<Pause> entries = std::span(pauses.entries).first(pauses.count--);
  const auto shortest = std::ranges::min_element(entries.subspan(1), {}, &Pause::duration);
  shortest[-1].end_time = shortest->end_time;
  shortest[-1].duration += shortest->duration;
  std::shift_left(shortest, entries.end(), 1);
}

}  // namespace slotkv::replication
