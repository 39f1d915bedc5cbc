#include "replication/lease/cluster_clock.h"

#include <gtest/gtest.h>

#include <set>

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using State = ClusterClock::State;

class ClusterClockTest : public testing::Test {
 protected:
  // `rack_ids` has the rack of each peer.
  void SetPeers(const std::map<NodeId, uint32_t>& rack_ids, const std::set<NodeId>& down = {}) {
    std::vector<ClusterClock::Voter> voters;
    std::map<uint32_t, uint32_t> rack_indexes{{0, 0}};
    for (const auto& [node, rack_id] : rack_ids) {
      const uint32_t index = rack_indexes.emplace(rack_id, rack_indexes.size()).first->second;
      voters.push_back({node, index, down.contains(node)});
    }
    clock_.SetVoters(voters, std::vector<uint32_t>(rack_indexes.size()));
  }

  void SetPeerCount(NodeId count, const std::set<NodeId>& down = {}) {
    std::map<NodeId, uint32_t> rack_ids;
    for (NodeId node = 1; node <= count; ++node) rack_ids[node] = 0;
    SetPeers(rack_ids, down);
  }

  uint64_t GetWallTimeMs(Duration error = {}) const {
    return 1'800'000'000'000 + (now_.time_since_epoch() + pause_ + error) / 1ms;
  }

  // Returns an answer of `node`, which has been in transit for `delay`.
  ClusterClock::Sample MakeSample(NodeId node, Duration error = {}, Duration delay = {}) {
    return {1, now_ - delay, now_ + pause_ - peer_pauses_[node] - delay,
            GetWallTimeMs(error - delay)};
  }

  void ReceiveHeartbeat(NodeId node, Duration error, Duration delay = {}) {
    clock_.RecordSample(node, MakeSample(node, error, delay), GetWallTimeMs(own_error_), now_);
  }

  // Delivers heartbeats of the nodes in `errors`, with those wall clock errors, for `duration`.
  void ReceiveHeartbeats(const std::map<NodeId, Duration>& errors, Duration duration = 300ms) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      for (const auto& [node, error] : errors) ReceiveHeartbeat(node, error);
    }
  }

  bool IsCorrectTimeVerified() const {
    const ClusterClock::Reading reading = ReadTime(own_error_);
    return reading.state == State::kVerified && reading.unix_time_ms == GetWallTimeMs();
  }

  // Delivers one heartbeat of each node in `errors`, none of which may verify a wrong time.
  void ExpectNoWrongTime(const std::map<NodeId, Duration>& errors) {
    for (const auto& [node, error] : errors) {
      now_ += 1ms;
      ReceiveHeartbeat(node, error);
      EXPECT_LE(ReadTime(own_error_).min_unix_time_ms, GetWallTimeMs(500ms));
      EXPECT_TRUE(ReadTime(own_error_).state != State::kVerified || IsCorrectTimeVerified())
          << "node " << node;
    }
  }

  bool IsConfirmedBy(NodeId node) { return clock_.IsConfirmation(node, MakeSample(node), now_); }
  ClusterClock::Reading ReadTime(Duration error) const {
    return clock_.ReadTime(GetWallTimeMs(error), now_);
  }

  void SetUp() override { SetPeerCount(2); }

  Instant now_{1h};
  std::map<NodeId, Duration> peer_pauses_;  // For which their monotonic clocks have stopped.
  Duration pause_{};                        // For which this node's monotonic clock has stopped.
  Duration own_error_{};                    // Of this node's wall clock, when a heartbeat arrives.
  ClusterClock clock_;
};

TEST_F(ClusterClockTest, TwoPeersOutvoteAWrongClockFromTheMomentOfItsStep) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  for (const Duration error : {2h, -2h}) {
    EXPECT_EQ(ReadTime(error).unix_time_ms, GetWallTimeMs());
    EXPECT_EQ(ReadTime(error).error, error);
    EXPECT_EQ(ReadTime(error).state, State::kVerified);
  }
  EXPECT_EQ(ReadTime(500ms).unix_time_ms, GetWallTimeMs(500ms));
}

