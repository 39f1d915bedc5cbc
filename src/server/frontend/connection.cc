#include "server/frontend/connection.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "server/frontend/batch_session.h"
#include "server/frontend/core.h"
#include "server/frontend/resp_session.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAuthenticationTimeout = 5s;
// A rejected client that sends nothing for this long is assumed to speak RESP.
constexpr Duration kRejectionTimeout = 200ms;
// Closing a socket with unread input resets it, which can discard the last reply. So a closing
// connection waits for an interval without input.
constexpr Duration kCloseInterval = 50ms;
// The limit on the requests and on the backlog of a client that has not authenticated.
constexpr size_t kUnauthenticatedBytes = 4 * kKiB;
// The time without progress, in ticks of the core, after which memory is taken from a connection.
constexpr uint64_t kMaxBlockedTicks = 1s / Core::kTickInterval;
constexpr uint64_t kMaxWaitingTicks = 5s / Core::kTickInterval;
// The cost of one receive and one send.
constexpr size_t kMessageWork = 48 * kKiB;

}  // namespace

Connection::Connection(Core& core, io::Socket socket, ClientState client)
    : core_(core),
      client_(std::move(client)),
      stream_(core.GetLoop().Adopt(std::move(socket), *this)),
      progress_tick_(core.GetTick()) {
  if (client_.is_rejected) {
    StartTimer(kRejectionTimeout);
  } else if (!client_.is_authenticated) {
    StartTimer(kAuthenticationTimeout);
  }
  UpdateCharge();
}

bool Connection::AdmitStep(size_t bytes) {
  if (GetBacklogBytes() >= GetBacklogLimit()) stream_->Flush();
  if (GetBacklogBytes() >= GetBacklogLimit()) {
    stall_ = Stall::kBacklog;
  } else if (slice_work_ >= kSliceWork) {
    stall_ = Stall::kYield;
  } else if (!ReserveMemory(bytes)) {
    stall_ = Stall::kReplyMemory;
    awaited_bytes_ = bytes;
  }
  return stall_ == Stall::kNone;
}

bool Connection::AdmitWrite(size_t bytes) {
  // Waiting for the window would pause this connection's reads because of others' writes. So a
  // reader with few writes in flight may use a second window.
  const MemoryLimits& limits = core_.GetLimits();
  const bool may_exceed_window =
      has_unordered_reads_ && active_bytes_ + bytes <= 2 * limits.small_bytes &&
      core_.GetStats().write_bytes_in_flight.Get() < 2 * limits.write_window_bytes;
  if (!may_exceed_window && !core_.GetWritePath().IsWindowOpenFor(*this)) {
    stall_ = Stall::kWriteWindow;
    return false;
  }
  has_written_in_slice_ = true;
  return AdmitStep(bytes);
}

const std::string* Connection::AdmitTopology(TopologyFormat format) {
  const std::string* const reply = core_.FindTopology(format, client_.resp_version);
  if (reply == nullptr) stall_ = Stall::kTopology;
  if (reply == nullptr || !AdmitStep(reply->size())) return nullptr;
  AddWork(reply->size());
  return reply;
}

size_t Connection::GetStepAllowance() {
  const size_t limit = GetBacklogLimit();
  return std::min({GetMemoryAllowance(), kSliceWork, limit - std::min(limit, GetBacklogBytes())});
}

bool Connection::ReserveMemory(size_t bytes) {
  const size_t backlog_bytes = GetBacklogBytes();
  if (backlog_bytes + bytes <= core_.GetLimits().small_bytes) return true;
  if (!is_receiving_ && backlog_bytes >= GetBacklogLimit()) return false;
  if (bytes <= GetMemoryAllowance()) return true;
  stream_->Flush();
  return bytes <= GetMemoryAllowance() || (GetBacklogBytes() == 0 && TakeOverdraft());
}

void Connection::ReportMemoryWait() {
  if (GetBacklogBytes() < GetBacklogLimit()) core_.ReportShortage();
}

bool Connection::CanHoldOperation() const {
  const MemoryLimits& limits = core_.GetLimits();
  return held_bytes_ < limits.small_bytes ||
         (held_bytes_ < limits.backlog_bytes && core_.HasAvailableBytes(limits.budget_bytes / 2));
}

void Connection::ChargeOperation(Operation& operation, size_t bytes, bool is_held) {
  (operation.is_held ? held_bytes_ : active_bytes_) -= operation.charged_bytes;
  (is_held ? held_bytes_ : active_bytes_) += bytes;
  operation.is_held = is_held;
  if (bytes > std::exchange(operation.charged_bytes, bytes) && !is_receiving_) UpdateCharge();
}

