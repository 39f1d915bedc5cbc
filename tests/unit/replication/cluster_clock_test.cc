#include "replication/lease/cluster_clock.h"

#include <gtest/gtest.h>

#include "replication/lease/lease_table.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using State = ClusterClock::State;

class ClusterClockTest : public testing::Test {
 protected:
  uint64_t GetWallTimeMs(Duration error = {}) const {
    return 1'800'000'000'000 + (now_.time_since_epoch() + pause_ + error) / 1ms;
  }

  // Delivers a heartbeat of `node`, which has been in transit for `delay`.
  void ReceiveHeartbeat(NodeId node, Duration error, Duration delay = {}) {
    leases_.RecordHeartbeat(node, now_);
    leases_.RecordUnixTime(node,
                           {GetWallTimeMs(error - delay), 1,
                            now_ + pause_ - peer_pauses_[node] - delay, rack_ids_[node]},
                           now_ - delay, GetWallTimeMs(own_error_));
  }

  // Delivers heartbeats of the nodes in `errors`, with those wall clock errors, for `duration`.
  void ReceiveHeartbeats(const std::map<NodeId, Duration>& errors, Duration duration) {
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
      // An upgrade accepts a disputed time whose error is small.
      EXPECT_TRUE(own_error_ < 1h || IsCorrectTimeVerified() ||
                  !ReadTime(own_error_).HasErrorWithin(1min));
      EXPECT_TRUE(ReadTime(own_error_).state == State::kDisputed || IsCorrectTimeVerified())
          << "node " << node;
    }
  }

  ClusterClock::Reading ReadTime(Duration error) const {
    return leases_.GetClusterClock().ReadTime(GetWallTimeMs(error), now_);
  }

  Instant now_{1h};
  std::map<NodeId, uint32_t> rack_ids_;
  std::map<NodeId, Duration> peer_pauses_;  // For which their monotonic clocks have stopped.
  Duration pause_{};                        // For which this node's monotonic clock has stopped.
  Duration own_error_{};                    // Of this node's wall clock, when a heartbeat arrives.
  LeaseTable leases_{now_};
};

TEST_F(ClusterClockTest, TwoPeersOutvoteAWrongClockFromTheMomentOfItsStep) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  now_ += 1s;
  for (const Duration error : {2h, -2h}) {
    EXPECT_EQ(ReadTime(error).unix_time_ms, GetWallTimeMs());
    EXPECT_EQ(ReadTime(error).error, error);
    EXPECT_EQ(ReadTime(error).state, State::kVerified);
  }
  EXPECT_EQ(ReadTime(500ms).unix_time_ms, GetWallTimeMs(500ms));
}

TEST_F(ClusterClockTest, WrongClockIsNotVerifiedWithOnePeerOrRightAfterTheSecond) {
  EXPECT_EQ(ReadTime({}).state, State::kUnchecked);
  ReceiveHeartbeat(1, {});
  now_ += 1min;
  EXPECT_EQ(ReadTime({}).state, State::kVerified);
  EXPECT_EQ(ReadTime(2h).state, State::kDisputed);
  ReceiveHeartbeat(2, {});
  EXPECT_EQ(ReadTime(2h).state, State::kDisputed);
}

TEST_F(ClusterClockTest, WrongPeerHasNoEffectAlsoWhileTheOtherIsDown) {
  ReceiveHeartbeat(1, {});
  for (const Duration error : {2h, -2h}) {
    now_ += 1min;
    ReceiveHeartbeat(2, error);
    EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
    EXPECT_EQ(ReadTime({}).state, State::kVerified);
  }
}

TEST_F(ClusterClockTest, WrongClockOfADeadPeerFormsNoMajorityWithALaterOne) {
  ReceiveHeartbeat(1, {});
  ReceiveHeartbeat(2, 2h);
  now_ += 1min;
  own_error_ = 2h;
  ReceiveHeartbeat(1, {});
  EXPECT_EQ(ReadTime(own_error_).unix_time_ms, GetWallTimeMs());

  now_ += 1min;
  own_error_ = {};
  ReceiveHeartbeat(1, 2h);
  EXPECT_EQ(ReadTime(own_error_).unix_time_ms, GetWallTimeMs());
}

TEST_F(ClusterClockTest, SampleOfADeadPeerDoesNotConfirmClocksThatHaveStopped) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  now_ += 1s;
  pause_ = 20s;
  own_error_ = -pause_;
  for (int round = 0; round < 5; ++round, now_ += 1s) {
    ReceiveHeartbeat(1, {});
    EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
  }
  EXPECT_EQ(ReadTime({}).state, State::kVerified);
}

TEST_F(ClusterClockTest, TwoPeersCorrectClocksThatHaveStopped) {
  for (const NodeId node : {1, 2, 3}) ReceiveHeartbeat(node, {});
  pause_ = 20s;
  own_error_ = -pause_;
  now_ += 10ms;
  ReceiveHeartbeats({{1, 0h}, {2, 0h}}, 3s);
  EXPECT_EQ(ReadTime(own_error_).unix_time_ms, GetWallTimeMs());
  EXPECT_EQ(ReadTime(own_error_).state, State::kVerified);
}

TEST_F(ClusterClockTest, JumpOfBothClocksOfOnePeerMovesNoTime) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  now_ += 1s;
  leases_.RecordHeartbeat(1, now_);
  leases_.RecordUnixTime(1, {GetWallTimeMs(2h), 1, now_ + 2h}, now_, GetWallTimeMs());
  EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
  now_ += 10ms;
  ReceiveHeartbeat(2, {});
  EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
  EXPECT_EQ(ReadTime({}).state, State::kVerified);
}

