// The delay that keeps a flapping node down must not keep a slot stopped, or a sound node down.
#include <gmock/gmock.h>

#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

TEST(RejoinDelayTest, NodeThatAStoppedSlotNeedsRejoinsAtOnce) {
  for (NodeId flapping_node = 0; flapping_node < 3; ++flapping_node) {
    AgentCluster cluster(3);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    for (int gap_count = 0; gap_count < 6; ++gap_count) {
      cluster.GetProcess(flapping_node).is_healthy = false;
      cluster.world.RunFor(1s);
      cluster.GetProcess(flapping_node).is_healthy = true;
      cluster.world.RunFor(1s);
    }
    ASSERT_THAT(cluster.ListDownNodes(), testing::ElementsAre(flapping_node));
    const NodeId killed_node = (flapping_node + 1) % 3;
    cluster.KillNode(killed_node);
    EXPECT_TRUE(cluster.WaitForFailover(killed_node, 3s)) << "flapping node " << flapping_node;
  }
}

TEST(RejoinDelayTest, StallsOfOnePeerDoNotKeepANodeDown) {
  constexpr NodeId kStallingNode = 2;
  constexpr NodeId kPausedNode = 4;
  AgentCluster cluster(6);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  const auto run_stalls = [&](int stall_count) {
    for (; stall_count > 0; --stall_count) {
      cluster.GetProcess(kStallingNode).process->Pause();
      cluster.world.RunFor(380ms);
      cluster.GetProcess(kStallingNode).process->Resume();
      cluster.world.RunFor(1150ms);
    }
  };
  run_stalls(10);
  cluster.GetProcess(kPausedNode).process->Pause();
  run_stalls(2);
  ASSERT_THAT(cluster.ListDownNodes(), testing::ElementsAre(kPausedNode));
  cluster.GetProcess(kPausedNode).process->Resume();
  run_stalls(2);
  EXPECT_THAT(cluster.ListDownNodes(), testing::IsEmpty());
}

}  // namespace
}  // namespace slotkv::control