void Connection::CompleteOperation(Operation& operation) {
  operation.is_done = true;
  if (IsClosed()) {
    ReleaseOperation(operation);
  } else {
    session_->OnOperationDone(operation);
  }
  if (!is_receiving_) core_.Schedule(*this);
}

void Connection::ReleaseOperation(Operation& operation) {
  ChargeOperation(operation, 0, false);
  active_bytes_ -= operation.following_replies.size();
  --operation_count_;
  core_.RecycleOperation(operation);
}

void Connection::CloseAfterReplies() {
  state_ = State::kClosing;
  has_recent_input_ = false;
  StartTimer(kCloseInterval);
}

void Connection::Advance() {
  if (state_ == State::kDetached) Close();
  if (state_ == State::kOpen || state_ == State::kClosing) {
    if (stall_ == Stall::kBacklog) session_->FlushResults();
    stream_->Flush();
    const size_t backlog_bytes = GetBacklogBytes();
    if (stall_ == Stall::kYield || stall_ == Stall::kOperation ||
        (stall_ == Stall::kBacklog && backlog_bytes <= GetBacklogLimit() / 2)) {
      Resume();
    }
    if (has_input_ended_ && backlog_bytes == 0 && operation_count_ == 0) Close();
  }
  UpdateCharge();
}

bool Connection::PollResource() {
  bool is_available = false;
  switch (stall_) {
    case Stall::kReplyMemory:
      is_available = ReserveMemory(awaited_bytes_);
      break;
    case Stall::kRequestMemory:
      is_available = ReserveRequestMemory(awaited_bytes_) || ShouldRefuseRequest();
      break;
    case Stall::kExhaustion:
      // Paused partial requests may hold the whole budget, and only their input can free it.
      is_available =
          core_.ClaimResume(pause_time_) ||
          (input_bytes_ > 0 && core_.GetTick() > progress_tick_ + 1 && core_.ClaimForcedResume());
      if (is_available && input_bytes_ > 0) progress_tick_ = core_.GetTick();
      break;
    case Stall::kFlashQueue:
      is_available = !core_.GetReadPath().IsFlashCongested();
      break;
    case Stall::kTopology:
      is_available = !core_.IsTopologyRequested();
      break;
    default:
      return false;
  }
  if (is_available) {
    Resume();
  } else if (stall_ != Stall::kFlashQueue && stall_ != Stall::kTopology) {
    core_.ReportShortage();
  }
  return !is_available;
}

void Connection::Resume() {
  stall_ = Stall::kNone;
  stream_->ResumeInput();
}

void Connection::PauseIfIdle() {
  // Only more input frees the memory of a partial request. But a stream of requests nearly always
  // ends in one, so a connection that has just completed a request is paused anyway.
  const bool is_between_requests =
      input_bytes_ == 0 ||
      (has_consumed_input_ && stalled_bytes_ == 0 && input_bytes_ <= core_.GetLimits().small_bytes);
  if (!IsRunning() || !is_between_requests) return;
  if (core_.GetExhaustion() < (is_reader_ ? Exhaustion::kSevere : Exhaustion::kMild)) return;
  stall_ = Stall::kExhaustion;
  pause_time_ = core_.GetLoop().GetTime();
  PauseInput();
}

bool Connection::IsBlockedByClient() const {
  if (state_ != State::kOpen && state_ != State::kClosing) return false;
  const bool awaits_input = IsRunning() && input_bytes_ > 0;
  return (awaits_input || stream_->GetOutputBytes() > 0) &&
         core_.GetTick() > progress_tick_ + kMaxBlockedTicks;
}

bool Connection::IsStarved() const {
  return stall_ == Stall::kReplyMemory && input_bytes_ > core_.GetLimits().small_bytes &&
         HasWaitedTooLong();
}

void Connection::Close() {
  if (IsClosed()) return;
  state_ = State::kClosed;
  stall_ = Stall::kNone;
  input_bytes_ = reserved_request_bytes_ = 0;
  if (session_ != nullptr) session_->DiscardResults();
  if (timer_ != nullptr) timer_->Cancel();
  stream_.reset();
  UpdateCharge();
  core_.OnConnectionClosed(*this);
}

