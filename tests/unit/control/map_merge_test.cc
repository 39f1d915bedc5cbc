#include "control/metadata/map_merge.h"

#include <gtest/gtest.h>

#include "control/confirmation/map_confirmation.h"
#include "protocol/slot_map_codec.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

// Returns a child of `parent` after `change`.
SlotMap CommitMap(const SlotMap& parent, bool is_parent_confirmed, const auto& change) {
  static uint64_t commit_count = 0;
  MapConfirmation confirmation;
  confirmation.AddMap(std::make_shared<SlotMap>(parent), /*is_descendant=*/false);
  if (is_parent_confirmed) confirmation.RecordConfirmation(GetStamp(parent));
  SlotMap next = parent;
  ++next.version;
  next.commit_id = ++commit_count;
  change(next);
  confirmation.LinkMap(next);
  return next;
}

SlotMap ProposeVoters(const SlotMap& parent, const protocol::NodeList& voters) {
  return CommitMap(parent, true, [&](SlotMap& map) {
    map.ranges[0].assignment.pending = CreateConfiguration(map.version, voters);
  });
}

SlotMap ActivateVoters(const SlotMap& parent) {
  return CommitMap(parent, true, [](SlotMap& map) {
    protocol::SlotAssignment& assignment = map.ranges[0].assignment;
    assignment.active = std::exchange(assignment.pending, {}).value();
  });
}

SlotMap RegisterNode(SlotMap map, NodeId node, int start_count = 1) {
  for (; start_count > 0; --start_count) {
    map = CommitMap(map, false, [&](SlotMap& next) {
      next.nodes[node] = {.incarnation = next.version, .registration_token = next.commit_id};
    });
  }
  return map;
}

SlotMap MergeAndCheck(const SlotMap& left, const SlotMap& right) {
  EXPECT_FALSE(CoversMap(left, right) || CoversMap(right, left));
  SlotMap merged = MergeMaps(left, right, /*commit_id=*/0);
  EXPECT_TRUE(CoversMap(merged, left) && CoversMap(merged, right));
  EXPECT_TRUE(protocol::DecodeSlotMap(protocol::EncodeSlotMap(merged)).value() == merged);
  return merged;
}

TEST(MapMergeTest, ForkWithAHigherVersionDoesNotUndoAnActivation) {
  const SlotMap base = CreateActiveMap(3);
  const SlotMap original = ActivateVoters(ProposeVoters(base, {0, 1}));
  const SlotMap merged = MergeAndCheck(original, RegisterNode(base, 2, /*start_count=*/5));
  EXPECT_TRUE(merged.ranges == original.ranges);
  EXPECT_EQ(merged.nodes.at(2).incarnation, 105);
  EXPECT_EQ(merged.lineage.quorum_sets.back().restarted_nodes, 0b100);
}

TEST(MapMergeTest, ForkOfAnEarlierFormatDoesNotUndoAnActivation) {
  const SlotMap base = CreateActiveMap(3);
  SlotMap original = ActivateVoters(ProposeVoters(base, {0, 1}));
  SlotMap fork = RegisterNode(base, 2, /*start_count=*/5);
  original.lineage = fork.lineage = {};
  EXPECT_TRUE(MergeAndCheck(original, fork).ranges == original.ranges);
}

TEST(MapMergeTest, EpochOfTwoConfigurationsIsReplaced) {
  const SlotMap base = CreateActiveMap(3);
  const SlotMap merged = MergeAndCheck(ProposeVoters(base, {0, 1}), ProposeVoters(base, {2, 0}));
  EXPECT_TRUE(merged.GetAssignment(0).active == base.GetAssignment(0).active);
  EXPECT_EQ(merged.GetAssignment(0).pending.value().epoch, 102);
}

TEST(MapMergeTest, SealCoversBothConfigurationsIfAnActivationMayNotHaveTakenEffect) {
  const SlotMap base = ProposeVoters(CreateActiveMap(4), {0, 3});
  const SlotMap merged = MergeAndCheck(ActivateVoters(base), ProposeVoters(base, {1, 2}));
  const protocol::SlotAssignment& assignment = merged.GetAssignment(0);
  EXPECT_TRUE(assignment.active == CreateConfiguration(101, {0, 3}));
  EXPECT_TRUE(assignment.pending == CreateConfiguration(103, {0, 3}));
  EXPECT_EQ(assignment.recovery_sources, (protocol::NodeList{0, 1, 2}));
}

TEST(MapMergeTest, ActivationBesideAConfirmedMapIsDiscarded) {
  const SlotMap base = ProposeVoters(CreateActiveMap(4), {0, 3});
  const SlotMap original = ProposeVoters(ProposeVoters(base, {1, 2}), {2, 1});
  const SlotMap fork = RegisterNode(ActivateVoters(base), 3, /*start_count=*/5);
  EXPECT_TRUE(MergeAndCheck(fork, original).ranges == original.ranges);
}

TEST(MapMergeTest, RegistrationInAnOldMapUndoesNoRemovalOrDrain) {
  const SlotMap base = CreateActiveMap(5);
  const SlotMap original =
      CommitMap(ActivateVoters(ProposeVoters(base, {0, 1, 3})), true, [](SlotMap& map) {
        map.ranges[0].assignment.target = {0, 1, 3};
        map.nodes.erase(2);
        map.nodes[4].is_draining = true;
      });
  for (const int start_count : {1, 100}) {
    const SlotMap merged =
        MergeAndCheck(original, RegisterNode(RegisterNode(base, 2), 4, start_count));
    EXPECT_FALSE(merged.nodes.contains(2));
    EXPECT_TRUE(merged.nodes.at(4).is_draining);
  }
}

TEST(MapMergeTest, IncarnationThatWasRegisteredTwiceIsSuperseded) {
  const SlotMap base = CreateActiveMap(3);
  const SlotMap merged = MergeAndCheck(RegisterNode(base, 1), RegisterNode(base, 1));
  EXPECT_FALSE(merged.IsCurrent({1, 101}));
  EXPECT_TRUE(merged.IsCurrent({0, 1}));
}

TEST(MapMergeCatalogTest, RestoreKeepsABatchThatOnlyOneBranchHasConfirmed) {
  const SlotMap base = CommitMap(CreateMap(3), true, [](SlotMap&) {});
  const SlotMap proposal = CommitMap(base, true, [](SlotMap& map) {
    map.catalog = {map.version, {{}, {1, 7}, {"command"}}, /*is_confirmed=*/false};
  });
  const SlotMap confirmation =
      CommitMap(proposal, true, [](SlotMap& map) { map.catalog.ConfirmBatch(map.version); });
  const SlotMap other_branch = RegisterNode(ProposeVoters(proposal, {0, 1}), 5);
  EXPECT_EQ(CreateRestoredMap(MergeMaps(confirmation, other_branch, 1), 2).catalog.GetStamp(),
            confirmation.catalog.GetStamp());
  EXPECT_FALSE(CreateRestoredMap(proposal, 2).catalog.is_confirmed);
}

}  // namespace
}  // namespace slotkv::control
