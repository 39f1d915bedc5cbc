#include "control/map_merge.h"

#include <gtest/gtest.h>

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
