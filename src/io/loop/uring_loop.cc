#include "io/loop/uring_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/uio.h>

#include <ctime>

#include "base/check.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

// Bounds how long completions delay the submissions and replies that they cause.
constexpr Duration kMaxDispatchDuration = 100us;

constexpr unsigned kSubmissionEntryCount = 128;
constexpr unsigned kServingCompletionEntryCount = 2048;
constexpr unsigned kControlCompletionEntryCount = 256;

constexpr Duration kYieldInterval = 20us;
constexpr Duration kMaxSleepDuration = 1min;
// Bounds the delay of other events while a loop waits for several reads of a saturated device.
constexpr Duration kMaxReadBatchDelay = 200us;

}  // namespace

// It is in `timers_` or `deferred_timers_` until it expires, and then in the scheduler.
class UringLoop::LoopTimer final : public Timer, public Job, public DeadlineQueue::Entry {
 public:
  LoopTimer(UringLoop& loop, WorkClass work_class, Callback<void()> on_expiry)
      : loop_(loop), work_class_(work_class), on_expiry_(std::move(on_expiry)) {
    loop_.timers_.Reserve(++loop_.timer_count_);
  }
  ~LoopTimer() override { --loop_.timer_count_; }

  void Start(Duration delay) override {
    if (delay > 0ns) {
      Job::Dequeue();
      loop_.timers_.Insert(*this, loop_.GetTime() + delay);
    } else {
      Entry::Dequeue();
      loop_.deferred_timers_.Push(*this);
    }
  }
  void Cancel() override {
    Job::Dequeue();
    Entry::Dequeue();
  }
  bool IsActive() const override { return Job::IsQueued() || Entry::IsQueued(); }

  void Expire() {
    Entry::Dequeue();
    loop_.scheduler_.Enqueue(*this, work_class_);
  }
  void Run() override { on_expiry_(); }

 private:
  UringLoop& loop_;
  WorkClass work_class_;
  Callback<void()> on_expiry_;
};

UringLoop::UringLoop(LoopIndex index, Duration spin_interval, TaskRouter& router,
                     Resolver& resolver)
    : index_(index),
      position_(router.GetPosition(index)),
      router_(router),
      resolver_(resolver),
      spin_policy_(spin_interval) {}

absl::Status UringLoop::Initialize() {
  if (!router_.GetWakeDescriptor(position_).IsValid()) {
    return absl::ResourceExhaustedError(
        "cannot create an eventfd: raise the open-file limit (ulimit -n)");
  }
  return ring_.Initialize(kSubmissionEntryCount, index_ == kControlLoop
                                                     ? kControlCompletionEntryCount
                                                     : kServingCompletionEntryCount);
}

void UringLoop::Run() {
  ring_.Enable();
  StartWakePoll();
  router_.Publish(position_);
  scheduler_.Start();
  while (!is_stop_requested_) {
    has_traffic_ = false;
    QueueTasksAndTimers();
    if (scheduler_.IsPollDue(ring_.HasSubmissions())) {
      RunCompletions();
      QueueTasksAndTimers();
    }
    const bool had_jobs = scheduler_.RunJobs();
    router_.Publish(position_);
    if (std::exchange(stream_context_.has_received_reads, false)) {
      spin_policy_.RecordReads(scheduler_.GetTime());
    }
    if (has_traffic_) {
      idle_start_time_ = scheduler_.GetTime();
      spin_policy_.RecordTraffic(idle_start_time_);
    } else if (!had_jobs) {
      SpinOrSleep();
    }
  }
  ring_.Drain();
}

void UringLoop::DiscardCallbacks() {
  listeners_.clear();
  disk_queue_.DiscardCallbacks();
}

Instant UringLoop::GetTime() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t UringLoop::GetUnixTimeMs() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

uint64_t UringLoop::GetRandom() {
  uint64_t value = 0;
  SLOTKV_CHECK(getentropy(&value, sizeof(value)) == 0);
  return value;
}

std::unique_ptr<Timer> UringLoop::CreateTimer(WorkClass work_class, Callback<void()> on_expiry) {
  return std::make_unique<LoopTimer>(*this, work_class, std::move(on_expiry));
}

void UringLoop::Send(LoopIndex target, Task& task) {
  router_.Send(position_, router_.GetPosition(target), task);
}

void UringLoop::Post(LoopIndex target, Callback<void()> function) {
  router_.Post(position_, router_.GetPosition(target), std::move(function));
}

void UringLoop::Read(FileHandle file, uint64_t offset, std::span<char> buffer, IoCallback on_done) {
  disk_queue_.Start({IORING_OP_READ, file, offset, buffer}, std::move(on_done));
}

void UringLoop::Write(FileHandle file, uint64_t offset, std::span<const char> buffer,
                      WriteMode mode, IoCallback on_done) {
  const int flags = mode == WriteMode::kDurable ? RWF_DSYNC : 0;
  disk_queue_.Start({IORING_OP_WRITE, file, offset, buffer, flags}, std::move(on_done));
}

void UringLoop::Sync(FileHandle file, IoCallback on_done) {
  disk_queue_.Start({.opcode = IORING_OP_FSYNC, .file = file, .flags = IORING_FSYNC_DATASYNC},
                    std::move(on_done));
}

void UringLoop::Allocate(FileHandle file, uint64_t offset, uint64_t size, IoCallback on_done) {
  disk_queue_.Start(
      {.opcode = IORING_OP_FALLOCATE, .file = file, .offset = offset, .allocation_bytes = size},
      std::move(on_done));
}