TEST_F(ClusterClockTest, JumpOfBothOwnClocksIsDisputedFromTheFirstHeartbeat) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  now_ += 2h;
  pause_ = -2h;
  own_error_ = 2h;
  ReceiveHeartbeat(1, {});
  EXPECT_EQ(ReadTime(own_error_).state, State::kDisputed);
}

TEST_F(ClusterClockTest, WrongRackKeepsOneVoteWhileAnotherRackIsSilent) {
  rack_ids_ = {{1, 7}, {2, 7}, {3, 8}};
  for (const auto& [node, rack_id] : rack_ids_) ReceiveHeartbeat(node, {});
  for (int round = 0; round < 5; ++round, now_ += 1s) {
    for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, 2h);
    EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
    EXPECT_EQ(ReadTime({}).state, State::kVerified);
  }
}

TEST_F(ClusterClockTest, WrongRackHasOneVoteAlthoughItHasMostPeers) {
  rack_ids_ = {{1, 7}, {2, 7}, {3, 7}, {4, 7}, {5, 8}, {6, 8}};
  for (int round = 0; round < 3; ++round, now_ += 1s) {
    for (const auto& [node, rack_id] : rack_ids_) ReceiveHeartbeat(node, rack_id == 7 ? 2h : 0h);
  }
  EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
  EXPECT_EQ(ReadTime({}).state, State::kVerified);
}

TEST_F(ClusterClockTest, TwoOtherRacksOutvoteThatOfThisNode) {
  rack_ids_ = {{1, 0}, {2, 0}, {3, 0}, {4, 7}, {5, 8}};
  own_error_ = 2h;
  for (int round = 0; round < 3; ++round, now_ += 1s) {
    for (const auto& [node, rack_id] : rack_ids_) ReceiveHeartbeat(node, rack_id == 0 ? 2h : 0h);
  }
  EXPECT_EQ(ReadTime(own_error_).unix_time_ms, GetWallTimeMs());
  EXPECT_EQ(ReadTime(own_error_).state, State::kVerified);
}

TEST_F(ClusterClockTest, TieIsDisputed) {
  for (int round = 0; round < 3; ++round, now_ += 1s) {
    for (const NodeId node : {1, 2, 3}) ReceiveHeartbeat(node, node == 1 ? 0h : 2h);
  }
  EXPECT_EQ(ReadTime({}).state, State::kDisputed);
}

TEST_F(ClusterClockTest, FollowsAStepOfAllRunningNodes) {
  for (const NodeId node : {1, 2, 3, 4, 5}) ReceiveHeartbeat(node, {});
  now_ += 1min;
  own_error_ = 2h;
  ReceiveHeartbeats({{1, 2h}}, 2100ms);
  EXPECT_EQ(ReadTime(2h).unix_time_ms, GetWallTimeMs(2h));
  EXPECT_EQ(ReadTime(2h).state, State::kVerified);
}

TEST_F(ClusterClockTest, IgnoresDelayedHeartbeats) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  for (const NodeId node : {1, 2}) {
    now_ += 1min;
    ReceiveHeartbeat(node, {}, /*delay=*/30s);
  }
  EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
}

// This node and one peer have the same wrong time. The parameter is the rack of each peer.
class WrongMinorityTest : public ClusterClockTest,
                          public testing::WithParamInterface<std::map<NodeId, uint32_t>> {
 protected:
  WrongMinorityTest() {
    rack_ids_ = GetParam();
    own_error_ = 2h;
    ReceiveHeartbeats(errors_, 3s);
  }

  void ExpectRecovery() {
    ExpectNoWrongTime(errors_);
    ReceiveHeartbeats(errors_, 1100ms);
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

TEST_P(WrongMinorityTest, VerifiesNothingOnceAPartitionHeals) {
  ReceiveHeartbeats({{1, 2h}}, 10s);
  ExpectNoWrongTime({{2, 0h}, {3, 0h}, {4, 0h}, {5, 0h}});
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(
    Racks, WrongMinorityTest,
    testing::Values(std::map<NodeId, uint32_t>{},
                    std::map<NodeId, uint32_t>{{1, 0}, {2, 7}, {3, 7}, {4, 8}, {5, 8}},
                    std::map<NodeId, uint32_t>{{1, 7}, {2, 7}, {3, 0}, {4, 8}, {5, 8}}));

TEST_F(ClusterClockTest, DisputeAfterAPauseOfAPeerBesideASilentRackEnds) {
  rack_ids_ = {{1, 0}, {2, 7}, {3, 7}, {4, 8}};
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}}, 1s);
  peer_pauses_[2] = 3s;
  ReceiveHeartbeats({{1, 0h}, {2, -3s}, {3, 0h}}, 2200ms);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, OwnPauseBesideASilentRackIsCorrected) {
  rack_ids_ = {{1, 0}, {2, 7}, {3, 7}, {4, 8}};
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}, {4, 0h}}, 1s);
  pause_ = 3s;
  own_error_ = -pause_;
  ReceiveHeartbeats({{1, 0h}, {2, 0h}, {3, 0h}}, 1100ms);
  EXPECT_TRUE(IsCorrectTimeVerified());
}

TEST_F(ClusterClockTest, DeadPeerOfThreeNodesCausesNoDisputeAfterAPause) {
  ReceiveHeartbeats({{1, 0h}, {2, 0h}}, 1s);
  peer_pauses_[1] = 2s;
  ReceiveHeartbeat(1, {});
  EXPECT_TRUE(IsCorrectTimeVerified());
}

// A node that has just started does not know how many voters there are.
TEST_F(ClusterClockTest, DISABLED_FirstPeerAfterAStartDoesNotVerifyAWrongClock) {
  own_error_ = 2h;
  ExpectNoWrongTime({{1, 2h}, {2, 0h}, {3, 0h}, {4, 0h}});
}

}  // namespace
}  // namespace slotkv::replication
