#include "frontend/connection/flow_control.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using enum MemoryPriority;

// How long an incomplete request waits for memory before it is refused.
constexpr Duration kRequestMemoryTimeout = std::chrono::seconds(5);
// Closing a forwarding link loses the replies of many clients, so its node must have failed.
constexpr Duration kPeerProgressTimeout = std::chrono::seconds(2);
// A smaller read takes about one slice, so it delays others no more than a pipeline does.
constexpr size_t kMinLargeReadKeyCount = 400;

size_t ClampBytes(int64_t bytes, size_t min_bytes, size_t max_bytes) {
  return std::clamp<int64_t>(bytes, min_bytes, max_bytes);
}

}  // namespace

FlowControl::FlowControl(Core& core, Connection& connection)
    : core_(core),
      connection_(connection),
      semaphore_(connection.GetClient().is_peer ? core.GetPeerSemaphore() : core.GetSemaphore()),
      limits_(connection.GetClient().is_peer ? core.GetNode().peer_limits : core.GetLimits()) {}

void FlowControl::ResumeInput() {
  stall_ = Stall::kNone;
  is_reading_ahead_ = false;
  connection_.GetStream().ResumeInput();
}

size_t FlowControl::GetBacklogBytes() const {
  return connection_.GetStream().GetOutputBytes() + active_bytes_;
}

size_t FlowControl::GetDrainingBytes() const {
  return GetBacklogBytes() - (is_first_reply_waiting_ && !is_in_slice_ ? active_bytes_ : 0);
}

size_t FlowControl::GetWriteGroupLimit() const {
  return ClampBytes(static_cast<int64_t>(GetBacklogLimit() - GetBacklogBytes()), 0,
                    limits_.small_bytes);
}

void FlowControl::YieldIfLargeRead(size_t key_count) {
  if (key_count < kMinLargeReadKeyCount) return;
  has_large_read_in_slice_ = true;
  slice_work_ += kSliceWork;
}

bool FlowControl::AdmitStep(size_t bytes) {
  if (AdmitWork() && !ReserveMemory(bytes)) StallForMemory();
  return stall_ == Stall::kNone;
}

bool FlowControl::AdmitWrite(size_t bytes) {
  // Waiting for the window would pause this connection's reads because of others' writes. So a
  // reader with few writes in flight may use a second window.
  const bool may_exceed_window =
      has_unordered_reads_ && active_bytes_ + bytes <= 2 * limits_.small_bytes &&
      core_.GetStats().write_bytes_in_flight.Get() < 2 * limits_.write_window_bytes;
  if (!may_exceed_window && !core_.GetWritePath().IsWindowOpenFor(connection_)) {
    stall_ = Stall::kWriteWindow;
    return false;
  }
  return AdmitWriteMemory(bytes);
}

bool FlowControl::AdmitWriteMemory(size_t bytes) {
  has_written_in_slice_ = true;
  // The reply to a write is small, so it need not wait for room in the socket.
  if (AdmitWork() && AdmitPossibleWrite() && !AcquireStepMemory(bytes, /*is_write=*/true)) {
    StallForMemory();
  }
  return stall_ == Stall::kNone;
}

size_t FlowControl::AdmitStage() {
  if (!AdmitStep(0)) return 0;
  UpdateCharge();
  const size_t small_bytes =
      ClampBytes(semaphore_.GetAvailableBytes(kHigh), kGuaranteedBytes, limits_.small_bytes);
  const size_t allowance =
      std::min(ClampBytes(semaphore_.GetAvailableBytes(kLow), small_bytes, kSliceWork),
               GetBacklogLimit() - GetBacklogBytes());
  if (!IsBelowWatermark(allowance)) return allowance;
  const size_t free_bytes = connection_.GetStream().PollOutput(active_bytes_ + limits_.small_bytes);
  is_socket_full_ = free_bytes == 0;
  if (is_socket_full_) {
    StallForMemory();
    return 0;
  }
  // The last key of a stage may exceed the allowance, and should still fit the socket.
  return std::clamp<size_t>(free_bytes / 2, 1, allowance);
}

bool FlowControl::ReserveMemory(size_t bytes) {
  if (GetBacklogBytes() + bytes <= limits_.small_bytes) {
    if (semaphore_.CanAcquire(bytes, kHigh)) [[likely]] {
      return true;
    }
  } else if (IsBelowWatermark(bytes)) {
    is_socket_full_ = connection_.GetStream().PollOutput(active_bytes_ + bytes) == 0;
    if (is_socket_full_) return false;
  }
  return AcquireStepMemory(bytes, /*is_write=*/false);
}

