#include "storage/io_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "io/disk/depth_controller.h"
#include "io/loop/scheduler.h"
#include "tests/unit/reader/simulated_device.h"

namespace slotkv::storage {
namespace {

// Keeps `depth` reads of one class outstanding.
class ReadStream {
 public:
  ReadStream(SimulatedDevice& device, LoopIndex core, IoClass io_class, size_t size, int depth)
      : device_(device), core_(core), io_class_(io_class), size_(size) {
    for (int index = 0; index < depth; ++index) StartRead();
  }

  void Stop() { is_stopped_ = true; }

  // Runs the world for `duration` and returns how many reads per second completed.
  double MeasureRate(Duration duration) {
    completed_count_ = 0;
    device_.GetWorld().RunFor(duration);
    return completed_count_ / std::chrono::duration<double>(duration).count();
  }

  double MeasureMibPerSecond() { return MeasureRate(200ms) * size_ / kMiB; }

 private:
  void StartRead() {
    device_.GetScheduler(core_).Read(io_class_, device_.GetFile(), 0, device_.GetBuffer(size_),
                                     [this](const absl::Status& status) {
                                       EXPECT_TRUE(status.ok());
                                       ++completed_count_;
                                       if (!is_stopped_) StartRead();
                                     });
  }

  SimulatedDevice& device_;
  LoopIndex core_;
  IoClass io_class_;
  size_t size_;
  int completed_count_ = 0;
  bool is_stopped_ = false;
};

// All rates are in simulated time.
class IoSchedulerTest : public testing::Test {
 protected:
  // Returns how many operations `action` starts in the device.
  uint64_t CountOperations(absl::FunctionRef<void()> action) {
    const uint64_t count = device_.GetDisk().GetOperationCount();
    action();
    return device_.GetDisk().GetOperationCount() - count;
  }

  uint64_t StartReads(LoopIndex core, IoClass io_class, int count) {
    return CountOperations([&] {
      for (int index = 0; index < count; ++index) {
        device_.GetScheduler(core).Read(io_class, device_.GetFile(), 0, device_.GetBuffer(512),
                                        [this](const absl::Status&) { ++completed_count_; });
      }
    });
  }

  // Lets the schedulers see the latency of the idle device, and then raises it sixfold.
  void SlowDownDevice() {
    StartReads(0, IoClass::kScrub, 1);
    device_.GetWorld().RunFor(1ms);
    device_.SetLatency(600us);
  }

  SimulatedDevice device_;
  int completed_count_ = 0;
};

TEST_F(IoSchedulerTest, LimitsLookupDepthAndCompletesQueuedLookups) {
  EXPECT_EQ(StartReads(0, IoClass::kLookup, 1000), io::DepthController::kInitialDepth);
  EXPECT_TRUE(device_.GetWorld().RunUntil([&] { return completed_count_ == 1000; }, 1s));
}

TEST_F(IoSchedulerTest, RaisesLookupDepthWhileLatencyDoesNotRise) {
  for (const Duration latency : {Duration(2ms), Duration(100us)}) {
    SimulatedDevice device;
    device.SetLatency(latency);
    ReadStream lookups(device, 0, IoClass::kLookup, 512, 1000);
    device.GetWorld().RunFor(20 * latency);
    EXPECT_GT(lookups.MeasureRate(20 * latency),
              0.9 * io::DepthController::kMaxDepth * (1.0s / latency));
  }
}

TEST_F(IoSchedulerTest, BulkLookupsLeaveASlowedDeviceToSmallOnes) {
  ReadStream bulk(device_, 0, IoClass::kBulkLookup, 512, 1000);
  SlowDownDevice();
  EXPECT_GT(bulk.MeasureRate(12ms), 500'000);

  ReadStream small(device_, 1, IoClass::kLookup, 512, 1);
  device_.GetWorld().RunFor(50ms);
  EXPECT_NEAR(bulk.MeasureRate(60ms), io::DepthController::kMinDepth * (1.0s / 600us), 500);
  EXPECT_EQ(StartReads(0, IoClass::kLookup, 100), 100);
}

TEST_F(IoSchedulerTest, FirstBurstOfBulkLookupsBesideSmallOnesIsShallow) {
  StartReads(0, IoClass::kLookup, 1);
  EXPECT_EQ(StartReads(1, IoClass::kBulkLookup, 100), io::DepthController::kMinDepth);
  EXPECT_TRUE(device_.GetWorld().RunUntil([&] { return completed_count_ == 101; }, 1s));
}

TEST_F(IoSchedulerTest, SlowLookupsCountAsSaturationWithoutAQueue) {
  const io::Scheduler& scheduler = device_.GetProcess().GetServingLoops()[0]->GetScheduler();
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  for (const auto& [latency, is_saturated] :
       {std::pair(100us, false), std::pair(2000us, true), std::pair(100us, false)}) {
    device_.SetLatency(latency);
    device_.GetWorld().RunFor(200ms);
    EXPECT_EQ(scheduler.GetSaturatingReadCount() > 0, is_saturated);
  }
}

TEST_F(IoSchedulerTest, DeviceThatIsAlwaysSlowGetsMoreThanTheFloors) {
  device_.SetLatency(1ms);
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  ReadStream cleaning(device_, 1, IoClass::kCleaning, 64 * kKiB, 4);
  EXPECT_GT(cleaning.MeasureMibPerSecond(), 100);
}

TEST_F(IoSchedulerTest, CommitStartsAtOnceAndLowersLookupDepth) {
  SlowDownDevice();
  device_.SetLatency(2ms);
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 1000);
  const double rate = lookups.MeasureRate(100ms);
  EXPECT_EQ(StartReads(0, IoClass::kCommit, 3), 3);
  ReadStream commits(device_, 1, IoClass::kCommit, 512, 1);
  EXPECT_LT(lookups.MeasureRate(100ms), rate / 2);
}

TEST_F(IoSchedulerTest, SmallBackgroundReadsRunInParallel) {
  StartReads(0, IoClass::kLookup, 1);
  EXPECT_EQ(StartReads(1, IoClass::kCatchUp, 100), 32);
  EXPECT_TRUE(device_.GetWorld().RunUntil([&] { return completed_count_ == 101; }, 1s));
}

TEST_F(IoSchedulerTest, TransfersYieldToTheQueuedLookupsOfAnyCore) {
  SlowDownDevice();
  ReadStream rejoin(device_, 1, IoClass::kRejoin, 512, 100);
  ReadStream catch_up(device_, 1, IoClass::kCatchUp, 512, 100);
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 1000);
  // Just above the lookups' target latency, their depth settles at 21.
  device_.SetLatency(2100us);
  device_.GetWorld().RunFor(1s);
  const double lookup_rate = lookups.MeasureRate(200ms);
  EXPECT_GE(lookup_rate, 3 * catch_up.MeasureRate(200ms));
  // One of the two cores has this share.
  EXPECT_NEAR(rejoin.MeasureRate(200ms), lookup_rate / 2, lookup_rate / 10);

