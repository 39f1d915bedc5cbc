#include "frontend/connection/connection.h"

#include "base/instrumentation.h"
#include "frontend/core.h"
#include "frontend/resp/resp_session.h"
#include "replication/resend/resend_rules.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

// A rejected client that sends nothing for this long is assumed to speak RESP.
constexpr Duration kRejectionTimeout = 200ms;
// Closing a socket with unread input resets it, which can discard the last reply. So a closing
// connection waits for an interval without input.
constexpr Duration kCloseInterval = 50ms;
// How long a closing connection waits for its client, after its last reply.
constexpr Duration kCloseTimeout = 5s;
constexpr Duration kLingerPollInterval = 5ms;
// A client that sends a pipeline in pieces makes none but the last shorter than this.
constexpr size_t kMinPipelinePieceBytes = 512;
// A client that has mostly sent nothing for this many polls is not blocked in sending a pipeline.
constexpr uint8_t kDrainedIdlePollCount = 20;
// Nor is one that sends less than kMinBufferingBytes in kBufferingInterval to a node that reads on.
constexpr Duration kBufferingInterval = 200ms;
constexpr size_t kMinBufferingBytes = 2 * io::Stream::kMaxReceiveBytes;
// After this time, a stopping node refuses the rest of a pipeline.
constexpr Duration kDrainSheddingDelay = 3s;
// It gives up a client that neither sends nor reads for this long after that.
constexpr Duration kDrainProgressTimeout = 3s;
// A refused pipeline of redis-py has ended once its input has paused for this long.
constexpr Duration kRefusedPipelinePause = 1s;
// An asynchronous client sends a new command for each error, and so never finishes.
constexpr Duration kDrainTimeout = 6s;
constexpr Duration kRedisPyDrainTimeout = 45s;

}  // namespace

Connection::Connection(Core& core, io::Socket socket, ClientState client)
    : RequestContext(core, std::move(client)),
      stream_(io::AdoptSocket(core.GetLoop(), std::move(socket), *this)) {
  // The first requests of many new connections can arrive together, and their cost is unknown.
  stream_->SetWorkClass(io::WorkClass::kTransfer);
  if (client_.is_rejected) {
    StartTimer(kRejectionTimeout);
  } else if (!client_.is_authenticated) {
    StartTimer(kAuthenticationTimeout);
  }
  flow_.UpdateCharge();
}

const std::string* Connection::AdmitTopology(TopologyFormat format) {
  const std::string* const reply = core_.FindTopology(format, client_.resp_version);
  if (reply == nullptr) SetStall(Stall::kTopology);
  if (reply == nullptr || !flow_.AdmitStep(reply->size())) return nullptr;
  AddWork(reply->size());
  return reply;
}

void Connection::CompleteOperation(Operation& operation) {
  operation.is_done = true;
  if (IsClosed()) {
    ReleaseOperation(operation);
  } else {
    DetectClientTimeout();
    has_possible_resend_ |=
        IsWrite(operation.type) && GetStatus(operation) == protocol::KeyStatus::kPossibleResend;
    session_->OnOperationDone(operation);
  }
  flow_.OnOperationDone();
}

void Connection::CompleteWriteParts(PendingWrite& write, WritePartSet parts) {
  if (IsClosed()) return;
  session_->OnWritePartsDone(write, parts);
  // The finished parts keep their memory, which should not delay the connection's other requests.
  if (flow_.CanHoldOperation()) ChargeOperation(write, write.charged_bytes, /*is_held=*/true);
  core_.Schedule(*this);
}

void Connection::ReleaseOperation(Operation& operation) {
  flow_.ReleaseOperation(operation);
  --operation_count_;
  core_.RecycleOperation(operation);
}

std::optional<Duration> Connection::TakePipelinePause() {
  if (std::exchange(has_pipeline_write_, true)) return std::nullopt;
  return std::exchange(client_.pipeline_pause, {});
}

// A proxy reads the reply of a client that has timed out, and closes its connection cleanly.
void Connection::DetectClientTimeout() {
  if (!has_pipeline_write_ || !stream_->HasPeerHungUp() ||
      std::exchange(has_checked_hang_up_, true)) {
    return;
  }
  const io::DeliveryState state = stream_->QueryDelivery();
  is_interrupted_ |=
      state.input_idle_time - state.segment_idle_time >= replication::kMinClientTimeout;
}

