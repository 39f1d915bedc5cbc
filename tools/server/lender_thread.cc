#include "tools/server/lender_thread.h"

#include <malloc.h>

#include <condition_variable>
#include <mutex>

namespace slotkv::tools {
namespace {

constexpr Duration kWatchdogInterval = server::MemoryLender::kPollInterval / 2;
constexpr Duration kMaxPollAge = server::MemoryLender::kPollInterval * 5 / 4;

}  // namespace

LenderThread::LenderThread(io::Runtime& runtime, storage::Index& index, size_t limit_bytes,
                           std::function<size_t()> read_resident_bytes)
    : runtime_(runtime),
      read_resident_bytes_(std::move(read_resident_bytes)),
      lender_(
          index, limit_bytes, runtime.GetServingLoops().size(),
          std::bind_front(&LenderThread::PostTask, this),
          [&runtime](LoopIndex core, Callback<void()> task) {
            runtime.GetServingLoops()[core]->Post(core, std::move(task));
          },
          [] { malloc_trim(0); }) {
  for (io::EventLoop* const loop : runtime.GetServingLoops()) {
    watchdog_timers_.push_back(loop->CreateTimer([this, loop] { RunWatchdog(loop->GetIndex()); }));
  }
  thread_ = std::jthread(std::bind_front(&LenderThread::RunLender, this));
}

void LenderThread::RunLender(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "memory");
  std::condition_variable_any condition;
  std::mutex mutex;  // Only for `condition`.
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    last_poll_time_ = Clock::now();
    const Duration delay = lender_.AdjustLoans(read_resident_bytes_());
    condition.wait_for(lock, stop_token, delay, [] { return false; });
  }
}

void LenderThread::PostTask(LoopIndex core, Callback<void()> task) {
  runtime_.PostFromAnyThread(core, [this, core, task = std::move(task)]() mutable {
    task();
    watchdog_timers_[core]->StartIfInactive(kWatchdogInterval);
  });
}

void LenderThread::RunWatchdog(LoopIndex core) {
  if (!lender_.HasLoans()) return;
  watchdog_timers_[core]->Start(kWatchdogInterval);
  if (Clock::now() - last_poll_time_.load() > kMaxPollAge) {
    lender_.RecallIfUrgent(core, read_resident_bytes_());
  }
}

}  // namespace slotkv::tools
