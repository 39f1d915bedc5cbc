#pragma once

#include <list>
#include <optional>

#include "frontend/connection/memory_semaphore.h"
#include "frontend/execution/request_context.h"

namespace slotkv::frontend {

class Connection;

// Decides when one connection may receive, start requests and build replies, and charges its memory
// to the core's semaphore. The backlog is the unsent output plus the operations in flight.
// Threads: the connection's core.
class FlowControl final : public RequestBudget {
 public:
  // Work is measured in bytes copied. A slice takes about 50 us.
  static constexpr size_t kSliceWork = 256 * kKiB;
  // The limit on the requests and on the backlog of a client that has not authenticated.
  static constexpr size_t kUnauthenticatedBytes = 4 * kKiB;

  FlowControl(Core& core, Connection& connection);

  Stall GetStall() const { return stall_; }
  void SetStall(Stall stall) { stall_ = stall; }
  void ResumeInput();
  size_t GetBacklogBytes() const;
  // Returns how much memory several writes may take if one call of AdmitWrite() covers them.
  size_t GetWriteGroupLimit() const;
  bool HasWrittenInLastSlice() const { return has_written_in_slice_; }
  size_t GetMemoryBytes() const { return used_bytes_ + reserve_bytes_; }

  // For sessions and the read, write and scan paths.

  void AddWork(size_t work) { slice_work_ += work; }
  // Records that a stalled write would delay reads that may overtake it.
  void RecordUnorderedRead() { has_unordered_reads_ = true; }
  // A throttled connection runs as maintenance and has a small backlog. The commit latency then
  // paces its writes, and rises with the load of any of their replicas
  // (journal/decisions/frontend/write-pacing.md).
  void SetThrottled(bool is_throttled) { is_throttled_ = is_throttled; }
  // Call it after each stage of a read of `key_count` keys. A large read then ends its slice, and
  // continues behind the small reads and the commits of other connections
  // (journal/decisions/frontend/large-reads.md).
  void YieldIfLargeRead(size_t key_count);
  bool AdmitStep(size_t bytes) override;
  bool AdmitWrite(size_t bytes) override;
  bool AdmitWriteMemory(size_t bytes) override;
  size_t AdmitStage() override;
  bool ReserveMemory(size_t bytes) override;
  void AwaitMemory(Callback<bool()> retry) override;
  // The same for an operation whose reply precedes those of the other waiters.
  void AwaitMemoryFirst(Callback<bool()> retry);
  // While the operation of the first reply waits for memory, the later ones cannot free any.
  void SetFirstReplyWaiting(bool is_waiting) { is_first_reply_waiting_ = is_waiting; }
  bool CanHoldOperation() const override;
  void ChargeOperation(Operation& operation, size_t bytes, bool is_held);
  // Charges bytes that were added to an operation's `following_replies`, until its release.
  void ChargeQueuedReplies(size_t bytes) { active_bytes_ += bytes; }
  void ReleaseOperation(Operation& operation);

  // For the connection. A slice is one call of its session.

  size_t ComputeReceiveLimit();
  void BeginSlice();
  // Records that the session has consumed input, and left `remaining_bytes`.
  void RecordConsumedInput(size_t remaining_bytes);
  // Finds memory for an incomplete request of `min_bytes` to `max_bytes`. Returns false without a
  // stall if the wait has timed out; the caller then refuses the request.
  bool AdmitPartialRequest(size_t received_bytes, size_t min_bytes, size_t max_bytes);
  // Sends the output, and pauses the input after a stall.
  void FinishSlice(size_t consumed_bytes, size_t remaining_bytes);
  // Resumes what no longer has to wait.
  void Advance();
  void OnOperationDone();
  void OnOutputDrained();
  void OnReadAhead();
  // Requires: the connection is closed.
  void CancelReservations();
  void UpdateCharge();

  // A write cannot run until the client has read the output that the kernel holds.
  void AwaitClientRead();

  // For the progress monitor.

