#pragma once

#include <array>
#include <atomic>

#include "base/sequence_locked.h"
#include "base/types.h"

namespace slotkv::replication {

// The real time that this process's monotonic clock is proved not to have counted, as while a
// hypervisor stops it. Threads: any.
class PauseLog {
 public:
  // Between its readings `start_time` and `end_time`, the clock has missed at least `duration`.
  struct Pause {
    Instant start_time;
    Instant end_time;
    Duration duration;
  };

  // Replaces the recorded pauses that overlap `pause`, unless they prove more.
  void RecordPause(const Pause& pause);

  // Returns the sum of the pauses that start after `time`, with the `end_time` of the last. Without
  // any, that is `time`.
  Pause SumPausesAfter(Instant time) const {
    return time < max_start_time_.load() ? SumRecordedPauses(time) : Pause{time, time, {}};
  }
  // Returns the total duration of the pauses that may have followed `time`.
  Duration GetMaxPauseAfter(Instant time) const;

 private:
  static constexpr size_t kCapacity = 8;

  // In ascending order. No two overlap, so their durations add up.
  struct Pauses {
    size_t count;
    std::array<Pause, kCapacity> entries;
  };

  Pause SumRecordedPauses(Instant time) const;
  // Merges the shortest pause but the first into its predecessor.
  static void MergeShortestPause(Pauses& pauses);

  std::atomic<Instant> max_start_time_{Instant::min()};
  SequenceLocked<Pauses> pauses_;
};

}  // namespace slotkv::replication
