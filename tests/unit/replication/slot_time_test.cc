// The scripted nodes have an empty index, so each test adds an expiring key to it directly.
#include <gmock/gmock.h>

#include <random>

#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kUnixTimeMs = 1'800'000'000'000;
constexpr int64_t kHourMs = 3'600'000;

class SlotTimeTest : public testing::Test, public ScriptedCluster {
 protected:
  SlotTimeTest() : ScriptedCluster(kTestSlot, ReadMode::kClientClock) {
    SetAllUnixTimes(kUnixTimeMs);
  }

  void SetAllUnixTimes(uint64_t time_ms) {
    for (NodeId node = 0; node < kNodeCount; ++node) SetUnixTime(node, time_ms);
  }

  // Without `time_to_live_ms`, the put expires at `unix_time_ms`.
  const ScriptedWrite& SubmitPut(uint64_t time_to_live_ms, uint64_t unix_time_ms = 1,
                                 ConditionalWrite* rule = nullptr) {
    ScriptedWrite& write = writes_.emplace_back();
    protocol::AppendMutation(write.mutations, {.key = "x", .expiry_time_ms = unix_time_ms});
    write.operation = {.slot = kTestSlot,
                       .mutations = write.mutations,
                       .observer = &write,
                       .conditional = rule,
                       .time_to_live_ms = time_to_live_ms};
    GetReplicator(0).SubmitWrite(write.operation, GetTime());
    GetReplicator(0).FlushWrites(GetTime());
    return write;
  }

  void AddExpiringKeyToIndexes() {
    const storage::IndexKey key = storage::MakeIndexKey("x", {});
    for (NodeId node = 0; node < kNodeCount; ++node) {
      storage::PartitionIndex& index = GetReplicator(node).GetOptions().index->GetPartition(0);
      index.ExpectExpiringKeys();
      ASSERT_TRUE(index.CanInsert(2));
      index.Set({kTestSlot}, key, {.offset = 4096, .size = 8, .has_expiry = true}, std::nullopt,
                storage::CachePriority::kStandby);
      index.SetExpiry({kTestSlot}, key, kUnixTimeMs + kHourMs);
    }
  }

  // Starts the slot's clock at kUnixTimeMs.
  void WriteFirstExpiringKey() {
    start_time_ = GetTime();
    SubmitPut(kHourMs);
    AddExpiringKeyToIndexes();
    RunFor(10ms);
  }

  // Has the effect of a pause of node 0 that stops its clocks, and of a write that follows.
  void WriteAfterLeaderPause(Duration pause) {
    SlotTimeStamp stamp = GetSlotClocks(0).ReadClock(kTestSlot, GetTime());
    stamp.slot_time -= pause;
    GetSlotClocks(0).AnchorClock(kTestSlot, 1, stamp);
    SubmitPut(kHourMs);
    RunFor(kScriptedClockDelay + 10ms);
  }

  // Node 1 shows that the clocks of node 0 have stopped for `pause`, after `start_time`.
  void RevealPause(Instant start_time, Duration pause) {
    GetPeerClocks(0).SetLivePeers(std::array<NodeId, 1>{1});
    GetPeerClocks(0).RecordSample(GetMember(1), {start_time, start_time, start_time});
    GetPeerClocks(0).DetectPause(GetMember(1), GetTime() + pause, GetTime());
  }

  void RestartVoters() {
    for (const NodeId node : {0, 1, 2}) Restart(node);
    AddExpiringKeyToIndexes();
    ASSERT_TRUE(Reconfigure({1, 0, 2}));
  }

  // Returns how much of the real time since `start_time_` the clock of `node` has not counted.
  int64_t GetLagMs(NodeId node) {
    const uint64_t time_ms = GetSlotClocks(node).ReadClock(kTestSlot, GetTime()).GetTimeMs();
    return (GetTime() - start_time_) / 1ms - static_cast<int64_t>(time_ms - kUnixTimeMs);
  }

