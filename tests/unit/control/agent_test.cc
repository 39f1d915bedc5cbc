#include <gmock/gmock.h>

#include "base/instrumentation.h"
#include "control/metadata/bootstrap.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using protocol::SlotMap;
using replication::kHeartbeatInterval;
using testing::HasSubstr;
using namespace std::chrono_literals;

class AgentTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.WaitUntilSettled()); }

  json GetStatus(NodeId node) {
    return cluster_.ExecuteAdmin(node, {{"command", "status"}}).value();
  }

  absl::Status RestoreMetadata(NodeId node, bool is_forced = false) {
    return cluster_.ExecuteAdmin(node, {{"command", "restore-metadata"}, {"force", is_forced}})
        .status();
  }

  absl::Status Initialize(const BootstrapOptions& options) {
    absl::Status result;
    InitializeCluster(cluster_.etcd.GetDirectClient(), options,
                      [&](absl::Status status) { result = std::move(status); });
    return result;
  }

  void RestartNode(NodeId node) {
    cluster_.StartNode(node);
    ASSERT_TRUE(cluster_.WaitUntilSettled());
  }

  // Returns the age of the support that `node` has from `peer`, at most one hour.
  Duration GetSupportAge(NodeId node, NodeId peer) {
    const AgentProcess& process = cluster_.GetProcess(node);
    const Instant now = process.GetTime();
    return now - std::max(process.leases.GetReceivedSupportTime(peer), now - 1h);
  }

  AgentCluster cluster_{3};
  simulation::World& world_ = cluster_.world;
};

TEST_F(AgentTest, InitializationIsIdempotentAndValidated) {
  EXPECT_TRUE(Initialize({.cluster_id = "first", .nodes = {0, 1, 2}}).ok());
  EXPECT_TRUE(absl::IsAlreadyExists(Initialize({.cluster_id = "second", .nodes = {0, 1, 2}})));
  EXPECT_TRUE(absl::IsInvalidArgument(Initialize({.cluster_id = "first", .nodes = {0, 1}})));
  EXPECT_TRUE(absl::IsInvalidArgument(Initialize({.cluster_id = "first", .nodes = {0, 1, 1}})));
  EXPECT_TRUE(cluster_.WaitUntilSettled(0s));
}

TEST_F(AgentTest, StatusFollowsAFailure) {
  world_.RunFor(1s);
  EXPECT_EQ(GetStatus(0)["healthy"], true);
  cluster_.KillNode(1);
  world_.RunFor(1s);
  EXPECT_EQ(GetStatus(0)["slots"]["degraded"], 60);
  EXPECT_EQ(GetStatus(0)["nodes"][1]["state"], "down");
  cluster_.KillNode(2);
  world_.RunFor(1s);
  EXPECT_EQ(GetStatus(0)["slots"]["unavailable"], 60);
  EXPECT_EQ(GetStatus(0)["nodes"][2]["state"], "unreachable");
}

TEST_F(AgentTest, RejectsMalformedRequests) {
  for (const json& request : {json(5), json{{"command", 1}}, json{{"command", "unknown"}},
                              json{{"command", std::string(2000, 'x')}}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(cluster_.ExecuteAdmin(0, request).status()));
  }
}

TEST_F(AgentTest, LeasesContinueWithoutEtcd) {
  cluster_.etcd.GetConditions().is_available = false;
  for (int step = 0; step < 500; ++step) {
    world_.RunFor(10ms);
    ASSERT_LT(GetSupportAge(0, 1), 2 * kHeartbeatInterval + 10ms);
    const AgentProcess& peer = cluster_.GetProcess(1);
    ASSERT_GE(peer.leases.GetGivenSupportExpiry(0) - peer.GetTime(),
              replication::kLeaseDuration - GetSupportAge(0, 1));
  }
  EXPECT_EQ(GetStatus(0)["metadata"], "unreachable");
}

TEST_F(AgentTest, SupportCountsOnlyOnceItsMapVersionIsApplied) {
  cluster_.GetProcess(0).applies_maps = false;
  RestartNode(2);
  world_.RunFor(1s);
  EXPECT_GT(GetSupportAge(0, 1), 1s);
  EXPECT_EQ(GetSupportAge(0, 2), 1h);  // That of the old incarnation was cleared.
  cluster_.GetProcess(0).applies_maps = true;
  world_.RunFor(300ms);
  EXPECT_LT(GetSupportAge(0, 1), 300ms);
  EXPECT_LT(GetSupportAge(0, 2), 300ms);
}