size_t Connection::OnReceive(std::string_view input) {
  if (state_ == State::kClosing) {
    has_recent_input_ = true;
    return input.size();
  }
  if (session_ == nullptr) {
    if (static_cast<uint8_t>(input.front()) == protocol::kBatchMagic) {
      session_ = std::make_unique<BatchSession>(*this);
    } else {
      session_ = std::make_unique<RespSession>(*this);
    }
  }
  if (input_bytes_ == 0 && stream_->GetOutputBytes() == 0) progress_tick_ = core_.GetTick();
  is_receiving_ = true;
  has_written_in_slice_ = false;
  slice_work_ = 0;
  size_t consumed_bytes = 0;
  if (client_.is_rejected) {
    session_->RefuseRequest(Session::Refusal::kTooManyConnections);
    CloseAfterReplies();
  } else {
    consumed_bytes = ProcessInput(input);
  }
  if (state_ == State::kClosing) consumed_bytes = input.size();
  is_receiving_ = false;
  const bool had_buffered_input = input_bytes_ > 0;
  input_bytes_ = input.size() - consumed_bytes;
  has_consumed_input_ = consumed_bytes > 0;
  is_reader_ = (is_reader_ || has_consumed_input_) && !has_written_in_slice_ && IsRunning() &&
               input_bytes_ <= core_.GetLimits().small_bytes;
  stream_->SetUrgent(is_reader_ || (stall_ == Stall::kYield && !has_written_in_slice_));
  // The stream allocates or frees its input buffer after this call.
  if (had_buffered_input || input_bytes_ > 0) core_.Schedule(*this);
  FinishReceiving();
  return consumed_bytes;
}

void Connection::OnOutputDrained() {
  progress_tick_ = core_.GetTick();
  if (stall_ == Stall::kBacklog || has_input_ended_) {
    Advance();
  } else {
    UpdateCharge();
  }
}

void Connection::OnClose(const absl::Status& status) {
  has_input_ended_ = true;
  if (status.ok()) {
    Advance();
  } else {
    Close();
  }
}

size_t Connection::ProcessInput(std::string_view input) {
  // Requests that were stalled keep their arrival time, so one confirmation covers them all.
  size_t consumed_bytes =
      stalled_bytes_ == 0 ? 0 : session_->ProcessInput(input.substr(0, stalled_bytes_));
  if (IsRunning() && input.size() > stalled_bytes_) {
    arrival_time_ = core_.GetLoop().GetTime();
    stalled_bytes_ = input.size();
    consumed_bytes += session_->ProcessInput(input.substr(consumed_bytes));
  }
  stalled_bytes_ = IsRunning() ? 0 : stalled_bytes_ - consumed_bytes;
  if (consumed_bytes > 0) {
    reserved_request_bytes_ = 0;
    progress_tick_ = core_.GetTick();
  }
  if (IsRunning() && consumed_bytes < input.size()) {
    consumed_bytes += AdmitPartialRequest(input.substr(consumed_bytes));
  }
  return consumed_bytes;
}

size_t Connection::AdmitPartialRequest(std::string_view input) {
  if (!client_.is_authenticated) {
    if (input.size() <= kUnauthenticatedBytes) return 0;
    session_->RefuseRequest(Session::Refusal::kUnauthenticated);
    CloseAfterReplies();
    return 0;
  }
  if (input.size() <= core_.GetLimits().small_bytes || reserved_request_bytes_ > 0) return 0;
  // All of the request is reserved at once, so a request that has memory never waits for more.
  awaited_bytes_ = session_->GetRequestSizeBound();
  if (ReserveRequestMemory(awaited_bytes_)) return 0;
  if (!ShouldRefuseRequest()) {
    stall_ = Stall::kRequestMemory;
    return 0;
  }
  SLOTKV_PROBE("frontend.request_refused_for_memory");
  core_.RecordRefusal();
  session_->RefuseRequest(Session::Refusal::kOverloaded);
  progress_tick_ = core_.GetTick();
  return session_->ProcessInput(input);
}

bool Connection::ReserveRequestMemory(size_t bytes) {
  // The stream's buffer grows by half of its contents.
  const size_t buffer_bytes = bytes + bytes / 2;
  // An overdraft covers one request, so that the connections that need it take turns.
  if (!core_.HasAvailableBytes(buffer_bytes + core_.GetLimits().budget_bytes / 4) &&
      (has_overdraft_ || GetBacklogBytes() > 0 || !TakeOverdraft())) {
    return false;
  }
  reserved_request_bytes_ = buffer_bytes;
  progress_tick_ = core_.GetTick();
  UpdateCharge();
  return true;
}

// The first bytes of waiting requests can exhaust the budget and so pause all other clients. That
// is tolerated for one burst, but not while the requests that have memory fail to finish.
bool Connection::ShouldRefuseRequest() const {
  if (core_.HasAvailableBytes(core_.GetLimits().budget_bytes / 8)) return HasWaitedTooLong();
  return core_.HasRecentRefusal() || core_.GetTick() > progress_tick_ + 1;
}

bool Connection::HasWaitedTooLong() const {
  return core_.GetTick() > progress_tick_ + kMaxWaitingTicks;
}

