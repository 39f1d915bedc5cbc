#include "control/admin/admin_commands.h"

#include <gmock/gmock.h>

#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using protocol::NodeList;
using protocol::NodeState;
using testing::HasSubstr;

constexpr char kConfirmation[] =
    R"({"confirm": true, "stopped_nodes": [0, 1, 3], "holders": [[2, 0, 16383]]})";

class AdminCommandsTest : public testing::Test {
 protected:
  absl::StatusOr<json> Execute(const char* command, const char* request = "{}") {
    protocol::SlotMap next = map_;
    absl::StatusOr<json> reply = FindMapCommand(command)(json::parse(request), next);
    if (reply.ok()) map_ = std::move(next);
    return reply;
  }

  protocol::SlotMap map_ = CreateActiveMap(5);
};

TEST_F(AdminCommandsTest, MoveSlotsRetargetsTheRangeAndCancelRestoresIt) {
  const protocol::SlotMap before = map_;
  constexpr char kRequest[] = R"({"first": 10, "last": 19, "to": 3, "from": 1})";
  EXPECT_EQ(Execute("move-slots", kRequest)->at("replica_moves"), 10);
  EXPECT_EQ(map_.GetAssignment(19).target, NodeList({3, 0, 2}));
  EXPECT_EQ(map_.GetAssignment(20).target, NodeList({0, 1, 2}));
  EXPECT_EQ(Execute("move-slots", kRequest)->at("replica_moves"), 0);
  EXPECT_TRUE(Execute("cancel").ok());
  EXPECT_TRUE(map_ == before);
}

TEST_F(AdminCommandsTest, CancelEndsADrainWhoseReplicasDidNotFitButNoFinishedOne) {
  map_.nodes[1].is_draining = map_.nodes[4].is_draining = true;
  EXPECT_TRUE(Execute("cancel").ok());
  EXPECT_FALSE(map_.nodes[1].is_draining);
  EXPECT_TRUE(map_.nodes[4].is_draining);
}

TEST_F(AdminCommandsTest, CancelEndsTheDrainOfANodeThatIsDown) {
  map_.nodes[2].state = NodeState::kDown;
  map_.ranges[0].assignment.active = CreateConfiguration(20, {0, 1});
  ASSERT_TRUE(Execute("drain", R"({"node": 2})").ok());
  EXPECT_TRUE(Execute("cancel").ok());
  EXPECT_FALSE(map_.nodes[2].is_draining);
}

TEST_F(AdminCommandsTest, ForceRecoverUsesADrainedNodeOnlyIfNoOtherIsUp) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  map_.nodes[3].is_draining = true;
  const protocol::SlotMap before = map_;
  ASSERT_EQ(Execute("force-recover", kConfirmation).status(), absl::OkStatus());
  EXPECT_TRUE(map_.nodes[3].is_draining);

  map_ = before;
  map_.nodes.erase(4);
  ASSERT_EQ(Execute("force-recover", kConfirmation).status(), absl::OkStatus());
  EXPECT_TRUE(map_.GetAssignment(0).pending->HasNode(3));
  EXPECT_FALSE(map_.nodes[3].is_draining);
}

TEST_F(AdminCommandsTest, ErrorsNameTheValueAndTheLimit) {
  map_.nodes[3].state = map_.nodes[4].state = NodeState::kDown;
  const std::array<const char*, 3> test_cases[] = {
      {"move-slots", R"({"first": 0, "last": 16384, "to": 1})", "from 0 to 16383, not 16384"},
      {"move-slots", R"({"first": 6, "last": 5, "to": 1})", "from 0 to 5, not 6"},
      {"move-slots", R"({"first": 0, "last": 5, "to": 3})", "node 3 is not up"},
      {"drain", R"({"node": "1"})", "from 0 to 4095, not \"1\""},
      {"drain", R"({"node": 9})", "node 9 is not registered"},
      {"drain", R"({"node": 1})", "no other node can take 16384 replicas of node 1"},
      {"remove-node", R"({"node": 1})", "drain it first"}};
  for (const auto& [command, request, message] : test_cases) {
    EXPECT_THAT(Execute(command, request).status().ToString(), HasSubstr(message));
  }
}

