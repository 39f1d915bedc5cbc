#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "client/core/core.h"
#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using protocol::FrameType;
using protocol::KeyStatus;
using protocol::kFollowerReadsFlag;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::SizeIs;

constexpr NodeId kNodeCount = 3;

std::string GetAddress(NodeId node) { return "n" + std::to_string(node); }

// Each node leads a third of the slots and follows the others. Node 0 leads the key "b".
std::string EncodeRoutesWithFollowers(MapVersion version) {
  protocol::SlotMap map{.version = version};
  for (NodeId node = 0; node < kNodeCount; ++node) {
    map.nodes[node] = {.incarnation = 1, .client_address = GetAddress(node)};
    protocol::SlotAssignment assignment{.active = {.epoch = 1}};
    for (NodeId offset = 0; offset < kNodeCount; ++offset) {
      assignment.active.voters.push_back({static_cast<NodeId>((node + offset) % kNodeCount), 1});
    }
    protocol::AppendRange(map.ranges, node * kSlotCount / kNodeCount,
                          (node + 1) * kSlotCount / kNodeCount - 1, assignment);
  }
  return EncodeFrame(FrameType::kRoutes, protocol::EncodeRoutingTable(map, true));
}

class FollowerReadClientTest : public testing::Test {
 protected:
  struct Request {
    NodeId node;
    RequestFrame frame;
  };

  void StartCore(FollowerReads mode, size_t min_auto_fanout = kNodeCount) {
    core_.emplace(CoreOptions{.seeds = {"n0", "n1", "n2"},
                              .follower_reads = mode,
                              .min_auto_fanout = min_auto_fanout},
                  environment_);
    AdvanceTime({});
    ASSERT_THAT(TakeRequests(), SizeIs(0));
    AdvanceTime({});
    ASSERT_TRUE(core_->HasRoutingTable());
  }

  void AdvanceTime(Duration duration) { environment_.AdvanceTime(*core_, duration); }

  // Answers handshakes and requests for routes. Returns the gets that the nodes have received.
  std::vector<Request> TakeRequests() {
    std::vector<Request> requests;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      while (std::optional<RequestFrame> frame = environment_.TakeFrame(GetAddress(node))) {
        if (frame->header.type == FrameType::kHello) {
          std::string reply = EncodeHelloReply(1);
          if (node != leader_only_node_) reply[offsetof(protocol::FrameHeader, flags)] = 1;
          environment_.Deliver(GetAddress(node), reply);
        } else if (frame->header.type == FrameType::kGetRoutes) {
          EXPECT_EQ(frame->header.flags, kFollowerReadsFlag);
          ++routes_request_count_;
          if (node == silent_node_) continue;
          environment_.Deliver(GetAddress(node), EncodeRoutesWithFollowers(map_version_));
        } else {
          requests.push_back({node, *frame});
        }
      }
    }
    return requests;
  }

  std::vector<Request> SubmitGets(const std::vector<std::string>& keys,
                                  Duration timeout = seconds(10)) {
    items_.clear();
    for (const std::string& key : keys) {
      items_.push_back({strings_.emplace_back(key), strings_.emplace_back(8, '-')});
    }
    EXPECT_TRUE(core_->Submit({.gets = items_, .timeout = timeout}, completions_));
    return TakeRequests();
  }

  void Answer(const Request& request, std::string_view payload, KeyStatus status = KeyStatus::kOk) {
    for (size_t index = 0; index < request.frame.items.size(); ++index) {
      std::string result = EncodeResult(request.frame.header.tag, index, status, payload);
      result[offsetof(protocol::FrameHeader, flags)] =
          ready_nodes_.contains(request.node) ? protocol::kFollowerReadyFlag : 0;
      environment_.Deliver(GetAddress(request.node), result);
    }
    AdvanceTime({});
  }

  // Returns the nodes that `count` gets of `key` go to.
  std::set<NodeId> ReadRepeatedly(const std::string& key, size_t count) {
    std::set<NodeId> nodes;
    for (; count > 0; --count) {
      const Request request = SubmitGets({key}).at(0);
      nodes.insert(request.node);
      Answer(request, "value");
    }
    return nodes;
  }

  // Reads `key_count` keys, of which the first three have different leaders. Returns the nodes.
  std::vector<NodeId> ReadBatch(size_t key_count) {
    std::vector<std::string> keys = {"a", "b", "c"};
    while (keys.size() < key_count) keys.push_back(std::to_string(keys.size()));
    keys.resize(key_count);
    std::vector<NodeId> nodes;
    for (const Request& request : SubmitGets(keys)) {
      nodes.push_back(request.node);
      Answer(request, "value");
    }
    return nodes;
  }

  // Repeats a get of "b" until it goes to a follower, and returns that request.
  Request SubmitGetToFollower() {
    for (int count = 0; count < 100; ++count) {
      Request request = SubmitGets({"b"}).at(0);
      if (request.node != 0) return request;
      Answer(request, "value");
    }
    throw std::runtime_error("100 gets went to the leader");
  }

  std::set<NodeId> ready_nodes_;
  NodeId leader_only_node_ = kNoNode;
  NodeId silent_node_ = kNoNode;  // It answers no probe.
  MapVersion map_version_ = 5;
  size_t routes_request_count_ = 0;
  std::deque<std::string> strings_;
  std::vector<GetItem> items_;
  CompletionCounter completions_;
  FakeEnvironment environment_;
  std::optional<Core> core_;
};

