#include "frontend/execution/write_path.h"

#include <array>

#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "frontend/core.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using protocol::KeyStatus;

constexpr size_t kWriteWork = 2 * RequestContext::kItemWork;
// A RESP connection's writes to a slot read flash one at a time, so a window must hold few enough
// to finish in time.
constexpr size_t kFlashReadWindowBytes = 8 * kKiB;
// A returned value may exceed its estimate by this much without a reservation.
constexpr size_t kUnreservedValueBytes = 256;
// The writes behind one that waits for memory may hold the whole budget, so it may exceed that. It
// then waits only for replies that do not depend on it.
constexpr int64_t kValueOverdraftBytes = 2 * kMiB;
// A result waits for the other parts of its operation for one or two of these intervals.
constexpr Duration kPartialResultInterval = std::chrono::milliseconds(4);
// An unused chain takes 40 bytes, so they add at most 4% to MemoryLimits::pool_bytes.
constexpr size_t kPoolBytesPerUnusedChain = kKiB;
constexpr ptrdiff_t kChainPrefetchDistance = 4;

size_t GetBufferBytes(const WriteRequest& request, size_t part_count) {
  return (part_count - 1) * sizeof(WritePart) + request.mutation_bytes;
}

size_t EstimateMemoryBytes(const WriteRequest& request, size_t part_count) {
  const size_t bytes = sizeof(PendingWrite) + GetBufferBytes(request, part_count);
  if (request.rule == nullptr) return bytes;
  return bytes + sizeof(PendingWrite::Rule) + request.rule->expected_value.size() +
         request.reply_bytes;
}

void SetRule(PendingWrite& write, const replication::ConditionalWrite& rule) {
  if (write.rule == nullptr) write.rule = std::make_unique<PendingWrite::Rule>();
  write.conditional = write.rule.get();
  *write.conditional = rule;
  write.rule->expected_value = write.rule->expected_bytes.assign(rule.expected_value);
}

void CountFailure(CoreStats& stats, protocol::KeyStatus status) {
  if (status == protocol::KeyStatus::kDiskFull) stats.disk_full_count.Add();
  if (status == protocol::KeyStatus::kIndexFull) stats.index_full_count.Add();
  if (status == KeyStatus::kUnknownOutcome || status == KeyStatus::kPossibleResend) {
    stats.unknown_outcome_count.Add();
  }
}

// The replicator refuses a held write whose deadline has passed.
void CancelWrite(WritePart& write) { write.client_deadline = Instant::min(); }
bool IsCancelled(const WritePart& write) { return write.client_deadline == Instant::min(); }

void JoinChain(WritePart& write) {
  write.predecessor = std::exchange(write.chain->last, &write);
  if (write.predecessor != nullptr) write.predecessor->successor = &write;
  if (write.chain->refusal != KeyStatus::kOk) CancelWrite(write);
}

void LeaveChain(WritePart& write) {
  WriteChain& chain = *write.chain;
  (write.successor == nullptr ? chain.last : write.successor->predecessor) = write.predecessor;
  if (write.predecessor != nullptr) write.predecessor->successor = write.successor;
  if (!InterruptsChain(write)) return;
  if (!IsCancelled(write)) {
    chain.refusal = write.status == KeyStatus::kMoved ? write.status : KeyStatus::kUnavailable;
    chain.leader = write.leader;
    for (WritePart* later = write.successor; later != nullptr; later = later->successor) {
      if (IsCancelled(*later)) break;
      SLOTKV_PROBE("frontend.write_cancelled");
      CancelWrite(*later);
    }
  } else if (write.status != KeyStatus::kUnknownOutcome) {
    write.status = chain.refusal;
    write.leader = chain.leader;
  }
  // A condition has timed out in the log, and its retry would follow a write that may yet commit.
  const bool may_be_overtaken = write.has_successor || (write.successor != nullptr &&
                                                        write.successor->position != LogPosition{});
  if (write.status_on_commit == KeyStatus::kConditionFailed && may_be_overtaken &&
      write.status == KeyStatus::kUnavailable) {
    write.status = KeyStatus::kUnknownOutcome;
  }
}

}  // namespace

