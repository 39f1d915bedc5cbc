#include "control/confirmation/version_gaps.h"

#include <gtest/gtest.h>

#include "control/confirmation/map_confirmation.h"
#include "control/metadata/map_merge.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

// Returns a child of `parent` that skips `gap` versions.
SlotMap CommitChild(const SlotMap& parent, MapVersion gap, bool is_parent_confirmed = true) {
  MapConfirmation confirmation;
  confirmation.AddMap(std::make_shared<SlotMap>(parent), /*is_descendant=*/false);
  if (is_parent_confirmed) confirmation.RecordConfirmation(GetStamp(parent));
  SlotMap next = parent;
  SkipVersions(next, gap);
  next.commit_id = ++next.version;
  confirmation.LinkMap(next);
  return protocol::DecodeSlotMap(protocol::EncodeSlotMap(next)).value();
}

SlotMap ConfirmRestart(const SlotMap& parent, MapVersion gap) {
  return CommitChild(CommitChild(parent, gap), 0);
}

TEST(VersionGapsTest, OnlyTwoConfirmedForksConflict) {
  const SlotMap base = ConfirmRestart(CreateActiveMap(3), 50);
  const SlotMap lower = ConfirmRestart(base, 100);
  const SlotMap higher = ConfirmRestart(ConfirmRestart(base, 1000), 1000);
  EXPECT_TRUE(AreBothForksConfirmed(lower, higher));
  EXPECT_TRUE(AreBothForksConfirmed(higher, lower));
  EXPECT_FALSE(AreBothForksConfirmed(base, higher));
  EXPECT_FALSE(AreBothForksConfirmed(CommitChild(base, 100), higher));
  EXPECT_FALSE(AreBothForksConfirmed(lower, CommitChild(base, 1000)));
}

TEST(VersionGapsTest, MergeHasNoGapAroundTheMapsOfItsOtherParent) {
  const SlotMap base = ConfirmRestart(CreateActiveMap(3), 50);
  const SlotMap lower = CommitChild(base, 100);
  const SlotMap merged = MergeMaps(lower, CommitChild(base, 1000), /*commit_id=*/0);
  EXPECT_FALSE(AreBothForksConfirmed(CommitChild(merged, 0), CommitChild(lower, 0)));
}

TEST(VersionGapsTest, ForcedMapMayConfirmAFork) {
  const SlotMap base = ConfirmRestart(CreateActiveMap(3), 50);
  SlotMap forced = CreateRestoredMap(CommitChild(base, 1000), /*commit_id=*/0);
  forced.lineage.forced_maps.push_back(GetStamp(forced));
  OverrideQuorum(forced, protocol::NodeSet().set(0));
  EXPECT_FALSE(AreBothForksConfirmed(CommitChild(forced, 0), ConfirmRestart(base, 100)));
  EXPECT_FALSE(AreBothForksConfirmed(CommitChild(forced, 0), ConfirmRestart(base, 2000)));
}

SlotMap ConfirmRestore(const SlotMap& parent, bool has_quorum) {
  SlotMap map = CreateRestoredMap(parent, /*commit_id=*/0);
  map.lineage.forced_maps.push_back(GetStamp(map));
  if (!has_quorum) OverrideQuorum(map, protocol::NodeSet().set(0));
  return CommitChild(map, 0);
}

TEST(VersionGapsTest, RestoreKeepsTheGapsThatAQuorumHasConfirmed) {
  const SlotMap base = ConfirmRestart(CreateActiveMap(3), 50);
  const SlotMap parent = ConfirmRestart(base, 1000);
  for (const bool has_quorum : {false, true}) {
    const SlotMap restored = ConfirmRestore(parent, has_quorum);
    EXPECT_TRUE(AreBothForksConfirmed(restored, ConfirmRestart(base, 100)));
    const SlotMap restored_again = ConfirmRestore(restored, has_quorum);
    for (const SlotMap& backup : {base, parent, restored, CommitChild(base, 100)}) {
      EXPECT_FALSE(AreBothForksConfirmed(restored_again, backup));
    }
  }
}

TEST(VersionGapsTest, RestoreWithAQuorumListsItsOwnGap) {
  const SlotMap base = ConfirmRestart(CreateActiveMap(3), 50);
  const SlotMap restored = ConfirmRestore(base, /*has_quorum=*/true);
  EXPECT_TRUE(AreBothForksConfirmed(restored, ConfirmRestart(base, 100)));
  EXPECT_FALSE(AreBothForksConfirmed(restored, CommitChild(base, 100)));
}

TEST(VersionGapsTest, MapKeepsOnlyItsLatestGaps) {
  SlotMap map = CreateActiveMap(3);
  for (size_t count = 0; count <= kMaxVersionGapCount; ++count) map = CommitChild(map, 9);
  EXPECT_EQ(map.version_gaps.size(), kMaxVersionGapCount);
  EXPECT_EQ(map.version_gaps.back().last, map.version - 1);
}

}  // namespace
}  // namespace slotkv::control