void FlowControl::AwaitMemory(Callback<bool()> retry) {
  waiting_operations_.push_back(std::move(retry));
  core_.Schedule(connection_);
}

void FlowControl::AwaitMemoryFirst(Callback<bool()> retry) {
  waiting_operations_.push_front(std::move(retry));
  core_.Schedule(connection_);
}

bool FlowControl::CanHoldOperation() const {
  return held_bytes_ < limits_.small_bytes ||
         (held_bytes_ < limits_.backlog_bytes && semaphore_.GetAvailableBytes(kLow) > 0);
}

void FlowControl::ChargeOperation(Operation& operation, size_t bytes, bool is_held) {
  const bool has_left_backlog = is_held && !operation.is_held;
  (operation.is_held ? held_bytes_ : active_bytes_) -= operation.charged_bytes;
  (is_held ? held_bytes_ : active_bytes_) += bytes;
  operation.is_held = is_held;
  const bool has_grown = bytes > std::exchange(operation.charged_bytes, bytes);
  if (is_in_slice_) return;
  if (has_grown) UpdateCharge();
  if (has_left_backlog) core_.Schedule(connection_);
}

void FlowControl::ReleaseOperation(Operation& operation) {
  ChargeOperation(operation, 0, false);
  active_bytes_ -= operation.following_replies.size();
  if (stall_ == Stall::kOperation) stall_ = Stall::kYield;
}

// Input that has been received cannot be refused, so the limit follows the free memory.
size_t FlowControl::ComputeReceiveLimit() {
  if (!connection_.GetClient().is_authenticated) return kGuaranteedBytes;
  // Requests for replies that the client may never read are taken in small pieces.
  const size_t preferred_bytes = has_written_in_slice_ || is_reading_ahead_
                                     ? io::Stream::kMaxReceiveBytes
                                 : is_reader_ || !IsBelowWatermark(0) ? limits_.receive_bytes
                                                                      : kGuaranteedBytes;
  // The guarantee includes the start of a request. A TLS record is useful only as a whole.
  const bool has_short_prefix =
      input_bytes_ < kGuaranteedBytes && connection_.GetClient().transport == Transport::kPlaintext;
  const size_t min_bytes = kGuaranteedBytes - (has_short_prefix ? input_bytes_ : 0);
  const size_t bytes = ClampBytes(semaphore_.GetAvailableBytes(kLow), min_bytes, preferred_bytes);
  if (bytes < preferred_bytes) core_.GetStats().memory_stall_count.Add();
  return ClampBytes(static_cast<int64_t>(request_bytes_ / 3 * 2 - input_bytes_), bytes,
                    io::Stream::kMaxReceiveBytes);
}

void FlowControl::BeginSlice() {
  is_in_slice_ = true;
  has_written_in_slice_ = has_large_read_in_slice_ = is_request_waiting_ = false;
  slice_work_ = 0;
}

void FlowControl::RecordConsumedInput(size_t remaining_bytes) {
  time_without_progress_ = {};
  // A large frame keeps its memory while its items start.
  if (stall_ == Stall::kNone || remaining_bytes <= limits_.small_bytes) request_bytes_ = 0;
  if (request_bytes_ == 0) granted_bytes_ = 0;
}

bool FlowControl::AdmitPartialRequest(size_t received_bytes, size_t min_bytes, size_t max_bytes) {
  if (received_bytes < kGuaranteedBytes) return true;
  // A large request is reserved whole and with its write, so that it waits only once.
  const bool is_small = std::max(received_bytes + 1, min_bytes) <= limits_.small_bytes;
  const size_t size = is_small ? std::min(max_bytes, limits_.small_bytes) : max_bytes;
  const size_t buffer_bytes =
      size + size / 2;  // The stream's buffer grows by half of its contents.
  if (buffer_bytes <= request_bytes_) return true;
  const size_t write_bytes =
      is_small ? 0 : std::min(size, protocol::kMaxEntryBytes) + kGuaranteedBytes;
  if (!AdmitPossibleWrite()) return false;
  if (TryAcquire({buffer_bytes + write_bytes, is_small ? kHigh : kLow, /*may_write=*/true})) {
    granted_bytes_ = write_bytes;
    request_bytes_ = buffer_bytes;
    time_without_progress_ = {};
    return true;
  }
  request_bytes_ = 0;
  if (time_without_progress_ < kRequestMemoryTimeout) {
    is_request_waiting_ = true;
    StallForMemory();
  } else {
    SLOTKV_PROBE("frontend.request_refused_for_memory");
    core_.GetStats().overload_refusal_count.Add();
    time_without_progress_ = {};
  }
  return false;
}

