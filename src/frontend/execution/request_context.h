// All that the read, write, scan and catalog paths know about the source of a request.
#pragma once

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/client_state.h"
#include "frontend/execution/operation.h"
#include "protocol/catalog/name_index.h"

namespace slotkv::frontend {

class Core;

// Why a connection has paused its input. The request at which it stalled stays in the stream and
// is decoded again when the connection resumes.
enum class Stall : uint8_t {
  kNone,
  kYield,        // It has used its time slice.
  kBacklog,      // Its output and operations in flight are at their limit.
  kMemory,       // It waits for its own replies to drain, and then for the semaphore.
  kOperation,    // The request must follow an operation in flight.
  kWriteWindow,  // The core's writes in flight are at their limit.
  kFlashQueue,
  kConfirmation,  // Its next read awaits one. The read path resumes it.
  kTopology,      // The control loop is building the reply.
  kControlQueue,  // The core has too many operations on the control loop.
  kBuffering,     // The node is stopping, and reads the rest of the pipeline first.
};

// The memory that the requests of one client may use. The methods named Admit...() stall the client
// if they refuse.
class RequestBudget {
 public:
  // Admits a step that needs `bytes` for a reply or an operation.
  virtual bool AdmitStep(size_t bytes) = 0;
  virtual bool AdmitWrite(size_t bytes) = 0;
  // Like AdmitWrite(), without a turn in the core's window.
  virtual bool AdmitWriteMemory(size_t bytes) = 0;
  // Admits a stage of reads. Returns how many bytes it may need without further admission, or 0 if
  // the client has stalled.
  virtual size_t AdmitStage() = 0;
  // Returns whether a reply or an operation that has started may take `bytes` more.
  virtual bool ReserveMemory(size_t bytes) = 0;
  // For an operation whose ReserveMemory() has failed. Calls `retry` whenever that may have changed
  // until it returns true, which it must do if RequestContext::IsClosed().
  virtual void AwaitMemory(Callback<bool()> retry) = 0;
  // Returns whether one more operation may be held, without delaying other requests.
  virtual bool CanHoldOperation() const = 0;

 protected:
  ~RequestBudget() = default;
};

// The client, the budget and the receiver of the results of requests. It has no socket, and
// outlives its operations. Threads: its core.
class RequestContext {
 public:
  // The work of one request or key, beside the bytes that it copies.
  static constexpr size_t kItemWork = 512;

  Core& GetCore() const { return core_; }
  ClientState& GetClient() { return client_; }
  // Returns a time that was read after the current request was received.
  Instant GetArrivalTime() const { return arrival_time_; }
  // A read returns a state from this time or later. It follows the arrival of the request, and
  // every earlier result from another node, which this node's replica may lag.
  Instant GetMinReadTime() const { return std::max(arrival_time_, remote_result_time_); }
  void RecordRemoteResult(Instant now) {
    if (!SLOTKV_PLANTED_BUG("read_precedes_remote_result")) remote_result_time_ = now;
  }
  // For the current request. `names` have given Decision::kAllowUnlessRow, or else are null.
  void RestrictRowKeys(const protocol::NameIndex* names) {
    last_authorized_table_id_ = names != nullptr ? names->GetLastTableId() : protocol::kMaxTableId;
  }
  protocol::TableId GetLastAuthorizedTableId() const { return last_authorized_table_id_; }
  bool HasRestrictedRowKeys() const { return last_authorized_table_id_ != protocol::kMaxTableId; }
  // Returns whether the current request may access `key` only while it belongs to no table.
  bool RequiresOrdinaryKey(std::string_view key) const {
    return HasRestrictedRowKeys() &&
           protocol::DecodeRowKeyPrefix(key) > last_authorized_table_id_ &&
           protocol::DecodeRowId(key);
  }
  virtual RequestBudget& GetBudget() = 0;
  virtual bool IsClosed() const = 0;

  virtual Stall GetStall() const = 0;
  virtual void SetStall(Stall stall) = 0;
  virtual void Resume() = 0;
  // Lets it continue, or end if it is closed, after the current events.
  virtual void ScheduleAdvance() = 0;
  virtual void AddWork(size_t work) = 0;

  void AddOperation() { ++operation_count_; }
  virtual void ChargeOperation(Operation& operation, size_t bytes, bool is_held) = 0;
  virtual void CompleteOperation(Operation& operation) = 0;
  virtual void CompleteWriteParts(PendingWrite& write, WritePartSet parts) = 0;
  virtual void ReleaseOperation(Operation& operation) = 0;

  // Between these two calls, `write` is in the WriteChain of its slot.
  virtual void AddWrite(WritePart& write) = 0;
  virtual void RemoveWrite(const WritePart& write) = 0;

 protected:
  RequestContext(Core& core, ClientState client) : core_(core), client_(std::move(client)) {}
  ~RequestContext() = default;

  Core& core_;
  ClientState client_;
  Instant arrival_time_;
  Instant remote_result_time_ = Instant::min();
  size_t operation_count_ = 0;
  protocol::TableId last_authorized_table_id_ = protocol::kMaxTableId;
};

}  // namespace slotkv::frontend