bool Connection::DrainPipeline(Duration drain_time) {
  if (IsClosed() || state_ == State::kMoving) return true;
  // A connection without RESP commands, or one that is newer than the wait, has no pipeline.
  is_drained_ |= !is_resp_ || core_.HasDrainedPipelines();
  if (!is_drained_ && !shedder_.IsPermanent() && IsOpen()) {
    progress_time_ = drain_time;
    FindPipelineEnd(drain_time);
    if (!is_drained_ && drain_time < kDrainSheddingDelay) return false;
    if (!is_drained_) {
      buffering_ = Buffering::kAbandoned;
      if (GetStall() == Stall::kBuffering) Resume();
      shedder_.StartPermanently();
      flow_.ResumeForShedding();
    }
  }
  // `is_awaiting_input_` stays false if the last slice has ended in a yield or with a full buffer.
  if (IsWithholdingRefusals() && stalled_bytes_ == 0 && !stream_->HasReadAheadInput() &&
      !stream_->HasUndeliveredInput() && session_->IsBetweenRequests() &&
      core_.GetLoop().GetTime() >= arrival_time_ + kRefusedPipelinePause &&
      !stream_->QueryDelivery().has_unread_input) {
    CloseAfterReplies();
  }
  const size_t unsent_count = shedder_.GetRefusalCount() + stream_->GetOutputBytes();
  if (!shedder_.IsPermanent() && (unsent_count == 0 || !has_pipeline_write_)) {
    // Its later writes would otherwise wait for the pipelines of other connections.
    if (is_resp_ && IsOpen() && !HasOperations() && core_.GetNode().is_port_closed) {
      CloseAfterReplies();
    }
    return true;
  }
  if (drain_time >= (client_.IsRedisPy() ? kRedisPyDrainTimeout : kDrainTimeout)) return true;
  const size_t count = unsent_count + stream_->QueryUnacknowledgedBytes();
  if (std::exchange(undelivered_count_, count) != count ||
      core_.GetLoop().GetTime() < arrival_time_ + kDrainPollInterval) {
    progress_time_ = drain_time;
  }
  // Shedding can be faster than the client, so only a pause ends the pipeline.
  return drain_time >= progress_time_ + (count == 0 ? kBufferingInterval : kDrainProgressTimeout);
}

void Connection::FindPipelineEnd(Duration drain_time) {
  UpdateBuffering(drain_time);
  if (is_drained_ || buffering_ == Buffering::kActive) return;
  if (CanDetectPipelineEnd()) {
    const bool is_idle =
        is_awaiting_input_ && stream_->GetOutputBytes() == 0 && !shedder_.HasRefusals();
    idle_poll_count_ = is_idle ? idle_poll_count_ + 1 : std::max(idle_poll_count_ - 1, 0);
    is_drained_ =
        idle_poll_count_ >= kDrainedIdlePollCount || !has_pipeline_write_ || HasSentAllReplies();
  } else if (buffering_ == Buffering::kNotStarted) {
    buffering_ = Buffering::kActive;
  }
}

// redis-py can send a pipeline more slowly than the node answers it. It never multiplexes, so its
// input always ends while it awaits a reply.
bool Connection::CanDetectPipelineEnd() {
  return !client_.IsRedisPy() || !core_.GetDeliveryTracker().HasRecentWrite(*this);
}

void Connection::UpdateBuffering(Duration drain_time) {
  if (buffering_ > Buffering::kActive || drain_time < buffering_check_time_ + kBufferingInterval) {
    return;
  }
  const size_t bytes = stream_->GetMemoryBytes();
  const io::DeliveryState state = stream_->QueryDelivery();
  const bool has_input_ended =
      !state.has_unread_input &&
      (client_.IsRedisPy() ? state.input_idle_time >= kBufferingInterval / 2
                           : bytes < buffered_bytes_ + kMinBufferingBytes);
  if (buffering_ == Buffering::kNotStarted) {
    buffering_ = Buffering::kActive;
  } else if ((state.has_unread_input || bytes >= kMinBufferingBytes) &&
             !flow_.GetSemaphore().CanAcquire(0, MemoryPriority::kLow)) {
    buffering_ = Buffering::kAbandoned;
  } else if (has_input_ended && (GetStall() == Stall::kBuffering || is_awaiting_input_)) {
    buffering_ = Buffering::kComplete;
    is_drained_ = is_awaiting_input_;
  }
  buffering_check_time_ = drain_time;
  buffered_bytes_ = bytes;
  if (buffering_ != Buffering::kActive && GetStall() == Stall::kBuffering) Resume();
}

void Connection::Quit() {
  const bool was_interrupted = is_interrupted_;
  CloseAfterReplies();
  has_quit_ = true;
  is_interrupted_ = was_interrupted;
}

void Connection::CloseAfterReplies() {
  is_interrupted_ = true;  // Even an idle client may be between two pieces of a pipeline.
  state_ = State::kClosing;
  has_recent_input_ = false;
  close_deadline_ = core_.GetLoop().GetTime() + kCloseTimeout;
  StartTimer(kCloseInterval);
  // It will start no write, so it must not keep its turn.
  if (GetStall() == Stall::kWriteWindow) Resume();
  core_.GetWritePath().RemoveWaiter(*this);
  core_.Schedule(*this);
}

