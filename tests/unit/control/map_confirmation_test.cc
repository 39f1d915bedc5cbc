// Checks the rules of map confirmation on histories in which etcd accepts any commit on any map.
#include "control/confirmation/map_confirmation.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "base/instrumentation.h"
#include "control/confirmation/map_quorum.h"
#include "control/membership/data_nodes.h"
#include "control/metadata/map_merge.h"
#include "control/placement/placement.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::NodeSet;
using protocol::NodeState;
using protocol::SlotMap;
using NodeMask = uint32_t;  // Bit i stands for node i.
using MapMask = uint64_t;   // Bit i stands for the map with index i.

// Gives a vote to the nodes of `voters`, of which there are two at least, and marks the others
// down.
void SetVoters(SlotMap& map, NodeMask voters) {
  const std::vector<NodeId> nodes = protocol::ListNodes(voters);
  map.ranges.clear();
  for (size_t index = 1; index < nodes.size(); ++index) {
    AppendRange(map.ranges, index - 1, index + 1 == nodes.size() ? kSlotCount - 1 : index - 1,
                {.active = CreateConfiguration(map.version, {nodes.front(), nodes[index]})});
  }
  for (auto& [node, info] : map.nodes) {
    map.ranges.front().assignment.target.push_back(node);  // No node is a spare one.
    info.state = NodeSet(voters)[node] ? NodeState::kUp : NodeState::kDown;
  }
}

SlotMap CreateVoterMap(size_t node_count) {
  SlotMap map = CreateActiveMap(node_count);
  SetVoters(map, (1U << node_count) - 1);
  return map;
}

enum class Layout : uint8_t { kOneRack, kHalfInOneRack, kNewCluster };

// With kHalfInOneRack, each node of the other half has a rack of its own.
SlotMap CreateFirstMap(size_t node_count, Layout layout) {
  if (layout == Layout::kNewCluster) {
    SlotMap map = CreateMap(node_count);
    map.nodes.clear();
    return map;
  }
  SlotMap map = CreateVoterMap(node_count);
  for (auto& [node, info] : map.nodes) {
    if (layout == Layout::kHalfInOneRack && node >= node_count / 2)
      info.rack = std::to_string(node);
  }
  return map;
}

struct Proposal {
  enum class Kind : uint8_t { kSetVoters, kRestart, kRestartEmpty, kRestore };

  size_t parent_index = 0;
  Kind kind = Kind::kSetVoters;
  uint32_t argument = 0;  // The voters, the node, or the index of the second parent.
};

enum class Outcome : uint8_t { kNoRollback, kExcusedRollback, kRollback };

// All maps that were ever committed, and what the nodes did with them. An empty disk accepts every
// map that an old one does, so it stands for both.
class History {
 public:
  History(size_t node_count, Layout layout)
      : nodes_(node_count), max_bad_disk_count_(std::max<size_t>(1, node_count / 3)) {
    maps_.push_back(
        {.map = std::make_shared<SlotMap>(CreateFirstMap(node_count, layout)), .ancestors = 1});
  }

  size_t GetMapCount() const { return maps_.size(); }
  int GetConfirmedCount() const { return std::popcount(confirmed_maps_); }

