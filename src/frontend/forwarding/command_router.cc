#include "frontend/forwarding/command_router.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using replication::SlotRoute;

// With it, a read of one key fits in kGuaranteedBytes.
constexpr size_t kMinExpectedValueBytes = 768;
// A redirect or a corrected request ID usually succeeds at once.
constexpr uint16_t kImmediateRetryCount = 2;
constexpr Duration kMinRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 25ms;
// After a pause, a node looks isolated until its next heartbeats are answered.
constexpr Duration kIsolationTimeout = 1s;
// Replaces kRetryTimeout for a command that arrived with one that has timed out at another leader.
constexpr Duration kShortRetryTimeout = 1s;
// With the hold and the delays of the timers, a command then fails within the documented 8 s.
constexpr Duration kRetryTimeoutAfterHold = 4750ms;
// Covers a KeyCount, and a page of 100 keys of 30 bytes.
constexpr size_t kMinExpectedQueryBytes = 4 * kKiB;
constexpr size_t kMaxRetainedSlotCount = 128;

NodeId GetRedirectTarget(const Operation& operation) {
  if (GetStatus(operation) != KeyStatus::kMoved) return kNoNode;
  return IsWrite(operation.type) ? static_cast<const PendingWrite&>(operation).leader
                                 : static_cast<const PendingRead&>(operation).state.route.nodes[0];
}

bool ReturnsValue(const PendingWrite& write) {
  return write.conditional != nullptr && write.conditional->returns_value;
}

bool LacksReplyMemory(const Operation& operation) {
  return operation.forwarding.required_bytes > operation.forwarding.reserved_bytes;
}

// Returns whether the status of a forwarded attempt ends `write`, and makes it that of the write.
bool ResolveWrite(PendingWrite& write) {
  if (write.status == KeyStatus::kUnknownOutcome) {
    SLOTKV_PROBE("frontend.forwarded_write_in_doubt");
    write.is_retry = true;
  }
  if (IsInterruption(write.status)) return false;
  const bool is_rejected = write.status == KeyStatus::kRequestIdRejected;
  if (is_rejected && !write.is_retry) return false;
  // The log has the status of a request, but neither a previous value nor a count.
  const bool returns_count =
      write.type == OperationType::kDelete && write.reply_format == ReplyFormat::kDefault;
  if (is_rejected || (write.is_duplicate && (returns_count || ReturnsValue(write)) &&
                      !SLOTKV_PLANTED_BUG("answer_duplicate_without_result"))) {
    write.status = KeyStatus::kUnknownOutcome;
  }
  return true;
}

void SetTimeoutStatus(Operation& operation) {
  if (!IsWrite(operation.type)) {
    static_cast<PendingRead&>(operation).state.status = ReadStatus::kUnavailable;
    return;
  }
  auto& write = static_cast<PendingWrite&>(operation);
  write.status = write.is_retry && !SLOTKV_PLANTED_BUG("refuse_forwarded_write_in_doubt")
                     ? KeyStatus::kUnknownOutcome
                     : KeyStatus::kUnavailable;
}

}  // namespace

CommandRouter::CommandRouter(Connection& connection, const ReplyQueue& replies)
    : connection_(connection),
      core_(connection.GetCore()),
      replies_(replies),
      send_timer_(
          core_.GetLoop().CreateTimer(io::WorkClass::kRead, [this] { SendRuns(ready_slots_); })),
      retry_timer_(core_.GetLoop().CreateTimer([this] { SendRuns(delayed_slots_); })),
      expected_value_bytes_(kMinExpectedValueBytes) {}