bool NeedsEvaluation(const replication::ConditionalWrite& rule, const protocol::Mutation& mutation,
                     const Core& core) {
  return rule.condition != protocol::WriteCondition::kNone || rule.returns_value ||
         rule.retention != replication::ConditionalWrite::Retention::kNothing ||
         (mutation.HasExpiry() && mutation.expiry_time_ms <= core.GetUnixTimeMs());
}

size_t EstimateValue(Core& core, std::string_view key, size_t min_value_bytes,
                     WriteRequest& request) {
  const replication::ConditionalWrite* const rule = request.rule;
  if (rule == nullptr) return 0;
  const bool is_rewritten = rule->retention == replication::ConditionalWrite::Retention::kValue;
  if (!is_rewritten && !rule->returns_value &&
      rule->condition != protocol::WriteCondition::kIfEqual) {
    return 0;
  }
  const storage::Reader::Scope scope(core.GetReadPath().GetReader());
  storage::Lookup lookup{.key = key, .slot = request.slot};
  core.GetNode().context.store.GetIndex().LookUp({&lookup, 1});
  const size_t bytes =
      lookup.result == storage::Lookup::Result::kContended
          ? protocol::kMaxValueBytes
          : std::max<size_t>({lookup.value.size(), lookup.location.size, min_value_bytes});
  request.reply_bytes = rule->returns_value ? bytes : 0;
  request.evaluation_bytes =
      (is_rewritten && !rule->returns_value ? bytes : 0) +
      (lookup.result == storage::Lookup::Result::kOnFlash ? kFlashReadWindowBytes : 0);
  return bytes;
}

void PendingWrite::Run() {
  if (owner != nullptr) {
    if (owner == origin) owner->submissions_.RecordLocalDelivery();
    owner->SubmitBatch(this);
  } else {
    origin->CompleteBatch(this);
  }
}

void WritePath::Outbox::Add(LoopIndex target, PendingWrite& write) {
  Batch& batch = batches_[target];
  if (batch.size == 0) targets_.push_back(target);
  if (batch.size + write.GetPartCount() > kMaxBatchSize) SendBatch(target);
  write.next_in_batch = nullptr;
  (batch.size == 0 ? batch.first : batch.last->next_in_batch) = &write;
  batch.last = &write;
  batch.size += write.GetPartCount();
}

PendingWrite* WritePath::Outbox::SendAll() {
  PendingWrite* local_batch = nullptr;
  for (const LoopIndex target : targets_) {
    if (target == loop_.GetIndex() && local_batch_count_ == 0) {
      local_batch = std::exchange(batches_[target], {}).first;
    } else {
      SendBatch(target);
    }
  }
  targets_.clear();
  return local_batch;
}

void WritePath::Outbox::SendBatch(LoopIndex target) {
  if (target == loop_.GetIndex()) ++local_batch_count_;
  loop_.Send(target, *std::exchange(batches_[target], {}).first);
}

WritePath::WritePath(NodeState& node, io::EventLoop& loop, CoreStats& stats)
    : node_(node),
      loop_(loop),
      stats_(stats),
      buffers_(node.limits.pool_bytes / 4, node.limits.pool_bytes / 4 * 3),
      pool_(node.limits.pool_bytes / 4 * 3),
      submissions_(loop, node.context.loops.size()),
      results_(loop, node.context.loops.size()),
      result_timer_(loop.CreateTimer([this] { results_.SendAll(); })),
      partial_result_timer_(loop.CreateTimer([this] { ReportPartialWrites(); })) {}

bool WritePath::IsWindowOpenFor(const RequestContext& context) const {
  return stats_.write_bytes_in_flight.Get() < node_.limits.write_window_bytes &&
         (waiters_.empty() || waiters_.front() == &context);
}