TEST_F(ClusterClockTest, StepsEndATimeToLiveAtMostOneSecondEarly) {
  for (const auto& peers : {std::map<NodeId, Duration>{{1, 0h}, {2, 0h}}, {{1, 0h}}}) {
    uint64_t min_write_ms = UINT64_MAX;
    uint64_t max_delete_ms = 0;
    for (own_error_ = -1500ms; own_error_ <= 1500ms; own_error_ += 100ms) {
      ReceiveHeartbeats(peers, 1s);
      const ClusterClock::Reading reading = ReadTime(own_error_);
      if (reading.state == State::kVerified) {
        min_write_ms = std::min(min_write_ms, reading.unix_time_ms - GetWallTimeMs(-1h));
      }
      if (reading.min_unix_time_ms != 0) {
        max_delete_ms = std::max(max_delete_ms, reading.min_unix_time_ms - GetWallTimeMs(-1h));
      }
    }
    ASSERT_NE(min_write_ms, UINT64_MAX);
    ASSERT_NE(max_delete_ms, 0);
    EXPECT_LE(max_delete_ms, min_write_ms + 1000);
    own_error_ = {};
    ReceiveHeartbeats(peers);
  }
}

TEST_F(ClusterClockTest, WrongClockIsNotVerifiedWithOnePeer) {
  EXPECT_EQ(ReadTime({}).state, State::kPending);
  own_error_ = 2h;
  ExpectNoWrongTime({{1, 0h}});
  ReceiveHeartbeats({{1, 0h}}, 1100ms);
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
  EXPECT_EQ(ReadTime(own_error_).min_unix_time_ms, GetWallTimeMs(500ms));
  ReceiveHeartbeat(2, {});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, WrongPeerHasNoEffectAlsoWhileTheOtherIsDown) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  for (const Duration error : {2h, -2h}) {
    now_ += 1min;
    ReceiveHeartbeat(2, error);
    EXPECT_TRUE(IsCorrectTimeVerified());
  }
}

TEST_F(ClusterClockTest, WrongClockOfADeadPeerFormsNoMajorityWithALaterOne) {
  ReceiveHeartbeats({{1, 0h}, {2, 2h}});
  now_ += 1min;
  own_error_ = 2h;
  ReceiveHeartbeat(1, {});
  EXPECT_TRUE(IsCorrectTimeVerified());

  now_ += 1min;
  own_error_ = {};
  ReceiveHeartbeat(1, 2h);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, SampleOfADeadPeerDoesNotConfirmClocksThatHaveStopped) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  ASSERT_TRUE(IsConfirmedBy(1));
  pause_ = 20s;
  own_error_ = -pause_;
  for (int round = 0; round < 50; ++round, now_ += 100ms) {
    EXPECT_FALSE(IsConfirmedBy(1) && ReadTime(own_error_).state == State::kVerified);
    ReceiveHeartbeat(1, {});
  }
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
  own_error_ = {};
  ReceiveHeartbeat(1, {});
  EXPECT_TRUE(IsCorrectTimeVerified() && IsConfirmedBy(1));
}

TEST_F(ClusterClockTest, KeyThatExpiredDuringAPauseIsNotLiveOnceAPeerHasAnswered) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  pause_ = 20s;
  own_error_ = -pause_;
  clock_.DetectPause(1, MakeSample(1), now_);
  for (int round = 0; round < 30; ++round, now_ += 100ms) {
    EXPECT_GE(ReadTime(own_error_).max_unix_time_ms, GetWallTimeMs(-1s));
    EXPECT_TRUE(ReadTime(own_error_).is_uncertain);
    ReceiveHeartbeat(1, {});
  }
  ReceiveHeartbeats({{1, 0h}, {2, 0h}}, 1s);
  EXPECT_EQ(ReadTime(own_error_).max_unix_time_ms, GetWallTimeMs());
  EXPECT_FALSE(ReadTime(own_error_).is_uncertain);
}