TEST_F(AdminCommandsTest, ForceRecoverNeedsConfirmation) {
  EXPECT_EQ(Execute("force-recover", kConfirmation)->at("slot_count"), 0);
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  const protocol::SlotMap before = map_;
  const json plan = Execute("force-recover").value();
  EXPECT_EQ(plan["slot_count"], kSlotCount);
  EXPECT_EQ(plan["ranges"][0]["lost_voters"], json({0, 1}));
  EXPECT_TRUE(map_ == before);

  ASSERT_TRUE(Execute("force-recover", kConfirmation).ok());
  for (const protocol::SlotRange& range : map_.ranges) {
    EXPECT_EQ(range.assignment.recovery_sources, NodeList{2});
    EXPECT_EQ(range.assignment.recovery_epoch, map_.version);
    EXPECT_EQ(range.assignment.pending->epoch, map_.version);
    EXPECT_EQ(range.assignment.pending->GetLeader().node, 2);
  }
}

TEST_F(AdminCommandsTest, ForceRecoverListsAReconfigurationOnlyIfAVoterIsLost) {
  map_.ranges[0].assignment.pending = CreateConfiguration(20, {1, 2});
  EXPECT_EQ(Execute("force-recover")->at("slot_count"), 0);
  map_.nodes[0].incarnation = 50;
  EXPECT_EQ(Execute("force-recover", kConfirmation)->at("slot_count"), kSlotCount);
  EXPECT_EQ(map_.GetAssignment(0).recovery_sources, NodeList({0, 1, 2}));
}

TEST_F(AdminCommandsTest, ForceRecoverDropsALostSourceOfHealthyVoters) {
  protocol::SlotAssignment& assignment = map_.ranges[0].assignment;
  assignment.pending = CreateConfiguration(20, {0, 1, 3});
  assignment.target = {0, 1, 3};
  assignment.recovery_sources = {1, 3};
  map_.nodes[3].state = NodeState::kDown;
  ASSERT_EQ(Execute("force-recover", kConfirmation).status(), absl::OkStatus());
  EXPECT_EQ(map_.GetAssignment(0).recovery_sources, NodeList({0, 1, 2}));
  EXPECT_EQ(map_.GetAssignment(0).pending, CreateConfiguration(map_.version, {0, 1, 2}));
}

TEST_F(AdminCommandsTest, ForceRecoverNeedsEveryLostVoterToBeDeclaredStopped) {
  map_.nodes[0].state = NodeState::kDown;
  map_.nodes[1].incarnation = 50;
  EXPECT_THAT(
      Execute("force-recover", R"({"confirm": true, "stopped_nodes": [0]})").status().ToString(),
      HasSubstr("--stopped-nodes 0,1"));
}

TEST_F(AdminCommandsTest, ForceRecoverUsesUnnamedHoldersAndEmptiesNoSlotUnasked) {
  for (const NodeId node : {0, 1, 2}) map_.nodes[node].state = NodeState::kDown;
  AddNode(map_, 5);
  json request = {{"confirm", true}, {"stopped_nodes", {0, 1, 2}}, {"holders", {{4, 10, 19}}}};
  EXPECT_EQ(Execute("force-recover", request.dump().c_str())->at("empty_slot_count"),
            kSlotCount - 10);
  for (const SlotId slot : {10, 19})
    EXPECT_EQ(map_.GetAssignment(slot).recovery_sources, NodeList{4});
  for (const SlotId slot : {9, 20}) EXPECT_FALSE(map_.GetAssignment(slot).IsRecoveryForced());

  request["accept_empty"] = true;
  ASSERT_TRUE(Execute("force-recover", request.dump().c_str()).ok());
  EXPECT_TRUE(map_.GetAssignment(20).IsRecoveryForced());
}

