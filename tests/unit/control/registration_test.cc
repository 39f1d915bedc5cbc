#include <gmock/gmock.h>

#include <list>

#include "control/membership/registrar.h"
#include "protocol/slot_map_codec.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using testing::HasSubstr;
using namespace std::chrono_literals;

class RegistrationTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.WaitUntilSettled()); }

  [[nodiscard]] bool WaitUntilLive(const AgentProcess& process, Duration timeout) {
    return cluster_.WaitForMap([&](const SlotMap& map) { return map.IsLive(process.self); },
                               timeout);
  }

  void ExpectRefusal(const AgentProcess& process, const std::string& expected_message) {
    const MapVersion version = cluster_.ReadMap().version;
    world_.RunFor(2s);
    EXPECT_TRUE(IsRegistrationRefused(process.fatal_error));
    EXPECT_THAT(process.fatal_error.ToString(), HasSubstr(expected_message));
    EXPECT_EQ(cluster_.ReadMap().version, version);
  }

  void RestartWithEmptyDisk(NodeId node) {
    cluster_.KillNode(node);
    cluster_.GetMachine(node).GetDisk().Wipe();
    cluster_.StartNode(node);
  }

  AgentCluster cluster_{3};
  simulation::World& world_ = cluster_.world;
  simulation::Machine& new_machine_ = world_.AddMachine("new");
};

TEST_F(RegistrationTest, MapTellsWhetherANodeHasStartedEmpty) {
  cluster_.StartNode(1);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_FALSE(cluster_.ReadMap().nodes.at(1).has_started_empty);
  RestartWithEmptyDisk(1);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_TRUE(cluster_.ReadMap().nodes.at(1).has_started_empty);
}

TEST_F(RegistrationTest, DuplicateOfARunningNodeIsRefused) {
  for (const char* advertised_address : {"new:7001", "node1:7001"}) {
    const AgentProcess duplicate(new_machine_, cluster_.etcd, 1, 5min, advertised_address);
    ExpectRefusal(duplicate, "node 1 is already running at node1:7001");
  }
}

TEST_F(RegistrationTest, DuplicateThatCannotReachTheRunningNodeWaits) {
  const MapVersion version = cluster_.ReadMap().version;
  world_.GetNetwork().PartitionOneWay(cluster_.GetMachine(1), new_machine_);
  {
    const AgentProcess duplicate(new_machine_, cluster_.etcd, 1, 5min);
    world_.RunFor(30s);
  }
  world_.GetNetwork().Isolate(new_machine_);
  const AgentProcess duplicate(new_machine_, cluster_.etcd, 1, 5min);
  world_.RunFor(30s);
  EXPECT_EQ(cluster_.ReadMap().version, version);
}

TEST_F(RegistrationTest, RestartsDoNotWaitForFailureDetection) {
  cluster_.StartNode(1);
  EXPECT_TRUE(WaitUntilLive(cluster_.GetProcess(1), 100ms));
  RestartWithEmptyDisk(1);
  EXPECT_TRUE(WaitUntilLive(cluster_.GetProcess(1), 100ms));

  // The data directory moves to a new address.
  cluster_.KillNode(1);
  new_machine_.GetDisk().Restore(cluster_.GetMachine(1).GetDisk().TakeSnapshot());
  const AgentProcess moved(new_machine_, cluster_.etcd, 1, 5min);
  EXPECT_TRUE(WaitUntilLive(moved, 100ms));
}

TEST_F(RegistrationTest, ReplacedMachineStaysOut) {
  cluster_.GetProcess(1).process->Pause();
  const AgentProcess replacement(new_machine_, cluster_.etcd, 1, 5min);
  ASSERT_TRUE(WaitUntilLive(replacement, 4s));
  cluster_.GetProcess(1).process->Resume();
  world_.RunFor(5s);
  EXPECT_THAT(cluster_.GetProcess(1).fatal_error.ToString(), HasSubstr("another process"));
  cluster_.StartNode(1);
  ExpectRefusal(cluster_.GetProcess(1), "node 1 is already running at new:7001");
}

TEST_F(RegistrationTest, MachineIsReplacedEvenIfNoNodeCanMarkItDown) {
  cluster_.KillNode(1);
  cluster_.KillNode(2);
  const AgentProcess replacement(new_machine_, cluster_.etcd, 1, 5min);
  EXPECT_TRUE(WaitUntilLive(replacement, 10s));
}

TEST_F(RegistrationTest, MachineIsReplacedEvenIfMostRunningNodesAreMarkedDown) {
  for (const NodeId node : {3, 4}) cluster_.StartNode(node);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  for (const NodeId node : {1, 2, 3}) {
    cluster_.GetProcess(node).process->Pause();
    ASSERT_TRUE(cluster_.WaitForMap([&](const SlotMap& map) { return !map.IsUp(node); }, 5s));
  }
  cluster_.KillNode(0);
  world_.RunFor(1s);
  for (const NodeId node : {1, 2, 3}) cluster_.GetProcess(node).process->Resume();
  const AgentProcess replacement(new_machine_, cluster_.etcd, 0, 5min);
  EXPECT_TRUE(WaitUntilLive(replacement, 10s));
}

TEST_F(RegistrationTest, MachineIsReplacedEvenIfOnlyNodesWithoutDataRun) {
  for (const NodeId node : {3, 4, 5, 6}) cluster_.StartNode(node);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  for (const NodeId node : {0, 1, 2}) cluster_.KillNode(node);
  const AgentProcess replacement(new_machine_, cluster_.etcd, 1, 5min);
  EXPECT_TRUE(WaitUntilLive(replacement, 10s));
}