void FlowControl::FinishSlice(size_t consumed_bytes, size_t remaining_bytes) {
  is_in_slice_ = false;
  // A trickle of bytes is no progress, because it could hold a reservation for ever.
  if (request_bytes_ > 0 &&
      remaining_bytes / limits_.small_bytes > input_bytes_ / limits_.small_bytes) {
    time_without_progress_ = {};
  }
  // The stream allocates or frees its input buffer after this call.
  if (std::exchange(input_bytes_, remaining_bytes) > 0 || remaining_bytes > 0 ||
      stall_ != Stall::kNone) {
    core_.Schedule(connection_);
  }
  is_reader_ = (is_reader_ || consumed_bytes > 0) && !has_written_in_slice_ &&
               connection_.IsRunning() && input_bytes_ <= limits_.small_bytes;
  io::Stream& stream = connection_.GetStream();
  core_.GetWritePath().FinishSlice(connection_, has_written_in_slice_);
  stream.Flush();
  stream.SetWorkClass(SelectWorkClass());
  UpdateCharge();
  if (stall_ != Stall::kNone) stream.PauseInput();
}

io::WorkClass FlowControl::SelectWorkClass() const {
  if (is_throttled_) return io::WorkClass::kMaintenance;
  if (is_reader_) return io::WorkClass::kRead;
  if (has_written_in_slice_ || is_request_waiting_) return io::WorkClass::kCommit;
  if (has_large_read_in_slice_) return io::WorkClass::kTransfer;
  if (stall_ == Stall::kYield) return io::WorkClass::kRead;
  // Each socket absorbs megabytes of replies, behind which commits must not queue.
  const bool has_large_replies = connection_.GetStream().GetOutputBytes() > limits_.small_bytes ||
                                 is_socket_full_ ||
                                 (stall_ == Stall::kMemory && demand_.priority == kLow);
  return has_large_replies ? io::WorkClass::kTransfer : io::WorkClass::kCommit;
}

void FlowControl::Advance() {
  while (!waiting_operations_.empty()) {
    const auto first = waiting_operations_.begin();  // Its call may add another before it.
    if (!(*first)()) break;
    waiting_operations_.erase(first);
  }
  if (connection_.IsClosed()) return;
  if (stall_ == Stall::kYield ||
      (stall_ == Stall::kMemory && !is_first_reply_waiting_ && CanRetryMemory()) ||
      (stall_ == Stall::kBacklog && GetBacklogBytes() <= GetBacklogLimit() / 2)) {
    ResumeInput();
  }
  if (!waiting_operations_.empty()) StartWait();
}

void FlowControl::OnOperationDone() {
  if (stall_ == Stall::kOperation) stall_ = Stall::kYield;
  if (!is_in_slice_) core_.Schedule(connection_);
}

void FlowControl::OnOutputDrained() {
  time_without_progress_ = {};
  is_socket_full_ = false;
  if (stall_ == Stall::kBacklog || stall_ == Stall::kMemory || !waiting_operations_.empty()) {
    connection_.Advance();
  } else {
    UpdateCharge();
  }
}

void FlowControl::OnReadAhead() {
  time_without_progress_ = {};
  UpdateCharge();
  is_reading_ahead_ = semaphore_.CanAcquire(0, kLow);
  if (!is_reading_ahead_) connection_.GetStream().PauseInput();
}

void FlowControl::CancelReservations() {
  stall_ = Stall::kNone;
  input_bytes_ = request_bytes_ = granted_bytes_ = 0;
  CancelWait();
  if (is_monitored_) core_.GetProgressMonitor().RemoveConnection(connection_);
}

