// The writes of both protocols: from the receiving core to the slot's owner core, and back.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "frontend/execution/request_context.h"
#include "frontend/node_state.h"

namespace slotkv::frontend {

struct WriteRequest {
  OperationType type = OperationType::kPut;
  SlotId slot = 0;
  size_t mutation_bytes = 0;
  const replication::ConditionalWrite* rule = nullptr;  // It is copied.
  size_t reply_bytes = 0;                               // An estimate, if it returns a value.
  size_t evaluation_bytes = 0;  // What reading the key's value adds to its share of the window.
  bool is_forwarded = false;    // The write is only created, and is not part of the window.
};

// An unconditional write of one key, to a slot that is not held.
struct PlainWrite {
  protocol::Mutation mutation;
  protocol::RequestId request;
  SlotId slot;
  uint16_t frame_item_index;
  bool is_retry;
  uint64_t catalog_checks = 0;
  protocol::RowUpdate update;
  uint64_t time_to_live_ms = 0;  // If it is set, `mutation` has a placeholder as its expiry time.
  bool is_delayable = false;
};

// Returns whether the leader must evaluate `rule`, instead of appending `mutation` as it is.
bool NeedsEvaluation(const replication::ConditionalWrite& rule, const protocol::Mutation& mutation,
                     const Core& core);

// Sets the sizes of `request` that depend on the value that it is likely to find for `key`, which
// has at least `min_value_bytes`.
// Returns about the size of the record that the write reads, or 0.
size_t EstimateValue(Core& core, std::string_view key, size_t min_value_bytes,
                     WriteRequest& request);

// Threads: its core.
class WritePath final : private replication::WriteObserver {
 public:
  // Keeps the task that submits or completes a batch short.
  static constexpr size_t kMaxBatchSize = kPrefetchBatchSize;

  WritePath(NodeState& node, io::EventLoop& loop, CoreStats& stats);

  // Returns whether `context` may start a write. While the window of writes in flight is full,
  // connections take turns.
  bool IsWindowOpenFor(const RequestContext& context) const;
  // Returns whether the owner core is likely to hold a write to `slot`. Such a write does not count
  // against the window, so that it cannot delay the writes to other slots.
  bool IsSlotHeld(SlotId slot, const RequestContext& context) const;

  // Queues a write to which the caller adds `mutation_bytes` of mutations during this slice.
  // Returns null if the connection has stalled.
  PendingWrite* StartWrite(RequestContext& context, const WriteRequest& request);
  // Queues up to kMaxBatchSize writes as one operation per owner core, and calls `on_start` for
  // each operation. Returns false, and queues none, if the connection has stalled.
  bool StartWrites(RequestContext& context, std::span<const PlainWrite> writes,
                   Instant client_deadline, absl::FunctionRef<void(PendingWrite&)> on_start);
  // Sends the queued writes, and gives the turn to the next connection.
  void FinishSlice(RequestContext& context, bool has_written);
  void RemoveWaiter(RequestContext& context);

  // Refuses all later writes of this core's connections.
  void StopWrites();
  bool IsStopped() const { return is_stopped_; }
  // Returns whether StopWrites() was called, and all earlier writes are answered. Threads: all.
  bool IsDrained() const { return is_drained_.load(); }

  void Recycle(PendingWrite& write);
  // Nearly every write of a batch starts a chain, so chains are reused.
  std::unique_ptr<WriteChain> AcquireChain();
  void RecycleChain(std::unique_ptr<WriteChain> chain);

 private:
  friend PendingWrite;

  // The writes that travel to one core as one task.
  struct Batch {
    PendingWrite* first = nullptr;
    PendingWrite* last = nullptr;
    size_t size = 0;
  };

  // One batch for each core.
  class Outbox {
   public:
    Outbox(io::EventLoop& loop, size_t core_count) : loop_(loop), batches_(core_count) {}

    void Add(LoopIndex target, PendingWrite& write);
    // Returns the batch for this core instead of sending it, unless that would overtake another.
    PendingWrite* SendAll();
    void RecordLocalDelivery() { --local_batch_count_; }

   private:
    void SendBatch(LoopIndex target);

    io::EventLoop& loop_;
    size_t local_batch_count_ = 0;  // In transit from this core to itself.
    std::vector<Batch> batches_;
    std::vector<LoopIndex> targets_;
  };

  // `request` describes the first part, but has the `mutation_bytes` of all.
  PendingWrite& QueueWrite(RequestContext& context, const WriteRequest& request, size_t part_count);
  LoopIndex GetOwnerCore(SlotId slot) const;
  void SampleWrite(SlotId slot);

  void SubmitBatch(PendingWrite* first);  // On the owner core.
  void PrefetchWrite(const replication::WriteOperation& operation) const override;
  bool ReservePreviousValue(replication::WriteOperation& operation, size_t size) override;
  void OnWriteParked(replication::WriteOperation& operation) override;
  void OnWriteDone(replication::WriteOperation& operation) override;
  void RemovePartialWrite(PendingWrite& write);
  void ReportPartialWrites();

  void CompleteBatch(PendingWrite* first);  // On the receiving core.
  void CompleteWrite(PendingWrite& write, Instant now);
  void ReleaseWindow(PendingWrite& write);
  void CompleteParts(PendingWrite& write, WritePartSet done_parts);
  void RecordResults(PendingWrite& write, WritePartSet parts, Instant now);
  void ResumeFirstWaiter();

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  TransientAllocator buffers_;
  OperationPool<PendingWrite> pool_;
  std::vector<std::unique_ptr<WriteChain>> unused_chains_;
  Outbox submissions_;
  Outbox results_;
  std::unique_ptr<io::Timer> result_timer_;
  // Those of this core's slots that have both unfinished parts and unreported results.
  std::vector<PendingWrite*> partial_writes_;
  std::unique_ptr<io::Timer> partial_result_timer_;
  std::deque<RequestContext*> waiters_;
  size_t operation_count_ = 0;  // Of this core's connections, without the stopped ones.
  bool is_stopped_ = false;
  std::atomic<bool> is_drained_{false};
};

}  // namespace slotkv::frontend
