// The costs of the control plane by cluster size. docs/performance.md has the figures.
#include <gtest/gtest.h>

#include "control/metadata/map_relay.h"
#include "control/placement/placement.h"
#include "tests/unit/control/agent_cluster.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using namespace std::chrono_literals;

constexpr size_t kMaxPeerCount = 40;

void ReportFigure(const char* name, uint64_t value) { fmt::print("{:<36}{:>10}\n", name, value); }

class ScalingTest : public testing::TestWithParam<size_t> {
 protected:
  uint64_t GetElapsedMs(Instant start_time) const { return (world_.GetTime() - start_time) / 1ms; }

  void MeasureIdleCosts() {
    constexpr int kIdleSeconds = 2;
    world_.RunFor(1s);
    const uint64_t start_bytes = world_.GetNetwork().GetSentBytes();
    const uint64_t write_count = cluster_.etcd.GetWriteCount();
    world_.RunFor(kIdleSeconds * 1s);
    const uint64_t node_bytes =
        (world_.GetNetwork().GetSentBytes() - start_bytes) / kIdleSeconds / node_count_;
    EXPECT_LT(node_bytes, 20 * kKiB);
    EXPECT_EQ(cluster_.etcd.GetWriteCount(), write_count);
    ReportFigure("idle bytes per node and second", node_bytes);
    ReportFigure("connections per node",
                 2 * world_.GetNetwork().GetConnectionCount() / node_count_);

    size_t max_peer_count = 0;
    for (NodeId node = 0; node < node_count_; node += node_count_ / 10) {
      const auto status = cluster_.ExecuteAdmin(node, {{"command", "status"}}).value();
      max_peer_count = std::max(max_peer_count, status["control"]["peer_count"].get<size_t>());
    }
    EXPECT_LE(max_peer_count, kMaxPeerCount);
    ReportFigure("most peers of 10 sampled nodes", max_peer_count);
    ReportFigure("map bytes", EncodeSlotMap(cluster_.ReadMap()).size());
  }

  void MeasureFailover() {
    const NodeId victim = cluster_.ReadMap().controller.node == 0 ? 1 : 0;  // It relays maps.
    const uint64_t write_count = cluster_.etcd.GetWriteCount();
    const Instant start_time = world_.GetTime();
    cluster_.KillNode(victim);
    ASSERT_TRUE(cluster_.WaitForFailover(victim, 1s));
    ReportFigure("failover without leases, ms", GetElapsedMs(start_time));
    ReportFigure("failover, etcd writes", cluster_.etcd.GetWriteCount() - write_count);
    // Heartbeats alone would need at least one interval.
    world_.RunFor(20ms);
    for (NodeId node = 0; node < node_count_; ++node) {
      ASSERT_TRUE(node == victim || !cluster_.GetProcess(node).map->IsUp(victim)) << node;
    }
  }

  const size_t node_count_ = GetParam();
  AgentCluster cluster_{node_count_, 1, kSlotCount};
  simulation::World& world_ = cluster_.world;
};

TEST_P(ScalingTest, CostsOfANodeAreBounded) {
  ASSERT_TRUE(cluster_.WaitUntilSettled(120s));
  ReportFigure("start, ms", GetElapsedMs({}));
  ReportFigure("start, etcd writes", cluster_.etcd.GetWriteCount());
  MeasureIdleCosts();
  MeasureFailover();
}

INSTANTIATE_TEST_SUITE_P(Small, ScalingTest, testing::Values(10, 50, 200));
// It needs minutes and gigabytes.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, ScalingTest, testing::Values(1000));

// The simulated clock stands still while the controller computes, so this uses the real one.
TEST(PlacementTimeTest, DISABLED_PrintsTheTimeOfEachOperation) {
  for (const size_t node_count : {10, 50, 200, 1000}) {
    fmt::print("{} nodes\n", node_count);
    SlotMap map = CreateMap(node_count, 10);
    const auto time_operation = [&](const char* name, const auto& operation) {
      const std::string previous_snapshot = EncodeSlotMap(map);
      const auto start_time = std::chrono::steady_clock::now();
      operation();
      ReportFigure(name, (std::chrono::steady_clock::now() - start_time) / 1us);
      EXPECT_FALSE(EncodeSlotMap(map) == previous_snapshot);
    };
    time_operation("first placement, us", [&] { PlaceInitialSlots(map); });
    time_operation("repair of a node, us", [&] { EvacuateNodes(map, {1}); });
    AddNode(map, node_count, 10);
    time_operation("rebalance onto two nodes, us", [&] { RebalanceSlots(map); });
  }
}

TEST(MapRelayTest, ReachesEachLiveNodeOnceWithBoundedFanOut) {
  SlotMap map = CreateMap(1000);
  constexpr NodeId kController = 40;
  for (const NodeId node : {0, 17, 999}) map.nodes[node].state = protocol::NodeState::kDown;
  std::vector<NodeId> reached_nodes = {kController};
  for (size_t index = 0; index < reached_nodes.size(); ++index) {
    const auto targets = ListRelayTargets(map, reached_nodes[index], /*is_root=*/index == 0);
    EXPECT_LE(targets.size(), 4 * kRelayFanOut);
    // The controller has the map already, so it does not relay it a second time.
    std::ranges::remove_copy(targets, std::back_inserter(reached_nodes), kController);
  }
  EXPECT_EQ(reached_nodes.size(), 997);
  EXPECT_EQ(std::set(reached_nodes.begin(), reached_nodes.end()).size(), 997);
}

TEST(SlowDiskTest, StoringAMapDoesNotInterruptHeartbeatsUnlessTheDiskIsStuck) {
  AgentCluster cluster(4);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  simulation::DiskConditions& disk = cluster.GetMachine(1).GetDisk().GetConditions();
  disk.latency = {1s, 1s};
  cluster.StartNode(2);
  EXPECT_FALSE(cluster.WaitForMap([](const SlotMap& map) { return !map.IsUp(1); }, 10s));
  ASSERT_TRUE(cluster.WaitUntilSettled());
  disk.latency = {60s, 60s};
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForFailover(1, 4s));
}

}  // namespace
}  // namespace slotkv::control
