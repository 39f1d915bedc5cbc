// Keeps the requests of one connection in order within each slot, also when one is refused.
// See journal/bugs/frontend/commands-overtake-a-refused-command.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <bitset>
#include <memory>
#include <optional>

#include "frontend/connection/retry_detector.h"
#include "frontend/execution/operation.h"

namespace slotkv::frontend {

struct SlotRefusal {
  protocol::KeyStatus status = protocol::KeyStatus::kUnavailable;
  NodeId leader = kNoNode;
  bool is_repeated = false;   // Only a fence causes this redirect.
  bool is_ambiguous = false;  // The client must not retry the request; see RetryDetector.
};

// Returns whether a client repeats a request that has ended with `status`, or reads its result.
constexpr bool IsInterruption(protocol::KeyStatus status) {
  return status == protocol::KeyStatus::kMoved || status == protocol::KeyStatus::kUnavailable ||
         status == protocol::KeyStatus::kUnknownOutcome;
}

// A client retries a refused request, so the later requests for that slot must be refused too. A
// WriteChain cancels those that have started. A *fence* refuses the others, until a request arrives
// that the client has sent after it read the refusal. Threads: the connection's core.
class SlotOrder {
 public:
  // What a RESP session knows about a command that meets a fence.
  struct Command {
    uint32_t fingerprint = 0;
    bool is_alone = false;  // No other command was received with it.
    bool allows_follower = false;
  };

  // Stands for a request whose slot is unknown.
  static constexpr SlotId kAllSlots = kSlotCount;

  explicit SlotOrder(Connection& connection) : connection_(connection) {}

  bool HasWrites() const { return !chains_.empty(); }
  bool HasWrites(SlotId slot) const { return HasWrites() && chains_.contains(slot); }
  void AddWrite(WritePart& write);
  void RemoveWrite(const WritePart& write);

  bool HasFences() const { return !fences_.empty(); }
  bool IsFenced(SlotId slot) const {
    return HasFences() && (fences_.contains(slot) || fences_.contains(kAllSlots) || IsMerged(slot));
  }
  // Requires: IsInterruption() of its status.
  void AddFence(SlotId slot, const SlotRefusal& refusal, uint32_t fingerprint = 0);
  // Returns the answer to a request for `slot`, or nullopt if it may start. `command` is null in
  // the batch protocol.
  std::optional<SlotRefusal> CheckFences(SlotId slot, const Command* command);

  // A RESP reply is sent only after those of all earlier operations.
  void RecordQueuedOperation() { ++queued_count_; }
  void RecordAnsweredOperation();

  // Requires: HasFences(). `follows_pause` unless the previous receive has ended inside a request,
  // or has left input in the socket.
  void RecordReceive(bool follows_pause);

  size_t GetMemoryBytes() const;

 private:
  struct Fence {
    RetryDetector detector;
    // Of the latest refusal that has another cause than the fence; once `is_sent`, of its reply.
    Instant reply_time;
    Duration pause_time{};  // `pause_time_` at `reply_time`; once `has_blocked`, at that refusal.
    uint64_t awaited_count = 0;  // That reply is sent when `answered_count_` reaches this.
    Member leader;               // Of the latest redirect.
    bool is_sent = false;
    bool has_blocked = false;     // It has refused a command that arrived after `reply_time`.
    bool allows_redirect = true;  // No command has got TRYAGAIN recently.
  };

  // The key of the one fence that replaces those of `merged_slots_` when memory is exhausted.
  static constexpr SlotId kMergedSlots = kAllSlots + 1;

  bool IsMerged(SlotId slot) const {
    return fences_.contains(kMergedSlots) && merged_slots_->test(slot);
  }
  void MergeFences();
  // Returns whether the refusal of `fence` has been sent, and sets its `reply_time` if so.
  bool UpdateReplyTime(Fence& fence) const;
  bool HasExpired(const Fence& fence) const;
  // These return nullopt if the request ends the fence.
  std::optional<SlotRefusal> CheckBatchRequest(SlotId slot, Fence& fence) const;
  std::optional<SlotRefusal> CheckCommand(SlotId slot, Fence& fence, const Command& command,
                                          bool is_merged) const;
  // Returns a node that sends a command back to this one, or kNoNode.
  NodeId SelectRedirectTarget(const Fence& fence) const;
  bool ExceedsMemoryBudget() const;
  void RemoveExpiredFences();

  Connection& connection_;
  absl::node_hash_map<SlotId, WriteChain> chains_;
  absl::flat_hash_map<SlotId, Fence> fences_;
  std::unique_ptr<std::bitset<kSlotCount>> merged_slots_;
  std::unique_ptr<io::Timer> timer_;
  uint64_t queued_count_ = 0;
  uint64_t answered_count_ = 0;
  Instant answer_time_;  // Of the latest operation that was answered while a fence existed.
  Duration answer_pause_time_{};  // `pause_time_` at `answer_time_`.
  // The sum of the client's pauses between requests while it had fences, each up to a limit.
  Duration pause_time_{};
  Instant receive_time_;
};

}  // namespace slotkv::frontend