bool WritePath::IsSlotHeld(SlotId slot, const RequestContext& context) const {
  const replication::ReadGate& gate = node_.context.read_gate;
  const replication::SlotRoute route = gate.GetRoute(slot);
  return route.HoldsWrites() ||
         (route.HasSupporters() &&
          !gate.Validate(slot, route,
                         replication::ReadTime::FromNodeClock(context.GetArrivalTime())));
}

PendingWrite* WritePath::StartWrite(RequestContext& context, const WriteRequest& request) {
  RequestBudget& budget = context.GetBudget();
  const size_t bytes = EstimateMemoryBytes(request, 1);
  if (!(request.is_forwarded ? budget.AdmitWriteMemory(bytes) : budget.AdmitWrite(bytes)))
    return nullptr;
  PendingWrite& write = QueueWrite(context, request, 1);
  if (request.is_forwarded) return &write;
  SampleWrite(request.slot);
  context.AddWrite(write);
  return &write;
}

bool WritePath::StartWrites(RequestContext& context, std::span<const PlainWrite> writes,
                            Instant client_deadline,
                            absl::FunctionRef<void(PendingWrite&)> on_start) {
  struct Group {
    LoopIndex owner;
    WriteRequest request;
    size_t part_count = 0;
    PendingWrite* operation = nullptr;
    uint8_t next_part_index = 0;
    char* next_mutation = nullptr;
  };
  absl::InlinedVector<Group, kMaxBatchSize> groups;
  std::array<Group*, kMaxBatchSize> write_groups;
  for (size_t index = 0; index < writes.size(); ++index) {
    const LoopIndex owner = GetOwnerCore(writes[index].slot);
    Group* group = std::ranges::find(groups, owner, &Group::owner);
    if (group == groups.end())
      group = &groups.emplace_back(Group{owner, {.slot = writes[index].slot}});
    group->request.mutation_bytes += writes[index].mutation.GetEncodedSize();
    ++group->part_count;
    write_groups[index] = group;
  }
  size_t bytes = 0;
  for (const Group& group : groups) bytes += EstimateMemoryBytes(group.request, group.part_count);
  if (!context.GetBudget().AdmitWrite(bytes)) return false;

  for (Group& group : groups) {
    group.operation = &QueueWrite(context, group.request, group.part_count);
    group.next_mutation = group.operation->buffer.get() + group.operation->other_parts.size_bytes();
    on_start(*group.operation);
  }
  for (size_t index = 0; index < writes.size(); ++index) {
    const PlainWrite& write = writes[index];
    Group& group = *write_groups[index];
    WritePart& part = group.operation->GetPart(group.next_part_index);
    part.parent = group.operation;
    part.part_index = group.next_part_index++;
    part.frame_item_index = write.frame_item_index;
    part.slot = write.slot;
    part.is_retry = write.is_retry;
    part.last_authorized_table_id = context.GetLastAuthorizedTableId();
    part.is_delayable = write.is_delayable;
    part.catalog_checks = write.catalog_checks;
    part.update = write.update;
    part.time_to_live_ms = write.time_to_live_ms;
    part.request = write.request;
    part.client_deadline = client_deadline;
    part.mutations = {group.next_mutation, write.mutation.GetEncodedSize()};
    group.next_mutation = protocol::StoreMutation(group.next_mutation, write.mutation);
    context.AddWrite(part);
    SampleWrite(write.slot);
  }
  return true;
}

void WritePath::FinishSlice(RequestContext& context, bool has_written) {
  if (PendingWrite* const local_batch = submissions_.SendAll()) SubmitBatch(local_batch);
  const bool is_waiting = context.GetStall() == Stall::kWriteWindow;
  if (!waiters_.empty() && waiters_.front() == &context) {
    if (is_waiting && !has_written) return;
    waiters_.pop_front();
  }
  if (is_waiting) {
    stats_.write_stall_count.Add();
    waiters_.push_back(&context);
  }
  ResumeFirstWaiter();
}

void WritePath::RemoveWaiter(RequestContext& context) {
  std::erase(waiters_, &context);
  ResumeFirstWaiter();
}

