#include "client/core/clock_verifier.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "client/core/core.h"
#include "protocol/slot_hash.h"
#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::HedgePolicy;
using testing::IsEmpty;
using testing::SizeIs;

std::string GetAddress(NodeId node) { return "n" + std::to_string(node); }

class ClockVerifierTest : public testing::Test {
 protected:
  struct Request {
    bool IsProbe() const { return frame.items.empty(); }
    bool HasClaim() const { return frame.clock_claim.max_anchor_age_ns > 0; }
    Duration GetLostTime() const { return Duration(frame.clock_claim.max_lost_time_ns); }

    NodeId node;
    RequestFrame frame;
  };
  using Requests = std::vector<Request>;

  // Node `slot` % `node_count` leads `slot`. Its followers are at up to `stride_count` distances.
  void StartCore(NodeId node_count, FollowerReads mode = FollowerReads::kAuto,
                 int stride_count = 1) {
    protocol::SlotMap map{.version = 1};
    CoreOptions options{.follower_reads = mode};
    for (NodeId node = 0; node < node_count; ++node) {
      map.nodes[node] = {
          .incarnation = 1, .client_address = GetAddress(node), .rack = get_rack_(node)};
      options.seeds.push_back(GetAddress(node));
    }
    for (SlotId slot = 0; slot < kSlotCount; ++slot) {
      protocol::SlotAssignment assignment{.active = {.epoch = 1}};
      const int stride = 1 + slot / node_count % stride_count * 7;
      for (int index = 0; index < 3; ++index) {
        assignment.active.voters.push_back(
            {static_cast<NodeId>((slot + index * stride) % node_count), 1});
      }
      if (assignment.active.GetLeader().node == 0) assignment.pending = first_node_pending_;
      protocol::AppendRange(map.ranges, slot, slot, assignment);
    }
    routes_ = EncodeFrame(FrameType::kRoutes, protocol::EncodeRoutingTable(map, true));
    clock_leads_.assign(node_count, 100h);
    core_.emplace(options, environment_);
    ASSERT_THAT(AdvanceTime({}), IsEmpty());
    ASSERT_THAT(AdvanceTime(1ms), IsEmpty());
  }

  uint64_t GetNodeTimeNs(NodeId node) const {
    return (environment_.GetTime() + clock_leads_[node]).time_since_epoch().count();
  }

  // The clocks of the client and of the first `node_count` nodes stop for `duration`.
  void PauseWithNodes(size_t node_count, Duration duration) {
    for (Duration& lead : std::span(clock_leads_).subspan(node_count)) lead += duration;
  }

  // Answers handshakes and requests for routes. Returns the new gets, with the probes last.
  Requests AdvanceTime(Duration duration) {
    environment_.AdvanceTime(*core_, duration);
    Requests requests;
    for (NodeId node = 0; node < static_cast<NodeId>(clock_leads_.size()); ++node) {
      if (node == 0 && is_first_node_silent_) continue;
      const std::string address = GetAddress(node);
      while (std::optional<RequestFrame> frame = environment_.TakeFrame(address)) {
        if (frame->header.type == FrameType::kHello) {
          environment_.Deliver(address,
                               EncodeHelloReplyWithClock(GetNodeTimeNs(node), hello_flags_));
        } else if (frame->header.type == FrameType::kGetRoutes) {
          environment_.Deliver(address, routes_.empty() ? EncodeFrame(FrameType::kRoutes, "")
                                                        : std::exchange(routes_, {}));
        } else {
          requests.push_back({node, *frame});
        }
      }
    }
    std::ranges::stable_sort(requests, {}, &Request::IsProbe);
    return requests;
  }

  // Reads one key of each of `leaders`, in which kNoNode stands for any.
  Requests SubmitGets(const std::vector<NodeId>& leaders, Duration timeout = 10s) {
    items_.clear();
    strings_.clear();
    completions_.count = 0;
    for (const NodeId leader : leaders) {
      std::string& key = strings_.emplace_back();
      do {
        key = std::to_string(random_());
      } while (leader != kNoNode && protocol::ComputeSlot(key) % clock_leads_.size() != leader);
      items_.push_back({key, strings_.emplace_back(3, '-')});
    }
    EXPECT_TRUE(core_->Submit({.gets = items_, .timeout = timeout}, completions_));
    return AdvanceTime({});
  }

