#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "client/core/core.h"
#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using protocol::FrameType;
using protocol::HedgePolicy;
using protocol::KeyStatus;
using protocol::kFollowerReadsFlag;
using std::chrono::microseconds;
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
  EXPECT_EQ(requests[0].frame.header.flags,
            kFollowerReadsFlag | protocol::kTimingFlag | protocol::kHedgingFlag);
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
  AdvanceTime(milliseconds(15));
  EXPECT_THAT(TakeRequests(), SizeIs(0));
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
  AdvanceTime(HedgePolicy::kMinDelay);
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
  AdvanceTime(HedgePolicy::kMinDelay);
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
  AdvanceTime(HedgePolicy::kMinDelay);
  const Request hedge = TakeRequests().at(0);
  Answer(first, "first");
  Answer(hedge, "hedge");
  EXPECT_EQ(items_[0].GetValue(), "first");
}

TEST_F(FollowerReadClientTest, SlowNodeIsAvoidedUntilItReplies) {
  StartCore(FollowerReads::kAllSlots);
  const Request first = SubmitGetToFollower();
  AdvanceTime(HedgePolicy::kMinDelay);
  Answer(TakeRequests().at(0), "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 3 - first.node));
  Answer(first, "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
}

TEST_F(FollowerReadClientTest, RefusedGetGoesToItsLeaderAndTheFollowerIsAvoidedBriefly) {
  StartCore(FollowerReads::kAllSlots);
  const Request refused = SubmitGetToFollower();
  Answer(refused, AsBytes(protocol::MovedPayload{5, 0}), KeyStatus::kMoved);
  const Request retry = TakeRequests().at(0);
  EXPECT_EQ(retry.node, 0);
  Answer(retry, "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 3 - refused.node));
  AdvanceTime(NodeRanking::kRefusalDuration);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
}

TEST_F(FollowerReadClientTest, InvalidatedKeyGoesToItsLeaderAndTheFollowerKeepsItsRank) {
  StartCore(FollowerReads::kAllSlots);
  Answer(SubmitGetToFollower(), "", KeyStatus::kUnavailable);
  const Request retry = TakeRequests().at(0);
  EXPECT_EQ(retry.node, 0);
  Answer(retry, "value");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1, 2));
}

TEST_F(FollowerReadClientTest, NodeWithoutTheFeatureGetsOnlyTheSlotsThatItLeads) {
  leader_only_node_ = 2;
  StartCore(FollowerReads::kAllSlots);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1));
  EXPECT_THAT(ReadRepeatedly("a", 100), ElementsAre(0, 1, 2));
}

// The default routing in a cluster of three nodes, whose first attempts go to the leaders.
class HedgeTest : public FollowerReadClientTest {
 protected:
  struct Traffic {
    std::array<int, kNodeCount> message_counts{};
    int key_count = 0;
    Duration max_latency{};
  };

  void SetUp() override { StartCore(FollowerReads::kAuto, ReadRouter::kMinAutoFanout); }

  // Returns the gets that are sent within `duration`.
  std::vector<Request> RunFor(Duration duration) {
    std::vector<Request> requests;
    for (; duration > Duration::zero(); duration -= kStep) {
      AdvanceTime(kStep);
      std::ranges::move(TakeRequests(), std::back_inserter(requests));
    }
    return requests;
  }

  // Returns the next get, which must be sent alone and within `timeout`.
  Request AwaitRequest(Duration timeout) {
    std::vector<Request> requests;
    for (; requests.empty() && timeout > Duration::zero(); timeout -= kStep)
      requests = RunFor(kStep);
    EXPECT_THAT(requests, SizeIs(1));
    return requests.at(0);
  }

  // Leaves a get unanswered at node 0 until that node is Rank::kSilent, and returns the get.
  Request SilenceLeader() {
    silent_node_ = 0;
    Request request = SubmitGets({"b"}).at(0);
    Answer(AwaitRequest(kMaxHedgeDelay), "value");
    RunFor(NodeRanking::kMinSilenceDuration);
    return request;
  }