bool CommandRouter::AdmitCommand(SlotId slot) {
  if (queues_.empty()) return true;
  // A stage of GETs is admitted as a whole, without the replies of those that are forwarded.
  if (connection_.GetFlowControl().GetBacklogBytes() >= core_.GetLimits().backlog_bytes) {
    connection_.SetStall(Stall::kBacklog);
    return false;
  }
  // Queued commands may wait for seconds, so they leave the budget's headroom to other clients. The
  // queue of a slot that this node now leads drains, so that the slot returns to the direct path.
  if (is_awaiting_memory_ || core_.GetSemaphore().GetAvailableBytes(MemoryPriority::kLow) <= 0 ||
      (queues_.contains(slot) &&
       core_.GetNode().context.read_gate.GetRoute(slot).kind == SlotRoute::Kind::kServe)) {
    connection_.SetStall(Stall::kOperation);
    return false;
  }
  return true;
}

void CommandRouter::AddCommand(Operation& operation) {
  core_.GetStats().forwarded_command_count.Add();
  operation.is_done = false;
  operation.is_queued = true;
  connection_.ChargeOperation(operation, operation.charged_bytes + sizeof(SlotQueue), false);
  const SlotId slot = GetSlot(operation);
  SlotQueue& queue = queues_[slot];
  queue.operations.insert(SLOTKV_PLANTED_BUG("queue_refused_write_last")
                              ? queue.operations.end()
                              : std::ranges::upper_bound(queue.operations, &operation, TagOrder()),
                          &operation);
  operation.forwarding = {.required_bytes = static_cast<uint32_t>(EstimateReplyBytes(operation))};
  RequestReplyMemory(operation);
  ScheduleSlot(slot, queue);
}

void CommandRouter::HandleAttempt(Operation& operation, bool may_wait) {
  const KeyStatus status = GetStatus(operation);
  // A direct write has no request ID, so kUnknownOutcome ends it. It is in the log by then.
  if (!operation.forwarding.is_forwarded &&
      (status == KeyStatus::kMoved || (status == KeyStatus::kUnavailable && may_wait))) {
    AddCommand(operation);
    queues_.at(GetSlot(operation)).was_held |= status == KeyStatus::kUnavailable;
    return;
  }
  const SlotId slot = GetSlot(operation);
  if (!HasCommands(slot)) return;
  SlotQueue& queue = queues_.at(slot);
  if (!operation.forwarding.is_forwarded) return ScheduleSlot(slot, queue);
  operation.is_done = false;
  operation.is_queued = true;
  if (--queue.unanswered_count == 0) return FinishRun(slot, queue, may_wait);
  // A later write of the run may be parked until another client's reply is delivered, which may in
  // turn await the replies of these.
  for (auto& operations = queue.operations;
       IsWrite(operation.type) && operations.front()->is_queued &&
       ResolveWrite(static_cast<PendingWrite&>(*operations.front()));
       --queue.run_size) {
    FinishCommand(*operations.front());
    operations.erase(operations.begin());
    queue.refusal_time.reset();
    queue.refusal_count = 0;
  }
}

void CommandRouter::FinishRun(SlotId slot, SlotQueue& queue, bool may_wait) {
  auto& operations = queue.operations;
  const size_t run_size = std::exchange(queue.run_size, 0);
  size_t refused_count = 0;
  for (Operation* const operation : std::span(operations.data(), run_size)) {
    const bool is_final =
        IsWrite(operation->type)
            ? ResolveWrite(static_cast<PendingWrite&>(*operation))
            : GetStatus(*operation) == KeyStatus::kOk &&
                  (refused_count == 0 || SLOTKV_PLANTED_BUG("keep_read_after_refused_read"));
    if (is_final) {
      FinishCommand(*operation);
    } else {
      operations[refused_count++] = operation;
      if (IsWrite(operation->type)) {
        expected_value_bytes_ =
            std::clamp<size_t>(operation->forwarding.required_bytes, expected_value_bytes_,
                               std::max(expected_value_bytes_, core_.GetLimits().small_bytes));
      }
      // The slack is for a value that grows before the retry.
      operation->forwarding.required_bytes +=
          std::min<size_t>(operation->forwarding.required_bytes / 4, 64 * kKiB);
    }
  }
  operations.erase(operations.begin() + refused_count, operations.begin() + run_size);
  if (refused_count < run_size || LacksReplyMemory(*operations.front())) {
    queue.refusal_time.reset();
    queue.refusal_count = 0;
  }
  if (refused_count > 0 && !ScheduleRetry(slot, queue, may_wait)) {
    SLOTKV_PROBE("frontend.forwarding_timed_out");
    for (Operation* const operation : operations) {
      memory_waiters_.erase(operation);
      SetTimeoutStatus(*operation);
      FinishCommand(*operation);
    }
    operations.clear();
  }
  if (operations.empty()) {
    queues_.erase(slot);
    if (queues_.empty() && queues_.capacity() > 1) queues_.rehash(0);  // Frees the table.
    return;
  }
  for (size_t index = 0; index < refused_count; ++index) RequestReplyMemory(*operations[index]);
  ScheduleSlot(slot, queue);
}

