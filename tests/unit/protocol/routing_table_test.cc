#include "protocol/routing_table.h"

#include <gtest/gtest.h>

namespace slotkv::protocol {
namespace {

SlotMap MakeMap() {
  SlotMap map;
  map.version = 300;
  for (const NodeId node : {0, 1, 2}) map.nodes[node].client_address = std::to_string(node) + ":1";
  map.ranges.resize(4);
  for (size_t index = 0; index < map.ranges.size(); ++index) {
    map.ranges[index].first = index * kSlotCount / 4;
    map.ranges[index].last = (index + 1) * kSlotCount / 4 - 1;
  }
  map.ranges[0].assignment.active = {1, {{0, 1}, {1, 1}}};
  map.ranges[1].assignment.active = {1, {{0, 1}, {1, 1}}};
  map.ranges[1].assignment.pending = {2, {{1, 1}, {2, 1}}};
  map.ranges[2].assignment.target = {2, 0, 1};
  return map;
}

TEST(RoutingTableTest, RoutesToTheLatestOrPreferredLeader) {
  const absl::StatusOr<RoutingTable> table = DecodeRoutingTable(EncodeRoutingTable(MakeMap()));
  ASSERT_TRUE(table.ok());
  EXPECT_EQ(table->version, 300);
  EXPECT_EQ(table->addresses.at(2), "2:1");
  EXPECT_EQ(table->leaders[4095], 0);
  EXPECT_EQ(table->leaders[4096], 1);
  EXPECT_EQ(table->leaders[8192], 2);
  EXPECT_EQ(table->leaders[16383], kNoNode);
}

TEST(RoutingTableTest, RunningLeaderKeepsItsClientsUntilItRedirectsThem) {
  SlotMap map = MakeMap();
  map.nodes[0].incarnation = 1;
  for (const NodeState state : {NodeState::kUp, NodeState::kStopping}) {
    map.nodes[0].state = state;
    EXPECT_EQ(DecodeRoutingTable(EncodeRoutingTable(map))->leaders[4096], 0);
    EXPECT_EQ(GetRedirectVersion(map, 4096, /*leader=*/0), 300);
    EXPECT_EQ(GetRedirectVersion(map, 4096, /*leader=*/1), 301);
  }
  map.nodes[0].state = NodeState::kDown;
  EXPECT_EQ(DecodeRoutingTable(EncodeRoutingTable(map))->leaders[4096], 1);
  EXPECT_EQ(GetRedirectVersion(map, 4096, /*leader=*/1), 300);
}

TEST(RoutingTableTest, OmitsAFollowerThatIsLosingItsVote) {
  SlotMap map = MakeMap();
  for (auto& [node, info] : map.nodes) info.incarnation = 1;
  map.ranges[0].assignment = {.active = {1, {{0, 1}, {1, 1}, {2, 1}}},
                              .pending = Configuration{2, {{0, 1}, {2, 1}, {3, 1}}}};
  const std::string bytes = EncodeRoutingTable(map, /*includes_followers=*/true);
  EXPECT_EQ(DecodeRoutingTable(bytes).value().followers[0], (Followers{2, kNoNode}));
  for (const char* const suffix : {"\x01", "\x02\x01", "\x04\x01"}) {
    EXPECT_FALSE(DecodeRoutingTable(bytes + suffix).ok());
  }
}

TEST(RoutingTableTest, MarksALeaderThatIsLosingItsVote) {
  SlotMap map = MakeMap();
  for (auto& [node, info] : map.nodes) info.incarnation = 1;
  map.ranges[0].assignment.pending = {2, {{1, 1}, {0, 1}}};
  const std::string bytes = EncodeRoutingTable(map, /*includes_followers=*/true);
  const RoutingTable table = DecodeRoutingTable(bytes).value();
  EXPECT_EQ(table.leaders[4096], 0);
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    ASSERT_EQ(table.has_leaving_leader[slot], slot / 4096 == 1) << slot;
  }
  EXPECT_FALSE(DecodeRoutingTable(bytes.substr(0, bytes.size() - 1)).ok());
  EXPECT_FALSE(DecodeRoutingTable(bytes.substr(0, bytes.size() - 1) + "\x02").ok());
  EXPECT_FALSE(DecodeRoutingTable(bytes + "\x01\x01").ok());

  map.nodes[0].state = NodeState::kDown;
  EXPECT_TRUE(DecodeRoutingTable(EncodeRoutingTable(map, true)).value().has_leaving_leader.none());
}

TEST(RoutingTableTest, RejectsTruncatedAndExtendedInput) {
  const std::string bytes = EncodeRoutingTable(MakeMap());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(DecodeRoutingTable(bytes.substr(0, size)).ok()) << size;
  }
  EXPECT_FALSE(DecodeRoutingTable(bytes + "\x01\x01").ok());
}

}  // namespace
}  // namespace slotkv::protocol
