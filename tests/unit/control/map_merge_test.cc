#include "control/metadata/map_merge.h"

#include <gtest/gtest.h>

#include "control/placement/slot_rules.h"
#include "protocol/slot_map_codec.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

TEST(MapMergeTest, ForkWithAHigherVersionDoesNotUndoAnActivation) {
  SlotMap fork = CreateActiveMap(3);
  SlotMap original = fork;
  original.version = 102;
  original.ranges[0].assignment.active = CreateConfiguration(101, {0, 1});
  fork.version = 105;
  fork.nodes[2].incarnation = 105;
  EXPECT_FALSE(CoversMap(fork, original));
  EXPECT_FALSE(CoversMap(original, fork));

  const SlotMap merged = MergeMaps(original, fork);
  EXPECT_TRUE(CoversMap(merged, original) && CoversMap(merged, fork));
  EXPECT_TRUE(merged.ranges == original.ranges);
  EXPECT_EQ(merged.nodes.at(2).incarnation, 105);
}

TEST(MapMergeTest, EpochOfTwoConfigurationsIsReplacedByARecoveryFromTheActiveOne) {
  SlotMap left = CreateActiveMap(3);
  SlotMap right = left;
  left.version = 102;
  left.ranges[0].assignment.active = CreateConfiguration(101, {0, 1});
  right.version = 101;
  right.ranges[0].assignment.pending = CreateConfiguration(101, {2, 0});
  EXPECT_FALSE(CoversMap(left, right));

  SlotMap merged = MergeMaps(right, left);
  EXPECT_TRUE(CoversMap(merged, left) && CoversMap(merged, right));
  EXPECT_EQ(protocol::DecodeSlotMap(protocol::EncodeSlotMap(merged)).status(), absl::OkStatus());
  ++merged.version;
  const protocol::SlotAssignment next = ReconcileSlot(merged, merged.GetAssignment(0), {}).value();
  EXPECT_TRUE(next.IsRecoveryForced());
  EXPECT_EQ(next.recovery_sources, (protocol::NodeList{0, 1}));
  EXPECT_TRUE(next.pending == CreateConfiguration(merged.version, {0, 1}));
}

TEST(MapMergeTest, RecoveryFromAReusedActiveEpochIncludesThePendingVoters) {
  SlotMap left = CreateActiveMap(4);
  left.version = 103;
  SlotMap right = left;
  left.ranges[0].assignment.active = CreateConfiguration(101, {0, 1});
  left.ranges[0].assignment.pending = CreateConfiguration(103, {0, 3});
  right.ranges[0].assignment.active = CreateConfiguration(101, {2, 1});
  right.ranges[0].assignment.pending = CreateConfiguration(102, {2, 0});

  const SlotMap merged = MergeMaps(left, right);
  EXPECT_TRUE(CoversMap(merged, left) && CoversMap(merged, right));
  EXPECT_EQ(merged.GetAssignment(0).recovery_sources, (protocol::NodeList{0, 1, 3}));
}

TEST(MapMergeTest, RegistrationInAnOldMapUndoesNoRemovalOrDrain) {
  for (const MapVersion fork_version : {101, 200}) {
    SlotMap fork = CreateActiveMap(5);
    SlotMap original = fork;
    original.version = 150;
    original.ranges[0].assignment = {.active = CreateConfiguration(140, {0, 1, 3}),
                                     .target = {0, 1, 3}};
    original.nodes.erase(2);
    original.nodes[4].is_draining = true;
    fork.version = fork.nodes[4].incarnation = fork_version;

    const SlotMap merged = MergeMaps(original, fork);
    EXPECT_TRUE(CoversMap(merged, original) && CoversMap(merged, fork));
    EXPECT_FALSE(merged.nodes.contains(2));
    EXPECT_TRUE(merged.nodes.at(4).is_draining);
  }
}

TEST(MapMergeTest, IncarnationThatWasRegisteredTwiceIsSuperseded) {
  const SlotMap left = CreateActiveMap(3);
  SlotMap right = left;
  right.nodes[1].registration_token = 9;
  const SlotMap merged = MergeMaps(left, right);
  EXPECT_FALSE(merged.IsCurrent({1, 1}));
  EXPECT_TRUE(merged.IsCurrent({0, 1}));
  EXPECT_TRUE(CoversMap(merged, left) && CoversMap(merged, right));
}

}  // namespace
}  // namespace slotkv::control