TEST_F(FollowerReadClientTest, OneNodeCoversABatchOfThreeLeaders) {
  StartCore(FollowerReads::kAllSlots);
  const std::vector<Request> requests = SubmitGets({"a", "b", "c", "d"});
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].frame.header.flags, kFollowerReadsFlag | protocol::kTimingFlag);
  Answer(requests[0], "value");
  EXPECT_EQ(completions_.count, 1);
}

TEST_F(FollowerReadClientTest, LeaderAnswersIfAFollowerRefusesThePassword) {
  StartCore(FollowerReads::kAllSlots);
  const std::string follower = GetAddress(SubmitGetToFollower().node);
  const int completion_count = completions_.count;
  environment_.Deliver(follower, EncodeError(0, protocol::ErrorCode::kUnauthenticated, "refused"));
  ASSERT_EQ(completions_.count, completion_count);
  AdvanceTime(milliseconds(1));
  const Request request = TakeRequests().at(0);
  EXPECT_EQ(request.node, 0);
  Answer(request, "value");
  EXPECT_EQ(items_[0].GetValue(), "value");
}

TEST_F(FollowerReadClientTest, AutoUsesAFollowerOnlyWhileItIsReady) {
  StartCore(FollowerReads::kAuto);
  ready_nodes_ = {1};
  EXPECT_THAT(ReadBatch(3), ElementsAre(0, 1, 2));
  for (int count = 0; count < 20; ++count) EXPECT_THAT(ReadBatch(3), ElementsAre(1));
  ready_nodes_ = {};
  ReadBatch(3);
  EXPECT_THAT(SubmitGets({"a", "b", "c"}), SizeIs(3));
  AdvanceTime(HedgePolicy::kMaxDelay);
  for (const Request& request : TakeRequests()) {
    EXPECT_NE(request.frame.header.flags & protocol::kLeaderlessFlag, 0) << "a get was hedged";
  }
}

TEST_F(FollowerReadClientTest, AutoSendsSmallAndLargeBatchesToLeaders) {
  StartCore(FollowerReads::kAuto);
  ready_nodes_ = {0, 1, 2};
  ReadBatch(3);
  EXPECT_THAT(ReadBatch(2), ElementsAre(0, 2));
  EXPECT_THAT(ReadBatch(60), SizeIs(1));
  EXPECT_THAT(ReadBatch(61), SizeIs(3));
}

TEST_F(FollowerReadClientTest, AutoUsesOnlyLeadersInASmallCluster) {
  StartCore(FollowerReads::kAuto, kNodeCount + 1);
  ready_nodes_ = {0, 1, 2};
  for (int count = 0; count < 2; ++count) EXPECT_THAT(ReadBatch(30), SizeIs(3));
}