void WritePath::StopWrites() {
  is_stopped_ = true;
  is_drained_ = operation_count_ == 0;
}

void WritePath::Recycle(PendingWrite& write) {
  if (!write.is_stopped && --operation_count_ == 0 && is_stopped_) is_drained_ = true;
  write.buffer.reset();
  write.buffer_bytes = 0;
  pool_.Release(write);
  buffers_.ShrinkToLimit(pool_.GetUnusedBytes());
}

std::unique_ptr<WriteChain> WritePath::AcquireChain() {
  if (unused_chains_.empty()) return std::make_unique<WriteChain>();
  std::unique_ptr<WriteChain> chain = std::move(unused_chains_.back());
  unused_chains_.pop_back();
  if (unused_chains_.size() >= kChainPrefetchDistance) {
    PrefetchLine<Access::kWrite>(unused_chains_.end()[-kChainPrefetchDistance].get());
  }
  *chain = {};
  return chain;
}

void WritePath::RecycleChain(std::unique_ptr<WriteChain> chain) {
  if (unused_chains_.size() < node_.limits.pool_bytes / kPoolBytesPerUnusedChain) {
    unused_chains_.push_back(std::move(chain));
  }
}

PendingWrite& WritePath::QueueWrite(RequestContext& context, const WriteRequest& request,
                                    size_t part_count) {
  PendingWrite& write = pool_.Acquire(request.type, context);
  PrefetchObject<Access::kWrite>(pool_.PeekUnused(3));
  write.buffer = buffers_.Allocate(GetBufferBytes(request, part_count));
  write.buffer_bytes = buffers_.GetCapacity(GetBufferBytes(request, part_count));
  write.GetPart(0) = {{.slot = request.slot}, &write};
  write.last_authorized_table_id = context.GetLastAuthorizedTableId();
  write.other_parts = {reinterpret_cast<WritePart*>(write.buffer.get()), part_count - 1};
  std::ranges::uninitialized_default_construct(write.other_parts);
  write.answered_parts = {};
  write.progress = {};
  if (request.rule != nullptr) {
    SetRule(write, *request.rule);
    write.rule->reserved_bytes = request.reply_bytes;
    write.rule->extra_bytes = write.rule->refused_value_bytes = 0;
    write.rule->max_value_bytes = SIZE_MAX;
  }

  const size_t bytes = EstimateMemoryBytes(request, part_count);
  context.AddOperation();
  context.ChargeOperation(write, write.GetMemoryBytes() + request.reply_bytes,
                          !request.is_forwarded && IsSlotHeld(request.slot, context));
  context.AddWork(part_count * kWriteWork + bytes - sizeof(PendingWrite));
  write.arrival_time = context.GetArrivalTime();
  operation_count_ += is_stopped_ ? 0 : 1;
  write.is_stopped = is_stopped_;
  if (request.is_forwarded) return write;

  write.window_bytes = write.is_held ? 0 : bytes + request.evaluation_bytes;
  stats_.write_bytes_in_flight.Add(write.window_bytes);
  stats_.write_count.Add(part_count);

  const LoopIndex owner = GetOwnerCore(request.slot);
  write.origin = this;
  write.owner = &node_.cores[owner]->GetWritePath();
  submissions_.Add(owner, write);
  return write;
}

LoopIndex WritePath::GetOwnerCore(SlotId slot) const {
  return protocol::GetOwnerCore(slot, node_.options.partition_count, node_.cores.size());
}

void WritePath::SampleWrite(SlotId slot) {
  stats_.samplers.writes.RecordRequests(1, [&](size_t) -> size_t {
    const replication::SlotRoute route = node_.context.read_gate.GetRoute(slot);
    return route.kind == replication::SlotRoute::Kind::kRedirect ? kSlotCount : slot;
  });
}

