#include "control/confirmation/superseded_epochs.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/checksum.h"
#include "control/confirmation/map_confirmation.h"
#include "control/metadata/map_merge.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotAssignment;
using protocol::SlotMap;

// Returns the child of `parent` with `version`, after `change` of its first range.
SlotMap CommitChange(const SlotMap& parent, MapVersion version, const auto& change) {
  MapConfirmation confirmation;
  confirmation.AddMap(std::make_shared<SlotMap>(parent), /*is_descendant=*/false);
  SlotMap next = parent;
  next.version = next.commit_id = version;
  change(next.ranges[0].assignment);
  confirmation.LinkMap(next);
  return protocol::DecodeSlotMap(protocol::EncodeSlotMap(next)).value();
}

SlotMap ProposeEpoch(const SlotMap& parent, Epoch epoch) {
  return CommitChange(parent, epoch, [epoch](SlotAssignment& assignment) {
    assignment.pending = CreateConfiguration(epoch, {0, 1});
  });
}

SlotMap ActivateEpoch(const SlotMap& parent) {
  return CommitChange(parent, parent.version + 1, [](SlotAssignment& assignment) {
    assignment.active = std::exchange(assignment.pending, {}).value();
  });
}

// Returns the epochs above the active one in which the log of `slot` may end.
std::vector<Epoch> ListKnownEpochs(const SlotMap& map, SlotId slot = 0) {
  std::vector<Epoch> epochs;
  for (Epoch epoch = map.GetAssignment(slot).active.epoch + 1; epoch < 2 * map.version; ++epoch) {
    if (!IsEpochUnknown(map, slot, epoch)) epochs.push_back(epoch);
  }
  return epochs;
}

TEST(SupersededEpochsTest, OnlyEpochsOfConfigurationsAreKnown) {
  SlotMap map = CreateActiveMap(3);
  EXPECT_FALSE(IsEpochUnknown(map, 0, 9) || IsEpochUnknown(map, 0, 10));
  EXPECT_TRUE(ListKnownEpochs(map).empty());
  for (const Epoch epoch : {200, 300, 400}) map = ProposeEpoch(map, epoch);
  map = CommitChange(map, 500, [](SlotAssignment&) {});
  EXPECT_EQ(ListKnownEpochs(map), (std::vector<Epoch>{200, 300, 400}));
  EXPECT_TRUE(ActivateEpoch(map).lineage.superseded_epochs.empty());
}

TEST(SupersededEpochsTest, EpochStaysUntilTheLastSlotIsActivated) {
  SlotMap map = ProposeEpoch(ProposeEpoch(CreateActiveMap(3), 200), 300);
  map.ranges = {{0, 0, map.GetAssignment(0)}, {1, kSlotCount - 1, map.GetAssignment(0)}};
  map = ActivateEpoch(map);
  EXPECT_TRUE(ListKnownEpochs(map, 0).empty());
  EXPECT_EQ(ListKnownEpochs(map, 1), (std::vector<Epoch>{200, 300}));
}

TEST(SupersededEpochsTest, LongListJoinsOnlyItsClosestEpochs) {
  SlotMap map = CreateActiveMap(3);
  std::vector<Epoch> epochs;
  for (size_t start = 1; start <= kMaxSupersededRangeCount; ++start) {
    for (const Epoch epoch : {1000 * start, 1000 * start + 1, 1000 * start + 2}) {
      map = ProposeEpoch(map, epochs.emplace_back(epoch));
    }
  }
  EXPECT_EQ(map.lineage.superseded_epochs.size(), kMaxSupersededRangeCount);
  EXPECT_EQ(ListKnownEpochs(map), epochs);
}

TEST(SupersededEpochsTest, MergeKeepsTheEpochsOfBothForks) {
  const SlotMap base = CreateActiveMap(3);
  const SlotMap merged = MergeMaps(ProposeEpoch(ProposeEpoch(base, 200), 300),
                                   ProposeEpoch(ProposeEpoch(base, 250), 350), /*commit_id=*/0);
  EXPECT_EQ(ListKnownEpochs(merged), (std::vector<Epoch>{200, 250, 300, 350, 351}));
}

TEST(SupersededEpochsTest, MapOfFormat4MayHaveSupersededAnyEarlierEpoch) {
  SlotMap map = CreateActiveMap(3);
  map.ranges[0].assignment.pending = CreateConfiguration(13, {0, 1});
  std::string bytes = protocol::EncodeSlotMap(map);
  // Format 4 lacks the counts of ranges, forced maps and gaps. A range changes the first of them.
  map.lineage.superseded_epochs = {{1, 1}};
  const std::string longer_bytes = protocol::EncodeSlotMap(map);
  bytes.erase(std::ranges::mismatch(bytes, longer_bytes).in1 - bytes.begin(), 3);
  bytes.front() = 4;
  bytes.resize(bytes.size() - sizeof(uint64_t));
  AppendFixed(bytes, ComputeChecksum(bytes));

  map = protocol::DecodeSlotMap(bytes).value();
  EXPECT_EQ(ListKnownEpochs(map), (std::vector<Epoch>{11, 12, 13}));
  map = ProposeEpoch(map, 200);
  EXPECT_FALSE(IsEpochUnknown(map, 0, 12));
  EXPECT_TRUE(IsEpochUnknown(map, 0, 150));
}

}  // namespace
}  // namespace slotkv::control