  // At the lowest depth, neither starves.
  device_.SetLatency(4ms);
  device_.GetWorld().RunFor(200ms);
  EXPECT_NEAR(lookups.MeasureRate(200ms), io::DepthController::kMinDepth * (1.0s / 4ms), 50);
  EXPECT_NEAR(rejoin.MeasureRate(200ms), io::DepthController::kMinDepth * (1.0s / 4ms), 50);

  lookups.Stop();
  device_.GetWorld().RunFor(2s);
  EXPECT_GE(rejoin.MeasureRate(200ms), 32 * (1.0s / 4ms));
}

TEST_F(IoSchedulerTest, SplitsBackgroundWriteAndSyncsItOnce) {
  constexpr size_t kSize = kMiB + 512;
  const std::span<char> buffer = device_.GetBuffer(kSize);
  std::ranges::generate(buffer, [value = 0]() mutable { return ++value % 251; });
  const std::string expected(buffer.begin(), buffer.end());
  device_.GetScheduler(0).Read(IoClass::kLookup, device_.GetFile(), 0,
                               device_.GetBuffer(kSize + 512).last(512),
                               [](const absl::Status&) {});

  EXPECT_EQ(CountOperations(
                [&] { EXPECT_TRUE(device_.WriteBuffer(IoClass::kCleaning, 4096, kSize).ok()); }),
            17 + 1);

  device_.GetDisk().LoseUnsyncedWrites();
  std::ranges::fill(buffer, 0);
  device_.GetScheduler(1).Read(IoClass::kScrub, device_.GetFile(), 4096, buffer,
                               [this](const absl::Status&) { ++completed_count_; });
  ASSERT_TRUE(device_.GetWorld().RunUntil([&] { return completed_count_ == 1; }, 1s));
  EXPECT_TRUE(std::ranges::equal(buffer, expected));
}

TEST_F(IoSchedulerTest, DurableWriteOfOnePieceNeedsNoSync) {
  for (const auto& [io_class, size] :
       {std::pair(IoClass::kCleaning, 4 * kKiB), std::pair(IoClass::kCommit, kMiB)}) {
    const uint64_t count = device_.GetDisk().GetOperationCount();
    EXPECT_TRUE(device_.WriteBuffer(io_class, 0, size).ok());
    EXPECT_EQ(device_.GetDisk().GetOperationCount(), count + 1);
  }
}

TEST_F(IoSchedulerTest, ReportsFailureOfOnePieceOrOfTheSync) {
  device_.GetDisk().GetConditions().capacity_bytes = kMiB - 512;
  EXPECT_TRUE(absl::IsResourceExhausted(device_.WriteBuffer(IoClass::kCleaning, 0, kMiB)));
  device_.GetDisk().GetConditions().sync_error_probability = 1;
  EXPECT_FALSE(device_.WriteBuffer(IoClass::kCleaning, 0, kMiB / 2).ok());
}

TEST_F(IoSchedulerTest, PacesBackgroundByLookupLatency) {
  ReadStream cleaning(device_, 1, IoClass::kCleaning, kMiB / 4, 4);
  EXPECT_GT(cleaning.MeasureMibPerSecond(), 2000);

  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  EXPECT_NEAR(cleaning.MeasureMibPerSecond(), 16 + 512, 30);

  device_.SetLatency(600us);
  device_.GetWorld().RunFor(50ms);
  EXPECT_NEAR(cleaning.MeasureMibPerSecond(), 16 + 4, 3);

  device_.SetLatency(100us);
  device_.GetWorld().RunFor(100ms);
  EXPECT_NEAR(cleaning.MeasureMibPerSecond(), 16 + 512, 30);

  lookups.Stop();
  device_.GetWorld().RunFor(300ms);
  EXPECT_GT(cleaning.MeasureMibPerSecond(), 2000);
}

TEST_F(IoSchedulerTest, EachBackgroundClassKeepsItsFloor) {
  SlowDownDevice();
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  ReadStream catch_up(device_, 0, IoClass::kCatchUp, 64 * kKiB, 4);
  ReadStream cleaning(device_, 0, IoClass::kCleaning, 64 * kKiB, 4);
  ReadStream scrub(device_, 0, IoClass::kScrub, 64 * kKiB, 4);
  EXPECT_GT(catch_up.MeasureMibPerSecond(), 30);
  EXPECT_GT(cleaning.MeasureMibPerSecond(), 15);
  EXPECT_GT(scrub.MeasureMibPerSecond(), 3);
}

TEST_F(IoSchedulerTest, TransfersAndScansOutrunTheCommitsOfTheirCore) {
  SlowDownDevice();
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  ReadStream commits(device_, 1, IoClass::kCommit, 16 * kKiB, 1);
  ReadStream catch_up(device_, 1, IoClass::kCatchUp, 64 * kKiB, 4);
  ReadStream scan(device_, 1, IoClass::kScan, 4 * kKiB, 100);
  device_.GetWorld().RunFor(100ms);
  const double commit_rate = commits.MeasureMibPerSecond();
  EXPECT_NEAR(catch_up.MeasureMibPerSecond(), 32 + 4 * commit_rate, 8);
  EXPECT_NEAR(scan.MeasureMibPerSecond(), 4 + 4 * commit_rate, 8);

  commits.Stop();
  device_.GetWorld().RunFor(100ms);
  EXPECT_LT(scan.MeasureMibPerSecond(), 10);
}

TEST_F(IoSchedulerTest, HighestUrgencyRaisesTheFloorOfCleaning) {
  SlowDownDevice();
  ReadStream lookups(device_, 0, IoClass::kLookup, 512, 8);
  ReadStream cleaning(device_, 1, IoClass::kCleaning, 64 * kKiB, 4);
  device_.GetWorld().RunFor(50ms);
  device_.GetScheduler(1).SetCleaningUrgency(1, 0.4);
  device_.GetScheduler(1).SetCleaningUrgency(3, 0);
  EXPECT_NEAR(cleaning.MeasureMibPerSecond(), 64 + 4, 5);
  device_.GetScheduler(1).SetCleaningUrgency(3, 1);
  EXPECT_GT(cleaning.MeasureMibPerSecond(), 190);
  device_.GetScheduler(1).SetCleaningUrgency(1, 0);
  device_.GetScheduler(1).SetCleaningUrgency(3, 0);
  EXPECT_LT(cleaning.MeasureMibPerSecond(), 25);
}

TEST_F(IoSchedulerTest, ReportsAgeOfOldestOperationInTheDevice) {
  device_.GetDisk().Stall(1s);
  StartReads(0, IoClass::kCommit, 1);
  device_.GetWorld().RunFor(300ms);
  StartReads(0, IoClass::kLookup, 1);
  EXPECT_NEAR(device_.GetScheduler(0).GetOldestOperationAge() / 1ms, 300, 1);
  EXPECT_EQ(device_.GetScheduler(1).GetOldestOperationAge(), Duration::zero());
  device_.GetWorld().RunFor(1s);
  EXPECT_EQ(device_.GetScheduler(0).GetOldestOperationAge(), Duration::zero());
}

TEST_F(IoSchedulerTest, ReportsAgeOfAStalledSyncOrAllocation) {
  device_.GetDisk().Stall(1s);
  const auto on_done = [this](const absl::Status& status) {
    EXPECT_TRUE(status.ok());
    ++completed_count_;
  };
  device_.GetScheduler(0).Sync(IoClass::kCleaning, device_.GetFile(), on_done);
  device_.GetScheduler(1).Allocate(IoClass::kCleaning, device_.GetFile(), 0, 4096, on_done);
  device_.GetWorld().RunFor(300ms);
  for (const LoopIndex core : {0, 1}) {
    EXPECT_NEAR(device_.GetScheduler(core).GetOldestOperationAge() / 1ms, 300, 1);
  }
  device_.GetWorld().RunFor(1s);
  EXPECT_EQ(completed_count_, 2);
}

}  // namespace
}  // namespace slotkv::storage