TEST_F(ClusterClockTest, VotersOfASlotConfirmOnlyAsAQuorum) {
  const auto is_confirmed_by = [this](std::array<NodeId, 2> nodes) {
    return clock_.IsConfirmed(nodes, now_, [](NodeId) { return true; });
  };
  EXPECT_TRUE(is_confirmed_by({1, 1}));
  SetPeerCount(4);
  EXPECT_FALSE(is_confirmed_by({1, 1}));
  EXPECT_TRUE(is_confirmed_by({1, 2}));
  SetPeerCount(6);
  EXPECT_FALSE(is_confirmed_by({1, 2}));
  SetPeers({{1, 0}, {2, 7}, {3, 7}, {4, 8}, {5, 8}});
  EXPECT_FALSE(is_confirmed_by({1, 2}));
}

TEST_F(ClusterClockTest, ShortPausesBesideADeadPeerDoNotAddUp) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  int verified_count = 0;
  for (int count = 0; count < 100; ++count) {
    pause_ += 80ms;
    own_error_ = -pause_;
    ReceiveHeartbeats({{1, 0h}}, 100ms);
    if (IsConfirmedBy(1) && ReadTime(own_error_).state == State::kVerified) {
      EXPECT_GE(ReadTime(own_error_).unix_time_ms, GetWallTimeMs(-1s));
      ++verified_count;
    }
  }
  EXPECT_GT(verified_count, 0);
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
}

TEST_F(ClusterClockTest, TwoPeersCorrectClocksThatHaveStopped) {
  SetPeerCount(3, /*down=*/{3});
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}});
  pause_ = 20s;
  own_error_ = -pause_;
  ReceiveHeartbeats({{1, 0h}, {2, 0h}}, 1s);
  EXPECT_TRUE(IsCorrectTimeVerified() && IsConfirmedBy(1));
}

TEST_F(ClusterClockTest, JumpOfBothClocksOfOnePeerMovesNoTime) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  peer_pauses_[1] = -2h;
  for (const auto& [node, error] : {std::pair{1, 2h}, {2, 0h}}) {
    ReceiveHeartbeat(node, error);
    EXPECT_TRUE(IsCorrectTimeVerified());
  }
}

TEST_F(ClusterClockTest, JumpOfBothOwnClocksVerifiesNothing) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  now_ += 2h;
  pause_ = -2h;
  own_error_ = 2h;
  EXPECT_EQ(ReadTime(own_error_).min_unix_time_ms, 0);
  for (int round = 0; round < 20; ++round, now_ += 100ms) ExpectNoWrongTime({{1, 0h}});
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
}

TEST_F(ClusterClockTest, WrongRackKeepsOneVoteWhileAnotherRackIsSilent) {
  const std::map<NodeId, uint32_t> rack_ids{{1, 7}, {2, 7}, {3, 8}};
  SetPeers(rack_ids);
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}});
  for (int round = 0; round < 5; ++round) {
    if (round == 2) SetPeers(rack_ids, /*down=*/{3});
    ReceiveHeartbeats({{1, 2h}, {2, 2h}}, 1s);
    EXPECT_TRUE(IsCorrectTimeVerified());
  }
}

TEST_F(ClusterClockTest, WrongRackHasOneVoteAlthoughItHasMostPeers) {
  SetPeers({{1, 7}, {2, 7}, {3, 7}, {4, 7}, {5, 8}, {6, 8}});
  ReceiveHeartbeats({{1, 2h}, {2, 2h}, {3, 2h}, {4, 2h}, {5, 0h}, {6, 0h}});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, TwoOtherRacksOutvoteThatOfThisNode) {
  SetPeers({{1, 0}, {2, 0}, {3, 0}, {4, 7}, {5, 8}});
  own_error_ = 2h;
  ReceiveHeartbeats({{1, 2h}, {2, 2h}, {3, 2h}, {4, 0h}, {5, 0h}});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, TieIsDisputed) {
  SetPeerCount(3);
  ReceiveHeartbeats({{1, 0h}, {2, 2h}, {3, 2h}}, 1100ms);
  EXPECT_EQ(ReadTime({}).state, State::kDisputed);
}

