#include "frontend/connection/retry_detector.h"

#include <algorithm>
#include <span>
#include <utility>

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

// Commands that a client sends together arrive within this interval.
constexpr Duration kMaxBurstGap = 10ms;
// A busy machine can delay one of them by this much.
constexpr Duration kMaxSchedulingDelay = 100ms;
// A client that reads its replies retries a refused command within this time, or never.
constexpr Duration kRetryTimeout = 500ms;

}  // namespace

RetryDetector::Verdict RetryDetector::ClassifyCommand(const Command& command,
                                                      const FenceState& fence) {
  if (fence.is_redirected) is_anchor_fenced_ = has_anchor_returned_ = is_ambiguous_ = false;
  if (IsSerialRetry(command, fence) ||
      (command.fingerprint == anchor_ ? HandleAnchor(command, fence)
                                      : HandleOtherCommand(command, fence))) {
    return Verdict::kRetry;
  }
  return is_ambiguous_ && HasAnchorKey(command) ? Verdict::kAmbiguous : Verdict::kSuccessor;
}

bool RetryDetector::IsSerialRetry(const Command& command, const FenceState& fence) {
  const bool is_repeated = command.is_alone && command.fingerprint == last_fingerprint_ &&
                           command.min_arrival_time > std::max(last_time_, fence.reply_time);
  serial_count_ = is_repeated ? serial_count_ + 1 : 0;
  last_fingerprint_ = command.fingerprint;
  last_time_ = command.arrival_time;
  return serial_count_ >= (command.fingerprint == anchor_ ? 1 : 2);
}

bool RetryDetector::HandleAnchor(const Command& command, const FenceState& fence) {
  anchor_seen_time_ = command.arrival_time;
  if (command.min_arrival_time <= fence.reply_time ||
      command.min_arrival_time <= anchor_time_ + fence.min_retry_delay) {
    return false;
  }
  if (!repeat_time_ || is_ambiguous_) return true;
  if (fence.is_redirected) return false;
  // A successor follows the anchor at once, and a retry takes a round trip.
  if (!has_anchor_returned_ &&
      *repeat_time_ - anchor_time_ < command.arrival_time - *repeat_time_) {
    return true;
  }
  is_anchor_fenced_ = has_anchor_returned_ = true;
  anchor_time_ = command.arrival_time;
  repeat_time_.reset();
  return false;
}

bool RetryDetector::HandleOtherCommand(const Command& command, const FenceState& fence) {
  const auto anchors = std::span(earlier_anchors_).first(earlier_anchor_count_);
  const bool is_repeat = std::ranges::find(anchors, command.fingerprint) != anchors.end();
  const bool is_late = command.min_arrival_time > fence.reply_time;
  // The anchor belongs to the previous pipeline only if it is closer to that one in time.
  if (is_repeat && command.arrival_time - anchor_time_ <= anchor_delay_ && !has_anchor_returned_) {
    follows_in_burst_ = false;
  }
  if (is_repeat && IsPending(command, fence)) {
    // Among other commands, its first occurrence may be a repetition within the pipeline.
    if (is_late && (command.is_alone || has_anchor_returned_ ||
                    (repeat_time_ && command.min_arrival_time > *repeat_time_))) {
      return true;
    }
  } else if (is_late && (fence.is_redirected
                             ? command.arrival_time > fence.reply_time + kMaxBurstGap
                             : !is_anchor_fenced_ ||
                                   command.min_arrival_time > anchor_seen_time_ + kRetryTimeout)) {
    SetAnchor(command, fence, is_repeat);
    return false;
  } else if (!HasAnchorKey(command)) {
    return false;  // The tasks that share a connection repeat independent commands in any order.
  } else if (is_repeat) {
    is_ambiguous_ = has_anchor_returned_;
  }
  if (is_repeat && !repeat_time_) repeat_time_ = command.arrival_time;
  return false;
}

bool RetryDetector::IsPending(const Command& command, const FenceState& fence) const {
  if (!fence.has_live_target) return anchor_delay_ < kRetryTimeout;
  return follows_in_burst_ && command.fingerprint == earlier_anchors_.front();
}

void RetryDetector::SetAnchor(const Command& command, const FenceState& fence, bool is_repeat) {
  std::shift_right(earlier_anchors_.begin(), earlier_anchors_.end(), 1);
  earlier_anchors_.front() = std::exchange(anchor_, command.fingerprint);
  earlier_anchor_count_ = std::min<size_t>(earlier_anchor_count_ + 1, earlier_anchors_.size());
  anchor_delay_ = command.arrival_time - fence.reply_time;
  anchor_time_ = anchor_seen_time_ = command.arrival_time;
  is_anchor_fenced_ = !fence.is_redirected;
  follows_in_burst_ = !is_repeat && anchor_delay_ <= kMaxSchedulingDelay;
  has_anchor_returned_ = is_ambiguous_ = false;
  repeat_time_.reset();
}

}  // namespace slotkv::frontend
