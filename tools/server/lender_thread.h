#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <thread>
#include <vector>

#include "io/loop/runtime.h"
#include "server/memory_lender.h"
#include "tools/server/resource_limits.h"

namespace slotkv::tools {

// Runs a MemoryLender on a thread of its own. If that thread is late while the resident memory
// approaches the limit, the serving cores recall the loans instead
// (journal/decisions/storage/memory-lending.md). Construct it before Runtime::Start(), and destroy
// it after Runtime::Stop().
class LenderThread {
 public:
  // Any thread calls `read_resident_bytes`, which returns zero if the size is unknown.
  LenderThread(io::Runtime& runtime, storage::Index& index, size_t limit_bytes,
               std::function<size_t()> read_resident_bytes = ReadResidentBytes);

  // Joins the thread. Call it before Runtime::Stop().
  void Stop() { thread_ = {}; }

 private:
  using Clock = std::chrono::steady_clock;

  void RunLender(const std::stop_token& stop_token);
  // Runs `task` on `core`, and starts its watchdog, since the task may have started a loan.
  void PostTask(LoopIndex core, Callback<void()> task);
  void RunWatchdog(LoopIndex core);  // Threads: `core`.

  io::Runtime& runtime_;
  const std::function<size_t()> read_resident_bytes_;
  server::MemoryLender lender_;
  std::vector<std::unique_ptr<io::Timer>> watchdog_timers_;  // By core; active during loans.
  std::atomic<Clock::time_point> last_poll_time_;
  std::jthread thread_;
};

}  // namespace slotkv::tools
