#include "server/health_monitor.h"

#include <spdlog/spdlog.h>

namespace slotkv::server {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(200);
constexpr int kMaxUnansweredChecks = 5;
constexpr Duration kMaxDiskOperationAge = std::chrono::seconds(2);
constexpr Duration kSlowDiskOperationAge = std::chrono::milliseconds(400);

}  // namespace

HealthMonitor::HealthMonitor(io::EventLoop& control_loop, std::vector<io::EventLoop*> loops,
                             storage::Store& store)
    : control_loop_(control_loop),
      loops_(std::move(loops)),
      store_(store),
      cores_(loops_.size()),
      timer_(control_loop.CreateTimer([this] { CheckCores(); })) {
  timer_->Start(kCheckInterval);
}

void HealthMonitor::CheckCores() {
  timer_->Start(kCheckInterval);
  const bool was_healthy = std::exchange(is_healthy_, true);
  for (size_t index = 0; index < cores_.size(); ++index) {
    CoreHealth& core = cores_[index];
    if (core.is_disk_stalled || core.unanswered_check_count >= kMaxUnansweredChecks) {
      is_healthy_ = false;
      if (was_healthy) {
        spdlog::warn("{} core {} has stalled; heartbeats are suspended",
                     core.is_disk_stalled ? "disk I/O of" : "serving", index);
      }
    }
    if (core.unanswered_check_count++ == 0) QueryCore(static_cast<LoopIndex>(index));
  }
  if (is_healthy_ && !was_healthy) spdlog::info("all cores make progress; heartbeats resume");
}

void HealthMonitor::QueryCore(LoopIndex core) {
  control_loop_.Post(core, [this, core] {
    const Duration age = store_.GetScheduler(core).GetOldestOperationAge();
    loops_[core]->Post(kControlLoop, [this, core, age] {
      cores_[core] = {.is_disk_stalled = age > kMaxDiskOperationAge};
      is_disk_slow_ |= age > kSlowDiskOperationAge;
    });
  });
}

}  // namespace slotkv::server
