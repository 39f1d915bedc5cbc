#include "server/node_conditions.h"

#include <gtest/gtest.h>

namespace slotkv::server {
namespace {

// Node 0 has restarted as incarnation 9. It is a target of every slot, but no voter.
protocol::SlotMap CreateMapAfterRestart() {
  protocol::SlotMap map;
  for (NodeId node = 0; node < 4; ++node) map.nodes[node].incarnation = node == 0 ? 9 : 1;
  protocol::AppendRange(map.ranges, 0, kSlotCount - 1,
                        {.active = {5, {{1, 1}, {2, 1}, {0, 1}}}, .target = {0, 1, 2}});
  return map;
}

TEST(JoinTrackerTest, JoinsAsCurrentIncarnationAndLeavesOnlyWhenDown) {
  protocol::SlotMap map = CreateMapAfterRestart();
  JoinTracker tracker(0);
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "16384 slots await this node as a voter");

  auto& voters = map.ranges.front().assignment.active.voters;
  voters.back() = {0, 9};
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "");

  voters.pop_back();
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "");

  map.nodes[0].state = protocol::NodeState::kDown;
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "node 0 is down");
  map.nodes[0].state = protocol::NodeState::kUp;
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "16384 slots await this node as a voter");
}

TEST(JoinTrackerTest, DoesNotAwaitMigrationOfHealthySlots) {
  protocol::SlotMap map = CreateMapAfterRestart();
  map.ranges.front().assignment.active.voters.back() = {3, 1};
  JoinTracker tracker(0);
  tracker.ApplyMap(map);
  EXPECT_EQ(tracker.GetProblem(), "");
}

}  // namespace
}  // namespace slotkv::server
