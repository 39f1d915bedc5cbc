#include "replication/lease/lease_demand.h"

#include "replication/lease/read_lease.h"

namespace slotkv::replication {

bool LeaseDemand::RecordHedgingClient(Instant now) {
  UpdateBusyPercent(now);
  if (IsSuspended()) {
    if (now < suspension_time_ + kMinSuspensionDuration || busy_percent_ >= kResumptionPercent) {
      return false;
    }
    suspension_time_ = Instant::max();
    gate_.ResumeStandingLeases();
  }
  return now >= std::exchange(end_time_, now + kReadLeaseIdleTimeout);
}

bool LeaseDemand::SuspendIfCostly(size_t update_count, size_t read_count, Instant now) {
  UpdateBusyPercent(now);
  if (busy_percent_ < kSuspensionPercent || update_count < kMinCostlyUpdateCount ||
      read_count >= FollowerGate::Lease::kMaxReadCount) {
    return false;
  }
  SLOTKV_PROBE("replication.standing_leases_suspended");
  if (std::exchange(suspension_time_, now) == Instant::max()) gate_.SuspendStandingLeases();
  end_time_ = Instant::min();
  return true;
}

void LeaseDemand::UpdateBusyPercent(Instant now) {
  if (now < sample_time_ + kReadLeaseRenewalInterval / 2) return;
  const Duration busy_duration = host_.GetBusyDuration();
  busy_percent_ = (busy_duration - std::exchange(sampled_busy_duration_, busy_duration)) /
                  ((now - std::exchange(sample_time_, now)) / 100);
}

}  // namespace slotkv::replication
