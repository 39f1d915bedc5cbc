#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "client/core.h"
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
std::string EncodeRoutesWithFollowers() {
  protocol::SlotMap map{.version = 5};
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

  void StartCore(FollowerReads mode) {
    core_.emplace(CoreOptions{.seeds = {"n0", "n1", "n2"}, .follower_reads = mode}, environment_);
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
          if (node != released_node_) reply[offsetof(protocol::FrameHeader, flags)] = 1;
          environment_.Deliver(GetAddress(node), reply);
        } else if (frame->header.type == FrameType::kGetRoutes) {
          EXPECT_EQ(frame->header.flags, node != released_node_ ? kFollowerReadsFlag : 0);
          environment_.Deliver(GetAddress(node), EncodeRoutesWithFollowers());
        } else {
          requests.push_back({node, *frame});
        }
      }
    }
    return requests;
  }

  std::vector<Request> SubmitGets(const std::vector<std::string>& keys) {
    items_.clear();
    for (const std::string& key : keys) {
      items_.push_back({strings_.emplace_back(key), strings_.emplace_back(8, '-')});
    }
    EXPECT_TRUE(core_->Submit({.gets = items_, .timeout = seconds(10)}, completions_));
    return TakeRequests();
  }

  void Answer(const Request& request, std::string_view payload, KeyStatus status = KeyStatus::kOk) {
    for (size_t index = 0; index < request.frame.items.size(); ++index) {
      environment_.Deliver(GetAddress(request.node),
                           EncodeResult(request.frame.header.tag, index, status, payload));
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

  // Repeats a get of "b" until it goes to a follower, and returns that request.
  Request SubmitGetToFollower() {
    for (int count = 0; count < 100; ++count) {
      Request request = SubmitGets({"b"}).at(0);
      if (request.node != 0) return request;
      Answer(request, "value");
    }
    throw std::runtime_error("100 gets went to the leader");
  }

  NodeId released_node_ = kNoNode;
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
  EXPECT_EQ(requests[0].frame.header.flags, kFollowerReadsFlag);
  Answer(requests[0], "value");
  EXPECT_EQ(completions_.count, 1);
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
  released_node_ = 2;
  StartCore(FollowerReads::kAllSlots);
  EXPECT_THAT(ReadRepeatedly("b", 100), ElementsAre(0, 1));
  EXPECT_THAT(ReadRepeatedly("a", 100), ElementsAre(0, 1, 2));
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