  void Refuse(const Request& request) {
    Answer(request, AsBytes(protocol::MovedPayload{5, 0}), KeyStatus::kMoved);
  }

  // Reads a key of each leader `batch_count` times, with 1 ms between the calls. Each node replies
  // after its element of `delays`.
  Traffic RunBatches(int batch_count, const std::array<Duration, kNodeCount>& delays) {
    Traffic traffic;
    const auto receive_requests = [&](const std::vector<Request>& requests) {
      for (const Request& request : requests) {
        ++traffic.message_counts[request.node];
        traffic.key_count += static_cast<int>(request.frame.items.size());
        replies_.emplace(environment_.GetTime() + delays[request.node], request);
      }
      while (!replies_.empty() && replies_.begin()->first <= environment_.GetTime()) {
        Answer(replies_.extract(replies_.begin()).mapped(), "value");
      }
    };
    for (; batch_count > 0; --batch_count) {
      const Instant start_time = environment_.GetTime();
      completions_.count = 0;
      receive_requests(SubmitGets({"a", "b", "c"}));
      while (completions_.count == 0) receive_requests(RunFor(kStep));
      traffic.max_latency = std::max(traffic.max_latency, environment_.GetTime() - start_time);
      for (int count = 0; count < milliseconds(1) / kStep; ++count) receive_requests(RunFor(kStep));
    }
    return traffic;
  }

  static bool IsLeaderless(const Request& request) {
    return (request.frame.header.flags & protocol::kLeaderlessFlag) != 0;
  }

  static constexpr Duration kStep = microseconds(50);
  static constexpr Duration kMaxHedgeDelay = milliseconds(3);  // To a follower that is not ready.
  std::multimap<Instant, Request> replies_;                    // By the time at which each is due.
};

TEST_F(HedgeTest, LateGetGoesToAReadyFollowerOneDelayAfterTheLastSend) {
  ready_nodes_ = {2};
  ReadBatch(3);
  completions_.send_time = Instant::max();
  SubmitGets({"b"});
  EXPECT_THAT(RunFor(milliseconds(1)), SizeIs(0));
  completions_.send_time = environment_.GetTime();
  EXPECT_THAT(RunFor(HedgePolicy::kMinDelay - kStep), SizeIs(0));
  const Request hedge = AwaitRequest(kStep);
  EXPECT_EQ(hedge.node, 2);
  EXPECT_FALSE(IsLeaderless(hedge));
}

TEST_F(HedgeTest, FollowerThatIsNotReadyReplacesOnlyAStalledLeader) {
  SubmitGets({"b"});
  EXPECT_THAT(RunFor(NodeRanking::kMinStallDuration - kStep), SizeIs(0));
  EXPECT_NE(AwaitRequest(milliseconds(1)).node, 0);
}

TEST_F(HedgeTest, SlowLeaderThatSendsOtherRepliesIsNotReportedAsSilent) {
  SubmitGets({"b"});
  for (int count = 0; count < 100; ++count) {
    WriteItem write{.key = "b"};
    ASSERT_TRUE(core_->Submit({.writes = {&write, 1}, .timeout = seconds(1)}, completions_));
    for (const Request& request : RunFor(milliseconds(1))) {
      EXPECT_FALSE(IsLeaderless(request));
      if (request.frame.header.type == FrameType::kWrite) Answer(request, "");
    }
  }
}

TEST_F(HedgeTest, SlowNodeLosesItsReadsAndRegainsThemGradually) {
  const std::array<Duration, kNodeCount> delays{milliseconds(20)};
  EXPECT_LE(RunBatches(200, delays).max_latency, kMaxHedgeDelay);
  const Traffic traffic = RunBatches(2000, delays);
  EXPECT_LE(traffic.message_counts[0], 10);
  EXPECT_LE(traffic.max_latency, kMaxHedgeDelay);
  RunBatches(3000, {});
  EXPECT_EQ(RunBatches(100, {}).message_counts[0], 100);

  EXPECT_LE(RunBatches(200, {microseconds(500)}).message_counts[0], 25);
  EXPECT_THAT(RunBatches(1000, {}).message_counts[0],
              testing::AllOf(testing::Gt(200), testing::Lt(800)));
}

