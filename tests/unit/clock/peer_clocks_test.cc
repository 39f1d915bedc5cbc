#include <gmock/gmock.h>

#include "base/instrumentation.h"
#include "replication/clock/slot_clock_table.h"
#include "replication/clock/unix_time_estimator.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kSlot = 7;
constexpr Duration kUnixEpoch = std::chrono::years(57);

// Node 0 exchanges heartbeats without delay. The slot's clock starts at the real Unix time.
class PeerClocksTest : public testing::Test {
 protected:
  struct Machine {
    Duration monotonic_error{};
    Duration wall_error{};
    bool is_silent = false;
    std::optional<Instant> continuity_start_time;  // Without it, each tick follows a long gap.
  };

  void StartNodes(std::vector<Machine> machines) {
    machines_ = std::move(machines);
    std::vector<NodeId> peers;
    for (size_t node = 1; node < machines_.size(); ++node) peers.push_back(node);
    peers_.SetLivePeers(peers);
    clocks_.AnchorClock(kSlot, 1, {kUnixEpoch + real_time_, GetTime(0)});
    RunHeartbeats(1);
  }
  void StartNodes(size_t count) { StartNodes(std::vector<Machine>(count)); }

  void RunHeartbeats(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      real_time_ += 100ms;
      peers_.RecordTick(GetTime(0));
      for (size_t index = 1; index < machines_.size(); ++index) {
        const auto node = static_cast<NodeId>(index);
        if (machines_[node].is_silent) continue;
        const ClockSample sample{GetTime(0), GetTime(node), GetTime(0)};
        peers_.RecordSample({node, 1}, sample);
        peers_.RecordContinuity({node, 1},
                                machines_[node].continuity_start_time.value_or(GetTime(node)),
                                GetTime(node));
        estimator_.RecordSample(node, sample, GetWallTimeMs(node), GetWallTimeMs(0));
      }
    }
  }

  // A negative `shift` is a pause.
  void ShiftBothClocks(NodeId node, Duration shift) {
    machines_[node].monotonic_error += shift;
    machines_[node].wall_error += shift;
  }
  void PauseNodes(std::initializer_list<NodeId> nodes, Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      real_time_ += 100ms;
      for (const NodeId node : nodes) ShiftBothClocks(node, -100ms);
      peers_.RecordTick(GetTime(0));
    }
    RunHeartbeats(3);
  }

  Instant GetTime(NodeId node) const {
    return Instant(real_time_ + machines_[node].monotonic_error);
  }
  uint64_t GetWallTimeMs(NodeId node) const {
    return (kUnixEpoch + real_time_ + machines_[node].wall_error) / 1ms;
  }
  int64_t GetSlotLagMs() const {
    return (kUnixEpoch + real_time_ - clocks_.ReadClock(kSlot, GetTime(0)).slot_time) / 1ms;
  }
  int64_t GetUnixTimeErrorMs() const {
    return static_cast<int64_t>(estimator_.GetUnixTimeMs(GetWallTimeMs(0), GetTime(0))) -
           (kUnixEpoch + real_time_) / 1ms;
  }

  std::vector<Machine> machines_;
  Duration real_time_ = 100h;
  PeerClocks peers_;
  SlotClockTable clocks_{peers_};
  UnixTimeEstimator estimator_{peers_};
};

TEST_F(PeerClocksTest, EveryOwnPauseCounts) {
  StartNodes(3);
  for (int count = 1; count <= 20; ++count) {
    PauseNodes({0}, 1s * (1 + count % 7));
    EXPECT_EQ(GetSlotLagMs(), 0);
    EXPECT_EQ(GetUnixTimeErrorMs(), 0);
  }
}

TEST_F(PeerClocksTest, PauseOfEitherSurvivorBesideADeadNodeMovesNoTime) {
  StartNodes(3);
  machines_[2].is_silent = true;
  peers_.SetLivePeers(std::array<NodeId, 1>{1});
  RunHeartbeats(30);
  for (const NodeId node : {0, 1}) {
    PauseNodes({node}, 20s);
    EXPECT_EQ(GetSlotLagMs(), 0);
    EXPECT_EQ(GetUnixTimeErrorMs(), 0);
    machines_[node].wall_error = {};
    RunHeartbeats(1);
  }
}