void FlowControl::UpdateCharge() {
  size_t bytes = active_bytes_ + held_bytes_ + granted_bytes_;
  size_t output_bytes = 0;
  size_t fixed_bytes = 0;
  if (!connection_.IsClosed()) {
    const io::Stream& stream = connection_.GetStream();
    output_bytes = stream.GetOutputBytes();
    bytes +=
        std::max(stream.GetMemoryBytes(), std::max(input_bytes_, request_bytes_) + output_bytes);
    bytes += connection_.GetSlotOrder().GetMemoryBytes();
    fixed_bytes = kConnectionBytes;
    // One task checks all monitored connections, so one that was answered at once stays out.
    if (!is_in_slice_ && !is_monitored_ && NeedsMonitoring()) {
      is_monitored_ = true;
      core_.GetProgressMonitor().AddConnection(connection_);
    }
  }
  if (reserve_bytes_ > 0 && !is_in_slice_ && request_bytes_ + granted_bytes_ + output_bytes == 0 &&
      active_bytes_ <= limits_.small_bytes) {
    ReleaseReserve();
  }
  bytes -= std::min(bytes, reserve_bytes_);
  const size_t used_bytes = fixed_bytes + bytes;
  core_.GetStats().client_bytes.Add(used_bytes - std::exchange(used_bytes_, used_bytes));
  if (const ClientState& client = connection_.GetClient(); !client.is_authenticated) {
    core_.GetAccessControl().RecordCharge(client, used_bytes);
  }
  // Otherwise the first bytes of many waiting requests would use up the headroom.
  const size_t charged_bytes = used_bytes - std::min(bytes, kGuaranteedBytes);
  semaphore_.ChargeBytes(
      static_cast<int64_t>(charged_bytes - std::exchange(charged_bytes_, charged_bytes)));
}

void FlowControl::AwaitClientRead() {
  is_awaiting_read_ = true;
  UpdateCharge();
}

bool FlowControl::CheckProgress() {
  io::Stream& stream = connection_.GetStream();
  const size_t output_bytes = stream.GetOutputBytes();
  // The kernel takes more output only once a third of its buffer of several MiB is free.
  const size_t socket_bytes = IsBlockedByReader() ? stream.QueryUnacknowledgedBytes() : 0;
  is_awaiting_read_ &= socket_bytes > 0;
  is_monitored_ = NeedsMonitoring();
  const bool has_socket_drained = socket_bytes < std::exchange(checked_socket_bytes_, socket_bytes);
  if (output_bytes < std::exchange(checked_output_bytes_, output_bytes) || has_socket_drained ||
      !is_monitored_) {
    time_without_progress_ = {};
    return is_monitored_;
  }
  // A client that sends its whole pipeline before it reads is blocked until the node has taken it.
  if (time_without_progress_ > Duration::zero() && stall_ != Stall::kNone && IsBlockedByReader() &&
      semaphore_.CanAcquire(0, kLow) && !std::exchange(is_reading_ahead_, true)) {
    SLOTKV_PROBE("frontend.read_ahead");
    stream.StartReadAhead();
  }
  time_without_progress_ += ProgressMonitor::kCheckInterval;
  if (is_request_waiting_ && time_without_progress_ >= kRequestMemoryTimeout) {
    CancelWait();
    ResumeInput();
  }
  return true;
}

bool FlowControl::HasClientTimedOut() const {
  const Duration timeout =
      connection_.GetClient().is_peer ? kPeerProgressTimeout : ProgressMonitor::kTimeout;
  return time_without_progress_ >= timeout && IsBlockedByClient();
}

bool FlowControl::IsOutputBlocked() const {
  return is_socket_full_ || connection_.GetStream().GetOutputBytes() > 0;
}

void FlowControl::ResumeForShedding() {
  if (stall_ == Stall::kNone || stall_ == Stall::kBacklog || stall_ == Stall::kMemory ||
      stall_ == Stall::kOperation) {
    CancelWait();
    ResumeInput();
    core_.Schedule(connection_);  // Advance() restarts the wait of `waiting_operations_`.
  }
}

void FlowControl::ParkReserve() {
  if (reserve_use_ != ReserveUse::kUnrestricted) return;
  SLOTKV_PROBE("frontend.reserve_parked");
  reserve_use_ = ReserveUse::kParked;
  semaphore_.ParkReserve();
}

bool FlowControl::AdmitWork() {
  if (GetBacklogBytes() >= GetBacklogLimit()) {
    connection_.GetStream().Flush();
    if (GetBacklogBytes() >= GetBacklogLimit()) stall_ = Stall::kBacklog;
  }
  if (stall_ == Stall::kNone && slice_work_ >= kSliceWork) stall_ = Stall::kYield;
  return stall_ == Stall::kNone;
}