TEST_F(FollowerReadClientTest, AutoHedgesToLeadersAndReadyFollowers) {
  StartCore(FollowerReads::kAuto);
  ready_nodes_ = {0, 1};
  ReadBatch(3);
  const NodeId late_node = SubmitGets({"a", "b", "c"}).at(0).node;
  AdvanceTime(HedgePolicy::kInitialDelay);
  const std::vector<Request> hedges = TakeRequests();
  ASSERT_THAT(hedges, SizeIs(2));
  EXPECT_EQ(hedges[0].node, 1 - late_node);
  EXPECT_THAT(hedges[0].frame.items, SizeIs(2));
  EXPECT_THAT(hedges[1].frame.items, SizeIs(1));
}

TEST_F(FollowerReadClientTest, OnlyAHotSlotIsSpreadAndOnlyWhileItIsHot) {
  StartCore(FollowerReads::kHotSlots);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0));
  std::string result = EncodeResult(SubmitGets({"b"}).at(0).frame.header.tag, 0, KeyStatus::kOk);
  result[sizeof(protocol::FrameHeader) + offsetof(protocol::ResultHeader, flags)] =
      protocol::kHotSlotFlag;
  environment_.Deliver("n0", result);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
  EXPECT_THAT(ReadRepeatedly("a", 200), ElementsAre(2));
  for (int count = 0; count < 2; ++count) {
    AdvanceTime(ReadRouter::kPeriod);
    ReadRepeatedly("a", 1);
  }
  EXPECT_THAT(ReadRepeatedly("b", 50), ElementsAre(0));
}

TEST_F(FollowerReadClientTest, LateResultOfAHedgedGetReachesNoCall) {
  StartCore(FollowerReads::kAllSlots);
  const Request first = SubmitGetToFollower();
  AdvanceTime(HedgePolicy::kInitialDelay);
  const Request hedge = TakeRequests().at(0);
  EXPECT_EQ(hedge.node, 0);
  Answer(hedge, "hedge");
  EXPECT_EQ(items_[0].GetValue(), "hedge");

  const int completion_count = completions_.count;
  const Request next = SubmitGets({"b"}).at(0);
  Answer(first, "late");
  EXPECT_EQ(completions_.count, completion_count);
  Answer(next, "next");
  EXPECT_EQ(items_[0].GetValue(), "next");
}

TEST_F(FollowerReadClientTest, FirstAttemptCanStillWinAfterAHedge) {
  StartCore(FollowerReads::kAllSlots);
  const Request first = SubmitGetToFollower();
  AdvanceTime(HedgePolicy::kInitialDelay);
  const Request hedge = TakeRequests().at(0);
  Answer(first, "first");
  Answer(hedge, "hedge");
  EXPECT_EQ(items_[0].GetValue(), "first");
}