TEST_F(RegistrationTest, RemovedNodeStaysOutUntilItsDirectoryIsEmptied) {
  cluster_.StartNode(3);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  ASSERT_TRUE(cluster_.ExecuteAdmin(0, {{"command", "remove-node"}, {"node", 3}}).ok());
  cluster_.StartNode(3);
  ExpectRefusal(cluster_.GetProcess(3), "node 3 was removed");
  RestartWithEmptyDisk(3);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(RegistrationTest, RemovedNodeStaysOutAfterItsIdIsReused) {
  cluster_.StartNode(3);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  ASSERT_TRUE(cluster_.ExecuteAdmin(0, {{"command", "remove-node"}, {"node", 3}}).ok());
  cluster_.KillNode(3);
  std::optional<AgentProcess> successor;
  const auto start_successor = [&] {
    return WaitUntilLive(successor.emplace(new_machine_, cluster_.etcd, 3, 5min), 1s);
  };
  ASSERT_TRUE(start_successor());
  world_.RunFor(1s);
  const simulation::DiskSnapshot old_disk = new_machine_.GetDisk().TakeSnapshot();
  ASSERT_TRUE(start_successor());
  successor.reset();
  world_.RunFor(5s);
  cluster_.StartNode(3);
  ExpectRefusal(cluster_.GetProcess(3), "node 3 was removed");

  new_machine_.GetDisk().Restore(old_disk);
  EXPECT_TRUE(start_successor());
}

// No process has the address or the data directory of its predecessor.
TEST_F(RegistrationTest, AllNodesReturnOnNewAddressesWithOlderDirectories) {
  std::vector<simulation::Machine*> machines;
  for (const NodeId node : {0, 1, 2}) {
    machines.push_back(&world_.AddMachine(fmt::format("pod{}", node)));
    machines.back()->GetDisk().Restore(cluster_.GetMachine(node).GetDisk().TakeSnapshot());
    cluster_.StartNode(node);
  }
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  std::list<AgentProcess> processes;
  for (const NodeId node : {0, 1, 2}) cluster_.KillNode(node);
  for (const NodeId node : {0, 1, 2}) {
    processes.emplace_back(*machines[node], cluster_.etcd, node, 5min);
  }
  for (const AgentProcess& process : processes) EXPECT_TRUE(WaitUntilLive(process, 10s));
}

TEST_F(RegistrationTest, IsolatedCopyOfAnOlderDirectoryWaitsWhileTheClusterRuns) {
  new_machine_.GetDisk().Restore(cluster_.GetMachine(1).GetDisk().TakeSnapshot());
  cluster_.StartNode(1);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  world_.GetNetwork().Isolate(new_machine_);
  const AgentProcess duplicate(new_machine_, cluster_.etcd, 1, 5min);
  for (int outage_count = 0; outage_count < 20; ++outage_count) {
    world_.RunFor(10s + outage_count * 100ms);
    cluster_.etcd.GetConditions().is_available = false;
    world_.RunFor(10s);
    cluster_.etcd.GetConditions().is_available = true;
  }
  EXPECT_TRUE(cluster_.ReadMap().IsLive(cluster_.GetProcess(1).self));
}

TEST_F(RegistrationTest, CopyOfAnOlderDirectoryWaitsAMinuteForSilentNodes) {
  new_machine_.GetDisk().Restore(cluster_.GetMachine(1).GetDisk().TakeSnapshot());
  cluster_.StartNode(1);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  for (const NodeId node : {0, 1, 2}) cluster_.GetProcess(node).process->Pause();
  const AgentProcess duplicate(new_machine_, cluster_.etcd, 1, 5min);
  EXPECT_FALSE(WaitUntilLive(duplicate, 60s));
  EXPECT_TRUE(WaitUntilLive(duplicate, 5s));
}

TEST_F(RegistrationTest, RequestAppliesOnceAndOnlyToItsCluster) {
  SlotMap map = cluster_.ReadMap();
  const RegistrationRequest request =
      DecodeRegistration(EncodeRegistration({map.cluster_id, 1, map.nodes.at(1)})).value();
  const MapVersion version = ++map.version;
  ApplyRegistration({"second", 1, request.info}, map);
  EXPECT_TRUE(map.nodes == cluster_.ReadMap().nodes);
  ApplyRegistration(request, map);
  ++map.version;
  ApplyRegistration(request, map);
  EXPECT_EQ(map.nodes.at(1).incarnation, version);
}

// The parameter is the maximum one-way latency of etcd in milliseconds.
class ColdRestartTest : public testing::TestWithParam<int> {};

TEST_P(ColdRestartTest, NodesRegisterInBatches) {
  constexpr size_t kNodeCount = 200;
  AgentCluster cluster(kNodeCount, 1, kSlotCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.etcd.GetConditions().latency = {GetParam() * 500us, GetParam() * 1ms};
  const Instant start_time = cluster.world.GetTime();
  const uint64_t start_count = cluster.etcd.GetTransactionCount();
  for (NodeId node = 0; node < kNodeCount; ++node) cluster.StartNode(node);
  ASSERT_TRUE(cluster.WaitUntilSettled(15s));
  const uint64_t transaction_count = cluster.etcd.GetTransactionCount() - start_count;
  std::set<Incarnation> incarnations;
  for (const auto& [node, info] : cluster.ReadMap().nodes) incarnations.insert(info.incarnation);
  fmt::print("{} ms, {} transactions, {} commits with registrations\n",
             (cluster.world.GetTime() - start_time) / 1ms, transaction_count, incarnations.size());
  EXPECT_LT(incarnations.size(), kNodeCount / 10);
}

INSTANTIATE_TEST_SUITE_P(Latencies, ColdRestartTest, testing::Values(20, 200));

}  // namespace
}  // namespace slotkv::control
