#include "io/loop/ring.h"

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace slotkv::io {
namespace {

std::string_view GetSetupRemedy(int error) {
  switch (error) {
    case EINVAL:
      return "slotkv needs Linux 6.1 or later";
    case ENOMEM:
      return "raise the locked-memory limit (ulimit -l)";
    case EMFILE:
      return "raise the open-file limit (ulimit -n)";
    default:
      return "set the sysctl kernel.io_uring_disabled to 0; in a container, use a seccomp profile "
             "that allows io_uring_setup, io_uring_enter and io_uring_register";
  }
}

absl::Status MakeSetupStatus(int error) {
  if (error == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("io_uring is unavailable ({}): {}",
                                                   std::system_category().message(error),
                                                   GetSetupRemedy(error)));
}

// liburing 2.3 declares io_uring_enable_rings(), but does not export it.
int EnableRing(const io_uring& ring) {
  return io_uring_register(ring.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0);
}

// After these errors, the entries are still queued and the next call submits them.
void CheckEnterResult(int result) {
  SLOTKV_CHECK(result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN ||
                   result == -EBUSY || result == -ENOMEM,
               "io_uring_enter: {}", std::system_category().message(-result));
}

const io_uring_cqe& GetFirstCompletion(const io_uring& ring) {
  return ring.cq.cqes[*ring.cq.khead & ring.cq.ring_mask];
}

}  // namespace

absl::Status Ring::CheckAvailability() {
  Ring ring;
  absl::Status status = ring.Initialize(/*submission_entry_count=*/1, /*completion_entry_count=*/2);
  if (status.ok()) status = MakeSetupStatus(-EnableRing(ring.ring_));
  if (status.ok()) status = MakeSetupStatus(-io_uring_enter(ring.ring_.ring_fd, 0, 0, 0, nullptr));
  return status;
}

Ring::~Ring() {
  if (is_initialized_) io_uring_queue_exit(&ring_);
}

absl::Status Ring::Initialize(unsigned submission_entry_count, unsigned completion_entry_count) {
  io_uring_params parameters{};
  // The kernel never interrupts the loop: it flags pending work, and does it in io_uring_enter.
  // The ring starts disabled, so that its single issuer is the thread that enables it.
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_R_DISABLED | IORING_SETUP_SUBMIT_ALL |
                     IORING_SETUP_CQSIZE;
  parameters.cq_entries = completion_entry_count;
  const int error = -io_uring_queue_init_params(submission_entry_count, &ring_, &parameters);
  is_initialized_ = error == 0;
  return MakeSetupStatus(error);
}

void Ring::Enable() {
  const int result = EnableRing(ring_);
  SLOTKV_CHECK(result == 0, "io_uring_register: {}", std::system_category().message(-result));
}

Ring::OperationId Ring::Start(io_uring_sqe entry, CompletionHandler& handler) {
  if (free_operations_.empty()) {
    free_operations_.push_back(handlers_.size());
    handlers_.push_back(nullptr);
  }
  const OperationId operation = free_operations_.back();
  free_operations_.pop_back();
  handlers_[operation] = &handler;
  entry.user_data = operation;
  QueueEntry(entry);
  return operation;
}

Ring::OperationId Ring::StartPoll(int descriptor, unsigned events, bool is_multishot,
                                  CompletionHandler& handler) {
  io_uring_sqe entry{};
  (is_multishot ? io_uring_prep_poll_multishot : io_uring_prep_poll_add)(&entry, descriptor,
                                                                         events);
  return Start(entry, handler);
}

// If the operation ends and its ID is reused, the new operation is submitted after this request,
// so the request cannot cancel it.
void Ring::Cancel(OperationId operation) {
  if (std::exchange(handlers_[operation], nullptr) == nullptr) return;
  io_uring_sqe entry{};
  io_uring_prep_cancel64(&entry, operation, 0);
  entry.user_data = kNoOperation;
  QueueEntry(entry);
}

bool Ring::Poll() {
  MoveBacklogToRing();
  const bool has_deferred_work =
      (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
  const bool must_enter =
      io_uring_sq_ready(&ring_) > 0 || (has_deferred_work && io_uring_cq_ready(&ring_) == 0);
  if (must_enter) CheckEnterResult(io_uring_submit_and_get_events(&ring_));
  return must_enter;
}

void Ring::Wait(Duration timeout, unsigned completion_count) {
  MoveBacklogToRing();
  if (!backlog_.empty()) {
    Poll();
    return;
  }
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  __kernel_timespec timespec{.tv_sec = seconds.count(), .tv_nsec = (timeout - seconds).count()};
  io_uring_cqe* completion = nullptr;
  CheckEnterResult(
      io_uring_submit_and_wait_timeout(&ring_, &completion, completion_count, &timespec, nullptr));
}

bool Ring::HasMultishotCompletion() const {
  return io_uring_cq_ready(&ring_) > 0 &&
         (GetFirstCompletion(ring_).flags & IORING_CQE_F_MORE) != 0;
}

bool Ring::DispatchCompletion() {
  if (io_uring_cq_ready(&ring_) == 0) return false;
  const io_uring_cqe& completion = GetFirstCompletion(ring_);
  const uint64_t operation = completion.user_data;
  const int result = completion.res;
  const bool is_last = (completion.flags & IORING_CQE_F_MORE) == 0;
  io_uring_cq_advance(&ring_, 1);
  if (operation == kNoOperation) return true;
  CompletionHandler* const handler = handlers_[operation];
  if (is_last) {
    handlers_[operation] = nullptr;
    free_operations_.push_back(operation);
  }
  if (handler != nullptr) handler->OnCompletion(result, is_last);
  return true;
}

void Ring::Drain() {
  for (OperationId operation = 0; operation < handlers_.size(); ++operation) Cancel(operation);
  while (free_operations_.size() < handlers_.size()) {
    if (!DispatchCompletion()) Wait(std::chrono::seconds(1));
  }
}

void Ring::QueueEntry(const io_uring_sqe& entry) {
  if (backlog_.empty() && io_uring_sq_space_left(&ring_) > 0) {
    *io_uring_get_sqe(&ring_) = entry;
  } else {
    backlog_.push_back(entry);
  }
}

void Ring::MoveBacklogToRing() {
  auto position = backlog_.begin();
  while (position != backlog_.end() && io_uring_sq_space_left(&ring_) > 0) {
    *io_uring_get_sqe(&ring_) = *position++;
  }
  backlog_.erase(backlog_.begin(), position);
}

}  // namespace slotkv::io