  static int64_t GetExpiryTimeMs(const ScriptedWrite& write) {
    ByteReader reader(write.mutations);
    return protocol::ReadMutation(reader).expiry_time_ms;
  }

  Instant start_time_;

 private:
  std::list<ScriptedWrite> writes_;
};

auto IsBetween(int64_t minimum, int64_t maximum) {
  return testing::AllOf(testing::Ge(minimum), testing::Le(maximum));
}

TEST_F(SlotTimeTest, SlotWithoutExpiryTimesHasNoClock) {
  ASSERT_EQ(Write(0, "k", "v"), KeyStatus::kOk);
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  for (const NodeId node : {0, 1, 2}) EXPECT_TRUE(GetPartition(node).GetDisk().clocks.empty());
  EXPECT_EQ(TakeMessageCounts()[MessageType::kStampEcho], 0);
}

TEST_F(SlotTimeTest, FirstPutWithATimeToLiveIsAppendedAtOnce) {
  const Sequence sequence = GetPartition(0).GetDisk().log.last.sequence;
  EXPECT_EQ(GetExpiryTimeMs(SubmitPut(500)), kUnixTimeMs + 500);
  EXPECT_EQ(GetPartition(0).GetDisk().log.last.sequence, sequence + 1);
}

TEST_F(SlotTimeTest, TimeToLiveOfAHeldPutStartsAtItsRelease) {
  WriteFirstExpiringKey();
  GetPartition(0).SetThrottled(true);
  const ScriptedWrite& write = SubmitPut(500);
  RunFor(990ms);
  GetPartition(0).SetThrottled(false);
  RunFor(10ms);
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_THAT(GetExpiryTimeMs(write) - kUnixTimeMs, IsBetween(1500, 1502));
}