  std::vector<Proposal> ListProposals(size_t parent_index) const {
    using enum Proposal::Kind;
    std::vector<Proposal> proposals;
    const bool have_all_registered = GetMap(parent_index).nodes.size() == nodes_.size();
    for (NodeMask voters = 0; have_all_registered && voters < 1U << nodes_.size(); ++voters) {
      if (std::popcount(voters) >= 2) proposals.push_back({parent_index, kSetVoters, voters});
    }
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      if (ExtendsMap(GetMap(parent_index), GetMap(nodes_[node].map_index))) {
        proposals.push_back({parent_index, kRestart, node});
      } else if (NodeSet(bad_disks_ | 1U << node).count() <= max_bad_disk_count_) {
        proposals.push_back({parent_index, kRestartEmpty, node});
      }
    }
    for (uint32_t index = 0; index < parent_index; ++index) {
      if (!IsAncestor(index, parent_index)) proposals.push_back({parent_index, kRestore, index});
    }
    return proposals;
  }

  // `is_informed`: the committer has received all acknowledgements.
  void CommitMap(const Proposal& proposal, bool is_informed) {
    const auto& [parent_index, kind, argument] = proposal;
    const size_t index = maps_.size();
    MapRecord record{.ancestors = maps_[parent_index].ancestors | MapMask{1} << index};
    SlotMap next = GetMap(parent_index);
    ++next.version;
    next.commit_id = index;
    const bool is_restart = kind != Proposal::Kind::kSetVoters && kind != Proposal::Kind::kRestore;
    if (kind == Proposal::Kind::kRestore) {
      const SlotMap merged = MergeMaps(GetMap(parent_index), GetMap(argument), ~index);
      next = CreateRestoredMap(merged, index);
      record.ancestors |= maps_[argument].ancestors;
    } else {
      const MapConfirmation committer = CreateObserver(parent_index, is_informed);
      if (is_restart) {
        protocol::NodeInfo& info = next.nodes[argument];
        info = {.incarnation = next.version, .rack = info.rack, .registration_token = index};
      } else {
        next.initial_nodes.clear();
        SetVoters(next, argument);
        committer.UpdateQuorumSets(next);
      }
      committer.LinkMap(next);
      record.parent_index = parent_index;
    }
    record.map = std::make_shared<SlotMap>(std::move(next));
    maps_.push_back(std::move(record));
    if (!is_restart) return;
    if (kind == Proposal::Kind::kRestartEmpty) bad_disks_ |= 1U << argument;
    nodes_[argument].registration_index = index;
    StoreMap(index, 1U << argument);
  }

  NodeMask FindAcceptingNodes(size_t index) const {
    const SlotMap& map = GetMap(index);
    NodeMask nodes = 0;
    for (const auto& [node, info] : map.nodes) {
      const auto& [map_index, registration_index] = nodes_[node];
      if (info.registration_token == registration_index &&
          map.IsCurrent(GetMap(registration_index).GetCurrentMember(node)) &&
          map.version > GetMap(map_index).version && ExtendsMap(map, GetMap(map_index))) {
        nodes |= 1U << node;
      }
    }
    return nodes;
  }

  void StoreMap(size_t index, NodeMask nodes) {
    const SlotMap& map = GetMap(index);
    for (const NodeId node : protocol::ListNodes(nodes)) {
      nodes_[node].map_index = index;
      acks_.push_back({.origin = map.GetCurrentMember(node), .stored_map = GetStamp(map)});
    }
    MapConfirmation observer = CreateObserver(index, /*is_informed=*/true);
    if (const MapPointer confirmed_map = observer.TakeConfirmedMap(UINT64_MAX)) {
      for (std::optional ancestor = confirmed_map->commit_id; ancestor;
           ancestor = maps_[*ancestor].parent_index) {
        confirmed_maps_ |= MapMask{1} << *ancestor;
      }
    }
  }

  // A rollback is a pair of confirmed maps on different branches, or of which the later lowers an
  // epoch.
  Outcome FindRollback() const {
    Outcome outcome = Outcome::kNoRollback;
    for (size_t later = 0; later < maps_.size(); ++later) {
      for (size_t earlier = 0; earlier < later && IsConfirmed(later); ++earlier) {
        if (!IsConfirmed(earlier) ||
            (IsAncestor(earlier, later) && CoversEpochs(GetMap(later), GetMap(earlier)))) {
          continue;
        }
        if (!IsAssumptionBroken(earlier, later)) return Outcome::kRollback;
        outcome = Outcome::kExcusedRollback;
      }
    }
    return outcome;
  }

 private:
  struct MapRecord {
    MapPointer map;                      // Its commit ID is its index.
    std::optional<size_t> parent_index;  // Absent for the first map and for a restored one.
    MapMask ancestors = 0;               // Includes the map itself.
  };
  struct NodeRecord {
    size_t map_index = 0;           // Of the map on its disk.
    size_t registration_index = 0;  // Of the map that registered its process.
  };

  const SlotMap& GetMap(size_t index) const { return *maps_[index].map; }
  bool IsConfirmed(size_t index) const { return (confirmed_maps_ >> index & 1) != 0; }
  bool IsAncestor(size_t ancestor, size_t index) const {
    return (maps_[index].ancestors >> ancestor & 1) != 0;
  }

  // docs/guarantees.md assumes that the bad disks are no majority of the running voters. Returns
  // whether they are for the map that chose the quorum set which both branches need.
  bool IsAssumptionBroken(size_t earlier, size_t later) const {
    if (IsAncestor(earlier, later)) return false;
    size_t index = std::bit_width(maps_[earlier].ancestors & maps_[later].ancestors) - 1;
    const auto get_last_set = [&](size_t map_index) {
      return GetQuorumSets(GetMap(map_index)).back().nodes;
    };
    for (std::optional<size_t> parent = maps_[index].parent_index;
         parent && get_last_set(*parent) == get_last_set(index);
         parent = maps_[index].parent_index) {
      index = *parent;
    }
    const NodeSet voters = DataNodes(GetMap(index)).GetVoters();  // None of them is down.
    return 2 * (voters & NodeSet(bad_disks_)).count() > voters.count();
  }

  // Returns the state of a node that has received the map `index` after its parent.
  MapConfirmation CreateObserver(size_t index, bool is_informed) const {
    MapConfirmation observer;
    const std::optional<size_t> parent_index = maps_[index].parent_index;
    if (parent_index) observer.AddMap(maps_[*parent_index].map, /*is_descendant=*/false);
    observer.AddMap(maps_[index].map, parent_index.has_value());
    for (const MapAck& ack : acks_) {
      if (is_informed && IsInLineage(GetMap(index), ack.stored_map)) observer.RecordAck(ack);
    }
    return observer;
  }

  std::vector<MapRecord> maps_;
  std::vector<NodeRecord> nodes_;
  std::vector<MapAck> acks_;
  MapMask confirmed_maps_ = 1;
  NodeMask bad_disks_ = 0;
  size_t max_bad_disk_count_;
};