  void AnswerRequest(const Request& request, std::optional<std::string_view> value = "old") {
    std::string body(AsBytes(GetNodeTimeNs(request.node)));
    for (size_t index = 0; index < request.frame.items.size(); ++index) {
      AppendFixed(body, protocol::ResultHeader{
                            static_cast<uint16_t>(index),
                            value ? protocol::KeyStatus::kOk : protocol::KeyStatus::kNotFound, 0,
                            static_cast<uint32_t>(value.value_or("").size())});
      body += value.value_or("");
    }
    environment_.Deliver(GetAddress(request.node),
                         SetFlags(EncodeFrame(FrameType::kResults, body, request.frame.header.tag,
                                              request.frame.items.size()),
                                  result_flags_));
  }

  void AnswerRequests(std::span<const Request> requests,
                      std::optional<std::string_view> value = "old") {
    for (const Request& request : requests) AnswerRequest(request, value);
  }

  bool IsCallDone() const { return completions_.count == 1; }

  FakeEnvironment environment_;
  std::optional<Core> core_;
  uint8_t hello_flags_ = protocol::kClockFlag | protocol::kFollowerReadsFlag;
  uint8_t result_flags_ = protocol::kClockFlag | protocol::kFollowerReadyFlag;
  bool is_first_node_silent_ = false;
  std::string (*get_rack_)(NodeId) = GetAddress;
  std::optional<protocol::Configuration> first_node_pending_;  // Of the slots that node 0 leads.
  std::string routes_;
  std::vector<Duration> clock_leads_;  // By node: its clock minus the client's.
  std::mt19937_64 random_;
  std::deque<std::string> strings_;
  std::vector<GetItem> items_;
  CompletionCounter completions_;
};

TEST_F(ClockVerifierTest, SingleGetAwaitsOneProbeThatIsSentWithIt) {
  StartCore(3, FollowerReads::kOff);
  const Requests requests = SubmitGets({0});
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_TRUE(requests[0].HasClaim());
  EXPECT_TRUE(requests[1].IsProbe());
  AnswerRequest(requests[0]);
  EXPECT_FALSE(IsCallDone());
  AnswerRequest(requests[1]);
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "old");
}

TEST_F(ClockVerifierTest, StalledGetRepeatsItsUnverifiedResultsWithoutAClaim) {
  StartCore(3, FollowerReads::kOff);
  const Requests requests = SubmitGets({0, 1}, 1s);
  ASSERT_EQ(requests.at(0).node, 0);
  ASSERT_TRUE(requests[0].HasClaim());
  AnswerRequest(requests[0]);
  const Requests repetitions = AdvanceTime(Core::kStallTime);
  ASSERT_EQ(repetitions.at(0).node, 0);
  EXPECT_FALSE(repetitions[0].HasClaim());
  AnswerRequest(repetitions[0], "new");
  AdvanceTime(1s);
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "new");
  EXPECT_EQ(items_[1].status, Status::kTimeout);
}

TEST_F(ClockVerifierTest, ShortTimeoutKeepsTheResultOfALeaderWhoseWitnessIsSilent) {
  StartCore(3, FollowerReads::kOff);
  AnswerRequest(SubmitGets({0, 1}, 100ms).at(0));
  const Requests repetitions = AdvanceTime(50ms);
  ASSERT_THAT(repetitions, testing::Not(IsEmpty()));
  AnswerRequest(repetitions[0], "new");
  AdvanceTime(50ms);
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "new");
  EXPECT_EQ(items_[1].status, Status::kTimeout);
}