TEST_F(SlotTimeTest, ConditionOnAnExpiringKeyAwaitsTheClockOfAVoter) {
  WriteFirstExpiringKey();
  ConditionalWrite rule{protocol::WriteCondition::kIfPresent};
  const ScriptedWrite& write = SubmitPut(500, 1, &rule);
  RunFor(kScriptedClockDelay - 1ms);
  EXPECT_EQ(write.status, std::nullopt);
  RunFor(10ms);
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(SlotTimeTest, PutThatWasSentDuringAPauseDelaysNoOtherKey) {
  for (const NodeId node : {0, 1}) SuspendHeartbeats(node);
  WriteFirstExpiringKey();
  const Instant pause_time = GetTime();
  RunFor(1ms);
  const ScriptedWrite& write = SubmitPut(500);
  RunFor(kScriptedClockDelay / 2);
  RevealPause(pause_time, 20s);
  RunFor(kScriptedClockDelay);
  ASSERT_EQ(write.status, KeyStatus::kOk);
  for (const NodeId node : {0, 1, 2}) EXPECT_THAT(GetLagMs(node), IsBetween(-20'000, -19'995));
  EXPECT_THAT(GetExpiryTimeMs(write) - kUnixTimeMs, IsBetween(20'520, 20'525));
}

TEST_F(SlotTimeTest, PutOfAHotKeyAwaitsOnlyTheConfirmationOfItsOwnArrival) {
  WriteFirstExpiringKey();
  std::vector<const ScriptedWrite*> writes;
  for (int count = 0; count < 20; ++count) {
    writes.push_back(&SubmitPut(500));
    RunFor(kScriptedClockDelay / 2);
  }
  writes.resize(writes.size() - 3);
  for (const ScriptedWrite* const write : writes) ASSERT_EQ(write->status, KeyStatus::kOk);
}

class PauseAfterArrivalTest : public SlotTimeTest {
 protected:
  // The pause begins after the confirmation of a put's clock, and is detected after its append.
  void PauseDuringPut(uint64_t time_to_live_ms, uint64_t wall_clock_step_ms = 0) {
    for (const NodeId node : {0, 1}) SuspendHeartbeats(node);
    WriteFirstExpiringKey();
    WithholdMessages([](NodeId, NodeId receiver, MessageType) { return receiver == 0; });
    const Instant arrival_time = GetTime();
    SubmitPut(time_to_live_ms, kUnixTimeMs + kHourMs);
    SetUnixTime(0, kUnixTimeMs + wall_clock_step_ms);
    RunFor(2 * kScriptedClockDelay);
    RevealPause(arrival_time + 1ms, 20s);
  }
};

TEST_F(PauseAfterArrivalTest, CountsTowardsATimeToLive) {
  PauseDuringPut(500);
  EXPECT_THAT(GetLagMs(0), IsBetween(-20'000, -19'995));
}

TEST_F(PauseAfterArrivalTest, CountsAfterTheConversionOfAUnixTimeByAStoppedWallClock) {
  PauseDuringPut(0);
  EXPECT_THAT(GetLagMs(0), IsBetween(-20'000, -19'995));
}

TEST_F(PauseAfterArrivalTest, DoesNotCountAfterTheConversionOfAUnixTimeThatIncludesIt) {
  PauseDuringPut(0, /*wall_clock_step_ms=*/20'000);
  EXPECT_THAT(GetLagMs(0), IsBetween(0, 5));
}

// A known issue: the lag would be -20 s if the followers were told of the pause.
TEST_F(PauseAfterArrivalTest, IsLostIfTheLeaderFailsBeforeItsNextStamp) {
  PauseDuringPut(500);
  Isolate(0);
  WithholdMessages(nullptr);
  for (const NodeId node : {1, 2}) SuspendHeartbeats(node);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_THAT(GetLagMs(1), IsBetween(0, 5));
}

TEST_F(SlotTimeTest, PauseThatIsDetectedAfterAReconfigurationCounts) {
  WriteFirstExpiringKey();
  const Instant pause_time = GetTime();
  RunFor(1ms);
  ASSERT_TRUE(Reconfigure({0, 2, 1}));
  GetPeerClocks(0).SetLivePeers(std::array<NodeId, 1>{3});
  GetPeerClocks(0).RecordSample(GetMember(3), {pause_time, pause_time, pause_time});
  GetPeerClocks(0).DetectPause(GetMember(3), GetTime() + 20s, GetTime());
  EXPECT_THAT(GetLagMs(0), IsBetween(-20'000, -19'995));
}

// Its hook runs between the computation of an expiry time and the append, as another thread can.
class MockWriteObserver : public WriteObserver {
 public:
  MOCK_METHOD(bool, ReservePreviousValue, (WriteOperation&, size_t), (override));
  MOCK_METHOD(void, OnWriteDone, (WriteOperation&), (override));
};

TEST_F(SlotTimeTest, PauseThatIsDetectedDuringAWriteDoesNotShortenItsTimeToLive) {
  StallDisk(0);
  WriteFirstExpiringKey();
  GetPeerClocks(0).SetLivePeers(std::array<NodeId, 1>{1});
  GetPeerClocks(0).RecordSample(GetMember(1), {GetTime(), GetTime(), GetTime()});
  MockWriteObserver observer;
  EXPECT_CALL(observer, ReservePreviousValue).WillOnce([this] {
    GetPeerClocks(0).DetectPause(GetMember(1), GetTime() + 20s, GetTime());
    return true;
  });
  EXPECT_CALL(observer, OnWriteDone);
  ScriptedWrite write;
  ConditionalWrite rule{.returns_value = true};
  protocol::AppendMutation(write.mutations, {.key = "x", .expiry_time_ms = 1});
  write.operation = {.mutations = write.mutations,
                     .observer = &observer,
                     .conditional = &rule,
                     .time_to_live_ms = 500};
  GetReplicator(0).SubmitWrite(write.operation, GetTime());
  GetReplicator(0).FlushWrites(GetTime());
  RunFor(kScriptedClockDelay + 1ms);
  Heal();
  RunFor(10ms);
  const auto time_ms =
      static_cast<int64_t>(GetSlotClocks(0).ReadClock(kTestSlot, GetTime()).GetTimeMs());
  EXPECT_THAT(GetExpiryTimeMs(write) - time_ms, IsBetween(489, 500));
}

TEST_F(SlotTimeTest, StepOfAllWallClocksChangesOnlyTheConversionOfUnixTimes) {
  WriteFirstExpiringKey();
  SetAllUnixTimes(kUnixTimeMs + 2 * kHourMs);
  const ScriptedWrite& write = SubmitPut(500);
  RunFor(kScriptedClockDelay + 1ms);
  EXPECT_EQ(GetExpiryTimeMs(write), kUnixTimeMs + 510 + kScriptedClockDelay / 1ms);
  GetPartition(0).SetThrottled(true);
  const ScriptedWrite& held_write = SubmitPut(0, kUnixTimeMs + 3 * kHourMs);
  RunFor(10ms);
  GetPartition(0).SetThrottled(false);
  RunFor(10ms);
  EXPECT_EQ(GetExpiryTimeMs(held_write), kUnixTimeMs + kHourMs);
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  EXPECT_THAT(GetLagMs(1), IsBetween(0, 2));
}

TEST_F(SlotTimeTest, UncommittedPutKeepsTheClockFromFollowingAStep) {
  StallDisk(0);
  SubmitPut(kHourMs);
  SetAllUnixTimes(kUnixTimeMs + 2 * kHourMs);
  const ScriptedWrite& write = SubmitPut(500);
  RunFor(10ms);
  EXPECT_THAT(GetExpiryTimeMs(write) - kUnixTimeMs, IsBetween(500, 510));
}

TEST_F(SlotTimeTest, NewLeaderIgnoresTheClockOfAFollowerThatLacksTheLastStamp) {
  WriteFirstExpiringKey();
  Disconnect(0, 2);
  WriteAfterLeaderPause(20s);
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  for (const NodeId node : {1, 2}) EXPECT_THAT(GetLagMs(node), IsBetween(20'000, 20'005));
}

TEST_F(SlotTimeTest, FetchedEntrySetsTheClockOfTheNewLeaderBack) {
  WriteFirstExpiringKey();
  Disconnect(0, 2);
  WriteAfterLeaderPause(20s);
  Isolate(0);
  ASSERT_TRUE(Reconfigure({2, 1}));
  EXPECT_THAT(GetLagMs(2), IsBetween(20'000, 20'005));
}

TEST_F(SlotTimeTest, NewLeaderMakesUpForTheDelayOfItsStamp) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType) { return receiver == 1; });
  WriteFirstExpiringKey();
  Isolate(0);
  RunFor(5s);
  DeliverWithheldMessages(MessageType::kAppend);
  WithholdMessages(nullptr);
  RunFor(10ms);
  ASSERT_THAT(GetLagMs(1), IsBetween(5000, 5020));
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_THAT(GetLagMs(1), IsBetween(0, 5));
}