TEST_F(AdminCommandsTest, RepeatedForceRecoverKeepsARecoveryWhoseSourcesAreUp) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  ASSERT_TRUE(Execute("force-recover", kConfirmation).ok());
  const protocol::SlotAssignment first_recovery = map_.GetAssignment(0);
  ++map_.version;
  map_.nodes[0] = {.incarnation = map_.version};
  ASSERT_TRUE(Execute("force-recover", kConfirmation).ok());
  EXPECT_EQ(map_.GetAssignment(0), first_recovery);
}

TEST_F(AdminCommandsTest, RepeatedForceRecoverConfirmsASourceThatHasRestarted) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  ASSERT_TRUE(Execute("force-recover", kConfirmation).ok());
  map_.nodes[2].incarnation = ++map_.version;
  ++map_.version;
  ASSERT_TRUE(Execute("force-recover", R"({"confirm": true, "stopped_nodes": [0, 1, 2],
                                           "holders": [[2, 0, 16383]]})")
                  .ok());
  EXPECT_EQ(map_.GetAssignment(0).recovery_epoch, map_.version);
}

TEST_F(AdminCommandsTest, RepeatedForceRecoverAddsALostVoterThatHasReturnedWithItsLog) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  ASSERT_TRUE(Execute("force-recover", kConfirmation).ok());
  map_.nodes[0] = {.incarnation = ++map_.version};
  ++map_.version;
  json request = json::parse(kConfirmation);
  request["holders"].push_back({0, 0, kSlotCount - 1});
  ASSERT_TRUE(Execute("force-recover", request.dump().c_str()).ok());
  EXPECT_THAT(map_.GetAssignment(0).recovery_sources, testing::Contains(0));
}

TEST_F(AdminCommandsTest, ForceRecoverRefusesAHolderThatHasRestartedSinceItsAnswer) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  json request = json::parse(kConfirmation);
  request["stopped_nodes"].push_back(2);
  request["holders_version"] = map_.version;
  map_.nodes[2].incarnation = ++map_.version;
  EXPECT_THAT(Execute("force-recover", request.dump().c_str()).status().ToString(),
              HasSubstr("node 2 has restarted"));
}

TEST_F(AdminCommandsTest, ForceRecoverReplacesALostLeaderThatTheControllerKeeps) {
  map_.nodes[1].state = NodeState::kDown;
  EXPECT_EQ(Execute("force-recover")->at("slot_count"), kSlotCount);  // A lost follower counts too.
  map_.nodes[1].state = NodeState::kUp;
  map_.nodes[0].state = NodeState::kDown;
  EXPECT_EQ(Execute("force-recover", kConfirmation)->at("slot_count"), kSlotCount);
  EXPECT_EQ(map_.GetAssignment(0).recovery_sources, NodeList({1, 2}));
}

TEST_F(AdminCommandsTest, ForceRecoverRefusesInvalidHolders) {
  for (const char* request : {R"({"holders": 1})", R"({"holders": [[0, 1]]})",
                              R"({"holders": [[0, 2, 1]]})", R"({"holders": [[0, 0, 16384]]})"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Execute("force-recover", request).status())) << request;
  }
}

TEST_F(AdminCommandsTest, MoveSlotsRefusesToViolateTheRackRule) {
  for (NodeId node = 0; node < 5; ++node) AddNode(map_, node, /*rack_count=*/3);
  EXPECT_THAT(
      Execute("move-slots", R"({"first": 0, "last": 5, "to": 3, "from": 1})").status().ToString(),
      HasSubstr("too many replicas in rack \"rack0\""));
  EXPECT_TRUE(Execute("move-slots", R"({"first": 0, "last": 5, "to": 3})").ok());
}

TEST_F(AdminCommandsTest, ForceRecoverNeedsTwoLiveNodes) {
  for (const NodeId node : {0, 1, 3, 4}) map_.nodes[node].state = NodeState::kDown;
  EXPECT_THAT(Execute("force-recover").status().ToString(), HasSubstr("needs 2 nodes"));
}

}  // namespace
}  // namespace slotkv::control