TEST_F(ClockVerifierTest, TimeoutBelowARepetitionKeepsOnlyTheResultThatAProbeVerifies) {
  for (const bool has_paused : {false, true}) {
    StartCore(3, FollowerReads::kOff);
    if (has_paused) PauseWithNodes(1, 3s);
    AnswerRequest(SubmitGets({0, 1}, 2ms).at(0));
    const Requests probes = AdvanceTime(1ms);
    ASSERT_THAT(probes, SizeIs(1));
    EXPECT_EQ(probes[0].node, 2);
    AnswerRequests(probes);
    AdvanceTime(1ms);
    ASSERT_TRUE(IsCallDone());
    EXPECT_EQ(items_[0].status, has_paused ? Status::kTimeout : Status::kOk);
    EXPECT_EQ(items_[1].status, Status::kTimeout);
  }
}

TEST_F(ClockVerifierTest, ManyConcurrentGetsUseConfirmationsUnlessTheyAreLeaderless) {
  StartCore(3);
  std::vector<GetItem> items(2 * ClockVerifier::kMaxProbingCallCount, {.key = "b"});  // Of node 0.
  for (GetItem& item : items) {
    ASSERT_TRUE(core_->Submit({.gets = {&item, 1}, .timeout = 10s}, completions_));
  }
  const Requests requests = AdvanceTime({});
  ASSERT_THAT(requests, SizeIs(items.size() + ClockVerifier::kMaxProbingCallCount));
  EXPECT_FALSE(requests[items.size() - 1].HasClaim());
  AnswerRequest(requests[items.size() - 1]);
  EXPECT_EQ(completions_.count, 1);

  AnswerRequests(std::span(requests).subspan(items.size()));
  is_first_node_silent_ = true;
  for (int count = 0; count < 20; ++count) {
    for (const Request& request : AdvanceTime(1ms)) {
      EXPECT_NE(request.frame.header.flags & protocol::kClockFlag, 0);
      EXPECT_TRUE(request.IsProbe() || request.HasClaim());
      AnswerRequest(request);
    }
  }
  EXPECT_EQ(completions_.count, items.size());
  is_first_node_silent_ = false;
  EXPECT_TRUE(SubmitGets({1}).front().HasClaim());
}

TEST_F(ClockVerifierTest, NodeThatUsesNoClaimsNeedsNoProbe) {
  hello_flags_ = 0;
  StartCore(3);
  const Requests requests = SubmitGets({0});
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_FALSE(requests[0].HasClaim());
  AnswerRequests(requests);
  EXPECT_TRUE(IsCallDone());
  EXPECT_THAT(AdvanceTime(1s), IsEmpty());
}

TEST_F(ClockVerifierTest, RankingBatchesClaimLittleLostTime) {
  for (const auto& [node_count, mode] : {std::pair{3, FollowerReads::kAuto},
                                         {200, FollowerReads::kAuto},
                                         {200, FollowerReads::kOff}}) {
    SCOPED_TRACE(node_count);
    StartCore(node_count, mode, node_count == 3 ? 1 : 5);
    std::vector<Duration> lost_times;
    for (int count = 0; count < 200; ++count) {
      const Requests requests = SubmitGets(std::vector(100, kNoNode));
      ASSERT_EQ(requests.back().IsProbe(), node_count > 3);
      ASSERT_TRUE(requests.front().HasClaim());
      lost_times.push_back(requests.front().GetLostTime());
      AnswerRequests(requests);
      ASSERT_TRUE(IsCallDone());
      ASSERT_THAT(AdvanceTime(10ms), IsEmpty());
    }
    std::ranges::sort(lost_times);
    EXPECT_LT(lost_times[lost_times.size() / 2], 5ms);
    EXPECT_LT(lost_times.back(), 8ms);
  }
}

TEST_F(ClockVerifierTest, JointPauseRepeatsOnlyResultsThatLackAWitness) {
  StartCore(3);
  PauseWithNodes(1, 3s);
  AnswerRequests(SubmitGets({0, 1, 2}));
  ASSERT_FALSE(IsCallDone());
  const Requests requests = AdvanceTime(HedgePolicy::kMinDelay);
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].node, 0);
  EXPECT_GT(requests[0].GetLostTime(), 2990ms);
  AnswerRequests(requests, std::nullopt);
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].status, Status::kNotFound);
  EXPECT_THAT(std::string_view(items_[0].buffer.data(), 3), testing::Each('\0'));
  EXPECT_EQ(items_[1].GetValue(), "old");
}

