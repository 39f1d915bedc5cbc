#include "replication/commit_window.h"

#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class CommitWindowTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ScenarioFixture::SetUp();
    SetWritesDelayable(true);
  }

  // Starts a window on each replica.
  void StartWindow() {
    Submit(0, "first", "v");
    RunFor(milliseconds(2));
  }

  Sequence GetLastSequence() { return GetDisk(0).log.last.sequence; }
};

TEST_F(CommitWindowTest, IdleCoreDoesNotDelayAWrite) {
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(6));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(CommitWindowTest, WritesOfOneWindowShareTheirMessagesAndCommitWithinTwoWindows) {
  constexpr int kWindowCount = 20;
  constexpr int kWritesPerWindow = CommitWindow::kDuration / milliseconds(1);
  TakeMessageCounts();
  std::deque<const ScriptedWrite*> writes;
  for (int index = 0; index < kWindowCount * kWritesPerWindow; ++index) {
    writes.push_back(&Submit(0, std::to_string(index), "v"));
    RunFor(milliseconds(1));
    while (!writes.empty() && writes.front()->status == KeyStatus::kOk) writes.pop_front();
    ASSERT_LE(writes.size(), 2 * kWritesPerWindow);
  }
  auto counts = TakeMessageCounts();
  for (const MessageType type :
       {MessageType::kStreamBlock, MessageType::kDurableRange, MessageType::kCommittedRange}) {
    EXPECT_LE(counts[type], 2 * kWindowCount);
  }
}

TEST_F(CommitWindowTest, OtherWriteEndsTheWindowAndKeepsTheOrder) {
  StartWindow();
  const ScriptedWrite& first = Submit(0, "k", "v2");
  SetWritesDelayable(false);
  const ScriptedWrite& second = Submit(0, "k", "v3");
  RunFor(milliseconds(4));
  EXPECT_EQ(first.status, KeyStatus::kOk);
  EXPECT_EQ(second.status, KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(CommitWindowTest, BusyCoreCollectsUrgentPutsOfOneKeyInOneEntry) {
  MakeBusy(0);
  // The redirected writes start a window at each follower.
  for (const NodeId node : {1, 2}) Submit(node, "k", "v");
  SetWritesDelayable(false);
  const Sequence sequence = GetLastSequence();
  Submit(0, "k", "v2");
  const ScriptedWrite& write = Submit(0, "k", "v3");
  RunFor(CommitWindow::kDuration);
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(GetLastSequence(), sequence + 1);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(CommitWindowTest, UrgentWriteShortensTheWindowOfABusyCore) {
  MakeBusy(0);
  StartWindow();
  const Sequence sequence = GetLastSequence();
  Submit(0, "delayable", "v");
  SetWritesDelayable(false);
  Submit(0, "urgent", "v");
  EXPECT_EQ(GetLastSequence(), sequence);
  RunFor(milliseconds(1));
  EXPECT_EQ(GetLastSequence(), sequence + 2);
}

TEST_F(CommitWindowTest, FullWindowEndsEarly) {
  StartWindow();
  const Sequence sequence = GetLastSequence();
  constexpr size_t kEntryCount = 16;
  const size_t max_bytes = ReplicatorOptions{}.link_window_bytes / 2;
  const std::string value(max_bytes / kEntryCount - CommitWindow::kEntryOverheadBytes, 'v');
  for (size_t index = 1; index < kEntryCount; ++index) {
    Submit(0, std::to_string(index), value.c_str());
  }
  RunFor(milliseconds(1));
  EXPECT_EQ(GetLastSequence(), sequence);
  Submit(0, "last", value.c_str());
  RunFor(milliseconds(1));
  EXPECT_EQ(GetLastSequence(), sequence + kEntryCount);
}

TEST_F(CommitWindowTest, LargeWriteEndsTheWindow) {
  StartWindow();
  const Sequence sequence = GetLastSequence();
  Submit(0, "large", std::string(ReplicatorOptions{}.link_window_bytes / 2, 'v').c_str());
  RunFor(milliseconds(1));
  EXPECT_EQ(GetLastSequence(), sequence + 1);
}

TEST_F(CommitWindowTest, FollowerSyncsAtTheEndOfItsOwnWindow) {
  // The redirected write starts a window at node 1.
  Submit(1, "k", "v");
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(6));
  ASSERT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(GetDisk(1).log.last.sequence, GetLastSequence());
  EXPECT_LT(GetDisk(1).log.durable_sequence, GetLastSequence());
  RunFor(CommitWindow::kDuration);
  EXPECT_EQ(GetDisk(1).log.durable_sequence, GetLastSequence());
}

TEST_F(CommitWindowTest, KeyThatChangesAtEveryCommitIsInvalidatedOnlyForARoundTrip) {
  for (const NodeId node : {1, 2}) {
    GetReplicator(node).KeepLeases();
    Submit(node, "k", "v");
    RunFor(milliseconds(3));
  }
  // The reply, the leader's poll and the follower's poll take one step each.
  constexpr int kMaxInvalidatedStepCount = 3;
  std::map<NodeId, int> invalidated_step_counts;
  for (int index = 0; index < 200; ++index) {
    Submit(0, "k", std::to_string(index).c_str());
    RunFor(milliseconds(1));
    for (const NodeId node : {1, 2}) {
      const std::string value = ReadFromFollower(node, "k");
      int& step_count = invalidated_step_counts[node];
      step_count = value == "invalidated" ? step_count + 1 : 0;
      ASSERT_LE(step_count, kMaxInvalidatedStepCount);
      ASSERT_TRUE(step_count > 0 || value == Read(0, "k"));
    }
  }
  EXPECT_GT(std::stoi(Read(0, "k")), 180);
}

}  // namespace
}  // namespace slotkv::replication
