#include "tests/simulation/cluster/expiry_tolerance.h"

#include <algorithm>

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;
using Interval = ExpiryTolerance::Interval;

constexpr Duration kStoredClockLag = 150ms;
constexpr Duration kCheckpointInterval = 10s;
constexpr Duration kMaxRecoveryDuration = 1s;  // Includes a sweep for expired keys.
constexpr int kMaxLeaderChangeCount = 4;       // In the life of a key.
constexpr int kDriftDivisor = 19;              // Clock rates are from 0.95 to 1.05.

Interval AddRecovery(Interval fault) {
  return {fault.start_time, fault.end_time + kMaxRecoveryDuration};
}

// Sums `get_delay` over each voter's `downtimes` that overlap `lifetime`. Returns the highest sum,
// or zero if a voter has no such downtime.
Duration ComputeDelayOfAllVoters(const protocol::Configuration& configuration,
                                 const std::multimap<NodeId, Interval>& downtimes,
                                 Interval lifetime, Duration (*get_delay)(Interval)) {
  Duration max_delay{};
  for (const Member voter : configuration.voters) {
    Duration delay{};
    for (const auto& [node, downtime] : downtimes) {
      if (node == voter.node && AddRecovery(downtime).Overlaps(lifetime))
        delay += get_delay(downtime);
    }
    if (delay == 0ns) return 0ns;
    max_delay = std::max(max_delay, delay);
  }
  return max_delay;
}

Duration GetRestartDelay(Interval /*downtime*/) { return kStoredClockLag; }

Duration GetRebootDelay(Interval downtime) {
  return downtime.end_time - downtime.start_time + kCheckpointInterval;
}

}  // namespace

void ExpiryTolerance::RecordVoters(Instant time, SlotId slot,
                                   const protocol::SlotAssignment& assignment) {
  std::vector configurations = {assignment.active};
  if (assignment.pending) configurations.push_back(*assignment.pending);
  std::vector<VoterPeriod>& periods = voter_periods_[slot];
  if (!periods.empty()) {
    if (periods.back().configurations == configurations) return;
    periods.back().interval.end_time = time;
  }
  periods.push_back({{time, Instant::max()}, std::move(configurations)});
}

Instant ExpiryTolerance::ComputeDeletionTime(Instant expiry_time) const {
  Instant time = expiry_time + kMaxRecoveryDuration;
  const auto skip_fault = [&time](Interval fault) {
    if (fault.start_time <= time) time = std::max(time, AddRecovery(fault).end_time);
  };
  for (Instant previous_time = expiry_time; time != previous_time;) {
    previous_time = time;
    for (const Fault& fault : faults_) skip_fault(fault.interval);
    for (const auto& [node, downtime] : restarts_) skip_fault(downtime);
  }
  return time;
}

protocol::Configuration ExpiryTolerance::OmitIsolatedVoter(protocol::Configuration configuration,
                                                           Interval lifetime) const {
  const auto isolated_voter = std::ranges::find_if(configuration.voters, [&](Member voter) {
    return std::ranges::any_of(isolation_times_, [&](const auto& isolation) {
      return isolation.first == voter.node &&
             lifetime.Overlaps({isolation.second, isolation.second});
    });
  });
  if (configuration.voters.size() == protocol::kReplicaCount &&
      isolated_voter != configuration.voters.end()) {
    configuration.voters.erase(isolated_voter);
  }
  return configuration;
}

Duration ExpiryTolerance::ComputeLostTime(SlotId slot, Interval lifetime) const {
  Duration restart_delay{};
  for (const auto& [interval, configurations] : voter_periods_.at(slot)) {
    if (!interval.Overlaps(lifetime)) continue;
    for (const protocol::Configuration& configuration : configurations) {
      restart_delay =
          std::max(restart_delay,
                   ComputeDelayOfAllVoters(configuration, restarts_, lifetime, GetRestartDelay) +
                       ComputeDelayOfAllVoters(OmitIsolatedVoter(configuration, lifetime), reboots_,
                                               lifetime, GetRebootDelay));
    }
  }
  Duration lost_time = restart_delay;
  for (const auto& [interval, max_lost_time] : faults_) {
    if (AddRecovery(interval).Overlaps(lifetime)) lost_time += max_lost_time;
  }
  return lost_time;
}

void ExpiryTolerance::WidenWindow(const checker::Operation& write, SlotId slot,
                                  Duration message_delay) const {
  checker::ExpiryWindow& window = *write.options->expiry;
  const Duration time_to_live = std::chrono::milliseconds(write.options->time_to_live_ms);
  const Duration drift = has_clock_drift_ ? time_to_live / kDriftDivisor : 0ns;
  window.earliest -= drift.count();
  if (window.latest == INT64_MAX) return;
  const Instant start_time{Duration(write.start_time)};
  const Instant base_time(Duration(window.latest) + drift + kMaxLeaderChangeCount * message_delay);
  // A delay extends the key's lifetime, which may then overlap further faults.
  Instant latest_time = base_time;
  for (Instant previous_time = Instant::min(); latest_time != previous_time;) {
    previous_time = latest_time;
    latest_time = base_time + ComputeLostTime(slot, {start_time, ComputeDeletionTime(latest_time)});
  }
  window.latest = latest_time.time_since_epoch().count();
}

}  // namespace slotkv::simulation