void Connection::PauseInput() {
  stream_->PauseInput();
  switch (stall_) {
    case Stall::kYield:
    case Stall::kBacklog:
      return core_.Schedule(*this);
    case Stall::kReplyMemory:
    case Stall::kRequestMemory:
    case Stall::kExhaustion:
      core_.GetStats().memory_stall_count.Add();
      [[fallthrough]];
    case Stall::kFlashQueue:
    case Stall::kTopology:
      return core_.PollForResource(*this);
    default:
      return;
  }
}

void Connection::FinishReceiving() {
  core_.GetWritePath().FinishSlice(*this, has_written_in_slice_);
  stream_->Flush();
  UpdateCharge();
  if (stall_ != Stall::kNone) PauseInput();
  if (!core_.HasAvailableBytes(0)) core_.PauseIdleConnections();
  PauseIfIdle();
  if (load_tick_ != core_.GetTick() && has_consumed_input_) MoveIfUnbalanced();
  load_ += slice_work_ + kMessageWork;
  core_.AddLoad(slice_work_ + kMessageWork);
}

void Connection::MoveIfUnbalanced() {
  const uint64_t last_load = load_tick_ + 1 == core_.GetTick() ? load_ : 0;
  load_tick_ = core_.GetTick();
  load_ = 0;
  if (!IsRunning() || !client_.is_authenticated || input_bytes_ > 0 || HasOperations() ||
      GetBacklogBytes() > 0 || !session_->IsBetweenRequests()) {
    return;
  }
  Core* const target = core_.ClaimMove(last_load);
  if (target == nullptr) return;
  SLOTKV_PROBE("frontend.connection_moved");
  state_ = State::kMoving;
  stream_->Detach([this, target](io::Socket socket) {
    target->SendConnection(core_.GetLoop(), std::move(socket), std::move(client_));
    state_ = State::kDetached;
    core_.Schedule(*this);
  });
}

void Connection::StartTimer(Duration delay) {
  if (timer_ == nullptr) timer_ = core_.GetLoop().CreateTimer([this] { OnTimer(); });
  timer_->Start(delay);
}

void Connection::OnTimer() {
  if (state_ == State::kClosing) {
    const bool is_quiet = !std::exchange(has_recent_input_, false) && GetBacklogBytes() == 0;
    if (!HasOperations() && (is_quiet || HasWaitedTooLong())) return Close();
    timer_->Start(kCloseInterval);
  } else if (state_ == State::kOpen && client_.is_rejected) {
    RespSession(*this).RefuseRequest(Session::Refusal::kTooManyConnections);
    CloseAfterReplies();
  } else if (state_ == State::kOpen && !client_.is_authenticated) {
    Close();
  }
}

size_t Connection::GetBacklogLimit() const {
  return client_.is_authenticated ? core_.GetLimits().backlog_bytes : kUnauthenticatedBytes;
}

size_t Connection::GetMemoryAllowance() {
  UpdateCharge();
  const MemoryLimits& limits = core_.GetLimits();
  // The last eighth of the budget is for input and for small replies.
  return std::max<int64_t>(
      {0, static_cast<int64_t>(limits.small_bytes - GetBacklogBytes()),
       core_.GetAccount().GetAvailableBytes() - static_cast<int64_t>(limits.budget_bytes / 8)});
}

bool Connection::TakeOverdraft() {
  if (!has_overdraft_ && !core_.GetNode().budget.is_overdraft_taken.exchange(true)) {
    SLOTKV_PROBE("frontend.overdraft_taken");
    has_overdraft_ = true;
  }
  return has_overdraft_;
}

void Connection::UpdateCharge() {
  size_t bytes = active_bytes_ + held_bytes_;
  size_t output_bytes = 0;
  if (stream_ != nullptr) {
    output_bytes = stream_->GetOutputBytes();
    bytes +=
        kConnectionBytes + std::max(stream_->GetMemoryBytes(),
                                    std::max(input_bytes_, reserved_request_bytes_) + output_bytes);
  }
  if (has_overdraft_) {
    const bool is_needed =
        is_receiving_ || output_bytes + active_bytes_ > 0 || reserved_request_bytes_ > 0 ||
        (input_bytes_ > core_.GetLimits().small_bytes && stall_ != Stall::kRequestMemory);
    if (is_needed) {
      bytes = kConnectionBytes;
    } else {
      has_overdraft_ = false;
      core_.GetNode().budget.is_overdraft_taken.store(false);
    }
  }
  core_.GetAccount().Charge(static_cast<int64_t>(bytes - charged_bytes_));
  charged_bytes_ = bytes;
}

}  // namespace slotkv::frontend