TEST_F(AgentTest, LeaseContinuesWhileTheCoresTrailTheNewestMap) {
  AgentProcess& process = cluster_.GetProcess(0);
  process.applies_maps = false;
  for (int step = 0; step < 5; ++step) {
    const MapVersion version = process.map->version;
    const Instant change_time = process.GetTime();
    RestartNode(2);
    world_.RunFor(2 * kHeartbeatInterval);
    ASSERT_GT(process.map->version, version);
    process.agent->OnMapApplied(version);
    ASSERT_GT(process.leases.GetReceivedSupportTime(1), change_time - 3 * kHeartbeatInterval);
    ASSERT_GE(GetSupportAge(0, 1), 2 * kHeartbeatInterval);  // Later answers have newer versions.
  }
}

TEST_F(AgentTest, CatchesSupportBeforeItsMapVersionIsApplied) {
  const instrumentation::ScopedPlantedBug bug("support_before_map_applied");
  cluster_.GetProcess(0).applies_maps = false;
  RestartNode(2);
  world_.RunFor(1s);
  EXPECT_LT(GetSupportAge(0, 1), 1s);
}

TEST_F(AgentTest, RepliesDeliveredAfterAPauseDoNotRenewTheLease) {
  AgentProcess& process = cluster_.GetProcess(0);
  const Instant previous_time = process.leases.GetReceivedSupportTime(1);
  ASSERT_TRUE(world_.RunUntil(
      [&] { return process.leases.GetReceivedSupportTime(1) > previous_time; }, 1s));
  // Node 0 pauses after node 1 has answered its next heartbeat, and before the reply arrives.
  AgentProcess& peer = cluster_.GetProcess(1);
  const Instant previous_expiry = peer.leases.GetGivenSupportExpiry(0);
  ASSERT_TRUE(
      world_.RunUntil([&] { return peer.leases.GetGivenSupportExpiry(0) > previous_expiry; }, 1s));
  const Instant support_time = process.leases.GetReceivedSupportTime(1);
  const Instant pause_time = process.GetTime();
  process.process->Pause();
  world_.RunFor(2 * replication::kLeaseDuration);
  peer.process->Pause();  // So that no newer heartbeat is answered.
  process.process->Resume();
  world_.RunFor(kHeartbeatInterval);
  EXPECT_GT(process.leases.GetReceivedSupportTime(1), support_time);
  EXPECT_LE(process.leases.GetReceivedSupportTime(1), pause_time);
}

TEST_F(AgentTest, ConfirmationUsesAHeartbeatSentAfterTheRequest) {
  AgentProcess& process = cluster_.GetProcess(0);
  for (int step = 0; step < 50; ++step) {
    const Instant request_time = process.GetTime();
    process.agent->RequestConfirmation();
    ASSERT_TRUE(world_.RunUntil(
        [&] { return process.leases.GetReceivedSupportTime(1) > request_time; }, 5ms));
  }
}

TEST_F(AgentTest, NodeWithoutEtcdGetsMapsFromItsPeers) {
  const NodeId node = (cluster_.ReadMap().controller.node + 1) % 3;
  cluster_.etcd.Partition(cluster_.GetMachine(node));
  cluster_.GetProcess(node).process->Pause();
  for (int restart = 0; restart < 80; ++restart) {  // More versions than any history retains.
    cluster_.StartNode((node + 1) % 3);
    world_.RunFor(50ms);
  }
  cluster_.GetProcess(node).process->Resume();
  EXPECT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_LE(cluster_.etcd.GetContents().size(), 66);
}

// The processes advertise an address at which none of them answers, so each may supersede another.
TEST_F(AgentTest, UnknownOutcomesNeverShareAnIncarnation) {
  cluster_.etcd.GetConditions() = {.reply_loss_probability = 0.4,
                                   .late_execution_probability = 0.3};
  std::vector<std::unique_ptr<AgentProcess>> processes(20);
  for (size_t index = 0; index < processes.size(); ++index) {
    processes[index] = std::make_unique<AgentProcess>(
        world_.AddMachine(fmt::format("duplicate{}", index)), cluster_.etcd, 3, 5min, "node0:7002");
  }
  world_.RunFor(120s);
  std::set<Incarnation> incarnations;
  for (const auto& process : processes) {
    if (process->map) incarnations.insert(process->self.incarnation);
  }
  EXPECT_EQ(incarnations.size(), std::ranges::count_if(processes, [](auto& process) {
              return process->map != nullptr;
            }));
  EXPECT_GT(incarnations.size(), 10);
  EXPECT_EQ(
      std::ranges::count_if(processes, [](auto& process) { return process->fatal_error.ok(); }), 1);
}