// Replies may wait for their clients in the first quarter of the budget. Beyond it, the requests of
// a client that does not read stay in the kernel, and its connection holds almost nothing.
bool FlowControl::IsBelowWatermark(size_t bytes) const {
  return !semaphore_.CanAcquire(bytes + limits_.budget_bytes / 4 * 3, kHigh);
}

bool FlowControl::AdmitPossibleWrite() {
  if (reserve_use_ != ReserveUse::kWhileEvictable || !connection_.IsResp()) return true;
  if (GetBacklogBytes() > 0) {
    stall_ = Stall::kMemory;
    return false;
  }
  granted_bytes_ = 0;
  ReleaseReserve();
  return true;
}

void FlowControl::ReleaseReserve() {
  reserve_bytes_ = 0;
  if (std::exchange(reserve_use_, ReserveUse::kUnrestricted) == ReserveUse::kParked) {
    semaphore_.ReleaseParkedReserve();
  } else {
    semaphore_.ReleaseReserve();
  }
}

bool FlowControl::AcquireStepMemory(size_t bytes, bool is_write) {
  const size_t backlog_bytes = GetDrainingBytes();
  if (backlog_bytes + bytes > limits_.small_bytes) {
    if (!is_in_slice_ && backlog_bytes >= GetBacklogLimit()) return false;
    UpdateCharge();
  }
  if (TryAcquire({bytes, bytes <= limits_.small_bytes ? kHigh : kLow, is_write})) {
    return true;
  }
  connection_.GetStream().Flush();
  if (GetDrainingBytes() + bytes <= kGuaranteedBytes) return true;
  if (reserve_bytes_ == 0 || GetDrainingBytes() > 0) return false;
  reserve_bytes_ = std::max(reserve_bytes_, request_bytes_ + bytes);
  return true;
}

bool FlowControl::TryAcquire(Demand demand) {
  if (granted_bytes_ > 0 && demand.bytes <= granted_bytes_) {
    granted_bytes_ -= demand.bytes;
    return true;
  }
  demand_ = demand;
  return semaphore_.CanAcquire(demand.bytes, demand.priority);
}

void FlowControl::StallForMemory() {
  stall_ = Stall::kMemory;
  StartWait();
}

// A connection with a backlog is retried as that drains, so only one that holds no reply queues.
void FlowControl::StartWait() {
  granted_bytes_ = 0;
  if (!CanRetryMemory()) return;
  core_.GetStats().memory_stall_count.Add();
  const bool is_evictable =
      !connection_.IsResp() ||
      (!demand_.may_write && !core_.GetDeliveryTracker().HasRecentWrite(connection_));
  ticket_ = semaphore_.StartWait(demand_.bytes, demand_.priority, is_evictable,
                                 [this](MemoryGrant grant) { OnGranted(grant); });
}

void FlowControl::CancelWait() {
  if (ticket_.has_value()) semaphore_.CancelWait(*ticket_);
  ticket_.reset();
}

void FlowControl::OnGranted(MemoryGrant grant) {
  ticket_.reset();
  time_without_progress_ = {};
  if (grant.must_stay_evictable && core_.GetDeliveryTracker().HasRecentWrite(connection_)) {
    semaphore_.ReleaseReserve();  // The write has started during the wait.
    grant = {};
  }
  if (grant.must_stay_evictable) reserve_use_ = ReserveUse::kWhileEvictable;
  granted_bytes_ = grant.bytes;
  (grant.is_reserve ? reserve_bytes_ : charged_bytes_) += grant.bytes;
  const bool is_for_input = stall_ == Stall::kMemory;
  connection_.Advance();
  if (!is_for_input) granted_bytes_ = 0;
  UpdateCharge();
}

bool FlowControl::CanRetryMemory() const {
  return !ticket_.has_value() && !is_socket_full_ && GetDrainingBytes() == 0;
}

bool FlowControl::IsBlockedByClient() const {
  const bool has_partial_input = input_bytes_ > 0 || connection_.GetStream().HasUndeliveredInput();
  return IsBlockedByReader() || (connection_.IsRunning() && has_partial_input);
}

size_t FlowControl::GetBacklogLimit() const {
  if (!connection_.GetClient().is_authenticated) return kUnauthenticatedBytes;
  // The holder of the reserve lets its backlog drain, so that it can pass the reserve on.
  if (reserve_bytes_ > 0) return limits_.small_bytes;
  return is_throttled_ ? limits_.throttled_backlog_bytes : limits_.backlog_bytes;
}

}  // namespace slotkv::frontend