void WritePath::SubmitBatch(PendingWrite* first) {
  // The completion of its last part can recycle an operation, so the parts are listed first.
  std::array<WritePart*, kMaxBatchSize> parts;
  size_t count = 0;
  for (PendingWrite* write = first; write != nullptr; write = write->next_in_batch) {
    PrefetchObject<Access::kWrite>(write->next_in_batch);
    for (size_t index = 0; index < write->GetPartCount(); ++index) {
      parts[count] = &write->GetPart(index);
      if (write->origin != this) PrefetchObject<Access::kWrite>(parts[count]);
      ++count;
    }
  }
  for (WritePart* const part : std::span(parts).first(count)) {
    part->observer = this;
    PrefetchObject<Access::kWrite>(part->chain);
    PrefetchLine(part->mutations.data());
  }
  replication::WriteSink& sink = *node_.context.write_sinks[loop_.GetIndex()];
  const Instant now = loop_.GetTime();
  for (size_t index = 0; index < count; ++index) {
    WritePart& part = *parts[index];
    JoinChain(part);
    if (IsCancelled(part) || part.parent->is_stopped) {
      const replication::SlotRoute route = node_.context.read_gate.GetRoute(part.slot);
      const bool is_moved = route.kind == replication::SlotRoute::Kind::kRedirect;
      part.status = is_moved ? KeyStatus::kMoved : KeyStatus::kUnavailable;
      part.leader = route.nodes[0];
      OnWriteDone(part);
    } else {
      sink.SubmitWrite(part, now);
    }
  }
  sink.FlushWrites(now);
}

void WritePath::PrefetchWrite(const replication::WriteOperation& operation) const {
  const auto& part = static_cast<const WritePart&>(operation);
  PrefetchObject<Access::kWrite>(part.chain);
  PrefetchLine<Access::kWrite>(&part.parent->progress);
  if (part.part_index == 0) PrefetchObject(part.parent);
}

// The estimate of the receiving core misses another connection's uncommitted write.
bool WritePath::ReservePreviousValue(replication::WriteOperation& operation, size_t size) {
  PendingWrite::Rule& rule = *static_cast<WritePart&>(operation).parent->rule;
  if (size > rule.max_value_bytes) {
    rule.refused_value_bytes = size;
    operation.client_deadline = loop_.GetTime();
    return false;
  }
  if (size <= rule.reserved_bytes + kUnreservedValueBytes) return true;
  const size_t bytes = size - rule.reserved_bytes;
  MemorySemaphore& semaphore = node_.cores[loop_.GetIndex()]->GetSemaphore();
  if (semaphore.GetAvailableBytes(MemoryPriority::kHigh) < -kValueOverdraftBytes) {
    SLOTKV_PROBE("frontend.previous_value_awaits_memory");
    return false;
  }
  semaphore.ChargeBytes(static_cast<int64_t>(bytes));
  rule.reserved_bytes = size;
  rule.extra_bytes += bytes;
  return true;
}

void WritePath::OnWriteParked(replication::WriteOperation& operation) {
  PendingWrite& write = *static_cast<WritePart&>(operation).parent;
  if (std::exchange(write.progress.was_parked, true)) return;
  if (write.origin == this) return ReleaseWindow(write);
  // It arrives before the finished operation, which takes the same queue.
  loop_.Post(write.origin->loop_.GetIndex(), [&write] { write.origin->ReleaseWindow(write); });
}

void WritePath::OnWriteDone(replication::WriteOperation& operation) {
  auto& part = static_cast<WritePart&>(operation);
  LeaveChain(part);
  PendingWrite& write = *part.parent;
  PendingWrite::Progress& progress = write.progress;
  if (++progress.done_count < write.GetPartCount()) {
    progress.done_parts[part.part_index] = true;
    if (std::exchange(progress.has_unreported_parts, true)) return;
    progress.list_index = partial_writes_.size();
    partial_writes_.push_back(&write);
    return partial_result_timer_->StartIfInactive(kPartialResultInterval);
  }
  if (progress.has_unreported_parts) RemovePartialWrite(write);
  if (write.origin == this) return CompleteWrite(write, loop_.GetTime());
  write.owner = nullptr;
  results_.Add(write.origin->loop_.GetIndex(), write);
  result_timer_->StartIfInactive(Duration::zero());
}

