// A controller that hears none of its peers changes nothing, so it must lose its role.
#include <gmock/gmock.h>

#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

// One of the new nodes watches the controller without being a peer of it, and relays reports to it.
TEST(DisconnectedControllerTest, IsReplacedAlthoughAnotherNodeHearsIt) {
  constexpr NodeId kDataNodeCount = 3;
  constexpr NodeId kNodeCount = 6;
  for (NodeId connected_node = kDataNodeCount; connected_node < kNodeCount; ++connected_node) {
    AgentCluster cluster(kDataNodeCount);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    for (NodeId node = kDataNodeCount; node < kNodeCount; ++node) cluster.StartNode(node);
    cluster.world.RunFor(2s);
    const NodeId controller = cluster.ReadMap().controller.node;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (node == controller || node == connected_node) continue;
      cluster.world.GetNetwork().Partition(cluster.GetMachine(node),
                                           cluster.GetMachine(controller));
    }
    EXPECT_TRUE(cluster.WaitForFailover(controller, 2s)) << "connected node " << connected_node;
    const MapVersion version = cluster.ReadMap().version;
    cluster.world.RunFor(10s);
    EXPECT_EQ(cluster.ReadMap().version, version);
  }
}

}  // namespace
}  // namespace slotkv::control
