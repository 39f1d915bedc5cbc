#include "frontend/connection/progress_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

constexpr Duration kLogInterval = std::chrono::seconds(1);

size_t GetMemoryBytes(Connection* connection) {
  return connection->GetFlowControl().GetMemoryBytes();
}

}  // namespace

void ProgressMonitor::AddConnection(Connection& connection) {
  SLOTKV_PROBE("frontend.connection_monitored");
  connections_.push_back(&connection);
  timer_->StartIfInactive(kCheckInterval);
}

void ProgressMonitor::CheckConnections() {
  std::erase_if(connections_, [](Connection* connection) {
    return !connection->GetFlowControl().CheckProgress();
  });
  if (!connections_.empty()) timer_->Start(kCheckInterval);
  if (core_.GetSemaphore().CanAcquire(0, MemoryPriority::kLow) &&
      core_.GetPeerSemaphore().CanAcquire(0, MemoryPriority::kLow)) {
    return;
  }

  std::vector<Connection*> candidates;
  std::ranges::copy_if(connections_, std::back_inserter(candidates), [](Connection* connection) {
    return connection->GetFlowControl().HasClientTimedOut();
  });
  std::ranges::stable_sort(candidates, std::greater{}, GetMemoryBytes);
  const size_t idle_bytes = core_.GetNode().idle_connection_bytes;
  size_t shed_bytes = 0;
  for (Connection* const connection : candidates) {
    // The next check shows whether the shedding has freed enough.
    if (shed_bytes >= core_.GetLimits().headroom_bytes) break;
    const MemorySemaphore& semaphore = connection->GetFlowControl().GetSemaphore();
    // Small buffers are worth a client's connection only if they are using up the headroom.
    const bool is_headroom_used = semaphore.GetAvailableBytes(MemoryPriority::kLow) < 0;
    const size_t tolerated_bytes =
        is_headroom_used ? kGuaranteedBytes : core_.GetLimits().small_bytes;
    if (!semaphore.CanAcquire(0, MemoryPriority::kLow) &&
        (GetMemoryBytes(connection) > idle_bytes + tolerated_bytes ||
         connection->GetFlowControl().HoldsReserve())) {
      shed_bytes += ReclaimMemory(*connection);
    }
  }
}

size_t ProgressMonitor::ReclaimMemory(Connection& connection) {
  // The resend guard may have forgotten writes whose replies are acknowledged but unread.
  const bool must_stay_open = core_.GetDeliveryTracker().HasRecentWrite(connection) &&
                              !SLOTKV_PLANTED_BUG("evict_recent_writer");
  if (must_stay_open && connection.GetShedder().IsActive()) {
    if (connection.GetFlowControl().HoldsReserve()) connection.GetFlowControl().ParkReserve();
    return 0;
  }
  if (const Instant now = core_.GetLoop().GetTime(); now >= next_log_time_) {
    next_log_time_ = now + kLogInterval;
    const ClientState& client = connection.GetClient();
    spdlog::warn(
        "client memory is exhausted; {} client id={} name={}, which holds {} bytes and {}",
        must_stay_open ? "refusing the pending commands of" : "closing", client.id, client.name,
        GetMemoryBytes(&connection),
        connection.GetFlowControl().IsOutputBlocked()
            ? "does not read its replies; send shorter pipelines or raise the node's memory"
            : "has stopped in the middle of a request");
  }
  // The older waiters may all be like this client, and each would take a timeout to find out.
  connection.GetFlowControl().GetSemaphore().PromoteNewestWaiters();
  if (must_stay_open) {
    core_.GetStats().shed_connection_count.Add();
    connection.GetShedder().Start();
    connection.GetFlowControl().ResumeForShedding();
    return GetMemoryBytes(&connection);
  }
  SLOTKV_PROBE("frontend.connection_evicted");
  core_.GetStats().evicted_connection_count.Add();
  connection.Close();
  return 0;
}

}  // namespace slotkv::frontend