TEST_F(ClusterClockTest, KeysExpireByTheLowerBoundIfAllVotesTie) {
  SetPeerCount(3);
  own_error_ = 3h;
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 2h}}, 1100ms);
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
  EXPECT_EQ(ReadTime(own_error_).unix_time_ms, GetWallTimeMs());
  EXPECT_EQ(ReadTime(own_error_).min_unix_time_ms, GetWallTimeMs());
}

TEST_F(ClusterClockTest, FollowsAStepOfAllRunningNodesOnceTheOthersAreMarkedDown) {
  SetPeerCount(5);
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}, {5, 0h}});
  now_ += 1min;
  own_error_ = 2h;
  ReceiveHeartbeats({{1, 2h}}, 5s);
  EXPECT_EQ(ReadTime(2h).state, State::kDisputed);
  EXPECT_EQ(ReadTime(2h).error, 2h);
  SetPeerCount(5, /*down=*/{2, 3, 4, 5});
  ReceiveHeartbeat(1, 2h);
  EXPECT_EQ(ReadTime(2h).unix_time_ms, GetWallTimeMs(2h));
  EXPECT_EQ(ReadTime(2h).state, State::kVerified);
}

TEST_F(ClusterClockTest, RemovedNodesHaveNoVotes) {
  SetPeerCount(5);
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}, {5, 0h}});
  SetPeerCount(2);
  now_ += 1min;
  ReceiveHeartbeat(1, {});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, IgnoresDelayedHeartbeats) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}});
  for (const Duration delay : {30'000ms, 700ms}) {
    now_ += 1min;
    for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {}, delay);
    EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
  }
}

// This node and one peer have the same wrong time. The parameter is the rack of each peer.
class WrongMinorityTest : public ClusterClockTest,
                          public testing::WithParamInterface<std::map<NodeId, uint32_t>> {
 protected:
  void SetUp() override {
    SetPeers(GetParam());
    own_error_ = 2h;
    ReceiveHeartbeats(errors_, 3s);
  }

  void ExpectRecovery() {
    ExpectNoWrongTime(errors_);
    EXPECT_TRUE(IsCorrectTimeVerified());
  }

  const std::map<NodeId, Duration> errors_{{1, 2h}, {2, 0h}, {3, 0h}, {4, 0h}, {5, 0h}};
};

TEST_P(WrongMinorityTest, VerifiesNothingAfterAPauseOfThePeer) {
  peer_pauses_[1] = 2s;
  ExpectRecovery();
}

TEST_P(WrongMinorityTest, VerifiesNothingAfterAStall) {
  now_ += 2500ms;
  ExpectRecovery();
}

TEST_P(WrongMinorityTest, VerifiesNothingDuringAPartitionOrOnceItHeals) {
  for (int round = 0; round < 100; ++round, now_ += 100ms) ExpectNoWrongTime({{1, 2h}});
  ExpectNoWrongTime({{2, 0h}, {3, 0h}, {4, 0h}, {5, 0h}});
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(
    Racks, WrongMinorityTest,
    testing::Values(std::map<NodeId, uint32_t>{{1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 0}},
                    std::map<NodeId, uint32_t>{{1, 0}, {2, 7}, {3, 7}, {4, 8}, {5, 8}},
                    std::map<NodeId, uint32_t>{{1, 7}, {2, 7}, {3, 0}, {4, 8}, {5, 8}}));

TEST_F(ClusterClockTest, DisputeAfterAPauseOfAPeerBesideASilentRackEnds) {
  SetPeers({{1, 0}, {2, 7}, {3, 7}, {4, 8}}, /*down=*/{4});
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}}, 1s);
  peer_pauses_[2] = 3s;
  ReceiveHeartbeats({{1, 0h}, {2, -3s}, {3, 0h}}, 1s);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, OwnPauseBesideASilentRackIsCorrected) {
  SetPeers({{1, 0}, {2, 7}, {3, 7}, {4, 8}}, /*down=*/{4});
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}}, 1s);
  pause_ = 3s;
  own_error_ = -pause_;
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}}, 1100ms);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, DeadPeerOfThreeNodesCausesNoDisputeAfterAPause) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}}, 1s);
  peer_pauses_[1] = 2s;
  for (int round = 0; round < 10; ++round, now_ += 100ms) {
    ReceiveHeartbeat(1, {});
    EXPECT_TRUE(IsCorrectTimeVerified()) << "round " << round;
  }
}

