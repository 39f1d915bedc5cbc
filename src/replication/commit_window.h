#pragma once

#include <algorithm>
#include <utility>

#include "replication/poll_timer.h"

namespace slotkv::replication {

// Lets the delayable writes that one core leads, and the delayable entries that it follows, share
// one sync and one message per peer (journal/decisions/replication/commit-window.md).
//
// A window ends kDuration after the previous one, so an idle core delays nothing. The core then
// admits the queued writes and syncs its logs. After that sync it sends the new entries together
// with its acknowledgements and commit notices. A write waits for at most two windows: the leader's
// and a follower's. On a busy core the other writes, which are *urgent*, also join the window, and
// shorten it. Only speed depends on this class.
class CommitWindow {
 public:
  static constexpr Duration kDuration = std::chrono::milliseconds(6);
  // Each entry counts as this many bytes beyond its mutations.
  static constexpr size_t kEntryOverheadBytes = 128;

  // A window ends early at `max_bytes`, which the links and the logs must be able to take at once.
  explicit CommitWindow(PollTimer& timer, size_t max_bytes = kMiB / 2)
      : timer_(timer), max_bytes_(max_bytes) {}

  // Call it for each delayable write that is queued, and each delayable entry that is received.
  void AddEntry(size_t byte_count) {
    byte_count_ += byte_count + kEntryOverheadBytes;
    timer_.RequestPoll(GetEndTime());
  }
  // The same for an urgent write, which limits the window to `max_duration`.
  void AddUrgentWrite(size_t byte_count, Duration max_duration) {
    urgent_duration_ = std::min(urgent_duration_, max_duration);
    AddEntry(byte_count);
  }

  // Returns whether a window with entries has ended. If so, its flush begins.
  bool BeginFlushIfDue(Instant now) {
    if (byte_count_ == 0) return false;
    if (now < GetEndTime()) {
      timer_.RequestPoll(GetEndTime());
      return false;
    }
    byte_count_ = 0;
    is_flush_urgent_ = std::exchange(urgent_duration_, Duration::max()) != Duration::max();
    start_time_ = now;
    return is_flushing_ = true;
  }
  // The entries that a leader appends during a flush are delayable. If the window has had an
  // urgent write, they are so only in the leader's log.
  bool IsFlushing() const { return is_flushing_; }
  bool IsFlushUrgent() const { return is_flush_urgent_; }
  void EndFlush() { is_flushing_ = false; }
  Instant GetStartTime() const { return start_time_; }

  // Returns for how long a window, here or on a follower, may currently delay this core's entries.
  Duration GetMaxDelay(Instant now) const {
    return now < start_time_ + 3 * kDuration ? kDuration : Duration::zero();
  }

 private:
  Instant GetEndTime() const {
    return byte_count_ >= max_bytes_ ? Instant::min()
                                     : start_time_ + std::min(kDuration, urgent_duration_);
  }

  PollTimer& timer_;
  const size_t max_bytes_;
  Instant start_time_ = Instant::min();  // When the previous window ended.
  Duration urgent_duration_ = Duration::max();
  size_t byte_count_ = 0;
  bool is_flushing_ = false;
  bool is_flush_urgent_ = false;
};

}  // namespace slotkv::replication
