// See journal/decisions/frontend/resp-forwarding.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "frontend/connection/connection.h"

namespace slotkv::frontend {

// Takes the commands of one RESP connection to their slots' leaders, and retries them.
//
// The commands of a slot take effect in order, because:
// 1. While a slot has a queue here, its later commands join the queue.
// 2. A queue sends its first commands as one run, and nothing else until all have an answer. It
//    also waits for the connection's direct writes to the slot, which join it if they are refused.
// 3. The leader executes a run in order, and executes no write after one that it has refused.
// 4. A write that may have taken effect keeps its request ID. The failure of one that has a
//    successor is logged, so its retry is not evaluated again after that successor.
// 5. The results of the reads that follow a refused read are discarded.
// 6. A later direct read is no older than these results (RequestContext::GetMinReadTime()).
// Threads: the connection's core.
class CommandRouter {
 public:
  // A queue fails this long after its first refusal, unless a command has finished since.
  static constexpr Duration kRetryTimeout = std::chrono::seconds(5);

  // `replies` has all operations of the connection, in the order of their `tag`.
  CommandRouter(Connection& connection, const ReplyQueue& replies);

  bool HasCommands(SlotId slot) const { return !queues_.empty() && queues_.contains(slot); }
  // Returns whether commands have failed because this node is cut off. The connection then closes.
  bool HasAbandonedNode() const { return has_abandoned_node_; }
  // Returns whether a command for `slot` may start. Otherwise the connection has stalled.
  bool AdmitCommand(SlotId slot);
  // Takes an operation that no path holds. It is sent after the current events.
  void AddCommand(Operation& operation);
  // Takes the result of any attempt, also a direct one. Sets `is_done` of the operations whose
  // status is final, and clears it for the others. Unless `may_wait`, a refusal is final, except
  // for brief retries at a leader that has not timed out.
  void HandleAttempt(Operation& operation, bool may_wait);

 private:
  struct TagOrder {
    bool operator()(const Operation* left, const Operation* right) const {
      return static_cast<int32_t>(left->tag - right->tag) < 0;
    }
  };

  struct SlotQueue {
    absl::InlinedVector<Operation*, 2> operations;  // In TagOrder.
    std::optional<Instant> refusal_time;  // Of the first refusal since a command has finished.
    uint16_t refusal_count = 0;
    NodeId redirect_target = kNoNode;  // Of the last refusal.
    uint8_t run_size = 0;              // That many of `operations` are in flight or answered.
    uint8_t unanswered_count = 0;
    bool is_scheduled = false;  // It is in `ready_slots_` or `delayed_slots_`.
    bool was_held = false;      // A direct attempt has already waited for kHoldTimeout.
  };

  void FinishRun(SlotId slot, SlotQueue& queue, bool may_wait);
  void FinishCommand(Operation& operation);
  // Returns false if the commands of `queue` must fail instead.
  bool ScheduleRetry(SlotId slot, SlotQueue& queue, bool may_wait);
  void ScheduleSlot(SlotId slot, SlotQueue& queue);
  void SendRuns(std::vector<SlotId>& slots);
  void SendRun(SlotId slot, SlotQueue& queue);

  NodeId GetLeader(SlotId slot) const;
  size_t EstimateReplyBytes(const Operation& operation) const;
  // Raises the reservation of `operation` to its `required_bytes`, now or later.
  void RequestReplyMemory(Operation& operation);
  bool ReserveReplyMemory(Operation& operation);
  // Returns whether no operation waits any longer.
  bool ServeMemoryWaiters();

  Connection& connection_;
  Core& core_;
  const ReplyQueue& replies_;
  absl::flat_hash_map<SlotId, SlotQueue> queues_;
  std::vector<SlotId> ready_slots_;
  std::vector<SlotId> delayed_slots_;
  absl::btree_set<Operation*, TagOrder> memory_waiters_;
  std::unique_ptr<io::Timer> send_timer_;
  std::unique_ptr<io::Timer> retry_timer_;
  absl::InlinedVector<NodeId, 4> timed_out_leaders_;  // Of the input that may not wait.
  size_t expected_value_bytes_;                       // A decaying maximum of the recent values.
  bool is_awaiting_memory_ = false;
  bool has_abandoned_node_ = false;
};

}  // namespace slotkv::frontend
