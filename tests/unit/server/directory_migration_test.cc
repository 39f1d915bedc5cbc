// tests/compatibility migrates the directories that the releases wrote. These tests add crashes.
#include "server/directory_migration.h"

#include <gmock/gmock.h>

#include "control/catalog/catalog_file.h"
#include "control/metadata/map_file.h"
#include "protocol/slot_map_codec.h"
#include "storage/format/layout_file.h"
#include "storage/format/manifest.h"
#include "tests/simulation/world/world.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::server {
namespace {

using storage::Geometry;

struct TestCase {
  uint64_t format_version;
  std::array<uint64_t, 2> manifest_versions;  // Zero for a torn copy.
};

class DirectoryMigrationTest : public testing::TestWithParam<TestCase> {
 protected:
  static constexpr size_t kPartitionCount = 2;

  void SetUp() override {
    const NodeIdentity identity = LoadOrCreateIdentity(GetFileSystem(), options_).value();
    store_options_.digest_secret = identity.digest_secret;
    const Geometry geometry = LoadGeometry(store_options_, GetFileSystem()).value();
    const uint64_t version = GetParam().format_version;
    std::string layout = "slotkvSL";
    AppendFixed(layout, version);
    layout += AsBytes(geometry).substr(
        0, version < 3 ? storage::kGeometryPrefixBytes : offsetof(Geometry, max_unbound_epoch));
    AppendFixed(layout, ComputeChecksum(layout));
    disk_.GetSmallFiles()[storage::kLayoutFileName] = layout;

    const std::string snapshot = protocol::EncodeSlotMap(map_);
    if (version == 1) {
      disk_.GetSmallFiles()["slot_map"] = snapshot;
    } else {
      WriteBytes("slot_maps", control::MapFile::kFileBytes / 2,
                 std::string(AsBytes(static_cast<uint32_t>(snapshot.size()))) + snapshot);
    }
    for (size_t index = 0; index < kPartitionCount; ++index) WriteManifests(geometry, index);
  }

  void WriteManifests(const Geometry& geometry, size_t partition_index) {
    const storage::PartitionId partition_id = GetParam().format_version < 3
                                                  ? storage::kNoPartitionId
                                                  : geometry.GetPartitionId(partition_index);
    for (const size_t copy : {0, 1}) {
      std::string bytes(GetManifestTransferBytes(geometry), '?');
      if (const uint64_t version = GetParam().manifest_versions[copy]; version != 0) {
        StoreManifest(bytes, {.header = {.version = version}}, geometry, partition_id);
      }
      WriteBytes(storage::GetPartitionFileName(partition_index),
                 copy * geometry.manifest_region_bytes, bytes);
    }
  }

  void WriteBytes(const std::string& name, uint64_t offset, std::string_view bytes) {
    const io::FileHandle file = GetFileSystem().OpenFile(name, offset + bytes.size()).value();
    ASSERT_EQ(GetFileSystem().WriteFile(file, offset, bytes), absl::OkStatus());
  }

  // Returns the version of the manifest that recovery would use, or zero.
  uint64_t ReadManifestVersion(const Geometry& geometry, size_t partition_index) {
    uint64_t version = 0;
    for (const size_t copy : {0, 1}) {
      std::string bytes(GetManifestTransferBytes(geometry), '\0');
      disk_.GetFiles()
          .at(storage::GetPartitionFileName(partition_index))
          ->Read(copy * geometry.manifest_region_bytes, bytes);
      const auto manifest =
          ParseManifest(bytes, geometry, geometry.GetPartitionId(partition_index));
      if (manifest) version = std::max(version, manifest->header.version);
    }
    return version;
  }

  MapVersion LoadMapVersion() {
    control::MapFile file(process_->GetLoop(kControlLoop), GetFileSystem());
    MapVersion version = 0;
    file.Load([&](const auto& map) { version = map.value() ? map.value()->version : 0; });
    world_.RunFor(std::chrono::seconds(1));
    return version;
  }

  void RestartProcess() {
    process_.reset();
    process_ = machine_.StartProcess();
  }

  io::FileSystem& GetFileSystem() { return process_->GetFileSystem(); }

