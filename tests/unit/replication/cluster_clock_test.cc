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
    leases_.RecordUnixTime(
        node, {GetWallTimeMs(error - delay), 1, now_ + pause_ - delay, rack_ids_[node]},
        now_ - delay, GetWallTimeMs(own_error_));
  }

  ClusterClock::Reading ReadTime(Duration error) const {
    return leases_.GetClusterClock().ReadTime(GetWallTimeMs(error), now_);
  }

  Instant now_{1h};
  std::map<NodeId, uint32_t> rack_ids_;
  Duration pause_{};      // For which this node's monotonic clock has stopped.
  Duration own_error_{};  // Of this node's wall clock, when a heartbeat arrives.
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
  for (const NodeId node : {1, 2}) {
    now_ += 10ms;
    ReceiveHeartbeat(node, {});
  }
  now_ += 1s;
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
  ReceiveHeartbeat(1, 2h);
  EXPECT_EQ(ReadTime(2h).unix_time_ms, GetWallTimeMs(2h));
}

TEST_F(ClusterClockTest, IgnoresDelayedHeartbeats) {
  for (const NodeId node : {1, 2}) ReceiveHeartbeat(node, {});
  for (const NodeId node : {1, 2}) {
    now_ += 1min;
    ReceiveHeartbeat(node, {}, /*delay=*/30s);
  }
  EXPECT_EQ(ReadTime({}).unix_time_ms, GetWallTimeMs());
}

}  // namespace
}  // namespace slotkv::replication