void WritePath::RemovePartialWrite(PendingWrite& write) {
  partial_writes_.back()->progress.list_index = write.progress.list_index;
  partial_writes_[write.progress.list_index] = partial_writes_.back();
  partial_writes_.pop_back();
  write.progress.has_unreported_parts = write.progress.is_report_due = false;
}

// A slot that cannot commit must not withhold the results of other slots.
void WritePath::ReportPartialWrites() {
  for (size_t index = partial_writes_.size(); index-- > 0;) {
    PendingWrite& write = *partial_writes_[index];
    if (!std::exchange(write.progress.is_report_due, true)) continue;
    SLOTKV_PROBE("frontend.partial_write_reported");
    RemovePartialWrite(write);
    auto report = [&write, parts = write.progress.done_parts] {
      write.origin->CompleteParts(write, parts);
    };
    if (write.origin == this) {
      report();
    } else {
      // It arrives before the finished operation, which takes the same queue.
      loop_.Post(write.origin->loop_.GetIndex(), report);
    }
  }
  if (!partial_writes_.empty()) partial_result_timer_->Start(kPartialResultInterval);
}

void WritePath::CompleteBatch(PendingWrite* first) {
  const Instant now = loop_.GetTime();
  while (first != nullptr) {
    PendingWrite& write = *std::exchange(first, first->next_in_batch);
    PrefetchObject<Access::kWrite>(first);
    CompleteWrite(write, now);
  }
}

void WritePath::CompleteWrite(PendingWrite& write, Instant now) {
  RequestContext& context = *write.context;
  stats_.write_bytes_in_flight.Subtract(write.window_bytes);
  RecordResults(write, ~write.answered_parts, now);
  if (write.conditional != nullptr) {
    context.ChargeOperation(write, write.GetMemoryBytes(), write.is_held);
    context.GetCore().GetSemaphore().ChargeBytes(-static_cast<int64_t>(write.rule->extra_bytes));
  }
  context.CompleteOperation(write);
  ResumeFirstWaiter();
}

void WritePath::ReleaseWindow(PendingWrite& write) {
  stats_.write_bytes_in_flight.Subtract(std::exchange(write.window_bytes, 0));
  if (write.context->GetBudget().CanHoldOperation()) {
    write.context->ChargeOperation(write, write.charged_bytes, /*is_held=*/true);
  }
  ResumeFirstWaiter();
}

void WritePath::CompleteParts(PendingWrite& write, WritePartSet done_parts) {
  RequestContext& context = *write.context;
  const WritePartSet new_parts = done_parts & ~write.answered_parts;
  const size_t freed_bytes = write.window_bytes * new_parts.count() /
                             (write.GetPartCount() - write.answered_parts.count());
  write.window_bytes -= freed_bytes;
  stats_.write_bytes_in_flight.Subtract(freed_bytes);
  write.answered_parts = done_parts;
  RecordResults(write, new_parts, loop_.GetTime());
  context.CompleteWriteParts(write, new_parts);
  ResumeFirstWaiter();
}

void WritePath::RecordResults(PendingWrite& write, WritePartSet parts, Instant now) {
  RequestMonitor& monitor = write.context->GetCore().GetRequestMonitor();
  for (const WritePart& part : write.other_parts) {
    PrefetchLine(&part.slot);
    PrefetchLine(&part.status);
    PrefetchLine<Access::kWrite>(part.chain);
  }
  for (size_t index = 0; index < write.GetPartCount(); ++index) {
    if (!parts[index]) continue;
    const WritePart& part = write.GetPart(index);
    monitor.RecordWrite(part, now);
    CountFailure(stats_, part.status);
    write.context->RemoveWrite(part);
  }
}

void WritePath::ResumeFirstWaiter() {
  if (waiters_.empty()) return;
  RequestContext& context = *waiters_.front();
  if (context.GetStall() == Stall::kWriteWindow && IsWindowOpenFor(context)) {
    context.Resume();
  }
}

}  // namespace slotkv::frontend