  simulation::World world_{1};
  simulation::Machine& machine_ = world_.AddMachine("node");
  simulation::Disk& disk_ = machine_.GetDisk();
  std::unique_ptr<simulation::Process> process_ = machine_.StartProcess();
  const protocol::SlotMap map_ = control::CreateActiveMap(3);
  const IdentityOptions options_{.node = 1, .partition_count = kPartitionCount};
  storage::StoreOptions store_options_{
      .partition_count = kPartitionCount, .memory_bytes = 64 * kMiB, .disk_bytes = kGiB};
};

TEST_P(DirectoryMigrationTest, UsesTheLaterOfTwoMapFiles) {
  protocol::SlotMap earlier_map = map_;
  --earlier_map.version;
  const std::string snapshot = protocol::EncodeSlotMap(earlier_map);
  if (GetParam().format_version == 1) {
    WriteBytes("slot_maps", 0,
               std::string(AsBytes(static_cast<uint32_t>(snapshot.size()))) + snapshot);
  } else {
    disk_.GetSmallFiles()["slot_map"] = snapshot;
  }
  ASSERT_EQ(MigrateDirectory(GetFileSystem(), options_), absl::OkStatus());
  EXPECT_EQ(LoadMapVersion(), map_.version);
}

TEST_P(DirectoryMigrationTest, ReservesSpaceForTheCatalogUnlessTheMapFileIsNew) {
  ASSERT_EQ(MigrateDirectory(GetFileSystem(), options_), absl::OkStatus());
  disk_.GetConditions().capacity_bytes = disk_.GetAllocatedBytes();
  control::CatalogFile file(process_->GetLoop(kControlLoop), GetFileSystem());
  absl::Status status = absl::UnknownError("the save has not finished");
  file.Load([&](const auto& /*contents*/) {
    file.Save(
        "cluster", {.version = 1}, {}, [] { return std::string(100 * kKiB, 'x'); },
        [&](const absl::Status& result) { status = result; });
  });
  world_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(status.code(), GetParam().format_version == 1 ? absl::StatusCode::kResourceExhausted
                                                          : absl::StatusCode::kOk);
}

TEST_P(DirectoryMigrationTest, ResumesAfterAPowerLossAtEachWrite) {
  const simulation::DiskSnapshot released_files = disk_.TakeSnapshot();
  bool has_crashed = true;
  for (uint64_t attempt = 0; has_crashed; ++attempt) {
    // An interrupted operation takes effect at random, so each gets several attempts.
    const uint64_t operation_count = 1 + attempt / 8;
    SCOPED_TRACE(operation_count);
    process_.reset();
    disk_.Restore(released_files);
    RestartProcess();
    disk_.CrashAtOperation(operation_count, simulation::CrashKind::kPowerLoss);
    has_crashed = !MigrateDirectory(GetFileSystem(), options_).ok();
    ASSERT_TRUE(has_crashed || attempt > 0);
    disk_.CrashAtOperation(0, simulation::CrashKind::kPowerLoss);
    RestartProcess();

    ASSERT_EQ(MigrateDirectory(GetFileSystem(), options_), absl::OkStatus());
    const Geometry geometry = LoadGeometry(store_options_, GetFileSystem()).value();
    EXPECT_EQ(geometry.max_unbound_epoch, GetParam().format_version < 3 ? map_.version : 0);
    EXPECT_GT(storage::DecodeLayout(disk_.GetSmallFiles().at(storage::kLayoutFileName))->version,
              GetParam().format_version);
    EXPECT_EQ(LoadMapVersion(), map_.version);
    for (size_t index = 0; index < kPartitionCount; ++index) {
      EXPECT_EQ(ReadManifestVersion(geometry, index),
                std::ranges::max(GetParam().manifest_versions));
    }
  }
}

TEST_P(DirectoryMigrationTest, ChangesNothingInTheDirectoryOfAnotherNode) {
  const uint64_t operation_count = disk_.GetOperationCount();
  EXPECT_THAT(MigrateDirectory(GetFileSystem(), {.node = 2}).ToString(),
              testing::HasSubstr("belongs to node 1"));
  EXPECT_EQ(disk_.GetOperationCount(), operation_count);
}

INSTANTIATE_TEST_SUITE_P(Formats, DirectoryMigrationTest,
                         testing::Values(TestCase{1, {7, 7}}, TestCase{2, {7, 6}},
                                         TestCase{2, {6, 7}}, TestCase{2, {7, 0}},
                                         TestCase{2, {0, 7}}, TestCase{3, {7, 7}},
                                         TestCase{4, {7, 7}}),
                         [](const testing::TestParamInfo<TestCase>& info) {
                           return fmt::format("Format{}Manifests{}And{}", info.param.format_version,
                                              info.param.manifest_versions[0],
                                              info.param.manifest_versions[1]);
                         });

}  // namespace
}  // namespace slotkv::server