void Connection::Advance() {
  if (must_close_) Close();
  if (state_ == State::kOpen || state_ == State::kClosing) {
    if (GetStall() == Stall::kBacklog || GetStall() == Stall::kMemory) FlushResults();
    if (shedder_.HasRefusals() && operation_count_ == 0 && stream_->GetOutputBytes() == 0 &&
        !IsWithholdingRefusals()) {
      if (!session_->HasPartialReply()) shedder_.WriteRefusals(*stream_);
      // No error may follow a truncated reply.
      if (session_->HasPartialReply() && state_ == State::kClosing) shedder_ = {};
    }
    stream_->Flush();
    flow_.Advance();
    const bool is_answered = flow_.GetBacklogBytes() == 0 && !HasOperations() &&
                             !(IsOpen() && session_ != nullptr && session_->HasPartialReply());
    // A client that closes with the final alert of TLS unread sends a reset, and so looks failed.
    const bool must_delay_alert = has_quit_ && !has_recent_input_ &&
                                  client_.transport == Transport::kTls &&
                                  core_.GetDeliveryTracker().HasWritten(*this);
    if (is_answered && has_input_ended_) {
      CloseAfterLinger();
    } else if (is_answered && state_ == State::kClosing && !must_delay_alert &&
               !std::exchange(has_output_ended_, true)) {
      // A client that keeps sending would otherwise notice the close only after kCloseTimeout.
      stream_->ShutDownOutput();
    }
  } else if (IsClosed()) {
    flow_.Advance();
  }
  flow_.UpdateCharge();
}

void Connection::CloseAfterLinger() {
  core_.GetDeliveryTracker().ShouldLinger(*this) ? StartTimer(kLingerPollInterval) : Close();
}

void Connection::ScheduleAdvance() { core_.Schedule(*this); }

void Connection::ScheduleClose() {
  must_close_ = true;
  core_.Schedule(*this);
}

void Connection::Close() {
  if (IsClosed()) return;
  state_ = State::kClosed;
  core_.GetDeliveryTracker().RecordClose(*this);
  flow_.CancelReservations();
  shedder_ = {};
  if (session_ != nullptr) session_->DiscardResults();
  if (timer_ != nullptr) timer_->Cancel();
  stream_.reset();
  flow_.UpdateCharge();
  core_.OnConnectionClosed(*this);
}

size_t Connection::OnReceive(std::string_view input) {
  if (state_ == State::kClosing) {
    has_recent_input_ = true;
    is_interrupted_ |= !has_quit_;
    if (!has_output_ended_) core_.Schedule(*this);
    return input.size();
  }
  if (session_ == nullptr) {
    if (client_.is_peer && input.starts_with(AsBytes(protocol::kTunnelMagic)))
      return AcceptTunnel();
    if (!StartSession(input.front())) return IsOpen() ? 0 : input.size();
  }
  if (!core_.GetBalancer().IsCurrent(load_) && MoveIfUnbalanced(input.size())) return 0;
  flow_.BeginSlice();
  size_t consumed_bytes = 0;
  if (client_.is_rejected) {
    session_->RefuseRequest(Session::Refusal::kTooManyConnections);
    CloseAfterReplies();
  } else if (buffering_ == Buffering::kActive) {
    SetStall(Stall::kBuffering);
    is_awaiting_input_ = false;
  } else {
    consumed_bytes = ProcessInput(input);
    is_drained_ |= buffering_ == Buffering::kComplete && IsRunning() &&
                   !stream_->HasReadAheadInput() && !shedder_.IsActive();
  }
  if (state_ == State::kClosing) consumed_bytes = input.size();
  flow_.FinishSlice(consumed_bytes, input.size() - consumed_bytes);
  if (GetStall() != Stall::kNone) session_->OnInputPaused();
  if (GetStall() == Stall::kFlashQueue || GetStall() == Stall::kTopology) core_.AddWaiter(*this);
  if (GetStall() == Stall::kBuffering) stream_->StartReadAhead();
  if (shedder_.HasRefusals()) core_.Schedule(*this);
  core_.GetBalancer().RecordTask(load_);
  return consumed_bytes;
}

