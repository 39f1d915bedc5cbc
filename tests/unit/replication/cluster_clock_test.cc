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
    return 1'800'000'000'000 + (now_.time_since_epoch() + error) / 1ms;
  }

  // Delivers a heartbeat of `node`, which has been in transit for `delay`.
  void ReceiveHeartbeat(NodeId node, Duration error, Duration delay = {}) {
    leases_.RecordHeartbeat(node, now_);
    leases_.RecordUnixTime(node, GetWallTimeMs(error - delay), now_ - delay);
  }

  ClusterClock::Reading ReadTime(Duration error) const {
    return leases_.GetClusterClock().ReadTime(GetWallTimeMs(error), now_);
  }

  Instant now_{1h};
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
