#include "server/health_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace slotkv::server {
namespace {

constexpr Duration kCheckInterval = protocol::kDelayInterval;
constexpr int kMaxUnansweredChecks = 10;
constexpr Duration kMaxDiskOperationAge = std::chrono::seconds(2);

}  // namespace

HealthMonitor::HealthMonitor(io::EventLoop& control_loop, std::vector<io::EventLoop*> loops,
                             std::span<const std::unique_ptr<ServingCore>> serving_cores,
                             storage::Store& store)
    : control_loop_(control_loop),
      loops_(std::move(loops)),
      serving_cores_(serving_cores),
      store_(store),
      cores_(loops_.size()),
      timer_(control_loop.CreateTimer([this] { CheckCores(); })) {
  timer_->Start(kCheckInterval);
}

protocol::HealthReport HealthMonitor::BuildReport() const {
  protocol::HealthReport report;
  for (const CoreHealth& core : cores_) {
    report.shortage = std::max(report.shortage, core.report.shortage);
    report.is_nearly_full |= core.report.is_nearly_full;
    if (core.report.stuck_slot) report.stuck_slot = core.report.stuck_slot;
    report.trailing_nodes.insert(core.report.trailing_nodes.begin(),
                                 core.report.trailing_nodes.end());
    for (const protocol::Resource resource : protocol::kResources) {
      report.RecordDelay(resource, core.report.delays[resource]);
    }
    report.RecordDelay(protocol::kCpu, (core.unanswered_check_count - 1) * kCheckInterval);
  }
  return report;
}

void HealthMonitor::CheckCores() {
  timer_->Start(kCheckInterval);
  const bool was_healthy = std::exchange(is_healthy_, true);
  for (size_t index = 0; index < cores_.size(); ++index) {
    CoreHealth& core = cores_[index];
    const bool is_disk_stalled = core.disk_operation_age > kMaxDiskOperationAge;
    if (is_disk_stalled || core.unanswered_check_count >= kMaxUnansweredChecks) {
      is_healthy_ = false;
      if (was_healthy) {
        spdlog::warn("{} core {} has stalled; heartbeats are suspended",
                     is_disk_stalled ? "disk I/O of" : "serving", index);
      }
    }
    if (core.unanswered_check_count++ == 0) QueryCore(static_cast<LoopIndex>(index));
  }
  if (is_healthy_ && !was_healthy) spdlog::info("all cores make progress; heartbeats resume");
}

void HealthMonitor::QueryCore(LoopIndex core) {
  control_loop_.Post(core, [this, core] {
    storage::IoScheduler& scheduler = store_.GetScheduler(core);
    auto health = std::make_unique<CoreHealth>(
        CoreHealth{.disk_operation_age = scheduler.GetOldestOperationAge(),
                   .report = serving_cores_[core]->MeasureHealth()});
    health->report.RecordDelay(protocol::kDisk, scheduler.TakeLongestWait());
    loops_[core]->Post(kControlLoop, [this, core, health = std::move(health)] {
      cores_[core] = std::move(*health);
    });
  });
}

}  // namespace slotkv::server