absl::Status UringLoop::Listen(const std::string& address, Callback<void(Socket)> on_accept) {
  absl::StatusOr<FileDescriptor> descriptor = UringListener::Bind(address);
  SLOTKV_RETURN_IF_ERROR(descriptor.status());
  listeners_.emplace_back(
      std::piecewise_construct, std::tie(address),
      std::forward_as_tuple(*this, ring_, *std::move(descriptor), std::move(on_accept)));
  return absl::OkStatus();
}

void UringLoop::StopListening(const std::string& address) {
  for (auto& [listen_address, listener] : listeners_) {
    if (listen_address == address) listener.Stop();
  }
}

std::unique_ptr<Stream> UringLoop::Connect(const std::string& address, StreamHandler& handler) {
  return ConnectStream(address, handler, /*max_segment_bytes=*/0);
}

std::unique_ptr<Stream> UringLoop::ConnectWithSmallPackets(const std::string& address,
                                                           StreamHandler& handler) {
  constexpr int kMaxSegmentBytes = 1220;  // The headers of IPv6 and TCP take another 60.
  return ConnectStream(address, handler, kMaxSegmentBytes);
}

std::unique_ptr<Stream> UringLoop::ConnectStream(const std::string& address, StreamHandler& handler,
                                                 int max_segment_bytes) {
  auto stream = std::make_unique<UringStream>(stream_context_, handler);
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  const absl::StatusOr<SocketAddress> numeric =
      parsed.ok() ? ResolveAddress(*parsed, ResolveMode::kNumericOnly) : parsed.status();
  if (numeric.ok() || !parsed.ok()) {
    stream->Connect(numeric, max_segment_bytes);
    return stream;
  }
  resolver_.Resolve(*parsed, [this, max_segment_bytes,
                              reference = stream->GetWeakReference()](const auto& result) {
    router_.PostFromAnyThread(position_, [reference, result, max_segment_bytes] {
      if (const auto live_stream = reference.lock()) {
        (*live_stream)->Connect(result, max_segment_bytes);
      }
    });
  });
  return stream;
}

std::unique_ptr<Stream> UringLoop::Adopt(Socket socket, StreamHandler& handler) {
  auto stream = std::make_unique<UringStream>(stream_context_, handler);
  stream->Adopt(dynamic_cast<KernelSocket&>(*socket));
  return stream;
}

void UringLoop::OnCompletion(int /*result*/, bool is_last) {
  if (is_last) StartWakePoll();
}

// The poll is edge-triggered, so each write wakes the loop although the counter is not reset.
void UringLoop::StartWakePoll() {
  ring_.StartPoll(router_.GetWakeDescriptor(position_).Get(), POLLIN, /*is_multishot=*/true, *this);
}

// The completions of commits and background I/O only queue jobs. So the time of all completions is
// charged to reads. The readiness of sockets takes too little time for a clock read of its own.
void UringLoop::RunCompletions() {
  if (ring_.Poll()) {
    for (; ring_.HasMultishotCompletion(); has_traffic_ = true) ring_.DispatchCompletion();
    scheduler_.FinishPoll();
  } else {
    scheduler_.UpdateTime();
  }
  const Instant end_time = scheduler_.GetTime() + kMaxDispatchDuration;
  while (scheduler_.GetTime() < end_time && ring_.DispatchCompletion()) {
    scheduler_.FinishTask(WorkClass::kRead);
    has_traffic_ = true;
  }
  scheduler_.RecordPoll();
}

void UringLoop::QueueTasksAndTimers() {
  if (!task_job_.IsQueued() && router_.HasTasks(position_)) {
    scheduler_.Enqueue(task_job_, WorkClass::kCommit);
  }
  while (!timers_.IsEmpty() && timers_.GetFirst().deadline <= scheduler_.GetTime()) {
    static_cast<LoopTimer&>(*timers_.GetFirst().entry).Expire();
  }
  while (!deferred_timers_.IsEmpty()) static_cast<LoopTimer&>(deferred_timers_.Pop()).Expire();
}

void UringLoop::RunTasks() {
  has_traffic_ = true;
  while (Task* const task = router_.Receive(position_)) {
    task->Run();
    if (scheduler_.ShouldYield()) break;
  }
}

void UringLoop::SpinOrSleep() {
  const Instant now = scheduler_.GetTime();
  // Polling cannot speed up a saturated device (journal/decisions/storage/flash-read-cost.md).
  if (scheduler_.GetSaturatingReadCount() == 0 &&
      spin_policy_.ShouldSpin(now, !disk_queue_.IsEmpty())) {
    if (now - idle_start_time_ < kYieldInterval) return;
    sched_yield();
    scheduler_.UpdateTime();
    idle_start_time_ = scheduler_.GetTime();
    spin_policy_.RecordYield(now, idle_start_time_);
    return;
  }
  if (router_.BeginSleep(position_)) {
    statistics_.sleep_count.Add();
    const Duration timeout =
        timers_.IsEmpty() ? kMaxSleepDuration : timers_.GetFirst().deadline - now;
    if (const uint32_t batch_size = scheduler_.GetSaturatingReadCount() / 2; batch_size > 1) {
      ring_.Wait(std::min(timeout, kMaxReadBatchDelay), batch_size);
    } else {
      ring_.Wait(timeout);
    }
  }
  router_.EndSleep(position_);
  scheduler_.UpdateTime();
}

}  // namespace slotkv::io