TEST_F(PeerClocksTest, PauseOfAMinorityCountsAndThatOfAMajorityIsLostBesideStalledPeers) {
  StartNodes(5);
  PauseNodes({0, 1}, 20s);
  EXPECT_EQ(GetSlotLagMs(), 0);
  PauseNodes({0, 1, 2}, 20s);
  EXPECT_EQ(GetSlotLagMs(), 20'000);
}

TEST_F(PeerClocksTest, PauseOfAMajorityCountsSinceTheLastStallOfTheOtherPeer) {
  StartNodes(3);
  machines_[2].continuity_start_time = GetTime(2);
  PauseNodes({0, 1}, 20s);
  EXPECT_EQ(GetSlotLagMs(), 0);
  machines_[2].continuity_start_time = GetTime(2) + 5s;
  PauseNodes({0, 1}, 20s);
  EXPECT_EQ(GetSlotLagMs(), 5000);
}

TEST_F(PeerClocksTest, PauseThatAConfirmationHasShownCountsAtTheNextHeartbeat) {
  StartNodes(3);
  const Instant continuity_start_time = GetTime(2);
  machines_[2].continuity_start_time = continuity_start_time;
  real_time_ += 20s;
  for (const NodeId node : {0, 1}) ShiftBothClocks(node, -20s);
  real_time_ += 1ms;
  peers_.RecordSample({2, 1}, {GetTime(0), GetTime(2), GetTime(0)});
  // An older heartbeat says nothing about a jump that has followed it.
  peers_.RecordContinuity({2, 1}, continuity_start_time, GetTime(2) - 1ms);
  EXPECT_EQ(GetSlotLagMs(), 20'000);
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
}

TEST_F(PeerClocksTest, WriteAwaitsThePeerWhoseSampleFollowsTheAnchorOfItsSlot) {
  StartNodes(3);
  for (const NodeId node : {1, 2}) machines_[node].continuity_start_time = GetTime(node);
  machines_[1].is_silent = true;
  RunHeartbeats(1);
  clocks_.AnchorClock(kSlot, 2, {kUnixEpoch + real_time_, GetTime(0)});
  RunHeartbeats(1);
  real_time_ += 20s;
  ShiftBothClocks(0, -20s);
  const Instant arrival_time = GetTime(0);
  std::swap(machines_[1].is_silent, machines_[2].is_silent);
  RunHeartbeats(1);
  ASSERT_EQ(GetSlotLagMs(), 20'000);
  EXPECT_TRUE(peers_.IsPauseUnconfirmed(arrival_time, GetTime(0)));
  machines_[2].is_silent = false;
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
  EXPECT_FALSE(peers_.IsPauseUnconfirmed(arrival_time, GetTime(0)));
}

TEST_F(PeerClocksTest, NoJumpOfAPeerThatTicksCountsAsAPause) {
  StartNodes(3);
  PeerClocks peer;
  peer.RecordTick(GetTime(1));
  for (Duration jump = 50ms; jump < 3s; jump += 10ms) {
    ShiftBothClocks(1, jump);
    peer.RecordTick(GetTime(1) + 100ms);
    machines_[1].continuity_start_time = peer.GetContinuityStartTime();
    RunHeartbeats(1);
    ASSERT_EQ(GetSlotLagMs(), 0) << jump / 1ms;
  }
}

TEST_F(PeerClocksTest, DriftIsNoPause) {
  StartNodes(3);
  real_time_ += 1h;
  PauseNodes({0}, 5min);
  EXPECT_EQ(peers_.GetPauses().GetMaxPauseAfter(Instant::min()), 0s);
}

TEST_F(PeerClocksTest, JumpOfBothClocksOfTheLeaderMovesNoTimeAtAFollower) {
  StartNodes(3);
  clocks_.AnchorClock(kSlot, 2, {kUnixEpoch + real_time_, GetTime(1)}, {1, 1}, GetTime(0));
  ShiftBothClocks(1, 2h);
  RunHeartbeats(3);
  EXPECT_EQ(GetSlotLagMs(), 0);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST_F(PeerClocksTest, JumpOfOnePeerCountsAsAPauseOnlyWithThePlantedBug) {
  const instrumentation::ScopedPlantedBug bug("trust_one_peer_clock");
  StartNodes(3);
  ShiftBothClocks(1, 2h);
  RunHeartbeats(3);
  EXPECT_EQ(GetSlotLagMs(), -2h / 1ms);
}

TEST_F(PeerClocksTest, JumpOfBothOwnClocksIsDiscountedAtTheFirstReply) {
  StartNodes(3);
  ShiftBothClocks(0, 2h);
  machines_[2].is_silent = true;
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
  machines_[2].is_silent = false;
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST_F(PeerClocksTest, JumpBetweenAHeartbeatAndItsReplyIsDiscounted) {
  StartNodes(3);
  const Instant request_time = GetTime(0) + 1ms;
  real_time_ += 1ms;
  ShiftBothClocks(0, 2h);
  for (const NodeId node : {1, 2})
    peers_.RecordSample({node, 1}, {request_time, GetTime(node), GetTime(0)});
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
}

TEST_F(PeerClocksTest, StallWithRunningClocksIsNoJump) {
  StartNodes(3);
  const ClockSample delayed_sample{GetTime(0), GetTime(1), GetTime(0) + 10s + 100ms};
  real_time_ += 10s;
  RunHeartbeats(1);
  peers_.RecordSample({1, 1}, delayed_sample);
  EXPECT_EQ(GetSlotLagMs(), 0);
}

TEST_F(PeerClocksTest, LaterSampleOfTheLeaderMakesUpForADelayedStamp) {
  StartNodes(3);
  const SlotTimeStamp stamp{kUnixEpoch + real_time_, GetTime(1)};
  real_time_ += 10s;
  clocks_.AnchorClock(kSlot, 2, stamp, {1, 1}, GetTime(0));
  EXPECT_EQ(GetSlotLagMs(), 10'000);
  RunHeartbeats(1);
  EXPECT_EQ(GetSlotLagMs(), 0);
}

TEST_F(PeerClocksTest, ExtremeTimesInAMessageAreIgnored) {
  StartNodes(2);
  for (const Instant time : {Instant::min(), Instant::max()}) {
    peers_.RecordSample({1, 1}, {time, GetTime(1), GetTime(0)});
    peers_.RecordSample({1, 1}, {GetTime(0), time, GetTime(0)});
    peers_.DetectPause({1, 1}, time, GetTime(0));
    peers_.RecordContinuity({1, 1}, time, time);
    estimator_.RecordSample(1, {time, time, GetTime(0)}, UINT64_MAX, GetWallTimeMs(0));
  }
  EXPECT_EQ(GetSlotLagMs(), 0);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

using UnixTimeEstimatorTest = PeerClocksTest;

TEST_F(UnixTimeEstimatorTest, OwnStepIsIgnoredFromItsFirstMoment) {
  StartNodes(3);
  machines_[0].wall_error = 2h;
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
  RunHeartbeats(30);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST_F(UnixTimeEstimatorTest, FollowsAStepOfAllClocksWhileTheSlotTimeDoesNot) {
  StartNodes(3);
  for (Machine& machine : machines_) machine.wall_error = 2h;
  RunHeartbeats(1);
  EXPECT_EQ(GetUnixTimeErrorMs(), 2h / 1ms);
  EXPECT_EQ(GetSlotLagMs(), 0);
}

TEST_F(UnixTimeEstimatorTest, FirstPeerAfterAStartDoesNotConfirmAWrongClock) {
  StartNodes({{.wall_error = 2h}, {.wall_error = 2h}, {}, {}, {}});
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST_F(UnixTimeEstimatorTest, WrongRackThatHasMostPeersIsIgnored) {
  StartNodes(7);
  for (const NodeId node : {1, 2, 3, 4}) machines_[node].wall_error = 2h;
  RunHeartbeats(30);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST_F(UnixTimeEstimatorTest, WrongClockOfADeadPeerFormsNoMajorityWithALaterOne) {
  StartNodes({{}, {}, {.wall_error = 2h}});
  machines_[2].is_silent = true;
  RunHeartbeats(30);
  machines_[0].wall_error = 2h;
  RunHeartbeats(1);
  EXPECT_EQ(GetUnixTimeErrorMs(), 0);
}

TEST(UnixTimeConverterTest, ShiftsByWholeSecondsAndKeepsTheLimits) {
  constexpr int64_t kTimeMs = 1'000'000;
  for (const auto& [lag_ms, expected_shift_ms] : std::map<int64_t, int64_t>{
           {-251, -1000}, {-250, 0}, {0, 0}, {749, 0}, {750, 1000}, {60'003, 60'000}}) {
    const UnixTimeConverter converter(kTimeMs - lag_ms, kTimeMs);
    EXPECT_EQ(converter.ToUnixTimeMs(2 * kTimeMs), 2 * kTimeMs + expected_shift_ms);
    EXPECT_EQ(converter.ToSlotTimeMs(2 * kTimeMs), 2 * kTimeMs - expected_shift_ms);
    EXPECT_EQ(converter.ToUnixTimeMs(0), 0);
    EXPECT_GE(converter.ToSlotTimeMs(1), 1);
    EXPECT_LE(converter.ToUnixTimeMs(protocol::kMaxExpiryMs), protocol::kMaxExpiryMs);
  }
}

}  // namespace
}  // namespace slotkv::replication
