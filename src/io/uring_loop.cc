#include "io/uring_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/uio.h>

#include <ctime>

#include "base/check.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

// Bound how long a round delays submissions, timers and output.
constexpr Duration kMaxPhaseDuration = 100us;
// Background work runs for this long between polls, which is also its share under overload.
constexpr Duration kPollInterval = 10us;

constexpr unsigned kSubmissionEntryCount = 128;
constexpr unsigned kServingCompletionEntryCount = 2048;
constexpr unsigned kControlCompletionEntryCount = 256;

constexpr Duration kLongTaskDuration = 50us;
constexpr Duration kYieldInterval = 20us;
constexpr Duration kMaxSleepDuration = 1min;
// Bounds the delay of other events while a loop waits for several reads of a saturated device.
constexpr Duration kMaxReadBatchDelay = 200us;

}  // namespace

class UringLoop::LoopTimer final : public Timer, public DeadlineQueue::Entry {
 public:
  LoopTimer(UringLoop& loop, Callback<void()> on_expiry)
      : loop_(loop), on_expiry_(std::move(on_expiry)) {
    loop_.timers_.Reserve(++loop_.timer_count_);
  }
  ~LoopTimer() override { --loop_.timer_count_; }

  void Start(Duration delay) override {
    loop_.timers_.Insert(*this, delay > 0ns ? loop_.GetTime() + delay : loop_.time_);
  }
  void Cancel() override { Dequeue(); }
  bool IsActive() const override { return IsQueued(); }

  static bool IsUrgent() { return false; }
  void Expire() { on_expiry_(); }

 private:
  UringLoop& loop_;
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
  while (!is_stop_requested_) {
    has_traffic_ = false;
    RunCompletions();
    const bool had_urgent_input =
        !stream_context_.is_urgent_input_deferred &&
        RunPhase(stream_context_.urgent_receive_queue, &UringStream::QueuedReceive::Run);
    const bool had_input =
        RunPhase(stream_context_.receive_queue, &UringStream::QueuedReceive::Run);
    RunTasks();
    const bool had_timers = RunPhase(timers_, &LoopTimer::Expire);
    router_.Publish(position_);
    const bool had_services =
        RunDueEntries<UringStream>(stream_context_.service_queue, &UringStream::RunService);
    const bool was_deferred =
        std::exchange(stream_context_.is_urgent_input_deferred, background_share_.FinishRound());
    if (has_traffic_ || had_urgent_input || had_input) {
      spin_policy_.RecordTraffic(time_);
      idle_start_time_ = time_;
    } else if (!had_timers && !had_services && !was_deferred) {
      background_share_.RecordIdleRound();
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

std::unique_ptr<Timer> UringLoop::CreateTimer(Callback<void()> on_expiry) {
  return std::make_unique<LoopTimer>(*this, std::move(on_expiry));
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
  listeners_.emplace_back(*this, ring_, *std::move(descriptor), std::move(on_accept));
  return absl::OkStatus();
}

std::unique_ptr<Stream> UringLoop::Connect(const std::string& address, StreamHandler& handler) {
  auto stream = std::make_unique<UringStream>(stream_context_, handler);
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  const absl::StatusOr<SocketAddress> numeric =
      parsed.ok() ? ResolveAddress(*parsed, ResolveMode::kNumericOnly) : parsed.status();
  if (numeric.ok() || !parsed.ok()) {
    stream->Connect(numeric);
    return stream;
  }
  resolver_.Resolve(*parsed, [this, reference = stream->GetWeakReference()](const auto& result) {
    router_.PostFromAnyThread(position_, [reference, result] {
      if (const auto live_stream = reference.lock()) (*live_stream)->Connect(result);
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

void UringLoop::RunCompletions() {
  router_.Publish(position_);
  ring_.Poll();
  time_ = GetTime();
  const Instant end = time_ + kMaxPhaseDuration;
  while (time_ < end && ring_.DispatchCompletion()) {
    router_.Publish(position_);
    const Duration duration = RecordTask();
    if (!stream_context_.is_urgent_input_deferred) background_share_.RecordUrgentWork(duration);
    has_traffic_ = true;
  }
  poll_time_ = time_;
}

void UringLoop::RunTasks() {
  for (const Instant end = time_ + kMaxPhaseDuration; time_ < end;) {
    Task* const task = router_.Receive(position_);
    if (task == nullptr) break;
    task->Run();
    FinishBackgroundTask();
    has_traffic_ = true;
  }
}

// Work that is split into short tasks gets a whole phase, or its share of a busy loop would be one
// task per round.
template <typename EntryType>
bool UringLoop::RunPhase(DeadlineQueue& queue, void (EntryType::*run)()) {
  const Instant end = time_ + kMaxPhaseDuration;
  if (!RunDueEntries(queue, run, end)) return false;
  while (time_ < end && !queue.IsEmpty() && queue.GetFirst().deadline <= time_) {
    if (poll_time_ != time_) RunCompletions();
    RunDueEntries(queue, run, end);
  }
  return true;
}

template <typename EntryType>
bool UringLoop::RunDueEntries(DeadlineQueue& queue, void (EntryType::*run)(), Instant end) {
  const Instant start = time_;
  const uint64_t insertion_count = queue.GetInsertionCount();
  bool has_run = false;
  while (time_ < end && !queue.IsEmpty() && queue.GetFirst().deadline <= start &&
         queue.GetFirst().insertion_index < insertion_count) {
    auto& entry = static_cast<EntryType&>(*queue.GetFirst().entry);
    entry.Dequeue();
    const bool is_urgent = entry.IsUrgent();
    (entry.*run)();
    // If other urgent streams interrupted one with a backlog, it would never catch up.
    if (is_urgent) {
      const Duration duration = RecordTask();
      poll_time_ += duration;
      background_share_.RecordUrgentWork(duration);
    } else {
      FinishBackgroundTask();
    }
    has_run = true;
  }
  return has_run;
}

Duration UringLoop::RecordTask() {
  const Instant start = std::exchange(time_, GetTime());
  const auto duration_ns = static_cast<uint64_t>((time_ - start).count());
  statistics_.task_count.Add();
  statistics_.busy_ns.Add(duration_ns);
  if (time_ - start > kLongTaskDuration) statistics_.long_task_count.Add();
  if (duration_ns > statistics_.longest_task_ns.Get()) statistics_.longest_task_ns.Set(duration_ns);
  return time_ - start;
}

void UringLoop::FinishBackgroundTask() {
  background_share_.RecordBackgroundWork(RecordTask());
  if (time_ - poll_time_ >= kPollInterval) RunCompletions();
}

void UringLoop::SpinOrSleep() {
  // Polling cannot speed up a saturated device (journal/flash-read-cost.md).
  if (saturating_read_count_ == 0 && spin_policy_.ShouldSpin(time_, !disk_queue_.IsEmpty())) {
    if (time_ - idle_start_time_ < kYieldInterval) return;
    sched_yield();
    idle_start_time_ = GetTime();
    spin_policy_.RecordYield(time_, idle_start_time_);
    return;
  }
  if (router_.BeginSleep(position_)) {
    statistics_.sleep_count.Add();
    const Duration timeout =
        timers_.IsEmpty() ? kMaxSleepDuration : timers_.GetFirst().deadline - time_;
    if (const uint32_t batch_size = saturating_read_count_ / 2; batch_size > 1) {
      ring_.Wait(std::min(timeout, kMaxReadBatchDelay), batch_size);
    } else {
      ring_.Wait(timeout);
    }
  }
  router_.EndSleep(position_);
}

}  // namespace slotkv::io
