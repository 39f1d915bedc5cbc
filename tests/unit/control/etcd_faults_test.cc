// Agents with an etcd that is slow, full or not redundant.
#include <gmock/gmock.h>

#include "control/metadata/etcd_timeout.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using testing::HasSubstr;
using namespace std::chrono_literals;

// The parameter is the round-trip time of etcd in milliseconds.
class SlowEtcdTest : public testing::TestWithParam<int> {};

TEST_P(SlowEtcdTest, FailoverAndStartTakeAFewRoundTrips) {
  const Duration round_trip = GetParam() * 1ms;
  for (const NodeId controller_offset : {0, 1}) {
    AgentCluster cluster(5);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    cluster.etcd.GetConditions().latency = {round_trip / 2, round_trip / 2};
    const NodeId node = (cluster.ReadMap().controller.node + controller_offset) % 5;
    const Instant kill_time = cluster.world.GetTime();
    cluster.KillNode(node);
    EXPECT_TRUE(cluster.WaitForFailover(node, 1s + 8 * round_trip));
    fmt::print("failover: {} ms\n", (cluster.world.GetTime() - kill_time) / 1ms);
    cluster.StartNode(node);
    ASSERT_TRUE(cluster.WaitUntilSettled(2s + 16 * round_trip));

    cluster.world.RunFor(5 * round_trip);
    const MapVersion version = cluster.ReadMap().version;
    cluster.world.RunFor(20s);
    EXPECT_EQ(cluster.ReadMap().version, version);
    EXPECT_EQ(cluster.GetProcess(node).agent->GetStatus()["metadata"], "available");
  }
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowEtcdTest, testing::Values(270, 1000, 5000));

TEST(EtcdTimeoutTest, FollowsTheRepliesToTheLatestRequests) {
  EtcdTimeout timeout;
  const Instant time;
  timeout.RecordReply(time, time + 1s);
  EXPECT_EQ(timeout.GetTimeout(), 2s);
  for (int count = 0; count < 4; ++count) timeout.RecordReply(time + 2s, time + 2s + 1ms);
  EXPECT_EQ(timeout.GetTimeout(), kMinEtcdTimeout);
  timeout.RecordReply(time + 1s, time + 9s);
  EXPECT_EQ(timeout.GetTimeout(), kMinEtcdTimeout);
  timeout.RecordReply(time + 3s, time + 1h);
  EXPECT_EQ(timeout.GetTimeout(), kMaxEtcdTimeout);
}

TEST(FullEtcdTest, EveryNodeReportsItAndTheControllerBacksOff) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.etcd.GetConditions().is_full = true;
  cluster.world.RunFor(2s);
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_EQ(cluster.ExecuteAdmin(node, {{"command", "status"}})->at("metadata"), "full");
  }
  const uint64_t start_count = cluster.etcd.GetTransactionCount();
  cluster.StartNode((cluster.ReadMap().controller.node + 1) % 3);
  for (int step = 0; step < 200; ++step) {
    cluster.world.RunFor(50ms);
    ASSERT_EQ(cluster.GetProcess(step % 3).agent->GetStatus()["metadata"], "full");
  }
  EXPECT_LT(cluster.etcd.GetTransactionCount() - start_count, 250);
  cluster.etcd.GetConditions().is_full = false;
  EXPECT_TRUE(cluster.WaitUntilSettled(4s));
}

TEST(EtcdTopologyTest, NamesTheHostThatHoldsTheQuorum) {
  struct TestCase {
    std::string_view name;
    std::vector<std::string> hosts;
    std::string endpoint;
    std::string expected_text;  // Empty if there is no risk.
  };
  const TestCase test_cases[] = {
      {"three hosts", {"a", "b", "[fd00::1]"}, "a:1", ""},
      {"five members on three hosts", {"a", "a", "b", "b", "c"}, "a:1", ""},
      {"all on loopback", {"127.0.0.1", "[::1]"}, "https://localhost:1/", ""},
      {"one member", {"a"}, "127.0.0.1:1", "host a, which runs 1 of its 1"},
      {"two members", {"a", "b"}, "a:1", "1 of its 2"},
      {"names that differ in case", {"a", "b", "B"}, "a:1", "host b, which runs 2 of its 3"},
      {"four members on three hosts", {"a", "b", "c", "c"}, "a:1", "host c"},
      {"remote loopback members", {"127.0.0.1", "127.0.0.2", "localhost"}, "a:1", "3 of its 3"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EtcdTopology topology{.other_addresses = {test_case.endpoint}};
    for (const std::string& host : test_case.hosts) {
      topology.voters.push_back({{"http://" + host + ":2380"}, {"http://" + host + ":2379"}});
    }
    const std::string risk = DescribeQuorumRisk(topology);
    EXPECT_EQ(risk.empty(), test_case.expected_text.empty());
    EXPECT_THAT(risk, HasSubstr(test_case.expected_text));
  }
}

TEST(EtcdTopologyTest, MemberThatNeverStartedAddsNoRedundancy) {
  EXPECT_NE(DescribeQuorumRisk({.voters = {{{"a:2"}, {"a:1"}}, {{"b:2"}, {"b:1"}}, {{"c:2"}, {}}}}),
            "");
}

TEST(EtcdTopologyTest, EndpointsThatNameOneMemberAreARisk) {
  const std::vector<EtcdTopology::Voter> voters = {
      {{"a:2"}, {"http://a:1"}}, {{"d:2"}, {"http://d:1"}}, {{"e:2"}, {"http://e:1"}}};
  EXPECT_THAT(DescribeEndpointRisk(voters, {"a:1", "b:1", "c:1"}),
              HasSubstr("only the host a of etcd's hosts a, d, e"));
  EXPECT_EQ(DescribeEndpointRisk(voters, {"a:1", "d:1", "c:1"}), "");
  EXPECT_EQ(DescribeEndpointRisk(voters, {"proxy:1"}), "");
  EXPECT_EQ(DescribeEndpointRisk({{{"a:2"}, {"a:1"}}}, {"a:1"}), "");
}

TEST(EtcdTopologyTest, StatusFollowsTheMemberList) {
  AgentCluster cluster(3);
  cluster.etcd.SetMemberHosts({"a", "a", "b"});
  cluster.world.RunFor(5s);
  const Agent& agent = *cluster.GetProcess(0).agent;
  EXPECT_THAT(agent.GetStatus()["metadata_risk"].get<std::string>(), HasSubstr("host a"));
  cluster.etcd.SetMemberHosts({"a", "b", "c"});
  cluster.world.RunFor(35s);
  EXPECT_EQ(agent.GetStatus()["metadata_risk"], "");
}

}  // namespace
}  // namespace slotkv::control
