#include "server/frontend/write_path.h"

#include <array>

#include "base/prefetch.h"
#include "protocol/slot_hash.h"
#include "server/frontend/core.h"

namespace slotkv::frontend {
namespace {

// Keeps the task that submits or completes a batch short.
constexpr size_t kMaxBatchSize = kPrefetchBatchSize;
constexpr size_t kWriteWork = 2 * Connection::kItemWork;

void SetRule(PendingWrite& write, const replication::ConditionalWrite& rule) {
  if (write.rule == nullptr) write.rule = std::make_unique<PendingWrite::Rule>();
  write.conditional = write.rule.get();
  *write.conditional = rule;
  write.rule->expected_value = write.rule->expected_bytes.assign(rule.expected_value);
}

void CountFailure(CoreStats& stats, protocol::KeyStatus status) {
  if (status == protocol::KeyStatus::kDiskFull) stats.disk_full_count.Add();
  if (status == protocol::KeyStatus::kIndexFull) stats.index_full_count.Add();
  if (status == protocol::KeyStatus::kUnknownOutcome) stats.unknown_outcome_count.Add();
}

}  // namespace

bool NeedsEvaluation(const replication::ConditionalWrite& rule, const protocol::Mutation& mutation,
                     const io::EventLoop& loop) {
  return rule.condition != protocol::WriteCondition::kNone || rule.returns_value ||
         rule.retention != replication::ConditionalWrite::Retention::kNothing ||
         (mutation.HasExpiry() && mutation.expiry_time_ms <= loop.GetUnixTimeMs());
}

void PendingWrite::Run() {
  if (owner != nullptr) {
    owner->SubmitBatch(this);
  } else {
    origin->CompleteBatch(this);
  }
}

void WritePath::Outbox::Add(LoopIndex target, PendingWrite& write) {
  Batch& batch = batches_[target];
  if (batch.size == 0) targets_.push_back(target);
  if (batch.size == kMaxBatchSize) loop_.Send(target, *std::exchange(batch, {}).first);
  write.next_in_batch = nullptr;
  (batch.size++ == 0 ? batch.first : batch.last->next_in_batch) = &write;
  batch.last = &write;
}

void WritePath::Outbox::SendAll() {
  for (const LoopIndex target : targets_) {
    loop_.Send(target, *std::exchange(batches_[target], {}).first);
  }
  targets_.clear();
}

WritePath::WritePath(NodeState& node, io::EventLoop& loop, CoreStats& stats)
    : node_(node),
      loop_(loop),
      stats_(stats),
      pool_(node.limits.pool_bytes),
      submissions_(loop, node.context.loops.size()),
      results_(loop, node.context.loops.size()),
      result_timer_(loop.CreateTimer([this] { results_.SendAll(); })) {}

bool WritePath::IsWindowOpenFor(const Connection& connection) const {
  return stats_.write_bytes_in_flight.Get() < node_.limits.write_window_bytes &&
         (waiters_.empty() || waiters_.front() == &connection);
}

bool WritePath::IsSlotHeld(SlotId slot) const {
  return node_.context.read_gate.GetRoute(slot).HoldsWrites();
}

PendingWrite* WritePath::StartWrite(Connection& connection, const WriteRequest& request) {
  const SlotId slot = request.slot;
  size_t bytes = request.mutation_bytes;
  if (request.rule != nullptr) {
    bytes += sizeof(PendingWrite::Rule) + request.rule->expected_value.size() + request.reply_bytes;
  }
  if (!connection.AdmitWrite(sizeof(PendingWrite) + bytes)) return nullptr;
  PendingWrite& write = pool_.Acquire(request.type, connection);
  // The owner core of its previous write has read the buffer.
  if (const PendingWrite* const next = pool_.PeekUnused(1)) {
    PrefetchBuffer<Access::kWrite>(next->buffer.data(), next->buffer.capacity());
  }
  PrefetchObject<Access::kWrite>(pool_.PeekUnused(3));
  write.buffer.clear();
  write.buffer.reserve(request.mutation_bytes);
  static_cast<replication::WriteOperation&>(write) = {.slot = slot};
  if (request.rule != nullptr) SetRule(write, *request.rule);
  connection.AddOperation();
  connection.ChargeOperation(write, write.GetMemoryBytes() + request.reply_bytes, IsSlotHeld(slot));
  connection.AddWork(kWriteWork + bytes);
  write.window_bytes = write.is_held ? 0 : sizeof(PendingWrite) + bytes;
  stats_.write_bytes_in_flight.Add(write.window_bytes);
  stats_.write_count.Add();
  stats_.samplers.writes.RecordRequests(1, [&](size_t) -> size_t {
    const replication::SlotRoute route = node_.context.read_gate.GetRoute(slot);
    return route.kind == replication::SlotRoute::Kind::kRedirect ? kSlotCount : slot;
  });

  const LoopIndex owner =
      protocol::GetOwnerCore(slot, node_.options.partition_count, node_.cores.size());
  write.arrival_time = connection.GetArrivalTime();
  write.origin = this;
  write.owner = &node_.cores[owner]->GetWritePath();
  submissions_.Add(owner, write);
  return &write;
}

void WritePath::FinishSlice(Connection& connection, bool has_written) {
  submissions_.SendAll();
  const bool is_waiting = connection.GetStall() == Stall::kWriteWindow;
  if (!waiters_.empty() && waiters_.front() == &connection) {
    if (is_waiting && !has_written) return;
    waiters_.pop_front();
  }
  if (is_waiting) {
    stats_.write_stall_count.Add();
    waiters_.push_back(&connection);
  }
  ResumeFirstWaiter();
}

void WritePath::RemoveWaiter(Connection& connection) {
  std::erase(waiters_, &connection);
  ResumeFirstWaiter();
}

void WritePath::SubmitBatch(PendingWrite* first) {
  replication::WriteSink& sink = *node_.context.write_sinks[loop_.GetIndex()];
  const Instant now = loop_.GetTime();
  std::array<SlotId, kMaxBatchSize> slots;
  size_t count = 0;
  for (const PendingWrite* write = first; write != nullptr; write = write->next_in_batch) {
    PrefetchObject<Access::kWrite>(write->next_in_batch);
    PrefetchBuffer(write->buffer.data(), write->buffer.size());
    slots[count++] = write->slot;
  }
  sink.PreviewWrites(std::span(slots).first(count));
  while (first != nullptr) {
    PendingWrite& write = *std::exchange(first, first->next_in_batch);
    write.mutations = write.buffer;
    write.observer = this;
    sink.SubmitWrite(write, now);
  }
}

void WritePath::OnWriteDone(replication::WriteOperation& operation) {
  auto& write = static_cast<PendingWrite&>(operation);
  write.owner = nullptr;
  results_.Add(write.origin->loop_.GetIndex(), write);
  result_timer_->StartIfInactive(Duration::zero());
}

void WritePath::CompleteBatch(PendingWrite* first) {
  RequestMonitor& monitor = first->connection->GetCore().GetRequestMonitor();
  const Instant now = loop_.GetTime();
  while (first != nullptr) {
    PendingWrite& write = *std::exchange(first, first->next_in_batch);
    PrefetchObject<Access::kWrite>(first);
    stats_.write_bytes_in_flight.Subtract(write.window_bytes);
    monitor.RecordWrite(write, now);
    CountFailure(stats_, write.status);
    if (write.conditional != nullptr) {
      write.connection->ChargeOperation(write, write.GetMemoryBytes(), write.is_held);
    }
    write.connection->CompleteOperation(write);
  }
  ResumeFirstWaiter();
}

void WritePath::ResumeFirstWaiter() {
  if (waiters_.empty()) return;
  Connection& connection = *waiters_.front();
  if (connection.GetStall() == Stall::kWriteWindow && IsWindowOpenFor(connection)) {
    connection.Resume();
  }
}

}  // namespace slotkv::frontend