TEST_F(ClockVerifierTest, SendClockMakesUpForADetectedPause) {
  StartCore(3);
  PauseWithNodes(1, 3s);
  const Requests first_requests = SubmitGets({0, 1, 2});
  AnswerRequests(first_requests);
  AnswerRequests(AdvanceTime(HedgePolicy::kMinDelay));
  const Requests requests = SubmitGets({0, 1, 2});
  EXPECT_GT(
      Duration(requests[0].frame.timing.send_time_ns - first_requests[0].frame.timing.send_time_ns),
      2990ms);
  EXPECT_LT(requests[0].GetLostTime(), 5ms);
  AnswerRequests(requests);
  EXPECT_TRUE(IsCallDone());
}

TEST_F(ClockVerifierTest, PausedReplicasOfOtherSlotsAreNoWitnesses) {
  StartCore(30, FollowerReads::kOff);
  PauseWithNodes(7, 3s);
  AnswerRequests(SubmitGets({0, 1, 2, 3, 4, 5, 6}));
  ASSERT_FALSE(IsCallDone());
  AnswerRequests(AdvanceTime(HedgePolicy::kMinDelay), "new");
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_.back().GetValue(), "new");
}

TEST_F(ClockVerifierTest, LeaderThatIsLosingItsVoteIsNoWitness) {
  first_node_pending_ = {2, {{1, 1}, {2, 1}, {3, 1}}};
  StartCore(5, FollowerReads::kOff);
  // Nodes 2 and 3 can overwrite the key during this pause.
  PauseWithNodes(2, 3s);
  for (const Request& request : SubmitGets({0})) {
    if (request.node < 2) AnswerRequest(request);
  }
  for (int count = 0; count < 10; ++count) {
    for (const Request& request : AdvanceTime(HedgePolicy::kMinDelay)) {
      if (request.node < 2 && request.IsProbe()) AnswerRequest(request);
    }
  }
  EXPECT_FALSE(IsCallDone());
}

TEST_F(ClockVerifierTest, RemainingVotersVerifyTheResultOfALeaderThatIsLosingItsVote) {
  first_node_pending_ = {2, {{1, 1}, {2, 1}, {3, 1}}};
  StartCore(5, FollowerReads::kOff);
  const Requests requests = SubmitGets({0});
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_EQ(requests[0].node, 0);
  EXPECT_TRUE(requests[0].HasClaim());
  AnswerRequests(requests);
  EXPECT_TRUE(IsCallDone());
  EXPECT_THAT(SubmitGets({1}), SizeIs(2));
}

TEST_F(ClockVerifierTest, ManyPausedNodesInAnyRacksVerifyNoKeyOfOtherReplicas) {
  for (std::string (*const get_rack)(NodeId) :
       {+[](NodeId) { return std::string(); },
        +[](NodeId node) { return std::to_string(node % 3); },
        +[](NodeId node) { return std::to_string(node / 10); }}) {
    get_rack_ = get_rack;
    StartCore(30, FollowerReads::kOff);
    PauseWithNodes(10, 3s);
    // The followers of the last key are on another host, and may have replaced its leader.
    AnswerRequests(SubmitGets({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}));
    ASSERT_FALSE(IsCallDone());
    for (int count = 0; count < 10 && !IsCallDone(); ++count) {
      AnswerRequests(AdvanceTime(HedgePolicy::kMinDelay), "new");
    }
    ASSERT_TRUE(IsCallDone());
    EXPECT_EQ(items_.back().GetValue(), "new");
  }
}