void CommandRouter::FinishCommand(Operation& operation) {
  operation.is_done = true;
  operation.is_queued = false;
  connection_.RecordRemoteResult(core_.GetLoop().GetTime());
  core_.GetRequestMonitor().RecordForwardedCommand(operation);
  size_t value_bytes = 0;
  if (IsKeyRead(operation.type)) {
    const auto& read = static_cast<const PendingRead&>(operation);
    value_bytes = read.values.size() / read.lookups.size();
  } else if (operation.type == OperationType::kClusterScan) {
    value_bytes = static_cast<const PendingRead&>(operation).values.size() / 2 * 3;
  } else if (IsWrite(operation.type) && ReturnsValue(static_cast<PendingWrite&>(operation))) {
    value_bytes = static_cast<PendingWrite&>(operation).rule->previous_value.size();
  }
  expected_value_bytes_ = std::max(
      {value_bytes, expected_value_bytes_ - expected_value_bytes_ / 64, kMinExpectedValueBytes});
  expected_value_bytes_ = std::min(expected_value_bytes_, core_.GetLimits().small_bytes);
}

bool CommandRouter::ScheduleRetry(SlotId slot, SlotQueue& queue, bool may_wait) {
  const Operation& first = *queue.operations.front();
  if (LacksReplyMemory(first)) return true;  // Backpressure has no timeout.
  const KeyStatus status = GetStatus(first);
  if (status != KeyStatus::kRequestIdRejected) queue.redirect_target = GetRedirectTarget(first);
  if (status != KeyStatus::kUnavailable && queue.refusal_count < kImmediateRetryCount) {
    ++queue.refusal_count;
    return true;
  }
  const Instant now = core_.GetLoop().GetTime();
  const Duration wait_time = now - queue.refusal_time.emplace(queue.refusal_time.value_or(now));
  if (wait_time >= kIsolationTimeout && !has_abandoned_node_ &&
      (core_.GetMap().version == 0 || core_.IsIsolated())) {
    has_abandoned_node_ = true;
    if (connection_.IsOpen()) connection_.CloseAfterReplies();
  }
  const NodeId leader = GetLeader(slot);
  const bool has_leader_timed_out = std::ranges::count(timed_out_leaders_, leader) > 0;
  const Duration timeout = may_wait ? (queue.was_held ? kRetryTimeoutAfterHold : kRetryTimeout)
                           : has_leader_timed_out ? Duration::zero()
                                                  : kShortRetryTimeout;
  if (has_abandoned_node_ || wait_time >= timeout) {
    if (!has_leader_timed_out) timed_out_leaders_.push_back(leader);
    return false;
  }
  if (may_wait) timed_out_leaders_.clear();
  if (!std::exchange(queue.is_scheduled, true)) delayed_slots_.push_back(slot);
  retry_timer_->StartIfInactive(std::clamp(wait_time / 4, kMinRetryDelay, kMaxRetryDelay));
  return true;
}

void CommandRouter::ScheduleSlot(SlotId slot, SlotQueue& queue) {
  if (queue.run_size > 0 || std::exchange(queue.is_scheduled, true)) return;
  ready_slots_.push_back(slot);
  send_timer_->StartIfInactive(Duration::zero());
}

