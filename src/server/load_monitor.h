#pragma once

#include <memory>
#include <vector>

#include "frontend/monitoring/slot_sampler.h"
#include "io/loop/event_loop.h"
#include "protocol/load_report.h"
#include "storage/partition.h"

namespace slotkv::server {

// Turns the cores' request samples and busy times, and the use of the disk, into one report per
// kLoadReportInterval. Threads: the control loop.
class LoadMonitor {
 public:
  struct CoreSource {
    const io::LoopStatistics* statistics = nullptr;
    const frontend::RequestSamplers* samplers = nullptr;
  };

  // Calls `on_report` after every interval, also for an idle node.
  LoadMonitor(io::EventLoop& control_loop, std::vector<CoreSource> cores,
              std::vector<const storage::PartitionStats*> partitions,
              Callback<void(const protocol::LoadReport&)> on_report);

  // Returns the report of the last interval.
  const protocol::LoadReport& GetReport() const { return report_; }

 private:
  // Sums over all cores, which wrap around.
  struct SampleCounts {
    uint32_t read_count = 0;
    uint32_t write_count = 0;

    bool operator==(const SampleCounts&) const = default;
  };

  void BuildReport();
  void AddSlotLoads(Duration interval);

  io::EventLoop& loop_;
  std::vector<CoreSource> cores_;
  std::vector<const storage::PartitionStats*> partitions_;
  Callback<void(const protocol::LoadReport&)> on_report_;
  protocol::LoadReport report_;
  // These four are as of the last report.
  Instant report_time_;
  uint64_t busy_ns_ = 0;
  SampleCounts total_counts_;
  std::vector<SampleCounts> slot_counts_;  // Empty until the first request.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::server
