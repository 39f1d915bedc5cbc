#include "server/health_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "control/agent.h"

namespace slotkv::server {
namespace {

constexpr Duration kCheckInterval = protocol::kDelayInterval;
constexpr int kMaxStalledCheckCount = 10;
// A copy of replicas can keep a shared disk busy for seconds.
constexpr Duration kIdleDiskTimeout = std::chrono::seconds(8);
// A request from before a stall may be waiting for the disk, and its client for that request.
constexpr Duration kRequestLifetime = control::kDiskTimeout + std::chrono::seconds(1);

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
    report.has_late_write |= core.report.has_late_write;
    if (core.report.stuck_slot) report.stuck_slot = core.report.stuck_slot;
    report.trailing_nodes.insert(core.report.trailing_nodes.begin(),
                                 core.report.trailing_nodes.end());
    for (const protocol::Resource resource : protocol::kResources) {
      report.RecordDelay(resource, core.report.delays[resource]);
    }
    report.RecordDelay(protocol::kCpu, core.stalled_check_count * kCheckInterval);
  }
  return report;
}

Duration HealthMonitor::GetDiskTimeout() const {
  const Instant min_time = control_loop_.GetTime() - kRequestLifetime;
  const auto has_requests = [&](const CoreHealth& core) { return core.request_time > min_time; };
  // A stalled node gets no requests, which must not make it healthy again.
  return !is_healthy_ || std::ranges::any_of(cores_, has_requests) ? control::kDiskTimeout
                                                                   : kIdleDiskTimeout;
}

void HealthMonitor::CheckCores() {
  timer_->Start(kCheckInterval);
  const Duration disk_timeout = GetDiskTimeout();
  const bool was_healthy = std::exchange(is_healthy_, true);
  for (size_t index = 0; index < cores_.size(); ++index) {
    CheckProgress(static_cast<LoopIndex>(index));
    const CoreHealth& core = cores_[index];
    const bool is_disk_stalled = core.disk_operation_age > disk_timeout;
    if (is_disk_stalled || core.stalled_check_count >= kMaxStalledCheckCount) {
      is_healthy_ = false;
      if (was_healthy) {
        spdlog::warn("{} core {} has stalled; heartbeats are suspended",
                     is_disk_stalled ? "disk I/O of" : "serving", index);
      }
    }
  }
  if (is_healthy_ && !was_healthy) spdlog::info("all cores make progress; heartbeats resume");
}

void HealthMonitor::CheckProgress(LoopIndex core) {
  CoreHealth& health = cores_[core];
  const uint64_t task_count = loops_[core]->GetStatistics().task_count.Get();
  const bool has_progressed = std::exchange(health.task_count, task_count) != task_count;
  if (!std::exchange(health.is_query_pending, true)) return QueryCore(core);
  // In a reconfiguration, the query or its answer can wait behind thousands of tasks.
  health.stalled_check_count = has_progressed ? 0 : health.stalled_check_count + 1;
}

void HealthMonitor::QueryCore(LoopIndex core) {
  control_loop_.Post(core, [this, core] {
    storage::IoScheduler& scheduler = store_.GetScheduler(core);
    auto health = std::make_unique<CoreHealth>(
        CoreHealth{.disk_operation_age = scheduler.GetOldestOperationAge(),
                   .request_time = serving_cores_[core]->GetRequestTime(),
                   .report = serving_cores_[core]->MeasureHealth()});
    health->report.RecordDelay(protocol::kDisk, scheduler.TakeLongestWait());
    loops_[core]->Post(kControlLoop, [this, core, health = std::move(health)] {
      cores_[core] = std::move(*health);
    });
  });
}

}  // namespace slotkv::server