TEST_F(ClusterClockTest, FirstPeerAfterAStartDoesNotVerifyAWrongClock) {
  SetPeerCount(4);
  own_error_ = 2h;
  ExpectNoWrongTime({{1, 2h}, {2, 0h}, {3, 0h}, {4, 0h}});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

// Nodes 1 to 6 of 40 are heartbeat peers.
class ClockPollTest : public ClusterClockTest {
 protected:
  void SetUp() override {
    std::vector<ClusterClock::Voter> voters;
    for (NodeId node = 1; node < 40; ++node) voters.push_back({node, 0, false, node <= 6});
    clock_.SetVoters(voters, {40});
  }

  // The wall clocks of nodes 1 to `last_wrong_node` have `error`. Returns the number of polls.
  size_t RunRounds(Duration duration, NodeId last_wrong_node = 0, Duration error = {}) {
    size_t poll_count = 0;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      std::vector<NodeId> nodes = clock_.ListVotersToPoll(++round_index_, now_);
      poll_count += nodes.size();
      nodes.insert(nodes.begin(), {1, 2, 3, 4, 5, 6});
      for (const NodeId node : nodes) {
        ReceiveHeartbeat(node, node <= last_wrong_node ? error : 0h);
        max_delete_lead_ms_ = std::max<int64_t>(
            max_delete_lead_ms_, ReadTime(own_error_).min_unix_time_ms - GetWallTimeMs());
      }
    }
    return poll_count;
  }

  uint32_t round_index_ = 0;
  int64_t max_delete_lead_ms_ = 0;
};

TEST_F(ClockPollTest, ClusterOutvotesThisNodeAndAllOfItsPeersFromTheStart) {
  own_error_ = 2h;
  RunRounds(1s, 15, 2h);
  EXPECT_TRUE(IsCorrectTimeVerified());
  EXPECT_EQ(max_delete_lead_ms_, 0);
}

TEST_F(ClockPollTest, ClusterOutvotesAStepOfMostPeers) {
  RunRounds(3s);
  for (const Duration error : {2h, -2h}) {
    RunRounds(1s, 16, error);
    EXPECT_TRUE(IsCorrectTimeVerified());
  }
  EXPECT_EQ(max_delete_lead_ms_, 0);
}

TEST_F(ClockPollTest, ClusterCorrectsAPauseOfThisNodeAndMostPeers) {
  RunRounds(3s);
  pause_ = 20s;
  own_error_ = -pause_;
  for (NodeId node = 1; node <= 5; ++node) peer_pauses_[node] = pause_;
  RunRounds(2s, 5, -pause_);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClockPollTest, ClusterOutvotesAJumpOfBothClocksOfThisNodeAndAllOfItsPeers) {
  RunRounds(3s);
  now_ += 2h;
  pause_ = -2h;
  own_error_ = 2h;
  for (NodeId node = 1; node <= 6; ++node) peer_pauses_[node] = pause_;
  RunRounds(1s, 6, 2h);
  EXPECT_TRUE(IsCorrectTimeVerified());
  EXPECT_EQ(max_delete_lead_ms_, 0);
}

TEST_F(ClockPollTest, FollowsTheClusterOnceMostWrongClocksAreCorrected) {
  RunRounds(3s, 39, -2h);
  RunRounds(11s, 6, -2h);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClockPollTest, CorrectClocksNeedNoPollAndOneWrongClockCausesNoOutage) {
  EXPECT_GT(RunRounds(3s), 0);
  EXPECT_EQ(RunRounds(1min), 0);
  size_t poll_count = 0;
  for (int round = 0; round < 600; ++round) {
    poll_count += RunRounds(100ms, 1, 2h);
    ASSERT_TRUE(IsCorrectTimeVerified());
  }
  EXPECT_LT(poll_count, 600);
}

}  // namespace
}  // namespace slotkv::replication
