#include "server/stored_epochs.h"

#include <gtest/gtest.h>

namespace slotkv::server {
namespace {

class StoredEpochsTest : public testing::Test {
 protected:
  StoredEpochsTest() {
    for (NodeId node = 0; node < 3; ++node) map_.nodes[node].incarnation = 1;
    protocol::AppendRange(map_.ranges, 0, kSlotCount - 1,
                          {.active = {5, {{0, 1}, {1, 1}, {2, 1}}}, .target = {0, 1, 2}});
  }

  protocol::SlotAssignment& GetAssignment() { return map_.ranges.front().assignment; }

  bool AcceptsEpochs(std::initializer_list<Epoch> epochs) const {
    std::vector<storage::SlotEpoch> logs;
    for (const Epoch epoch : epochs) logs.push_back({static_cast<SlotId>(logs.size()), epoch});
    return CheckStoredEpochs(map_, /*node=*/0, /*partition_index=*/0, logs).ok();
  }

  protocol::SlotMap map_{.version = 9};
};

TEST_F(StoredEpochsTest, VoterNeedsTheActiveEpochInMostSlots) {
  EXPECT_TRUE(AcceptsEpochs({}));
  EXPECT_TRUE(AcceptsEpochs({5, 5, 4}));
  EXPECT_FALSE(AcceptsEpochs({5, 4, 4}));
  EXPECT_FALSE(AcceptsEpochs({6}));
}

TEST_F(StoredEpochsTest, RestartedNodeMayHaveAnyEpochUpToTheMapVersion) {
  map_.nodes[0].incarnation = 8;
  EXPECT_TRUE(AcceptsEpochs({2}));
  EXPECT_TRUE(AcceptsEpochs({9}));
  EXPECT_FALSE(AcceptsEpochs({10}));
}

TEST_F(StoredEpochsTest, ReconfiguringSlotMayHaveAnyEpochUpToTheMapVersion) {
  GetAssignment().pending = {9, {{1, 1}, {0, 1}}};
  EXPECT_TRUE(AcceptsEpochs({7}));
  EXPECT_FALSE(AcceptsEpochs({10}));
  GetAssignment().pending.reset();
  GetAssignment().recovery_sources = {0, 1};
  EXPECT_TRUE(AcceptsEpochs({7}));
}

}  // namespace
}  // namespace slotkv::server
