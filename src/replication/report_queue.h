#pragma once

#include <utility>
#include <vector>

#include "protocol/slot_report.h"
#include "replication/poll_timer.h"
#include "replication/replica.h"

namespace slotkv::replication {

// Batches one core's reports to the controller.
class ReportQueue {
 public:
  ReportQueue(ReplicatorHost& host, PollTimer& timer) : host_(host), timer_(timer) {}

  void AddReport(protocol::SlotReport::Type type, const Replica& replica, Member subject) {
    if (reports_.empty()) timer_.RequestPoll(Instant::min());
    reports_.push_back({type, replica.slot, replica.GetEpoch(), subject});
  }

  void SubmitIfDue(Instant now) {
    if (reports_.empty()) return;
    if (now < next_time_) return timer_.RequestPoll(next_time_);
    next_time_ = now + kMinInterval;
    host_.SubmitReports(std::exchange(reports_, {}));
  }

 private:
  // Slots tend to reach a step together, and each batch of reports costs a map version.
  static constexpr Duration kMinInterval = std::chrono::milliseconds(2);

  ReplicatorHost& host_;
  PollTimer& timer_;
  std::vector<protocol::SlotReport> reports_;
  Instant next_time_ = Instant::min();
};

}  // namespace slotkv::replication