  // Returns whether the connection waits for its client or for request memory.
  bool CheckProgress();
  // Returns whether the client has made no progress for the monitor's timeout.
  bool HasClientTimedOut() const;
  bool IsOutputBlocked() const;
  // Ends any stall that lasts until the client reads. Requires: the shedder is active.
  void ResumeForShedding();
  // Returns the class of the work that the slice has left.
  io::WorkClass SelectWorkClass() const;
  MemorySemaphore& GetSemaphore() const { return semaphore_; }
  bool HoldsReserve() const { return reserve_bytes_ > 0; }
  // See SharedClientMemory. Requires: HoldsReserve(), and the shedder is active.
  void ParkReserve();

 private:
  struct Demand {
    size_t bytes = 0;
    MemoryPriority priority = MemoryPriority::kHigh;
    bool may_write = false;
  };

  enum class ReserveUse : uint8_t { kUnrestricted, kWhileEvictable, kParked };

  bool AdmitWork();
  // Returns the part of the backlog that is freed without any more memory. For a new request, that
  // is all of it.
  size_t GetDrainingBytes() const;
  // Returns whether `bytes` more would leave less than three quarters of the budget free.
  bool IsBelowWatermark(size_t bytes) const;
  // A RESP write keeps its connection from being evicted, so it stalls until the connection can
  // give up a reserve that depends on that.
  bool AdmitPossibleWrite();
  void ReleaseReserve();
  bool AcquireStepMemory(size_t bytes, bool is_write);
  // Uses the last grant or free memory. Keeps `demand` for StartWait() if neither suffices.
  bool TryAcquire(Demand demand);
  void StallForMemory();
  void StartWait();
  void CancelWait();
  void OnGranted(MemoryGrant grant);
  bool CanRetryMemory() const;
  bool IsBlockedByReader() const { return is_awaiting_read_ || IsOutputBlocked(); }
  bool IsBlockedByClient() const;
  bool NeedsMonitoring() const { return IsBlockedByClient() || is_request_waiting_; }
  size_t GetBacklogLimit() const;

  Core& core_;
  Connection& connection_;
  MemorySemaphore& semaphore_;
  const MemoryLimits& limits_;

  Stall stall_ = Stall::kNone;
  ReserveUse reserve_use_ = ReserveUse::kUnrestricted;
  bool is_in_slice_ = false;
  bool is_throttled_ = false;
  bool has_unordered_reads_ = false;
  bool has_written_in_slice_ = false;
  bool has_large_read_in_slice_ = false;
  bool is_reader_ = false;         // Its last slice had no write and left little input.
  bool is_socket_full_ = false;    // As of the last PollOutput(), until the output has drained.
  bool is_awaiting_read_ = false;  // From AwaitClientRead() until the socket has no output.
  bool is_reading_ahead_ = false;
  bool is_request_waiting_ = false;  // An incomplete request is what stalls for memory.
  bool is_monitored_ = false;
  bool is_first_reply_waiting_ = false;
  size_t slice_work_ = 0;

  size_t input_bytes_ = 0;    // Unconsumed.
  size_t request_bytes_ = 0;  // Reserved for the input buffer of the current request.
  size_t active_bytes_ = 0;   // Of the operations that are not held.
  size_t held_bytes_ = 0;
  size_t granted_bytes_ = 0;  // Received from the semaphore, and not used yet.
  size_t reserve_bytes_ = 0;  // What the reserve covers. Zero unless this connection holds it.
  size_t used_bytes_ = 0;     // The rest of its memory, as of the last UpdateCharge().
  size_t charged_bytes_ = 0;  // The same without kGuaranteedBytes.

  Demand demand_;
  std::optional<MemorySemaphore::Ticket> ticket_;
  std::list<Callback<bool()>> waiting_operations_;

  Duration time_without_progress_{};  // Counted in the monitor's intervals.
  size_t checked_output_bytes_ = 0;   // As of the last CheckProgress().
  size_t checked_socket_bytes_ = 0;
};

}  // namespace slotkv::frontend