TEST_F(SlotTimeTest, CopyCarriesTheClockToTheDisk) {
  WriteFirstExpiringKey();
  GetPartition(0).ForgetRetainedEntries();
  SetTarget({0, 1, 3});
  RunFor(500ms);
  ASSERT_GT(TakeMessageCounts()[MessageType::kCopyEnd], 0);
  EXPECT_THAT(GetLagMs(3), IsBetween(0, 5));
  Restart(3);
  EXPECT_THAT(GetLagMs(3), IsBetween(0, 55));
}

TEST_F(SlotTimeTest, RestartOfAllProcessesCountsTheDowntime) {
  WriteFirstExpiringKey();
  WriteAfterLeaderPause(20s);
  RunFor(5s);
  SetAllUnixTimes(kUnixTimeMs + 2 * kHourMs);
  RestartVoters();
  EXPECT_THAT(GetLagMs(1), IsBetween(20'000, 20'005));
}

TEST_F(SlotTimeTest, RebootOfAllMachinesContinuesFromTheLastCheckpoint) {
  WriteFirstExpiringKey();
  RunFor(25s);
  SetAllUnixTimes(kUnixTimeMs + 2 * kHourMs);
  ChangeBootId();
  RestartVoters();
  EXPECT_THAT(GetLagMs(1), IsBetween(5000, 5020));
  ChangeBootId();
  RestartVoters();
  EXPECT_THAT(GetLagMs(1), IsBetween(5000, 7000));
}