void Connection::OnOutputDrained() {
  shedder_.OnOutputDrained();
  if (session_ != nullptr) session_->OnRepliesSent();
  flow_.OnOutputDrained();
  if (has_input_ended_ || shedder_.HasRefusals()) Advance();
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
  slice_time_ = core_.GetLoop().GetTime();
  // Requests that were stalled keep their arrival time, so one confirmation covers them all.
  size_t consumed_bytes =
      stalled_bytes_ == 0 ? 0 : session_->ProcessInput(input.substr(0, stalled_bytes_));
  core_.GetRequestMonitor().FinishInput(*this, /*was_stalled=*/true);
  if (IsRunning() && input.size() > stalled_bytes_) {
    const Instant previous_time =
        std::exchange(arrival_time_, stalled_bytes_ == 0 ? slice_time_ : core_.GetLoop().GetTime());
    if (HasSentAllReplies() && !shedder_.IsPermanent()) {
      is_in_series_ = std::exchange(client_.pipeline_bytes, 0) >= kMinPipelinePieceBytes;
      client_.pipeline_pause = std::max(
          client_.pipeline_pause, is_in_series_ ? arrival_time_ - previous_time : Duration::max());
      pipeline_start_time_ = arrival_time_;
      has_pipeline_write_ = false;
      is_drained_ |= core_.IsStopping() && CanDetectPipelineEnd();
    }
    if (std::exchange(is_awaiting_input_, false)) drain_time_ = arrival_time_;
    min_arrival_time_ = drain_time_;
    if (!stream_->HasPendingInput()) drain_time_ = arrival_time_;
    stalled_bytes_ = input.size();
    is_in_series_ |= client_.pipeline_bytes + input.size() >= kMinPipelinePieceBytes;
    consumed_bytes += session_->ProcessInput(input.substr(consumed_bytes));
    core_.GetRequestMonitor().FinishInput(*this, /*was_stalled=*/false);
  }
  stalled_bytes_ = IsRunning() ? 0 : stalled_bytes_ - consumed_bytes;
  if (consumed_bytes > 0) flow_.RecordConsumedInput(input.size() - consumed_bytes);
  if (IsRunning() && consumed_bytes < input.size()) {
    consumed_bytes += AdmitPartialRequest(input.substr(consumed_bytes));
  }
  client_.pipeline_bytes += consumed_bytes;
  const bool is_streaming =
      (IsRunning() && consumed_bytes < input.size()) || stream_->HasPendingInput();
  is_awaiting_input_ = IsRunning() && !is_streaming;
  return consumed_bytes;
}

size_t Connection::AdmitPartialRequest(std::string_view input) {
  if (!client_.is_authenticated) {
    if (input.size() <= FlowControl::kUnauthenticatedBytes) return 0;
    session_->RefuseRequest(Session::Refusal::kUnauthenticated);
    CloseAfterReplies();
    return 0;
  }
  if (flow_.AdmitPartialRequest(input.size(), session_->GetMinRequestSize(),
                                session_->GetRequestSizeBound()) ||
      !IsRunning()) {
    return 0;
  }
  session_->RefuseRequest(Session::Refusal::kOverloaded);
  return session_->ProcessInput(input);
}

bool Connection::MoveIfUnbalanced(size_t input_bytes) {
  const bool is_movable =
      IsRunning() && client_.is_authenticated && input_bytes <= core_.GetLimits().small_bytes &&
      !stream_->HasReadAheadInput() && !HasOperations() && !order_.HasFences() &&
      flow_.GetBacklogBytes() == 0 && session_->IsBetweenRequests() &&
      (is_awaiting_input_ || !has_pipeline_write_) && !core_.IsStopping();
  Core* const target = core_.GetBalancer().RestartLoad(load_, is_movable);
  if (target == nullptr) return false;
  SLOTKV_PROBE("frontend.connection_moved");
  state_ = State::kMoving;
  core_.GetDeliveryTracker().RecordDeparture(*this, *target);
  stream_->Detach([this, target](io::Socket socket) {
    target->SendConnection(core_.GetLoop(), std::move(socket), std::move(client_));
    client_.has_used_keys = false;  // The new connection counts in its place.
    ScheduleClose();
  });
  return true;
}

void Connection::StartTimer(Duration delay) {
  if (timer_ == nullptr) timer_ = core_.GetLoop().CreateTimer([this] { OnTimer(); });
  timer_->Start(delay);
}

void Connection::OnTimer() {
  if (has_input_ended_) core_.Schedule(*this);
  if (state_ == State::kClosing) {
    const bool is_quiet = !std::exchange(has_recent_input_, false) && flow_.GetBacklogBytes() == 0;
    const Instant now = core_.GetLoop().GetTime();
    // A client may read slowly. If it holds scarce memory, the progress monitor closes it.
    if (HasOperations() ||
        (client_.is_authenticated && !client_.is_rejected && flow_.GetBacklogBytes() > 0)) {
      close_deadline_ = now + kCloseTimeout;
    } else if (is_quiet || now >= close_deadline_) {
      return CloseAfterLinger();
    }
    timer_->Start(kCloseInterval);
  } else if (state_ == State::kOpen && client_.is_rejected) {
    RespSession(*this).RefuseRequest(Session::Refusal::kTooManyConnections);
    CloseAfterReplies();
  } else if (state_ == State::kOpen && !client_.is_authenticated) {
    Close();
  }
}

}  // namespace slotkv::frontend
