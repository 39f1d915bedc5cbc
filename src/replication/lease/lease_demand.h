#pragma once

#include "replication/lease/follower_gate.h"
#include "replication/replicator_host.h"

namespace slotkv::replication {

// Decides which read leases one core of a follower keeps. Only speed depends on this class.
//
// While clients may hedge, the core keeps *standing* leases, whether or not reads use them. A busy
// core releases a lease with many grant updates and few reads: its commits queue behind lookups,
// so the written keys are nearly always invalidated, and hedges of whole batches fail anyway. That
// *suspends* the standing leases until the load has fallen. Reads still get grants on request.
class LeaseDemand {
 public:
  // Of the core's time, in reads and commits. Leases account for less than their difference.
  static constexpr int kSuspensionPercent = 55;
  static constexpr int kResumptionPercent = 40;
  static constexpr Duration kMinSuspensionDuration = std::chrono::seconds(1);
  // Fewer updates per kReadLeaseRenewalInterval take under 1% of a core.
  static constexpr size_t kMinCostlyUpdateCount = FollowerGate::Lease::kMaxReadCount;

  LeaseDemand(ReplicatorHost& host, FollowerGate& gate) : host_(host), gate_(gate) {}

  // A client may hedge. Returns whether that starts the standing leases.
  bool RecordHedgingClient(Instant now);
  void EndIfIdle(Instant now) {
    if (now >= end_time_) end_time_ = Instant::min();
  }
  bool NeedsStandingLeases() const { return end_time_ != Instant::min(); }
  bool IsSuspended() const { return suspension_time_ != Instant::max(); }
  // Takes the counts of one lease since its last renewal interval. Returns whether to release it.
  bool SuspendIfCostly(size_t update_count, size_t read_count, Instant now);

 private:
  void UpdateBusyPercent(Instant now);

  ReplicatorHost& host_;
  FollowerGate& gate_;
  Instant end_time_ = Instant::min();
  Instant suspension_time_ = Instant::max();
  Instant sample_time_;
  Duration sampled_busy_duration_{};
  int64_t busy_percent_ = 0;  // Between the last two samples.
};

}  // namespace slotkv::replication
