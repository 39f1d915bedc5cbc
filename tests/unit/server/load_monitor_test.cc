#include "server/load_monitor.h"

#include <gtest/gtest.h>

#include "tests/simulation/world/world.h"

namespace slotkv::server {
namespace {

class LoadMonitorTest : public testing::Test {
 protected:
  const protocol::LoadReport& RunInterval() {
    const size_t expected_report_count = report_count_ + 1;
    EXPECT_TRUE(world_.RunUntil([&] { return report_count_ == expected_report_count; },
                                2 * protocol::kLoadReportInterval));
    return monitor_.GetReport();
  }

  simulation::World world_{1};
  std::unique_ptr<simulation::Process> process_ = world_.AddMachine("node").StartProcess();
  std::array<io::LoopStatistics, 2> statistics_;
  std::vector<frontend::RequestSamplers> samplers_{2};
  storage::PartitionStats partition_;
  size_t report_count_ = 0;
  LoadMonitor monitor_{process_->GetControlLoop(),
                       {{&statistics_[0], &samplers_[0]}, {&statistics_[1], &samplers_[1]}},
                       {&partition_},
                       [this](const protocol::LoadReport&) { ++report_count_; }};
};

TEST_F(LoadMonitorTest, EstimatesRatesOfBatchesWithFixedOrder) {
  for (size_t batch = 0; batch < 20'000; ++batch) {
    // Of 32 reads, 8 are for slot 7 and 16 are redirected.
    samplers_[batch % 2].reads.RecordRequests(32, [](size_t index) -> size_t {
      return index < 8 ? 7 : index < 16 ? 100 + index : kSlotCount;
    });
    samplers_[0].writes.RecordRequests(1, [](size_t) { return 9; });
  }
  statistics_[0].busy_ns.Add(900'000'000);
  const protocol::LoadReport& report = RunInterval();
  EXPECT_NEAR(report.busy_percent, 45, 1);
  EXPECT_NEAR(report.rates.read_rate, 320'000, 16'000);
  ASSERT_EQ(report.slots.size(), 10);
  EXPECT_EQ(report.slots[0].slot, 7);
  EXPECT_NEAR(report.slots[0].rates.read_rate, 160'000, 8'000);
  EXPECT_EQ(report.slots[1].slot, 9);
  EXPECT_NEAR(report.slots[1].rates.write_rate, 20'000, 2'000);

  EXPECT_EQ(RunInterval(), protocol::LoadReport());
}

TEST_F(LoadMonitorTest, ReportsTheUsedShareOfTheDisk) {
  partition_.capacity_bytes.Set(2000);
  partition_.live_bytes.Set(1700);
  EXPECT_EQ(RunInterval().space_percent, 85);
}

TEST_F(LoadMonitorTest, ListsOnlyTheBusiestSlots) {
  samplers_[1].reads.RecordRequests(1'000'000, [](size_t index) { return index % 1000; });
  samplers_[1].reads.RecordRequests(10'000, [](size_t) { return 16383; });
  const protocol::LoadReport& report = RunInterval();
  ASSERT_EQ(report.slots.size(), protocol::kMaxReportedSlotCount);
  EXPECT_EQ(report.slots[0].slot, 16383);
  EXPECT_NEAR(report.rates.read_rate, 1'010'000, 30'000);
}

}  // namespace
}  // namespace slotkv::server