TEST_F(ClockVerifierTest, RankingBatchesWithoutRacksProbeAReplicaOfEachKey) {
  get_rack_ = [](NodeId) { return std::string(); };
  StartCore(200, FollowerReads::kAuto, 5);
  for (int count = 0; count < 200; ++count) {
    const Requests requests = SubmitGets(std::vector(100, kNoNode));
    ASSERT_TRUE(requests.back().IsProbe());
    AnswerRequests(requests);
    ASSERT_TRUE(IsCallDone()) << count;
    ASSERT_THAT(AdvanceTime(10ms), IsEmpty());
  }
}

TEST_F(ClockVerifierTest, NodesThatShareNoSlotNeedAWitnessEach) {
  StartCore(30, FollowerReads::kOff);
  const Requests requests = SubmitGets({0, 3, 6, 9, 12, 15, 18, 21, 24, 27});
  ASSERT_THAT(requests, SizeIs(20));
  AnswerRequests(std::span(requests).first(19));
  EXPECT_FALSE(IsCallDone());
  AnswerRequest(requests.back());
  EXPECT_TRUE(IsCallDone());
}

TEST_F(ClockVerifierTest, LateWitnessIsReplacedAndThenAvoided) {
  StartCore(3);
  const Requests requests = SubmitGets({0});
  AnswerRequest(requests[0]);
  const NodeId late_node = requests[1].node;
  for (const Request& probe : AdvanceTime(HedgePolicy::kMinDelay)) {
    EXPECT_TRUE(probe.IsProbe());
    if (probe.node != late_node) AnswerRequest(probe);
  }
  ASSERT_TRUE(IsCallDone());
  for (int count = 0; count < 20; ++count) {
    const Requests later_requests = SubmitGets({0});
    EXPECT_NE(later_requests.at(1).node, late_node);
    AnswerRequests(later_requests);
  }
}

TEST_F(ClockVerifierTest, HedgedGetDoesNotAwaitTheLateNode) {
  for (int count = 0; count < 10; ++count) {
    StartCore(3, FollowerReads::kAllSlots);
    const Requests requests = SubmitGets({0});
    AnswerRequest(requests.at(1));
    for (const Duration duration : {HedgePolicy::kMinDelay, Duration::zero()}) {
      for (const Request& request : AdvanceTime(duration)) {
        if (request.node != requests[0].node) AnswerRequest(request);
      }
    }
    EXPECT_TRUE(IsCallDone());
  }
}

TEST_F(ClockVerifierTest, HedgeUnderADisprovedClaimIsIgnored) {
  StartCore(3, FollowerReads::kAllSlots);
  const Requests first_requests = SubmitGets({0});
  for (Duration& lead : clock_leads_) lead += 3s;
  AnswerRequest(first_requests.at(1));
  Requests requests = AdvanceTime(HedgePolicy::kMinDelay);
  for (; requests.at(0).GetLostTime() < 1s; requests = AdvanceTime({})) {
    std::erase_if(requests,
                  [&](const Request& request) { return request.node == first_requests[0].node; });
    AnswerRequests(requests);
  }
  AnswerRequest(first_requests[0]);
  ASSERT_FALSE(IsCallDone());
  AnswerRequests(requests, "new");
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "new");
}

TEST_F(ClockVerifierTest, GetWithoutAWitnessIsRepeatedWithoutAClaim) {
  StartCore(3, FollowerReads::kOff);
  AnswerRequest(SubmitGets({0}).front());
  const Request request = AdvanceTime(2 * ClockVerifier::kWitnessTimeout).at(0);
  ASSERT_FALSE(IsCallDone());
  EXPECT_FALSE(request.HasClaim());
  AnswerRequest(request, "new");
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "new");

  for (const NodeId node : {1, 2}) environment_.Close(GetAddress(node));
  const Requests requests = SubmitGets({0});
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_FALSE(requests[0].HasClaim());
}

TEST_F(ClockVerifierTest, NewConnectionIsNoWitnessForEarlierAnchors) {
  StartCore(3);
  AdvanceTime(1s);
  for (const NodeId node : {1, 2}) environment_.Close(GetAddress(node));
  AnswerRequests(SubmitGets({0}));
  AdvanceTime(1ms);
  EXPECT_THAT(Duration(SubmitGets({0}).at(0).frame.clock_claim.max_anchor_age_ns),
              testing::AllOf(testing::Ge(1ms), testing::Lt(20ms)));
}