TEST_F(FollowerReadClientTest, SlowNodeIsAvoidedUntilItReplies) {
  StartCore(FollowerReads::kAllSlots);
  const Request first = SubmitGetToFollower();
  AdvanceTime(HedgePolicy::kInitialDelay);
  Answer(TakeRequests().at(0), "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 3 - first.node));
  Answer(first, "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
}

TEST_F(FollowerReadClientTest, RefusedSlotGoesToItsLeaderForOnePeriod) {
  StartCore(FollowerReads::kAllSlots);
  Answer(SubmitGetToFollower(), AsBytes(protocol::MovedPayload{5, 0}), KeyStatus::kMoved);
  const Request retry = TakeRequests().at(0);
  EXPECT_EQ(retry.node, 0);
  Answer(retry, "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0));
  AdvanceTime(ReadRouter::kPeriod);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
}

TEST_F(FollowerReadClientTest, NodeWithoutTheFeatureGetsOnlyTheSlotsThatItLeads) {
  leader_only_node_ = 2;
  StartCore(FollowerReads::kAllSlots);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1));
  EXPECT_THAT(ReadRepeatedly("a", 100), ElementsAre(0, 1, 2));
}

class LeaderBypassTest : public FollowerReadClientTest {
 protected:
  void SetUp() override { StartCore(FollowerReads::kHotSlots); }

  // Returns the gets that are sent within `duration`.
  std::vector<Request> RunFor(Duration duration) {
    std::vector<Request> requests;
    for (; duration > Duration::zero(); duration -= milliseconds(1)) {
      AdvanceTime(milliseconds(1));
      std::ranges::move(TakeRequests(), std::back_inserter(requests));
    }
    return requests;
  }

  void Refuse(const Request& request) {
    Answer(request, AsBytes(protocol::MovedPayload{5, 0}), KeyStatus::kMoved);
  }

  static constexpr Duration kSuspicionTime = 3 * LeaderBypass::kCheckInterval;
};

TEST_F(LeaderBypassTest, SlowLeaderThatAnswersProbesIsNotBypassed) {
  SubmitGets({"b"});
  EXPECT_THAT(RunFor(milliseconds(100)), SizeIs(0));
}

TEST_F(LeaderBypassTest, LeaderWithABacklogIsProbedOncePerSeveralCalls) {
  routes_request_count_ = 0;
  for (uint64_t index = 0; index < 2 * LeaderBypass::kCallsPerProbe; ++index) {
    const Request request = SubmitGets({"b"}).at(0);
    ASSERT_THAT(RunFor(2 * LeaderBypass::kCheckInterval), SizeIs(0));
    Answer(request, "value");
  }
  EXPECT_EQ(routes_request_count_, 2);
}

TEST_F(LeaderBypassTest, LeaderThatAnsweredAProbeIsBypassedAfterTheProbeInterval) {
  const Request request = SubmitGets({"b"}).at(0);
  RunFor(kSuspicionTime);
  Answer(request, "value");
  RunFor(LeaderBypass::kProbeInterval);
  silent_node_ = 0;
  SubmitGets({"b"});
  EXPECT_THAT(RunFor(kSuspicionTime), SizeIs(1));
}

TEST_F(LeaderBypassTest, GetsAlsoGoToAFollowerUntilTheSilentLeaderReplies) {
  silent_node_ = 0;
  const Request first = SubmitGets({"b"}).at(0);
  const std::vector<Request> bypasses = RunFor(kSuspicionTime);
  ASSERT_THAT(bypasses, SizeIs(1));
  EXPECT_EQ(bypasses[0].node, 1);
  EXPECT_EQ(bypasses[0].frame.header.flags, protocol::kLeaderlessFlag | protocol::kTimingFlag);
  Answer(bypasses[0], "value");
  EXPECT_EQ(completions_.count, 1);
  EXPECT_THAT(SubmitGets({"b"}), SizeIs(2));
  core_->CancelBatch(completions_);
  Answer(first, "late");
  EXPECT_THAT(SubmitGets({"b"}), SizeIs(1));
}

TEST_F(LeaderBypassTest, GetsWithAShortTimeoutBypassASilentLeader) {
  silent_node_ = 0;
  for (Duration elapsed{}; elapsed < kSuspicionTime; elapsed += milliseconds(1)) {
    SubmitGets({"b"}, milliseconds(1));
    RunFor(milliseconds(1));
  }
  EXPECT_THAT(SubmitGets({"b"}, milliseconds(1)), SizeIs(2));
}

TEST_F(LeaderBypassTest, RefusedGetTriesTheOtherFollowerAndNotTheLeaderAgain) {
  silent_node_ = 0;
  const Request first = SubmitGets({"b"}).at(0);
  Refuse(RunFor(kSuspicionTime).at(0));
  const std::vector<Request> retries = RunFor(LeaderBypass::kRetryPeriod);
  ASSERT_THAT(retries, SizeIs(1));
  EXPECT_EQ(retries[0].node, 2);
  Refuse(retries[0]);
  EXPECT_THAT(RunFor(LeaderBypass::kRetryPeriod), SizeIs(0));
  Answer(first, "value");
  EXPECT_EQ(completions_.count, 1);
}

TEST_F(LeaderBypassTest, NewRoutingTablesSendNoGetToTheLeaderTwice) {
  silent_node_ = 0;
  SubmitGets({"b"});
  RunFor(Core::kStallTime);
  ++map_version_;
  const std::vector<Request> requests = RunFor(seconds(1));
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].node, 1);
}