void CommandRouter::SendRuns(std::vector<SlotId>& slots) {
  if (connection_.IsClosed()) return;  // Its queued operations are released.
  for (const SlotId slot : slots) SendRun(slot, queues_.at(slot));
  slots.clear();
  if (slots.capacity() > kMaxRetainedSlotCount) slots.shrink_to_fit();
}

void CommandRouter::SendRun(SlotId slot, SlotQueue& queue) {
  queue.is_scheduled = false;
  if (connection_.GetSlotOrder().HasWrites(slot)) return;
  const bool is_write = IsWrite(queue.operations.front()->type);
  size_t run_size = 0;
  for (const Operation* const operation : queue.operations) {
    if (IsWrite(operation->type) != is_write || LacksReplyMemory(*operation)) break;
    if (++run_size == kMaxRunSize) break;
  }
  if (run_size == 0) return;
  queue.run_size = queue.unanswered_count = run_size;
  const NodeId target = queue.redirect_target == kNoNode ? GetLeader(slot) : queue.redirect_target;
  core_.GetForwardingLinks().SendRun(target, {queue.operations.data(), run_size});
}

NodeId CommandRouter::GetLeader(SlotId slot) const {
  const SlotRoute route = core_.GetNode().context.read_gate.GetRoute(slot);
  return route.kind == SlotRoute::Kind::kRedirect ? route.nodes[0] : core_.GetNode().options.node;
}

size_t CommandRouter::EstimateReplyBytes(const Operation& operation) const {
  const size_t small_bytes = core_.GetLimits().small_bytes;
  const size_t value_bytes =
      core_.GetSemaphore().CanAcquire(expected_value_bytes_, MemoryPriority::kLow)
          ? expected_value_bytes_
          : kMinExpectedValueBytes;
  if (IsWrite(operation.type)) {
    const replication::ConditionalWrite* const rule =
        static_cast<const PendingWrite&>(operation).conditional;
    return rule != nullptr && NeedsValueReservation(*rule) ? value_bytes : 0;
  }
  if (IsQuery(operation.type)) {
    return std::min(std::max(value_bytes, kMinExpectedQueryBytes), small_bytes);
  }
  if (operation.type == OperationType::kExists) return GetReplyOverheadBytes(0);
  const size_t key_count = static_cast<const PendingRead&>(operation).lookups.size();
  return std::min(GetReplyOverheadBytes(key_count) + key_count * value_bytes, small_bytes);
}

void CommandRouter::RequestReplyMemory(Operation& operation) {
  if (!LacksReplyMemory(operation) || (!is_awaiting_memory_ && ReserveReplyMemory(operation))) {
    return;
  }
  SLOTKV_PROBE("frontend.forwarded_reply_awaits_memory");
  memory_waiters_.insert(&operation);
  if (std::exchange(is_awaiting_memory_, true)) return;
  connection_.GetFlowControl().AwaitMemoryFirst([this] { return ServeMemoryWaiters(); });
}

bool CommandRouter::ReserveReplyMemory(Operation& operation) {
  ForwardingState& state = operation.forwarding;
  const size_t bytes = state.required_bytes - state.reserved_bytes;
  if (!connection_.GetFlowControl().ReserveMemory(bytes)) return false;
  state.reserved_bytes = state.required_bytes;
  connection_.ChargeOperation(operation, operation.charged_bytes + bytes, false);
  return true;
}

bool CommandRouter::ServeMemoryWaiters() {
  FlowControl& flow = connection_.GetFlowControl();
  while (!connection_.IsClosed() && !memory_waiters_.empty()) {
    Operation& operation = **memory_waiters_.begin();
    flow.SetFirstReplyWaiting(&operation == &replies_.GetFirst());
    if (!ReserveReplyMemory(operation)) return false;
    memory_waiters_.erase(memory_waiters_.begin());
    ScheduleSlot(GetSlot(operation), queues_.at(GetSlot(operation)));
  }
  flow.SetFirstReplyWaiting(false);
  is_awaiting_memory_ = false;
  return true;
}

}  // namespace slotkv::frontend
