#include <gtest/gtest.h>

#include "control/messages.h"
#include "tests/simulation/world/random.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using protocol::SlotReport;

SlotMap ChangeRandomly(const SlotMap& base, simulation::Random& random) {
  SlotMap next = base;
  ++next.version;
  next.commit_id = random.DrawBits();
  next.lineage.ancestors.push_back(GetStamp(base));
  next.lineage.quorum_sets = {{~protocol::NodeSet(next.commit_id), next.version}, {}};
  if (random.DrawBelow(4) == 0) next.lineage.forced_maps.push_back(GetStamp(next));
  next.nodes.erase(random.DrawBelow(8));
  AddNode(next, random.DrawBelow(8), 1 + random.DrawBelow(3));
  next.ranges.clear();
  for (size_t first = 0; first < kSlotCount; first = next.ranges.back().last + size_t{1}) {
    const size_t last = std::min(first + random.DrawBelow(3000), kSlotCount - 1);
    const auto range = std::ranges::lower_bound(base.ranges, first, {}, &protocol::SlotRange::last);
    protocol::SlotAssignment assignment = range->assignment;
    if (random.DrawBool(0.2)) assignment.pending = CreateConfiguration(next.version, {3, 1});
    if (random.DrawBool(0.2)) assignment = {.active = CreateConfiguration(5, {0, 1, 2})};
    if (random.DrawBool(0.2)) assignment.recovery_sources = {1, 2, 3, 4};
    AppendRange(next.ranges, first, std::min<size_t>(last, range->last), assignment);
  }
  return next;
}

TEST(SlotMapCodecTest, DeltasAndSnapshotsReproduceTheMap) {
  simulation::Random random(1);
  SlotMap map = CreateMap(5);
  for (int step = 0; step < 300; ++step) {
    const SlotMap next = ChangeRandomly(map, random);
    ASSERT_TRUE(ApplyMapDelta(EncodeMapDelta(map, next), map).ok());
    ASSERT_TRUE(map == next) << "step " << step;
    ASSERT_TRUE(protocol::DecodeSlotMap(EncodeSlotMap(next)).value() == next);
  }
}

TEST(SlotMapCodecTest, RejectsDeltaOfAnotherBase) {
  const SlotMap base = CreateActiveMap(3);
  SlotMap next = base;
  ++next.version;
  SlotMap fork = base;
  fork.commit_id = 7;
  EXPECT_TRUE(absl::IsFailedPrecondition(ApplyMapDelta(EncodeMapDelta(base, next), fork)));
  EXPECT_EQ(fork.version, base.version);
}

TEST(SlotMapCodecTest, RejectsEveryTruncationAndCorruption) {
  const std::string snapshot = EncodeSlotMap(CreateActiveMap(3));
  for (size_t index = 0; index < snapshot.size(); ++index) {
    std::string corrupt = snapshot;
    corrupt[index] ^= 1;
    EXPECT_FALSE(protocol::DecodeSlotMap(corrupt).ok()) << index;
    EXPECT_FALSE(protocol::DecodeSlotMap(snapshot.substr(0, index)).ok()) << index;
  }
}

TEST(SlotMapCodecTest, RejectsInvalidConfigurations) {
  const std::pair<const char*, protocol::Configuration> test_cases[] = {
      {"one voter", CreateConfiguration(20, {0})},
      {"repeated voter", CreateConfiguration(20, {0, 0})},
      {"epoch above the map version", CreateConfiguration(101, {0, 1})},
      {"epoch below the active epoch", CreateConfiguration(9, {0, 1})}};
  for (const auto& [name, pending] : test_cases) {
    SlotMap map = CreateActiveMap(3);
    map.ranges[0].assignment.pending = pending;
    EXPECT_FALSE(protocol::DecodeSlotMap(EncodeSlotMap(map)).ok()) << name;
  }
}

TEST(SlotMapCodecTest, LargestMapFitsOneEtcdRequest) {
  SlotMap map = CreateMap(kMaxNodeCount, 100);
  map.version = 100'000'000;
  map.ranges.clear();
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    protocol::Configuration active{.epoch = map.version - 1 - slot};
    for (const NodeId node : {4000, 4001, 4002}) active.voters.push_back({node, active.epoch - 1});
    AppendRange(map.ranges, slot, slot,
                {active, protocol::Configuration{map.version, active.voters}, {4000, 4001, 4002}});
  }
  const size_t snapshot_bytes = EncodeSlotMap(map).size();
  RecordProperty("snapshot_bytes", std::to_string(snapshot_bytes));
  EXPECT_LT(snapshot_bytes, 1500 * kKiB);
}

TEST(MessageCodecTest, DecodesWhatItEncodesAndRejectsTruncation) {
  const Message messages[] = {
      Heartbeat{Instant(Duration(-5)), 8, 9, 4, Instant(Duration(7)), HeartbeatKind::kReply, true},
      Heartbeat{.continuity_start_time = Instant(Duration(6))},
      MapRequest{{12, 34}},
      MapAck{{4095, 7}, {12, 34}, {11, 56}, true},
      ConfirmationNotice{{12, 34}},
      VersionRequest{5},
      VersionReply{5, 12},
      MapUpdate{12, {"first", "", "third"}},
      FailureReport{{1, 2}, {{3, 4}, {4095, 6}}, true, false},
      SlotReportBatch{{{SlotReport::Type::kDamaged, 16383, 8, {2, 300}}}, true},
      FailureReport{.origin = {3, 9},
                    .health = {protocol::Impairment::kDiskFull,
                               true,
                               true,
                               {std::chrono::seconds(1), {}, std::chrono::milliseconds(5)},
                               {2, 3}}},
      protocol::LoadReport{97, 85, {4'500'000, 900}, {{16383, {70000, 0}}, {5, {0, 32}}}},
      LoadRequest{}};
  for (const Message& message : messages) {
    const std::string bytes = EncodeMessage(message);
    EXPECT_TRUE(DecodeMessage(bytes) == message) << message.index();
    EXPECT_FALSE(DecodeMessage(bytes.substr(0, bytes.size() - 1))) << message.index();
  }
}

}  // namespace
}  // namespace slotkv::control
