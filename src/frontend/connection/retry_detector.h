// Tells the retry of a refused pipeline from the rest of that pipeline, and from a new one.
// See journal/bugs/frontend/commands-overtake-a-refused-command.md.
#pragma once

#include <array>
#include <optional>

#include "base/types.h"

namespace slotkv::frontend {

// Sees the RESP commands of one connection for one fenced slot. A client retries in order, so the
// retry of the first command of its pipeline may end the fence. The *anchor* is the latest command
// that may be such a first one. An earlier anchor has either run elsewhere, or is still to be
// retried.
class RetryDetector {
 public:
  // These bits of a fingerprint depend only on the command's first key.
  static constexpr uint32_t kKeyMask = 0xfff;

  struct Command {
    uint32_t fingerprint = 0;
    bool is_alone = false;  // No other command was received with it.
    Instant min_arrival_time;
    Instant arrival_time;
  };

  struct FenceState {
    // Of the latest refusal that has another cause than the fence. Instant::max() until it is sent.
    Instant reply_time;
    Duration min_retry_delay;      // Of a client that does not wait for each reply.
    bool is_redirected = false;    // Another node leads the slot.
    bool has_live_target = false;  // A refused command may have run on another node.
  };

  enum class Verdict : uint8_t {
    kRetry,      // No refused command precedes it.
    kSuccessor,  // It may follow a refused command.
    kAmbiguous,  // It has the anchor's key, and may precede or follow it. It must not be retried.
  };

  explicit RetryDetector(uint32_t fingerprint) : anchor_(fingerprint) {}

  // Requires: the caller refuses the command unless the result is kRetry.
  Verdict ClassifyCommand(const Command& command, const FenceState& fence);
  bool IsAnchor(uint32_t fingerprint) const { return fingerprint == anchor_; }

 private:
  // Returns whether the client has sent only `command` since its last refusal, and waited for each.
  bool IsSerialRetry(const Command& command, const FenceState& fence);
  bool HandleAnchor(const Command& command, const FenceState& fence);
  bool HandleOtherCommand(const Command& command, const FenceState& fence);
  // Returns whether the earlier anchor that equals `command` cannot have run elsewhere.
  bool IsPending(const Command& command, const FenceState& fence) const;
  bool HasAnchorKey(const Command& command) const {
    return ((command.fingerprint ^ anchor_) & kKeyMask) == 0;
  }
  void SetAnchor(const Command& command, const FenceState& fence, bool is_repeat);

  uint32_t anchor_;
  uint32_t last_fingerprint_ = 0;
  std::array<uint32_t, 4> earlier_anchors_{};  // The latest first.
  uint8_t earlier_anchor_count_ = 0;
  uint8_t serial_count_ = 0;  // Of the consecutive commands that equal the last and came alone.
  bool is_anchor_fenced_ =
      false;  // Only the fence has refused it, so its retry comes to this node.
  bool follows_in_burst_ = false;  // It may have been sent together with the previous anchor.
  bool has_anchor_returned_ = false;
  bool is_ambiguous_ = false;
  Duration anchor_delay_{};  // After the previous refusal.
  Instant anchor_time_ = Instant::min();
  Instant anchor_seen_time_;  // Also of an occurrence that was too early to be its retry.
  Instant last_time_;
  // When a command that equals an earlier anchor has first come after the anchor.
  std::optional<Instant> repeat_time_;
};

}  // namespace slotkv::frontend