TEST_F(HedgeTest, SlightlyLateNodeKeepsItsReads) {
  EXPECT_THAT(RunBatches(1000, {microseconds(350)}).message_counts, testing::Each(1000));
}

TEST_F(HedgeTest, OneStallCostsANodeNoLaterRead) {
  RunBatches(1, {milliseconds(100)});
  RunBatches(100, {});
  EXPECT_EQ(RunBatches(100, {}).message_counts[0], 100);
}

TEST_F(HedgeTest, OverloadOfAllNodesAddsNoMessage) {
  ready_nodes_ = {0, 1, 2};
  RunBatches(10, {});
  routes_request_count_ = 0;
  const Traffic traffic = RunBatches(100, {milliseconds(10), milliseconds(10), milliseconds(10)});
  EXPECT_THAT(traffic.message_counts, testing::Each(100));
  EXPECT_EQ(RunBatches(100, {milliseconds(5), milliseconds(10), milliseconds(20)}).key_count, 300);
  EXPECT_EQ(routes_request_count_, 0);
}

TEST_F(HedgeTest, HedgesAddAtMostATenthOfTheLoad) {
  ready_nodes_ = {0, 1, 2};
  int key_count = 0;
  for (int index = 0; index < 2000; ++index) {
    std::array<Duration, kNodeCount> delays{};
    delays[index % kNodeCount] = microseconds(500);
    const Traffic traffic = RunBatches(1, delays);
    if (index >= 1000) key_count += traffic.key_count;
  }
  EXPECT_NEAR(key_count, 3300, 10);
}

TEST_F(HedgeTest, GetsGoToAFollowerUntilTheSilentLeaderReplies) {
  const Request first = SilenceLeader();
  const std::vector<Request> requests = SubmitGets({"b"});
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_NE(requests[0].node, 0);
  EXPECT_TRUE(IsLeaderless(requests[0]));
  Answer(requests[0], "value");
  EXPECT_EQ(completions_.count, 2);
  Answer(first, "late");
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0));
}

TEST_F(HedgeTest, ClosedConnectionIsBypassedAtOnceAndOpenedAgain) {
  environment_.Close("n0");
  const Request request = SubmitGets({"b"}).at(0);
  EXPECT_TRUE(IsLeaderless(request));
  Answer(request, "value");
  EXPECT_THAT(ReadRepeatedly("b", 10), ElementsAre(0));
}

TEST_F(HedgeTest, GetsWithAShortTimeoutBypassASilentLeader) {
  silent_node_ = 0;
  for (Duration elapsed{}; elapsed < kMaxHedgeDelay; elapsed += microseconds(100)) {
    SubmitGets({"b"}, microseconds(100));
    RunFor(microseconds(100));
  }
  EXPECT_NE(SubmitGets({"b"}, microseconds(100)).at(0).node, 0);
}

TEST_F(HedgeTest, RefusedGetTriesTheOtherFollowerAndTheLeaderOnlyOnce) {
  SilenceLeader();
  const Request refused = SubmitGets({"b"}).at(0);
  Refuse(refused);
  const Request leader_request = AwaitRequest(kStep);
  EXPECT_EQ(leader_request.node, 0);
  const Request retry = AwaitRequest(milliseconds(2));
  EXPECT_EQ(retry.node, 3 - refused.node);
  Refuse(retry);
  int retry_count = 0;
  for (int count = 0; count < 1000; ++count) {
    for (const Request& request : RunFor(milliseconds(1))) {
      EXPECT_NE(request.node, 0);
      Refuse(request);
      ++retry_count;
    }
  }
  EXPECT_LT(retry_count, 30);
  Answer(leader_request, "value");
  EXPECT_EQ(items_[0].GetValue(), "value");
}