class OneRebootTest : public SlotTimeTest, public testing::WithParamInterface<NodeId> {
 protected:
  // Only node 0 logs `write`, and only its machine reboots, for 25 s.
  void RebootAfter(absl::FunctionRef<void()> write) {
    WriteFirstExpiringKey();
    ASSERT_EQ(Write(0, "k", "v1"), KeyStatus::kOk);
    Isolate(0);
    write();
    RunFor(10ms);
    const FakeDisk disk = GetPartition(0).GetDisk();
    RunFor(25s);
    for (const NodeId node : {1, 2}) Restart(node);
    ChangeBootId();
    Restart(0, disk);
    Heal();
    AddExpiringKeyToIndexes();
    const NodeId leader = GetParam();
    Propose({leader, static_cast<NodeId>((leader + 1) % 3), static_cast<NodeId>((leader + 2) % 3)});
  }

  uint64_t GetLastExpiryTimeMs(NodeId node) {
    uint64_t time_ms = 0;
    for (const auto& [sequence, entry] : GetPartition(node).GetDisk().entries) {
      ByteReader reader(entry.mutations);
      if (!reader.IsAtEnd()) time_ms = protocol::ReadMutation(reader).expiry_time_ms;
    }
    return time_ms;
  }
};

TEST_P(OneRebootTest, PlainPutOfTheRebootedNodeDelaysNoExpiry) {
  RebootAfter([&] { Submit(0, "k", "v2"); });
  RunFor(2s);
  ASSERT_TRUE(Activate());
  RunFor(10ms);
  for (const NodeId node : {0, 1, 2}) EXPECT_THAT(GetLagMs(node), IsBetween(0, 150));
  EXPECT_EQ(GetPartition(GetParam()).GetDisk().contents.at("k"), "v2");
}