struct SearchResult {
  void AddHistory(const History& history) {
    ++history_count;
    const Outcome outcome = history.FindRollback();
    rollback_count += outcome == Outcome::kRollback ? 1 : 0;
    excused_count += outcome == Outcome::kExcusedRollback ? 1 : 0;
    confirmed_count += history.GetConfirmedCount() - 1;
  }

  size_t history_count = 0;
  size_t rollback_count = 0;
  size_t excused_count = 0;
  size_t confirmed_count = 0;
};

// Tries each proposal on each map, and each subset of the nodes that accept it, to `depth` maps.
SearchResult EnumerateHistories(size_t node_count, size_t depth, Layout layout = Layout::kOneRack) {
  SearchResult result;
  for (std::vector stack = {History(node_count, layout)}; !stack.empty();) {
    const History history = std::move(stack.back());
    stack.pop_back();
    const size_t index = history.GetMapCount();
    for (size_t parent_index = 0; parent_index < index; ++parent_index) {
      for (const Proposal& proposal : history.ListProposals(parent_index)) {
        History next = history;
        next.CommitMap(proposal, /*is_informed=*/true);
        const NodeMask accepting_nodes = next.FindAcceptingNodes(index);
        // Fewer holders of the last map confirm no more.
        if (index == depth) {
          next.StoreMap(index, accepting_nodes);
          result.AddHistory(next);
          continue;
        }
        for (NodeMask nodes = 0; nodes <= accepting_nodes; ++nodes) {
          if ((nodes & ~accepting_nodes) == 0) stack.emplace_back(next).StoreMap(index, nodes);
        }
      }
    }
  }
  return result;
}

// Also has late stores, and committers that have missed the acknowledgements.
SearchResult DrawHistories(size_t history_count, Layout layout = Layout::kOneRack) {
  constexpr size_t kMapCount = 24;
  SearchResult result;
  for (size_t seed = 0; seed < history_count; ++seed) {
    std::mt19937_64 random(seed);
    const size_t node_count = layout == Layout::kNewCluster      ? 3
                              : layout == Layout::kHalfInOneRack ? 4 + seed % 4
                                                                 : 3 + seed % 5;
    History history(node_count, layout);
    const auto draw_recent_index = [&] {
      return std::max({random() % history.GetMapCount(), random() % history.GetMapCount(),
                       random() % history.GetMapCount()});
    };
    while (history.GetMapCount() < kMapCount) {
      std::vector<Proposal> proposals = history.ListProposals(draw_recent_index());
      const auto kind = static_cast<Proposal::Kind>(random() % 5 % 4);
      std::erase_if(proposals, [&](const Proposal& proposal) { return proposal.kind != kind; });
      if (proposals.empty()) continue;
      const Proposal& proposal = proposals[random() % proposals.size()];
      history.CommitMap(proposal, /*is_informed=*/random() % 4 != 0);
      for (const size_t index : {history.GetMapCount() - 1, draw_recent_index()}) {
        history.StoreMap(index, history.FindAcceptingNodes(index) & random());
      }
    }
    result.AddHistory(history);
  }
  return result;
}

