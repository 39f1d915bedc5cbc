#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class SpaceReservationsTest : public ScenarioFixture {
 protected:
  // One more key than the slot has is then less than 10% of room.
  SpaceReservationsTest() {
    for (char key = 'a'; key <= 'j'; ++key) EXPECT_EQ(Write(0, {key}, "v1"), KeyStatus::kOk);
  }
};

TEST_F(SpaceReservationsTest, LearnerReceivesNothingUntilTheSlotFitsWithRoomForWrites) {
  int chunk_count = 0;
  SetDeliveryCount([&](const MessageHeader& header) {
    chunk_count += static_cast<int>(header.type == MessageType::kCopyChunk);
    return 1;
  });
  GetPartition(3).SetKeyLimit(GetDisk(0).contents.size() + 1);
  SetTarget({0, 1, 3});
  RunFor(seconds(2));
  EXPECT_TRUE(HasReport(ReportType::kNoSpace, 3));
  EXPECT_EQ(chunk_count, 0);

  GetPartition(3).SetKeyLimit(2 * GetDisk(0).contents.size());
  RunFor(seconds(2));
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

TEST_F(SpaceReservationsTest, EmptyNodeRejoinsUpToTheFillOfItsLeader) {
  Restart(2, FakeDisk{});
  for (const NodeId node : {0, 2}) GetPartition(node).SetKeyLimit(GetDisk(0).contents.size() + 1);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

TEST_F(SpaceReservationsTest, SpareFillsUpLikeItsLeaderForASlotWithTwoPendingVoters) {
  GetPartition(3).SetKeyLimit(GetDisk(0).contents.size() + 1);
  SetTarget({0, 1, 3});
  GetPartition(0).SetKeyLimit(GetDisk(0).contents.size() + 1);
  RunFor(seconds(1));
  EXPECT_TRUE(GetDisk(3).contents.empty());
  Propose({0, 1});
  RunFor(seconds(1));
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

}  // namespace
}  // namespace slotkv::replication
