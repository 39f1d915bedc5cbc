#include "server/frontend/connection.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "server/frontend/core.h"
#include "server/frontend/resp_session.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

// A rejected client that sends nothing for this long is assumed to speak RESP.
constexpr Duration kRejectionTimeout = 200ms;
// Closing a socket with unread input resets it, which can discard the last reply. So a closing
// connection waits for an interval without input.
constexpr Duration kCloseInterval = 50ms;
// The cost of one receive and one send.
constexpr size_t kMessageWork = 48 * kKiB;

}  // namespace

Connection::Connection(Core& core, io::Socket socket, ClientState client)
    : core_(core),
      client_(std::move(client)),
      stream_(io::AdoptSocket(core.GetLoop(), std::move(socket), *this)),
      progress_tick_(core.GetTick()) {
  if (client_.is_rejected) {
    StartTimer(kRejectionTimeout);
  } else if (!client_.is_authenticated) {
    StartTimer(kAuthenticationTimeout);
  }
  stream_->SetReceiveLimit(GetReceiveLimit());
  UpdateCharge();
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

void Connection::Resume() {
  stall_ = Stall::kNone;
  stream_->ResumeInput();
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
  if (session_ == nullptr && !StartSession(input.front())) return IsOpen() ? 0 : input.size();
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
  stream_->SetReceiveLimit(GetReceiveLimit());
  // The stream allocates or frees its input buffer after this call.
  if (had_buffered_input || input_bytes_ > 0) core_.Schedule(*this);
  FinishReceiving();
  return consumed_bytes;
}

void Connection::OnOutputDrained() {
  progress_tick_ = core_.GetTick();
  blocked_output_bytes_ = 0;
  if (stall_ == Stall::kSlowClient) Resume();
  if (stall_ == Stall::kBacklog || has_input_ended_) {
    Advance();
  } else {
    UpdateCharge();
  }
}

void Connection::OnBuffersChanged() { core_.Schedule(*this); }

void Connection::OnClose(const absl::Status& status) {
  if (absl::IsUnauthenticated(status) || absl::IsDataLoss(status)) {
    core_.GetAccessControl().ReportTlsFailure(status);
  }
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
  core_.GetRequestMonitor().FinishInput(*this, /*was_stalled=*/true);
  if (IsRunning() && input.size() > stalled_bytes_) {
    arrival_time_ = core_.GetLoop().GetTime();
    stalled_bytes_ = input.size();
    consumed_bytes += session_->ProcessInput(input.substr(consumed_bytes));
    core_.GetRequestMonitor().FinishInput(*this, /*was_stalled=*/false);
  }
  stalled_bytes_ = IsRunning() ? 0 : stalled_bytes_ - consumed_bytes;
  if (consumed_bytes > 0) {
    reserved_request_bytes_ = 0;
    has_awaited_memory_ = false;
    progress_tick_ = core_.GetTick();
  }
  if (IsRunning() && consumed_bytes < input.size()) {
    consumed_bytes += AdmitPartialRequest(input.substr(consumed_bytes));
  }
  return consumed_bytes;
}

void Connection::PauseInput() {
  stream_->PauseInput();
  switch (stall_) {
    case Stall::kYield:
    case Stall::kBacklog:
      return core_.Schedule(*this);
    case Stall::kReplyMemory:
    case Stall::kRequestMemory:
      if (!std::exchange(has_awaited_memory_, true)) {
        core_.GetNode().budget.newest_waiter_id.store(client_.id);
      }
      [[fallthrough]];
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

}  // namespace slotkv::frontend