void ExpectNoRollback(const SearchResult& result) {
  fmt::print("{} histories, {} confirmed maps, {} excused rollbacks\n", result.history_count,
             result.confirmed_count, result.excused_count);
  EXPECT_EQ(result.rollback_count, 0);
  EXPECT_LE(result.excused_count, result.history_count / 20'000);
  EXPECT_GT(result.confirmed_count, result.history_count / 2);
}

TEST(MapConfirmationTest, NoShortHistoryHasARollback) {
  ExpectNoRollback(EnumerateHistories(/*node_count=*/3, /*depth=*/3));
  ExpectNoRollback(EnumerateHistories(/*node_count=*/4, /*depth=*/2));
  ExpectNoRollback(EnumerateHistories(/*node_count=*/5, /*depth=*/2));
  ExpectNoRollback(EnumerateHistories(/*node_count=*/4, /*depth=*/2, Layout::kHalfInOneRack));
}

// Each takes up to two minutes, and ten times as long with a sanitizer.
#ifndef ABSL_HAVE_ADDRESS_SANITIZER
TEST(LongMapSearchTest, NoRandomHistoryHasARollback) { ExpectNoRollback(DrawHistories(100'000)); }

TEST(LongMapSearchTest, NoRandomHistoryWithALargeRackHasARollback) {
  ExpectNoRollback(DrawHistories(100'000, Layout::kHalfInOneRack));
}

TEST(LongMapSearchTest, NoRandomHistoryOfANewClusterHasARollback) {
  ExpectNoRollback(DrawHistories(100'000, Layout::kNewCluster));
}

TEST(LongMapSearchTest, NoHistoryOfFourNodesHasARollback) {
  ExpectNoRollback(EnumerateHistories(/*node_count=*/4, /*depth=*/3));
}

TEST(LongMapSearchTest, NoHistoryOfThreeNodesHasARollback) {
  ExpectNoRollback(EnumerateHistories(/*node_count=*/3, /*depth=*/4));
}
#endif

TEST(MapConfirmationTest, NoRandomHistoryHasARollback) {
  for (const Layout layout : {Layout::kOneRack, Layout::kHalfInOneRack, Layout::kNewCluster}) {
    ExpectNoRollback(DrawHistories(2000, layout));
  }
}

TEST(MapConfirmationTest, LayoutsReachTheRulesThatOmitANode) {
  EXPECT_EQ(SelectQuorumNodes(CreateFirstMap(4, Layout::kHalfInOneRack)), 0b1101);
  History history(3, Layout::kNewCluster);
  for (uint32_t node = 0; node < 3; ++node) {
    history.CommitMap({node, Proposal::Kind::kRestart, node}, /*is_informed=*/true);
  }
  history.StoreMap(3, 0b010);
  EXPECT_EQ(history.GetConfirmedCount(), 4) << "without the first node";
}

TEST(MapConfirmationTest, EachRuleIsNecessary) {
  for (const char* bug : {"skip_map_quorum", "store_forked_map", "trust_restarted_map_holder",
                          "skip_replaced_quorum_set", "replace_unconfirmed_quorum_set"}) {
    const instrumentation::ScopedPlantedBug planted_bug(bug);
    const size_t rollback_count = DrawHistories(1000).rollback_count;
    fmt::print("{}: {} rollbacks\n", bug, rollback_count);
    EXPECT_GT(rollback_count, 0) << bug;
  }
}

TEST(MapQuorumTest, RestartedNodesNeedALargerQuorum) {
  struct TestCase {
    size_t node_count;
    size_t expected_continuous_count;
    size_t expected_restarted_count;
  };
  const TestCase test_cases[] = {{2, 2, 2}, {3, 2, 3}, {4, 3, 3},      {5, 3, 4},
                                 {6, 4, 5}, {9, 5, 8}, {200, 101, 166}};
  const auto get_first_nodes = [](size_t count) { return ~NodeSet() >> (kMaxNodeCount - count); };
  for (const auto& [node_count, continuous_count, restarted_count] : test_cases) {
    SlotMap map;
    map.lineage.quorum_sets = {{.nodes = get_first_nodes(node_count)}};
    for (size_t holder_count = 0; holder_count <= node_count; ++holder_count) {
      SCOPED_TRACE(fmt::format("{} of {} nodes", holder_count, node_count));
      const NodeSet holders = get_first_nodes(holder_count) | ~get_first_nodes(node_count);
      EXPECT_EQ(HasQuorum(map, holders), holder_count >= continuous_count);
      EXPECT_EQ(HasQuorum(map, holders, holders), holder_count >= restarted_count);
    }
  }
}

// Three racks of two nodes. Node 5 is down, and the rack of nodes 0 and 1 returns with old disks.
TEST(MapQuorumTest, ShrunkSetToleratesAThirdOfAllNodes) {
  SlotMap map = CreateVoterMap(6);
  map.lineage.quorum_sets = {{.nodes = 0b011111}};
  ASSERT_TRUE(HasQuorum(map, 0b000111));
  EXPECT_FALSE(HasQuorum(map, 0b011011, /*restarted_holders=*/0b000011));
  EXPECT_TRUE(HasQuorum(map, 0b011111, /*restarted_holders=*/0b011111));
  const instrumentation::ScopedPlantedBug bug("count_bad_disks_per_set");
  EXPECT_TRUE(HasQuorum(map, 0b011011, /*restarted_holders=*/0b000011));
}

TEST(MapQuorumTest, SpareNodeDoesNotEnlargeTheQuorum) {
  SlotMap map = CreateVoterMap(5);
  map.nodes[5] = map.nodes.at(0);
  map.lineage.quorum_sets = {{.nodes = 0b011111}};
  EXPECT_TRUE(HasQuorum(map, 0b001111, /*restarted_holders=*/0b001111));
}

TEST(MapQuorumTest, SetHasTheRunningVotersAndFewSubstitutes) {
  SlotMap map = CreateActiveMap(6);
  EXPECT_EQ(SelectQuorumNodes(map), 0b000111);
  map.nodes[0].state = NodeState::kDown;
  EXPECT_EQ(SelectQuorumNodes(map), 0b001110);
  map.ranges[0].assignment.target = {5, 1, 2};
  EXPECT_EQ(SelectQuorumNodes(map), 0b100110);
  for (const NodeId node : {3, 4, 5}) map.nodes[node].state = NodeState::kDown;
  EXPECT_EQ(SelectQuorumNodes(map), 0b000111);
  map.ranges[0].assignment.active = CreateConfiguration(11, {1, 2});
  EXPECT_EQ(SelectQuorumNodes(map), 0b000110);
}

TEST(MapQuorumTest, FailedNodeStaysInTheSetOrOutOfIt) {
  SlotMap map = CreateActiveMap(4);
  for (const NodeId node : {0, 1}) map.nodes[node].state = NodeState::kDown;
  map.lineage.quorum_sets = {{.nodes = 0b1110}};
  EXPECT_EQ(SelectQuorumNodes(map), 0b1110);
  map.lineage.quorum_sets = {{.nodes = 0b1100}};
  EXPECT_EQ(SelectQuorumNodes(map), 0b1100);
  map.nodes[3].state = NodeState::kDown;
  EXPECT_EQ(SelectQuorumNodes(map), 0b1100);
}

class MapChainTest : public testing::Test {
 protected:
  MapChainTest() { confirmation_.AddMap(latest_map_, /*is_descendant=*/false); }

  MapPointer CommitMap() {
    SlotMap next = *latest_map_;
    ++next.version;
    confirmation_.LinkMap(next);
    latest_map_ = std::make_shared<SlotMap>(std::move(next));
    confirmation_.AddMap(latest_map_, /*is_descendant=*/true);
    return latest_map_;
  }

  void AcknowledgeMap(NodeId node, const MapPointer& map) {
    confirmation_.RecordAck({.origin = {node, 1}, .stored_map = GetStamp(*map)});
  }

  MapPointer latest_map_ = std::make_shared<SlotMap>(CreateVoterMap(3));
  MapConfirmation confirmation_;
};

TEST_F(MapChainTest, SlowQuorumConfirmsTheOldestOfManyMaps) {
  confirmation_.TakeConfirmedMap(UINT64_MAX);
  const MapPointer first_map = CommitMap();
  for (int count = 0; count < 20; ++count) CommitMap();
  AcknowledgeMap(0, latest_map_);
  EXPECT_EQ(confirmation_.TakeConfirmedMap(UINT64_MAX), nullptr);
  AcknowledgeMap(1, first_map);
  EXPECT_EQ(confirmation_.TakeConfirmedMap(first_map->version - 1), nullptr);
  EXPECT_EQ(confirmation_.TakeConfirmedMap(UINT64_MAX), first_map);
  EXPECT_FALSE(confirmation_.IsLatestMapConfirmed());
}

TEST_F(MapChainTest, LineageStaysBoundedWithoutAQuorum) {
  const MapPointer first_map = CommitMap();
  for (int count = 0; count < 1000; ++count) CommitMap();
  EXPECT_EQ(latest_map_->lineage.ancestors.size(), kMaxCompleteAncestorCount + 1);
  EXPECT_TRUE(ExtendsMap(*latest_map_, *first_map));
  for (const NodeId node : {0, 1}) AcknowledgeMap(node, latest_map_);
  EXPECT_EQ(CommitMap()->lineage.ancestors.size(), 1);
}

}  // namespace
}  // namespace slotkv::control
