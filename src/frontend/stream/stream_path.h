// The requests behind change streams and cuts. The core of the connection admits memory, checks
// leases and paces; logs are read on their owner cores. A node keeps no state for a consumer.
#pragma once

#include <memory>

#include "base/fifo_queue.h"
#include "frontend/client_state.h"
#include "frontend/stream/stream_operation.h"

namespace slotkv::frontend {

// Threads: its core.
class StreamPath {
 public:
  explicit StreamPath(Core& core);

  // Returns an operation that completes later, or null if `context` has stalled.
  // Requires: `request` is one valid item of a kStream frame.
  StreamOperation* StartItem(RequestContext& context, std::string_view request,
                             const replication::ReadTime& time);
  // Call it when `operation` has returned from its owner cores.
  void FinishOperation(StreamOperation& operation);
  void Recycle(StreamOperation& operation) { pool_.Release(operation); }
  // Runs `step` in io::WorkClass::kMaintenance, so that it yields to lookups.
  void RunInBackground(Callback<void()> step);

 private:
  // Returns the token that is the result of `header`.
  uint64_t ControlCut(const protocol::StreamItemHeader& header, const ClientState& client);
  void QueueOperation(StreamOperation& operation);
  void RunQueuedWork();
  void DispatchOperation(StreamOperation& operation);
  // Selects the queries whose slots this node may read as their leader. Returns false if the first
  // is not among them, in which case `operation` is completed or waits.
  bool SelectLedSlots(StreamOperation& operation, Instant now);
  static void CompleteOperation(StreamOperation& operation, ReadStatus status);

  Core& core_;
  OperationPool<StreamOperation> pool_{0};
  FifoQueue<StreamOperation*> waiting_operations_;
  FifoQueue<Callback<void()>> background_steps_;
  size_t running_count_ = 0;  // Operations on owner cores.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::frontend