// The put may have been computed just before the restart, so it keeps its whole time to live.
TEST_P(OneRebootTest, ExpiringPutOfTheRebootedNodeDelaysOnlyItsOwnExpiry) {
  RebootAfter([&] { SubmitPut(60'000); });
  RunFor(2s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_THAT(GetLagMs(node), IsBetween(0, 150));
    const uint64_t time_ms = GetSlotClocks(node).ReadClock(kTestSlot, GetTime()).GetTimeMs();
    EXPECT_THAT(GetLastExpiryTimeMs(node) - time_ms, IsBetween(57'950, 58'100));
  }
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Write(GetParam(), "k", "v2"), KeyStatus::kOk);
}

TEST_P(OneRebootTest, ClockAwaitsThePostponedPutOnEveryVoter) {
  RebootAfter([&] { SubmitPut(60'000); });
  StallDisk(2);
  RunFor(1s);
  EXPECT_FALSE(Activate());
  EXPECT_THAT(GetLagMs(GetParam()), IsBetween(25'000, 25'100));
}

TEST_P(OneRebootTest, PutIsPostponedOnceThePartitionIsNoLongerBusy) {
  RebootAfter([&] { SubmitPut(60'000); });
  GetPartition(0).SetThrottled(true);
  RunFor(2s);
  GetPartition(0).SetThrottled(false);
  RunFor(1s);
  ASSERT_TRUE(Activate());
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_THAT(GetLagMs(node), IsBetween(0, 150));
    const uint64_t time_ms = GetSlotClocks(node).ReadClock(kTestSlot, GetTime()).GetTimeMs();
    EXPECT_GE(GetLastExpiryTimeMs(node), time_ms + 56'900);
  }
}

INSTANTIATE_TEST_SUITE_P(Leaders, OneRebootTest, testing::Values(0, 1));

class RebootedLeaderTest : public OneRebootTest {};
INSTANTIATE_TEST_SUITE_P(Leader, RebootedLeaderTest, testing::Values(0));

TEST_P(RebootedLeaderTest, PutIsPostponedBeyondTheLimitOfClientWrites) {
  RebootAfter([&] { SubmitPut(60'000); });
  GetPartition(0).SetKeyLimit(100);
  GetPartition(0).ReserveKeys(100);
  RunFor(2s);
  ASSERT_TRUE(Activate());
  for (const NodeId node : {0, 1, 2}) EXPECT_THAT(GetLagMs(node), IsBetween(0, 150));
}

// A known issue: node 1 has replaced its higher clock by the first epoch's stamp.
TEST_P(RebootedLeaderTest, EpochThatIsReplacedBeforeTheClockAdvancesLosesTheDowntime) {
  RebootAfter([&] { SubmitPut(60'000); });
  StallDisk(2);
  RunFor(1s);
  ASSERT_TRUE(Reconfigure({0, 1}));
  EXPECT_THAT(GetLagMs(0), IsBetween(25'000, 25'100));
}

TEST_P(RebootedLeaderTest, FullLeaderKeepsTheLowerClockAndServes) {
  RebootAfter([&] { SubmitPut(60'000); });
  GetPartition(0).SetKeyLimit(0);
  RunFor(2s);
  ASSERT_TRUE(Activate());
  EXPECT_THAT(GetLagMs(0), IsBetween(25'000, 25'100));
}

// Under a sanitizer, this also shows that no stamp overflows a clock.
TEST_F(SlotTimeTest, StreamEntryNeedsAWholeAndValidStamp) {
  std::mt19937_64 random(1);
  const auto draw_duration = [&] {
    return Duration(static_cast<int64_t>(random()) >> random() % 8);
  };
  for (uint64_t index = 0; index < 20'000; ++index) {
    const LogPosition last = GetPartition(1).GetDisk().log.last;
    const SlotTimeStamp stamp{draw_duration(), Instant(draw_duration())};
    const protocol::Mutation put{.key = "x", .expiry_time_ms = 1};
    std::string block;
    AppendFixed(block, StreamBlock{{MessageType::kStreamBlock}, index});
    AppendFixed(block,
                StreamEntryHeader{.has_stamp = 1,
                                  .payload_bytes = static_cast<uint32_t>(put.GetEncodedSize()),
                                  .position = {last.epoch, last.sequence + 1}});
    AppendFixed(block, stamp);
    protocol::AppendMutation(block, put);
    const bool is_whole = random() % 2 == 0;
    if (!is_whole) block.resize(random() % block.size());
    GetReplicator(1).HandleMessage({GetMember(0)}, block);
    ASSERT_EQ(GetPartition(1).GetDisk().log.last > last, is_whole && stamp.IsValid());
    ASSERT_EQ(GetSlotClocks(1).ReadClock(kTestSlot, GetTime()).slot_time == stamp.slot_time,
              is_whole && stamp.IsValid());
  }
}

TEST_F(SlotTimeTest, RecordsWithoutAClockGetTheMedianUnixTimeOfTheVoters) {
  ASSERT_EQ(Write(0, "x", "v"), KeyStatus::kOk);
  SetUnixTime(0, kUnixTimeMs - 2 * kHourMs);
  SetUnixTime(1, kUnixTimeMs + 2 * kHourMs);
  start_time_ = GetTime();
  RestartVoters();
  EXPECT_THAT(GetLagMs(1), IsBetween(0, 5));
}

}  // namespace
}  // namespace slotkv::replication
