// Short leases, and the evidence that lets a failover begin before kSuspicionTimeout.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/instrumentation.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using replication::kLeaseDuration;
using replication::kShortLeaseDuration;
using namespace std::chrono_literals;

class WritingCluster : public AgentCluster {
 public:
  explicit WritingCluster(size_t node_count, uint64_t seed = 1) : AgentCluster(node_count, seed) {
    EXPECT_TRUE(WaitUntilSettled());
    for (size_t node = 0; node < node_count; ++node) {
      GetProcess(node).agent->SubmitLoad({.rates = {.write_rate = 100}});
    }
    world.RunFor(4s + seed * 13ms);
  }

  Duration GetRemainingSupport(NodeId supporter, NodeId leader) {
    const AgentProcess& process = GetProcess(supporter);
    return process.leases.GetGivenSupportExpiry(leader) - process.GetTime();
  }
};

// Calls `test(cluster, node)` for the controller and for another node, at several heartbeat phases.
void RunForEachVictim(absl::FunctionRef<void(WritingCluster&, NodeId)> test) {
  for (const size_t node_count : {3, 12}) {
    for (uint64_t seed = 1; seed <= 16; ++seed) {
      SCOPED_TRACE(fmt::format("{} nodes, seed {}", node_count, seed));
      WritingCluster cluster(node_count, seed);
      test(cluster, (cluster.ReadMap().controller.node + seed % 2) % node_count);
    }
  }
}

TEST(FastFailoverTest, KilledNodeIsReplacedWithinItsShortLease) {
  RunForEachVictim([](WritingCluster& cluster, NodeId node) {
    cluster.KillNode(node);
    EXPECT_TRUE(cluster.WaitForFailover(node, 150ms));
  });
}

TEST(FastFailoverTest, IsolatedNodeIsReplacedWithinHalfASecond) {
  RunForEachVictim([](WritingCluster& cluster, NodeId node) {
    cluster.world.GetNetwork().Isolate(cluster.GetMachine(node));
    EXPECT_TRUE(cluster.WaitForFailover(node, 450ms));
    EXPECT_EQ(cluster.ListDownNodes(), std::vector{node});
  });
}

TEST(FastFailoverTest, EarlierStallRestoresTheLongTimeout) {
  RunForEachVictim([](WritingCluster& cluster, NodeId node) {
    const MapVersion version = cluster.ReadMap().version;
    for (const Duration pause : {280ms, 480ms}) {
      cluster.GetProcess(node).process->Pause();
      cluster.world.RunFor(pause);
      cluster.GetProcess(node).process->Resume();
      cluster.world.RunFor(2s);
    }
    EXPECT_EQ(cluster.ReadMap().version, version);
  });
}

TEST(FastFailoverTest, ResetConnectionsAreNoEvidence) {
  WritingCluster cluster(3);
  for (int count = 0; count < 20; ++count) {
    cluster.world.GetNetwork().ResetConnections(cluster.GetMachine(1));
    EXPECT_FALSE(cluster.WaitForMap([](const auto& map) { return !map.IsUp(1); }, 517ms));
  }
}

TEST(FastFailoverTest, LeasesAreLongAroundAMapChangeAndWithoutWrites) {
  WritingCluster cluster(3);
  EXPECT_LE(cluster.GetRemainingSupport(1, 0), kShortLeaseDuration);
  const MapVersion version = cluster.GetProcess(0).map->version;
  cluster.StartNode(3);
  ASSERT_TRUE(
      cluster.world.RunUntil([&] { return cluster.GetProcess(0).map->version > version; }, 1s));
  cluster.world.RunFor(1ms);
  EXPECT_GT(cluster.GetRemainingSupport(1, 0), kLeaseDuration - 20ms);
  cluster.world.RunFor(4s);
  EXPECT_LE(cluster.GetRemainingSupport(1, 0), kShortLeaseDuration);
  cluster.world.RunFor(10s);
  EXPECT_GT(cluster.GetRemainingSupport(1, 0), 2 * kShortLeaseDuration);
}

TEST(FastFailoverTest, ShortSupportDoesNotEndEarlierLongSupport) {
  const auto measure_support = [] {
    const Instant now(1h);
    replication::LeaseTable leases(Instant{});
    leases.RecordSupportGiven(0, now, replication::LeaseLength::kLong);
    leases.RecordSupportGiven(0, now + 100ms, replication::LeaseLength::kShort);
    return leases.GetGivenSupportExpiry(0) - now;
  };
  EXPECT_EQ(measure_support(), kLeaseDuration);
  const instrumentation::ScopedPlantedBug bug("short_support_ends_long_support");
  EXPECT_LT(measure_support(), kLeaseDuration);
}

TEST(FastFailoverTest, ShortSupportDoesNotRenewLongSupport) {
  static constexpr Instant kLongSupportTime(1h);
  const auto get_long_support_time = [] {
    replication::LeaseTable leases(Instant{});
    leases.RecordSupportReceived(0, kLongSupportTime, replication::LeaseLength::kLong);
    leases.RecordSupportReceived(0, kLongSupportTime + 100ms, replication::LeaseLength::kShort);
    return leases.GetLongSupportTime(0);
  };
  EXPECT_EQ(get_long_support_time(), kLongSupportTime);
  const instrumentation::ScopedPlantedBug bug("short_support_counts_as_long");
  EXPECT_GT(get_long_support_time(), kLongSupportTime);
}

}  // namespace
}  // namespace slotkv::control
