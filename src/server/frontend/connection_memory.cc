// The admission control and memory accounting of a Connection (journal/client-memory.md).
#include <algorithm>

#include "base/instrumentation.h"
#include "server/frontend/connection.h"
#include "server/frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

// The time without progress, in ticks of the core, after which memory is taken from a connection.
constexpr uint64_t kMaxBlockedTicks = 1s / Core::kTickInterval;
constexpr uint64_t kMaxWaitingTicks = 5s / Core::kTickInterval;

}  // namespace

bool Connection::AdmitWork() {
  if (GetBacklogBytes() >= GetBacklogLimit()) stream_->Flush();
  if (GetBacklogBytes() >= GetBacklogLimit()) {
    stall_ = Stall::kBacklog;
  } else if (slice_work_ >= kSliceWork) {
    stall_ = Stall::kYield;
  }
  return stall_ == Stall::kNone;
}

bool Connection::AdmitReplyMemory(size_t bytes) {
  if (ReserveMemory(bytes)) return true;
  stall_ = is_client_behind_ ? Stall::kSlowClient : Stall::kReplyMemory;
  awaited_bytes_ = bytes;
  return false;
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
  // The reply to a write is small, so it need not wait for the client to read.
  return AdmitWork() && (ReserveStepMemory(bytes) || AdmitReplyMemory(bytes));
}

const std::string* Connection::AdmitTopology(TopologyFormat format) {
  const std::string* const reply = core_.FindTopology(format, client_.resp_version);
  if (reply == nullptr) stall_ = Stall::kTopology;
  if (reply == nullptr || !AdmitStep(reply->size())) return nullptr;
  AddWork(reply->size());
  return reply;
}

size_t Connection::AdmitStage() {
  if (!AdmitStep(0)) return 0;
  const size_t allowance =
      std::min({GetMemoryAllowance(), kSliceWork, GetBacklogLimit() - GetBacklogBytes()});
  if (!IsMemoryScarce(allowance)) return std::max<size_t>(allowance, 1);
  const size_t free_bytes = stream_->PollOutput(active_bytes_ + core_.GetLimits().small_bytes);
  if (free_bytes == 0) {
    stall_ = Stall::kSlowClient;
    return 0;
  }
  // The last key of a stage may exceed the allowance, and should still fit the socket.
  return std::max<size_t>(std::min(allowance, free_bytes / 2), 1);
}

// Replies may wait for their clients in the first quarter of the budget. Beyond it, the requests of
// a client that does not read stay in the kernel, and its connection holds almost nothing.
bool Connection::IsMemoryScarce(size_t bytes) const {
  return !core_.HasAvailableBytes(bytes + core_.GetLimits().budget_bytes / 4 * 3);
}

bool Connection::ReserveMemory(size_t bytes) {
  if (GetBacklogBytes() + bytes <= core_.GetLimits().small_bytes) return true;
  is_client_behind_ = IsMemoryScarce(bytes) && stream_->PollOutput(active_bytes_ + bytes) == 0;
  return !is_client_behind_ && ReserveStepMemory(bytes);
}

bool Connection::ReserveStepMemory(size_t bytes) {
  const size_t backlog_bytes = GetBacklogBytes();
  if (backlog_bytes + bytes <= core_.GetLimits().small_bytes) return true;
  if (!is_receiving_ && backlog_bytes >= GetBacklogLimit()) return false;
  if (bytes <= GetMemoryAllowance()) return true;
  stream_->Flush();
  return bytes <= GetMemoryAllowance() || (GetBacklogBytes() == 0 && TakeOverdraft());
}

void Connection::ReportMemoryWait() {
  if (!is_client_behind_ && GetBacklogBytes() < GetBacklogLimit()) core_.ReportShortage();
}

bool Connection::CanHoldOperation() const {
  const MemoryLimits& limits = core_.GetLimits();
  return held_bytes_ < limits.small_bytes ||
         (held_bytes_ < limits.backlog_bytes && core_.HasAvailableBytes(limits.budget_bytes / 2));
}

bool Connection::PollResource() {
  bool is_available = false;
  switch (stall_) {
    case Stall::kReplyMemory:
      is_available = ReserveMemory(awaited_bytes_) || is_client_behind_;
      break;
    case Stall::kRequestMemory:
      is_available = ReserveRequestMemory(awaited_bytes_) || ShouldRefuseRequest();
      break;
    case Stall::kExhaustion:
      // Paused partial requests may hold the whole budget, and only their input can free it.
      is_available =
          core_.ClaimResume(pause_time_) ||
          (HasPartialInput() && core_.GetTick() > progress_tick_ + 1 && core_.ClaimForcedResume());
      if (is_available && HasPartialInput()) progress_tick_ = core_.GetTick();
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
  const bool awaits_input = IsRunning() && HasPartialInput();
  return (awaits_input || stall_ == Stall::kSlowClient || stream_->GetOutputBytes() > 0) &&
         core_.GetTick() > progress_tick_ + kMaxBlockedTicks;
}

Duration Connection::MeasureBlockedOutput(Instant now) {
  if (state_ != State::kOpen && state_ != State::kClosing) return {};
  const size_t bytes = stream_->GetOutputBytes();
  const bool holds_memory = has_overdraft_ ? bytes > 0 : bytes > core_.GetLimits().small_bytes;
  if (std::exchange(blocked_output_bytes_, bytes) != bytes || !holds_memory) {
    blocked_output_time_ = now;
  }
  return now - blocked_output_time_;
}

bool Connection::IsStarved() const {
  return stall_ == Stall::kReplyMemory && input_bytes_ > core_.GetLimits().small_bytes &&
         HasWaitedTooLong();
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
  if (has_overdraft_) return true;
  MemoryBudget& budget = core_.GetNode().budget;
  const bool is_eligible = budget.newest_waiter_id.load() == client_.id ||
                           core_.GetLoop().GetTime() >= budget.reservation_end_time.load();
  if (is_eligible && !budget.is_overdraft_taken.exchange(true)) {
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
  if (!client_.is_authenticated) core_.GetAccessControl().RecordCharge(client_, bytes);
  core_.GetAccount().Charge(static_cast<int64_t>(bytes - charged_bytes_));
  charged_bytes_ = bytes;
}

}  // namespace slotkv::frontend
