// Failures while a learner lacks its copy.
#include <gmock/gmock.h>

#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

TEST(LearnerLinkTest, LearnerIsMarkedDownInsteadOfTheVoterThatItCannotReach) {
  for (const NodeId node_count : {3, 5}) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      const NodeId learner = seed % node_count;
      const NodeId voter = (learner + 1 + seed / node_count % 2) % node_count;
      AgentCluster cluster(node_count, seed);
      ASSERT_TRUE(cluster.WaitUntilSettled());
      cluster.KillNode(learner);
      ASSERT_TRUE(cluster.WaitForFailover(learner, 5s));
      cluster.world.GetNetwork().Partition(cluster.GetMachine(learner), cluster.GetMachine(voter));
      cluster.StartNode(learner);
      for (NodeId node = 0; node < node_count; ++node) {
        // The learner's copy takes longer than this test.
        cluster.GetProcess(node).can_replicate_to = [](Member) { return false; };
      }
      EXPECT_FALSE(cluster.WaitForMap([&](const auto& map) { return !map.IsUp(voter); }, 10s))
          << "seed " << seed;
      EXPECT_THAT(cluster.ListDownNodes(), testing::ElementsAre(learner)) << "seed " << seed;
    }
  }
}

TEST(LearnerLinkTest, SlotsThatAwaitTheCopyOfTheirSecondVoterAreUnavailable) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.KillNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(2, 5s));
  cluster.KillNode(1);
  cluster.StartNode(2);
  for (const NodeId node : {0, 2}) {
    cluster.GetProcess(node).can_replicate_to = [](Member) { return false; };
  }
  cluster.world.RunFor(10s);
  ASSERT_TRUE(cluster.ReadMap().GetAssignment(0).pending.has_value());
  const nlohmann::json slots = cluster.GetProcess(0).agent->GetStatus().at("slots");
  EXPECT_EQ(slots.at("unavailable"), slots.at("total"));
}

}  // namespace
}  // namespace slotkv::control
