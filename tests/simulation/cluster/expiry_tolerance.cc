#include "tests/simulation/cluster/expiry_tolerance.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStoredClockLag = 150ms;
constexpr Duration kCheckpointInterval = 10s;
constexpr Duration kMaxRecoveryDuration = 1s;
constexpr int kMaxLeaderChangeCount = 4;  // In the life of a key.
constexpr int kDriftDivisor = 19;         // Clock rates are from 0.95 to 1.05.

}  // namespace

void ExpiryTolerance::WidenWindow(const checker::Operation& write, Duration message_delay) const {
  checker::ExpiryWindow& window = *write.options->expiry;
  const Duration time_to_live = std::chrono::milliseconds(write.options->time_to_live_ms);
  const Duration drift = has_clock_drift_ ? time_to_live / kDriftDivisor : 0ns;
  window.earliest -= drift.count();
  if (window.latest == INT64_MAX) return;
  Instant latest_time(Duration(window.latest) + drift + kMaxLeaderChangeCount * message_delay);
  for (const auto& [start_time, duration, may_reboot_all_replicas] : faults_) {
    // An expired key that nobody reads stays until the next sweep.
    if (start_time > latest_time + kMaxRecoveryDuration ||
        start_time + duration + kMaxRecoveryDuration < Instant(Duration(write.start_time))) {
      continue;
    }
    latest_time += duration + kStoredClockLag;
    if (may_reboot_all_replicas) latest_time += kCheckpointInterval + kMaxRecoveryDuration;
  }
  window.latest = latest_time.time_since_epoch().count();
}

}  // namespace slotkv::simulation