TEST_F(ClockVerifierTest, CallFinishesIfANewRoutingTableMakesItsWitnessesSufficient) {
  // The witnesses become all nodes that have replicas, or only replicas of the keys' slots.
  for (const std::vector<NodeId>& voters : {std::vector<NodeId>{0, 3}, {0, 3, 4}}) {
    StartCore(6, FollowerReads::kOff);
    const Requests requests = SubmitGets({0, 3});
    AnswerRequests(std::span(requests).first(2));
    ASSERT_FALSE(IsCallDone());

    protocol::SlotMap map{.version = 2};
    protocol::SlotAssignment assignment{.active = {.epoch = 2}};
    for (const NodeId node : voters) {
      map.nodes[node] = {.incarnation = 1, .client_address = GetAddress(node)};
      assignment.active.voters.push_back({node, 1});
    }
    protocol::AppendRange(map.ranges, 0, kSlotCount - 1, assignment);
    routes_ = EncodeFrame(FrameType::kRoutes, protocol::EncodeRoutingTable(map, true));
    // The timeout of another call makes the core request the table.
    WriteItem write{.key = "key"};
    CompletionCounter write_completions;
    ASSERT_TRUE(core_->Submit({.writes = {&write, 1}}, write_completions));
    for (int count = 0; count < 50 && !routes_.empty(); ++count) AdvanceTime(1ms);
    AdvanceTime({});
    EXPECT_TRUE(IsCallDone());
    AdvanceTime(1s);
    EXPECT_EQ(items_[0].GetValue(), "old");
  }
}

TEST_F(ClockVerifierTest, NodeThatIgnoresAClaimMakesTheClientRequestARoutingTable) {
  StartCore(3);
  const Requests requests = SubmitGets({0, 1, 2});
  ASSERT_EQ(requests[0].frame.clock_claim.map_version, 1);
  protocol::SlotMap map{.version = 2};
  protocol::SlotAssignment assignment{.active = {.epoch = 2}};
  for (const NodeId node : {0, 1, 2}) {
    map.nodes[node] = {.incarnation = 1, .client_address = GetAddress(node)};
    assignment.active.voters.push_back({node, 1});
  }
  protocol::AppendRange(map.ranges, 0, kSlotCount - 1, assignment);
  routes_ = EncodeFrame(FrameType::kRoutes, protocol::EncodeRoutingTable(map, true));
  result_flags_ |= protocol::kOutdatedRoutesFlag;
  AnswerRequests(requests);
  ASSERT_TRUE(IsCallDone());
  for (int count = 0; count < 100; ++count) AdvanceTime(1ms);
  EXPECT_EQ(SubmitGets({0})[0].frame.clock_claim.map_version, 2);
}

// A known issue. Node 0 may have become stale, and its witness has not learned of its own pause.
TEST_F(ClockVerifierTest, WitnessThatHasJustPausedForAsLongHidesAJointPause) {
  StartCore(3);
  ASSERT_THAT(AdvanceTime(60ms), IsEmpty());
  for (const NodeId node : {1, 2}) clock_leads_[node] -= 60ms;
  PauseWithNodes(1, 60ms);
  AnswerRequests(SubmitGets({0}));
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].GetValue(), "old");
}

TEST_F(ClockVerifierTest, TimeoutReturnsNoUnverifiedResult) {
  StartCore(3);
  AnswerRequest(SubmitGets({0}, 10ms).front());
  AdvanceTime(10ms);
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].status, Status::kTimeout);
  EXPECT_EQ(items_[0].value_size, 0);
}

TEST_F(ClockVerifierTest, NodeTimeThatCouldOverflowIsAProtocolError) {
  StartCore(3);
  clock_leads_[0] = Duration::max() / 2;
  AnswerRequest(SubmitGets({0}).front());
  ASSERT_TRUE(IsCallDone());
  EXPECT_EQ(items_[0].status, Status::kProtocolError);
}

}  // namespace
}  // namespace slotkv::client