TEST_F(LeaderBypassTest, GetFollowsARedirectToTheSuccessorWithoutANewRoutingTable) {
  silent_node_ = 0;
  SubmitGets({"b"});
  Answer(RunFor(kSuspicionTime).at(0), AsBytes(protocol::MovedPayload{6, 2}), KeyStatus::kMoved);
  const std::vector<Request> retries = TakeRequests();
  ASSERT_THAT(retries, SizeIs(1));
  EXPECT_EQ(retries[0].node, 2);
}

TEST_F(FollowerReadClientTest, GetReachesTheLeaderWhenNoHedgeIsAllowed) {
  StartCore(FollowerReads::kAllSlots);
  for (int count = 0; count < 200; ++count) {  // Hedges in vain use up the credit.
    const Request first = SubmitGets({"b"}).at(0);
    AdvanceTime(HedgePolicy::kMaxDelay);
    for (const Request& hedge : TakeRequests()) Answer(hedge, "value");
    Answer(first, "value");
  }
  for (int count = 0; count < 10; ++count) {
    const Request first = SubmitGetToFollower();
    AdvanceTime(ReadRouter::kLeaderFallbackDelay);
    const std::vector<Request> requests = TakeRequests();
    ASSERT_EQ(requests.at(0).node, 0);
    for (const Request& request : requests) Answer(request, "value");
    Answer(first, "value");
  }
}

TEST(NodeCoverTest, TakesRequiredNodesAndThenThoseWithTheMostItems) {
  const std::vector<NodeCover::Candidates> items = {
      {0, 1, 2}, {3, 1, kNoNode}, {4, 5, 1}, {6, 2, 7}, {kNoNode, kNoNode, 7}};
  NodeCover cover;
  std::vector<uint8_t> choices;
  for (uint64_t random = 0; random < 8; ++random) {
    cover.ChooseNodes(items, 8, random, choices);
    EXPECT_THAT(choices, ElementsAre(1, 1, 2, 2, 2));
  }
}

TEST(NodeCoverTest, PrefersDominantNodesToTheNodeWithTheMostItems) {
  // Node 0 has the most items, but nodes 1 to 3 are needed for the others, and cover its items too.
  const std::vector<NodeCover::Candidates> items = {{0, 1, 4}, {0, 2, 5},  {0, 3, 6},
                                                    {1, 7, 8}, {2, 9, 10}, {3, 11, 12}};
  NodeCover cover;
  std::vector<uint8_t> choices;
  for (uint64_t random = 0; random < 13; ++random) {
    cover.ChooseNodes(items, 13, random, choices);
    EXPECT_THAT(choices, ElementsAre(1, 1, 1, 0, 0, 0));
  }
}

TEST(HedgePolicyTest, DelaySettlesNearThe97thPercentile) {
  HedgePolicy policy;
  RandomSource random(1);
  int late_count = 0;
  for (int count = 0; count < 10000; ++count) {
    const Duration delay = policy.RecordBatch(100);
    if (random.DrawJitter(milliseconds(4)) <= delay) continue;
    policy.RecordLateBatch(100, delay);
    ++late_count;
  }
  EXPECT_NEAR(late_count, 330, 50);
  EXPECT_LT(policy.RecordBatch(1), HedgePolicy::kInitialDelay);
}

TEST(HedgePolicyTest, EachOfSeveralLateBatchesRaisesTheDelayUpToTwiceItsValue) {
  HedgePolicy policy;
  const Duration delay = policy.RecordBatch(100);
  for (int count = 0; count < 1000; ++count) policy.RecordLateBatch(100, delay);
  EXPECT_EQ(policy.RecordBatch(100), 2 * delay - 2 * delay / 256);
}

}  // namespace
}  // namespace slotkv::client
