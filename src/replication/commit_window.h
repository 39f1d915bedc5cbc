#pragma once

#include "replication/poll_timer.h"

namespace slotkv::replication {

// Lets the delayable writes that one core leads, and the delayable entries that it follows, share
// one sync and one message per peer (journal/decisions/replication/commit-window.md).
//
// A window ends kDuration after the previous one, so an idle core delays nothing. The core then
// admits the queued writes and syncs its logs. After that sync it sends the new entries together
// with its acknowledgements and commit notices. A write waits for at most two windows: the leader's
// and a follower's. Only speed depends on this class.
class CommitWindow {
 public:
  static constexpr Duration kDuration = std::chrono::milliseconds(6);
  // A window ends early at either size, beyond which its fixed costs are negligible.
  static constexpr size_t kMaxEntryCount = 192;
  static constexpr size_t kMaxBytes = 128 * kKiB;

  explicit CommitWindow(PollTimer& timer) : timer_(timer) {}

  // Call it for each delayable write that is queued, and each delayable entry that is received.
  void AddEntry(size_t byte_count) {
    ++entry_count_;
    byte_count_ += byte_count;
    timer_.RequestPoll(GetEndTime());
  }

  // Returns whether a window with entries has ended. If so, its flush begins.
  bool BeginFlushIfDue(Instant now) {
    if (entry_count_ == 0) return false;
    if (now < GetEndTime()) {
      timer_.RequestPoll(GetEndTime());
      return false;
    }
    entry_count_ = byte_count_ = 0;
    start_time_ = now;
    return is_flushing_ = true;
  }
  // The entries that a leader appends during a flush are delayable.
  bool IsFlushing() const { return is_flushing_; }
  void EndFlush() { is_flushing_ = false; }
  Instant GetStartTime() const { return start_time_; }

  // Returns for how long a window, here or on a follower, may currently delay this core's entries.
  Duration GetMaxDelay(Instant now) const {
    return now < start_time_ + 3 * kDuration ? kDuration : Duration::zero();
  }

 private:
  Instant GetEndTime() const {
    const bool is_full = entry_count_ >= kMaxEntryCount || byte_count_ >= kMaxBytes;
    return is_full ? Instant::min() : start_time_ + kDuration;
  }

  PollTimer& timer_;
  Instant start_time_ = Instant::min();  // When the previous window ended.
  size_t entry_count_ = 0;
  size_t byte_count_ = 0;
  bool is_flushing_ = false;
};

}  // namespace slotkv::replication