TEST_F(AgentTest, DataDirectoryOfAnotherClusterIsFatal) {
  for (NodeId node = 0; node < 3; ++node) cluster_.KillNode(node);
  cluster_.etcd.SetContents({});
  ASSERT_TRUE(Initialize({.cluster_id = "second", .nodes = {0, 1, 2}}).ok());
  const auto contents = cluster_.etcd.GetContents();
  cluster_.StartNode(0);
  world_.RunFor(1s);
  EXPECT_THAT(cluster_.GetProcess(0).fatal_error.ToString(), HasSubstr("cluster ID first"));
  EXPECT_EQ(cluster_.etcd.GetContents(), contents);
}

TEST_F(AgentTest, NodeThatCannotStoreAMapDoesNotPublishIt) {
  const MapVersion version = cluster_.GetProcess(0).map->version;
  cluster_.GetMachine(0).GetDisk().GetConditions().write_error_probability = 1;
  cluster_.StartNode(3);
  EXPECT_TRUE(cluster_.WaitForFailover(0, 3s));
  EXPECT_EQ(cluster_.GetProcess(0).map->version, version);
  cluster_.GetMachine(0).GetDisk().GetConditions().write_error_probability = 0;
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(AgentTest, AddsDrainsAndRemovesANode) {
  RestartNode(3);
  EXPECT_EQ(cluster_.ExecuteAdmin(3, {{"command", "rebalance"}})->at("replica_moves"), 45);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  const NodeId node = cluster_.ReadMap().controller.node;
  EXPECT_EQ(cluster_.ExecuteAdmin(3, {{"command", "drain"}, {"node", node}})->at("replica_moves"),
            45);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_TRUE(cluster_.ExecuteAdmin(3, {{"command", "remove-node"}, {"node", node}}).ok());
  world_.RunFor(2s);
  EXPECT_THAT(cluster_.GetProcess(node).fatal_error.ToString(), HasSubstr("was removed"));
  cluster_.KillNode(node);
  RestartNode(3);
}

TEST_F(AgentTest, RepairsAfterAColdRestart) {
  cluster_.repair_delay = 10s;
  for (NodeId node = 0; node < 4; ++node) cluster_.StartNode(node);
  ASSERT_TRUE(cluster_.WaitUntilSettled(1s));
  cluster_.KillNode(1);
  EXPECT_FALSE(cluster_.WaitUntilSettled(10s));
  EXPECT_TRUE(cluster_.WaitUntilSettled(2s));
}

TEST_F(AgentTest, RolledBackEtcdAcceptsNoCommitUntilItIsRestored) {
  const auto backup = cluster_.etcd.GetContents();
  RestartNode(1);
  const SlotMap newest = cluster_.ReadMap();
  cluster_.etcd.SetContents(backup);
  cluster_.StartNode(2);
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.GetProcess(2).map, nullptr);
  EXPECT_EQ(GetStatus(0)["metadata"], "stale");
  EXPECT_FALSE(cluster_.ExecuteAdmin(0, {{"command", "rebalance"}}).ok());
  EXPECT_EQ(cluster_.ReadMap().version, newest.version);
  EXPECT_TRUE(cluster_.ReadMap().ranges == newest.ranges);

  EXPECT_TRUE(RestoreMetadata(0).ok());
  EXPECT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_TRUE(cluster_.ReadMap().IsCurrent(newest.GetCurrentMember(1)));
}

TEST_F(AgentTest, RestoresLostEtcdFromRestartedNodes) {
  cluster_.KillNode(2);
  ASSERT_TRUE(cluster_.WaitForFailover(2, 2s));
  world_.RunFor(100ms);
  const SlotMap newest = cluster_.ReadMap();
  cluster_.etcd.SetContents({});
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.StartNode(2);  // Its map is not the newest.
  world_.RunFor(1s);
  EXPECT_THAT(RestoreMetadata(2).ToString(), HasSubstr("nodes 0, 1 have not stored"));
  EXPECT_TRUE(absl::IsAlreadyExists(Initialize({.cluster_id = "second", .nodes = {0, 1, 2}})));

  cluster_.StartNode(0);
  world_.RunFor(1s);
  EXPECT_TRUE(cluster_.ReadMap().ranges == newest.ranges);
  EXPECT_FALSE(RestoreMetadata(2).ok());
  EXPECT_TRUE(RestoreMetadata(2, /*is_forced=*/true).ok());
  RestartNode(1);
}