TEST_F(HedgeTest, RefusedGetTriesTheOtherFollowerAndNotTheLeaderAgain) {
  silent_node_ = 0;
  const Request first = SubmitGets({"b"}).at(0);
  for (const NodeId expected_node : {1, 2}) {
    const Request request = AwaitRequest(kMaxHedgeDelay);
    EXPECT_EQ(request.node, expected_node);
    Refuse(request);
  }
  int retry_count = 0;
  for (int count = 0; count < 200; ++count) {
    for (const Request& request : RunFor(milliseconds(1))) {
      EXPECT_NE(request.node, 0);
      Refuse(request);
      ++retry_count;
    }
  }
  EXPECT_EQ(retry_count, 19);  // Each interval is a quarter of the age, and at least 1 ms.
  Answer(first, "value");
  EXPECT_EQ(completions_.count, 1);
}

TEST_F(HedgeTest, FirstRefusalDelaysAGetBrieflyEvenLateInAnOutage) {
  SilenceLeader();
  RunFor(milliseconds(400));
  const Request refused = SubmitGets({"b"}).at(0);
  Refuse(refused);
  EXPECT_EQ(AwaitRequest(kStep).node, 0);
  EXPECT_EQ(AwaitRequest(ReadRouter::kMinRetryDelay).node, 3 - refused.node);
}

TEST_F(HedgeTest, NewRoutingTableKeepsTheAttemptsAtReplicas) {
  silent_node_ = 0;
  SubmitGets({"b"});
  const Request hedge = RunFor(Core::kStallTime).at(0);
  ++map_version_;
  EXPECT_THAT(RunFor(seconds(1)), SizeIs(0));
  Answer(hedge, "value");
  EXPECT_EQ(items_[0].GetValue(), "value");
}

TEST_F(HedgeTest, GetFollowsARedirectToTheSuccessorWithoutANewRoutingTable) {
  SilenceLeader();
  const Request request = SubmitGets({"b"}).at(0);
  const NodeId successor = 3 - request.node;
  Answer(request, AsBytes(protocol::MovedPayload{6, successor}), KeyStatus::kMoved);
  const std::vector<Request> retries = TakeRequests();
  ASSERT_THAT(retries, SizeIs(1));
  EXPECT_EQ(retries[0].node, successor);
}

TEST_F(FollowerReadClientTest, GetReachesTheLeaderWhenNoHedgeIsAllowed) {
  StartCore(FollowerReads::kAllSlots);
  for (int count = 0; count < 400; ++count) {  // These hedges use up the credit.
    const Request first = SubmitGets({"b"}).at(0);
    AdvanceTime(milliseconds(3));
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

TEST(HedgePolicyTest, BatchesThatAreLateTogetherAtMostDoubleTheDelay) {
  HedgePolicy policy;
  const Duration delay = policy.GetDelay(1);
  for (int count = 0; count < 1000; ++count) policy.RecordWait(1, seconds(1), delay);
  EXPECT_EQ(policy.GetDelay(1), 2 * delay);
}

TEST(HedgePolicyTest, DelayFollowsTheMedianWaitAndNotASlowMinority) {
  HedgePolicy policy;
  for (int count = 0; count < 3000; ++count) {
    policy.RecordWait(100, count % 3 == 0 ? seconds(1) : milliseconds(1), policy.GetDelay(100));
  }
  EXPECT_NEAR(policy.GetDelay(100) / microseconds(HedgePolicy::kDelayPerMedianWait), 1000, 100);
  EXPECT_EQ(policy.GetDelay(1), HedgePolicy::kMinDelay);
  for (int count = 0; count < 120; ++count) policy.RecordWait(100, {}, policy.GetDelay(100));
  EXPECT_EQ(policy.GetDelay(100), HedgePolicy::kMinDelay);
}

}  // namespace
}  // namespace slotkv::client
