#include <gtest/gtest.h>

#include "tests/simulation/cluster/cluster.h"

namespace slotkv::server {
namespace {

using namespace std::chrono_literals;

// Whole nodes without clients. The cluster simulation covers stalls that requests wait for.
class HealthMonitorTest : public testing::Test {
 protected:
  static constexpr NodeId kNode = 1;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    context_.world.RunFor(10s);
    ASSERT_TRUE(cluster_.ReadMap()->IsUp(kNode));
  }

  bool WaitUntilDown(Duration timeout) {
    for (; timeout > 0s; timeout -= 50ms) {
      context_.world.RunFor(50ms);
      if (cluster_.ReadMap()->HasState(kNode, protocol::NodeState::kDown)) return true;
    }
    return false;
  }

  simulation::RunContext context_{/*seed=*/1};
  simulation::Cluster cluster_{context_};
};

TEST_F(HealthMonitorTest, CoreStallsOnlyIfItFinishesNoTask) {
  simulation::Process& process = *cluster_.hosts[kNode].FindProcess();
  // A paused loop whose task count rises stands in for one with a backlog.
  auto& statistics = const_cast<io::LoopStatistics&>(process.GetLoop(0).GetStatistics());
  process.PauseLoop(0);
  for (int task_count = 0; task_count < 100; ++task_count) {
    statistics.task_count.Add();
    ASSERT_FALSE(WaitUntilDown(50ms));
  }
  EXPECT_TRUE(WaitUntilDown(2s));
}

TEST_F(HealthMonitorTest, DiskWithoutRequestsMayStallForSeconds) {
  cluster_.hosts[kNode].GetMachine().GetDisk().Stall(30s);
  // The node has to store the map with the other node's registration.
  cluster_.hosts[0].Crash(simulation::CrashKind::kProcess, {});
  EXPECT_FALSE(WaitUntilDown(7s));
  EXPECT_TRUE(WaitUntilDown(5s));
}

}  // namespace
}  // namespace slotkv::server
