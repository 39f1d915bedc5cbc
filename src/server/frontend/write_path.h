// The writes of both protocols: from the receiving core to the slot's owner core, and back.
#pragma once

#include <deque>
#include <vector>

#include "server/frontend/connection.h"
#include "server/frontend/node_state.h"

namespace slotkv::frontend {

struct WriteRequest {
  OperationType type = OperationType::kPut;
  SlotId slot = 0;
  size_t mutation_bytes = 0;
  const replication::ConditionalWrite* rule = nullptr;  // It is copied.
  size_t reply_bytes = 0;                               // An estimate, if it returns a value.
};

// Returns whether the leader must evaluate `rule`, instead of appending `mutation` as it is.
bool NeedsEvaluation(const replication::ConditionalWrite& rule, const protocol::Mutation& mutation,
                     const io::EventLoop& loop);

// Threads: its core.
class WritePath final : private replication::WriteObserver {
 public:
  WritePath(NodeState& node, io::EventLoop& loop, CoreStats& stats);

  // Returns whether `connection` may start a write. While the window of writes in flight is full,
  // connections take turns.
  bool IsWindowOpenFor(const Connection& connection) const;
  // Returns whether the owner core is likely to hold a write to `slot`. Such a write does not count
  // against the window, so that it cannot delay the writes to other slots.
  bool IsSlotHeld(SlotId slot) const;

  // Queues a write whose `buffer` the caller fills with `mutation_bytes` bytes during this slice.
  // Returns null if the connection has stalled.
  PendingWrite* StartWrite(Connection& connection, const WriteRequest& request);
  // Sends the queued writes, and gives the turn to the next connection.
  void FinishSlice(Connection& connection, bool has_written);
  void RemoveWaiter(Connection& connection);

  void Recycle(PendingWrite& write) { pool_.Release(write); }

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
    void SendAll();

   private:
    io::EventLoop& loop_;
    std::vector<Batch> batches_;
    std::vector<LoopIndex> targets_;
  };

  void SubmitBatch(PendingWrite* first);  // On the owner core.
  void OnWriteDone(replication::WriteOperation& operation) override;
  void CompleteBatch(PendingWrite* first);  // On the receiving core.
  void ResumeFirstWaiter();

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  OperationPool<PendingWrite> pool_;
  Outbox submissions_;
  Outbox results_;
  std::unique_ptr<io::Timer> result_timer_;
  std::deque<Connection*> waiters_;
};

}  // namespace slotkv::frontend
