#include "replication/lease/lease_demand.h"

#include "replication/lease/read_lease.h"
#include "tests/unit/replication/mock_host.h"

namespace slotkv::replication {
namespace {

constexpr size_t kUpdateCount = LeaseDemand::kMinCostlyUpdateCount;
constexpr size_t kReadCount = FollowerGate::Lease::kMaxReadCount;

// A core with standing leases.
struct LoadedCore final : testing::NiceMock<MockHost> {
  LoadedCore() { EXPECT_TRUE(demand.RecordHedgingClient(now)); }

  Duration GetBusyDuration() const override { return busy_duration; }
  void RunFor(Duration duration, int busy_percent) {
    now += duration;
    busy_duration += duration * busy_percent / 100;
  }

  Instant now{std::chrono::hours(1)};
  Duration busy_duration{};
  FollowerGate gate{/*is_enabled=*/true};
  LeaseDemand demand{*this, gate};
};

TEST(LeaseDemandTest, OnlyABusyCoreWithManyUpdatesAndFewReadsSuspendsItsLeases) {
  struct TestCase {
    std::string_view name;
    int busy_percent;
    size_t update_count;
    size_t read_count;
    bool expects_suspension;
  };
  constexpr int kPercent = LeaseDemand::kSuspensionPercent;
  for (const TestCase& test_case :
       {TestCase{"costly", kPercent, kUpdateCount, kReadCount - 1, true},
        TestCase{"spare time", kPercent - 1, 100 * kUpdateCount, 0, false},
        TestCase{"few updates", 100, kUpdateCount - 1, 0, false},
        TestCase{"in use", 100, 100 * kUpdateCount, kReadCount, false}}) {
    SCOPED_TRACE(test_case.name);
    LoadedCore core;
    core.RunFor(kReadLeaseRenewalInterval, test_case.busy_percent);
    EXPECT_EQ(core.demand.SuspendIfCostly(test_case.update_count, test_case.read_count, core.now),
              test_case.expects_suspension);
    EXPECT_NE(core.demand.NeedsStandingLeases(), test_case.expects_suspension);
    EXPECT_NE(core.gate.OffersStandingLeases(), test_case.expects_suspension);
  }
}

TEST(LeaseDemandTest, SuspensionLastsForItsMinimumAndUntilTheLoadHasFallen) {
  LoadedCore core;
  core.RunFor(kReadLeaseRenewalInterval, 100);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(core.demand.SuspendIfCostly(kUpdateCount, 0, core.now));
  }
  core.RunFor(LeaseDemand::kMinSuspensionDuration / 2, 0);
  EXPECT_FALSE(core.demand.RecordHedgingClient(core.now));
  core.RunFor(std::chrono::minutes(1), LeaseDemand::kResumptionPercent);
  EXPECT_FALSE(core.demand.RecordHedgingClient(core.now));
  core.RunFor(kReadLeaseRenewalInterval, LeaseDemand::kResumptionPercent - 1);
  EXPECT_TRUE(core.demand.RecordHedgingClient(core.now));
  EXPECT_TRUE(core.demand.NeedsStandingLeases());
  EXPECT_TRUE(core.gate.OffersStandingLeases());
}

}  // namespace
}  // namespace slotkv::replication
