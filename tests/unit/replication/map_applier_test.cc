#include "replication/replicator.h"
#include "tests/unit/replication/fake_partition.h"
#include "tests/unit/replication/mock_host.h"

namespace slotkv::replication {
namespace {

class MapApplierTest : public testing::Test {
 protected:
  // Queues a map in which node 2 leads the first `moved_count` slots, and node 1 the others.
  void QueueMap(MapVersion version, SlotId moved_count) {
    const auto map = std::make_shared<protocol::SlotMap>();
    map->version = version;
    for (const NodeId node : {0, 1, 2}) map->nodes[node].incarnation = 1;
    protocol::AppendRange(map->ranges, 0, moved_count - 1,
                          {.active = {.epoch = 2, .voters = {{2, 1}, {1, 1}}}});
    protocol::AppendRange(map->ranges, moved_count, kSlotCount - 1,
                          {.active = {.epoch = 1, .voters = {{1, 1}, {2, 1}}}});
    replicator_.QueueMap(map);
  }

  testing::NiceMock<MockHost> host_;
  FakePartition partition_{0, {}};
  LeaseTable leases_{Instant()};
  ReadGate read_gate_{leases_, ReadMode::kLease};
  Replicator replicator_{{.node = 0, .partitions = {&partition_}}, host_, leases_, read_gate_};
};

TEST_F(MapApplierTest, YieldsWhenAskedAndReportsTheMapOnceItIsApplied) {
  bool is_applied = false;
  EXPECT_CALL(host_, OnMapApplied(2)).WillOnce(testing::Assign(&is_applied, true));
  QueueMap(/*version=*/2, /*moved_count=*/1000);
  EXPECT_TRUE(replicator_.ContinueMapApplication([] { return true; }));
  EXPECT_EQ(read_gate_.GetRoute(0).kind, SlotRoute::Kind::kRedirect);
  EXPECT_EQ(read_gate_.GetRoute(100).kind, SlotRoute::Kind::kHold);
  EXPECT_FALSE(is_applied);
  EXPECT_FALSE(replicator_.ContinueMapApplication([] { return false; }));
  EXPECT_EQ(read_gate_.GetRoute(kSlotCount - 1).kind, SlotRoute::Kind::kRedirect);
  EXPECT_TRUE(is_applied);
}

TEST_F(MapApplierTest, VisitsOnlyTheSlotsByWhichARangeHasGrown) {
  QueueMap(/*version=*/2, /*moved_count=*/1000);
  ASSERT_FALSE(replicator_.ContinueMapApplication([] { return false; }));
  QueueMap(/*version=*/3, /*moved_count=*/1002);
  EXPECT_FALSE(replicator_.ContinueMapApplication([] { return true; }));
  for (const SlotId slot : {999, 1000, 1001}) EXPECT_EQ(read_gate_.GetRoute(slot).nodes[0], 2);
  EXPECT_EQ(read_gate_.GetRoute(1002).nodes[0], 1);
}

}  // namespace
}  // namespace slotkv::replication