TEST_F(AgentTest, RegistrationOnRolledBackEtcdDoesNotUndoReconfigurations) {
  const auto backup = cluster_.etcd.GetContents();
  cluster_.KillNode(2);
  ASSERT_TRUE(cluster_.WaitForFailover(2, 2s));
  world_.RunFor(100ms);
  const SlotMap newest = cluster_.ReadMap();
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.etcd.SetContents(backup);
  // Node 2 cannot know that etcd is stale. Its registrations overtake the newest version.
  while (cluster_.ReadMap().version <= newest.version) {
    cluster_.StartNode(2);
    world_.RunFor(3s);
  }
  cluster_.StartNode(0);
  cluster_.StartNode(1);
  world_.RunFor(3s);
  EXPECT_TRUE(cluster_.ReadMap().ranges == newest.ranges);
  EXPECT_TRUE(RestoreMetadata(1).ok());
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(AgentTest, PeersAdmitALowerIncarnationIfTheHigherRegistrationWasLost) {
  // Peers meet a process of node 2 whose registration neither etcd nor any disk retains.
  struct AddressBook final : io::PeerHandler {
    bool OnPeerMessage(const io::PeerSender& /*sender*/, std::string_view /*message*/) override {
      return true;
    }
    std::optional<std::string> FindPeerAddress(NodeId node) override {
      return "node" + std::to_string(node) + ":7001";
    }
  } address_book;
  cluster_.KillNode(2);
  {
    const auto process = cluster_.GetMachine(2).StartProcess();
    const auto network =
        io::PeerNetwork::Create({.node = 2, .listen_address = "node2:7001"},
                                process->GetControlLoop(), process->GetServingLoops())
            .value();
    network->GetTransport(kControlLoop).SetHandler(address_book);
    network->Start("first", /*incarnation=*/1 << 20);
    world_.RunFor(1s);
    process->Crash();
  }
  cluster_.StartNode(2);
  world_.RunFor(5s);
  EXPECT_FALSE(cluster_.ReadMap().IsUp(2));
  EXPECT_TRUE(cluster_.WaitUntilSettled());
  world_.RunFor(5s);
  EXPECT_TRUE(cluster_.ListDownNodes().empty());
}

TEST(SaturatedClusterTest, MarksOnlyDeadNodesDown) {
  constexpr NodeId kNodeCount = 12;
  AgentCluster cluster(kNodeCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  // The nodes take turns, so that each runs for half of every `period`.
  const auto starve_nodes = [&](Duration period, int period_count) {
    for (int step = 0; step < period_count * kNodeCount; ++step) {
      cluster.GetProcess(step % kNodeCount).process->Pause();
      cluster.GetProcess((step + kNodeCount / 2) % kNodeCount).process->Resume();
      cluster.world.RunFor(period / kNodeCount);
    }
  };
  const MapVersion version = cluster.ReadMap().version;
  starve_nodes(300ms, 5);
  starve_nodes(900ms, 20);
  EXPECT_EQ(cluster.ReadMap().version, version);

  for (NodeId node = 0; node < kNodeCount; ++node) cluster.GetProcess(node).process->Resume();
  cluster.KillNode(cluster.ReadMap().controller.node);
  EXPECT_TRUE(cluster.WaitForMap([&](auto&) { return cluster.ListDownNodes().size() == 1; }, 3s));
}

TEST(LargeClusterTest, StartsFailsOverAndIdlesAtBoundedCost) {
  constexpr size_t kNodeCount = 200;
  AgentCluster cluster(kNodeCount, 1, kSlotCount);
  ASSERT_TRUE(cluster.WaitUntilSettled(15s));
  RecordProperty("start_ms", cluster.world.GetTime().time_since_epoch() / 1ms);
  RecordProperty("start_etcd_writes", cluster.etcd.GetWriteCount());

  cluster.world.RunFor(1s);
  const uint64_t start_bytes = cluster.world.GetNetwork().GetSentBytes();
  const uint64_t write_count = cluster.etcd.GetWriteCount();
  cluster.world.RunFor(1s);
  const uint64_t node_bytes =
      (cluster.world.GetNetwork().GetSentBytes() - start_bytes) / kNodeCount;
  RecordProperty("idle_bytes_per_node_second", node_bytes);
  EXPECT_LT(node_bytes, 20 * kKiB);
  EXPECT_EQ(cluster.etcd.GetWriteCount(), write_count);
  // Each node has about 32 peers, and two nodes that dial each other at once keep both connections.
  EXPECT_LT(cluster.world.GetNetwork().GetConnectionCount(), 32 * kNodeCount);

  // The controller and both of its standbys.
  const NodeId controller = cluster.ReadMap().controller.node;
  for (NodeId offset = 0; offset < 3; ++offset)
    cluster.KillNode((controller + offset) % kNodeCount);
  EXPECT_TRUE(cluster.WaitForMap([&](auto&) { return cluster.ListDownNodes().size() == 3; }, 2s));
}

}  // namespace
}  // namespace slotkv::control
