#include "server/directory_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "control/catalog/catalog_file.h"
#include "control/metadata/map_file.h"
#include "protocol/slot_map_codec.h"
#include "storage/direct_buffer.h"
#include "storage/format/layout_file.h"
#include "storage/format/manifest.h"

namespace slotkv::server {
namespace {

using storage::DirectBuffer;
using storage::Geometry;
using storage::Manifest;

// The files of earlier formats are *unbound*: they name neither their directory nor their cluster.
constexpr uint64_t kFirstBoundVersion = 3;
constexpr size_t kBlockBytes = 4 * kKiB;

// Format 1 has one snapshot in kSnapshotFileName. Later formats have two regions in kMapFileName,
// each of which begins with a SnapshotSize and a snapshot.
constexpr const char* kSnapshotFileName = "slot_map";
constexpr const char* kMapFileName = "slot_maps";
constexpr size_t kMapRegionBytes = control::MapFile::kFileBytes / 2;
using SnapshotSize = uint32_t;

// Calls `use_file` with a handle of the file `name`, which is extended to at least `size` bytes.
absl::Status UseFile(io::FileSystem& file_system, const std::string& name, uint64_t size,
                     absl::FunctionRef<absl::Status(io::FileHandle)> use_file) {
  const absl::StatusOr<io::FileHandle> file = file_system.OpenFile(name, size);
  SLOTKV_RETURN_IF_ERROR(file.status());
  absl::Status status = use_file(*file);
  file_system.CloseFile(*file);
  if (status.ok()) return status;
  return {status.code(), fmt::format("cannot migrate {}: {}", name, std::string(status.message()))};
}

// Returns zero if `snapshot` is not intact.
MapVersion DecodeMapVersion(std::string_view snapshot) {
  const absl::StatusOr<protocol::SlotMap> map = protocol::DecodeSlotMap(snapshot);
  return map.ok() ? map->version : 0;
}

// Returns the version of the newest intact map in the regions of `file`, or zero.
MapVersion ReadMapVersion(io::FileSystem& file_system, io::FileHandle file) {
  MapVersion version = 0;
  const DirectBuffer region(kMapRegionBytes);
  for (const uint64_t offset : {size_t{0}, kMapRegionBytes}) {
    if (!file_system.ReadFile(file, offset, region.GetSpan()).ok()) continue;
    ByteReader reader(region.GetView());
    const auto size = reader.ReadFixed<SnapshotSize>();
    version = std::max(version, DecodeMapVersion(reader.ReadBytes(size)));
  }
  return version;
}

// Copies the snapshot of format 1 to kMapFileName, unless that has the same map or a later one:
// release 0.1.0 may have run again after a later one had created that file. Returns the stored
// map's version. The map is required, because no other file of an unbound directory names its
// cluster.
absl::StatusOr<MapVersion> MigrateMapFile(io::FileSystem& file_system) {
  MapVersion version = 0;
  const auto migrate_file = [&](io::FileHandle file) {
    version = ReadMapVersion(file_system, file);
    const auto contents = file_system.ReadSmallFile(kSnapshotFileName);
    SLOTKV_RETURN_IF_ERROR(contents.status());
    const std::string snapshot = contents->value_or("");
    if (version != 0 && version >= DecodeMapVersion(snapshot)) return absl::OkStatus();
    version = DecodeMapVersion(snapshot);
    if (version == 0) {
      return storage::MakeDirectoryError(
          "the data directory's cluster is unknown, because slot_maps is missing or corrupt");
    }
    const auto region =
        DirectBuffer::CreateZeroed(RoundUp(sizeof(SnapshotSize) + snapshot.size(), kBlockBytes));
    StoreBytes(StoreFixed(region.data(), static_cast<SnapshotSize>(snapshot.size())), snapshot);
    return file_system.WriteFile(file, 0, region.GetSpan());
  };
  SLOTKV_RETURN_IF_ERROR(UseFile(file_system, kMapFileName, 2 * kMapRegionBytes, migrate_file));
  return version;
}

// Rewrites the manifests of `file` with `partition_id`, if either is unbound. Recovery sets a file
// aside that has no valid manifest.
absl::Status BindManifests(io::FileSystem& file_system, io::FileHandle file,
                           const Geometry& geometry, storage::PartitionId partition_id) {
  const DirectBuffer buffer(GetManifestTransferBytes(geometry));
  std::optional<Manifest> newest;
  size_t newest_copy = 0;
  bool has_unbound_copy = false;
  for (const size_t copy : {0, 1}) {
    const uint64_t offset = copy * geometry.manifest_region_bytes;
    if (!file_system.ReadFile(file, offset, buffer.GetSpan()).ok()) continue;
    auto manifest = ParseManifest(buffer.GetView(), geometry, storage::kNoPartitionId);
    has_unbound_copy |= manifest.has_value();
    if (!manifest) manifest = ParseManifest(buffer.GetView(), geometry, partition_id);
    if (manifest && (!newest || manifest->header.version > newest->header.version)) {
      newest = std::move(manifest);
      newest_copy = copy;
    }
  }
  if (!newest || !has_unbound_copy) return absl::OkStatus();
  StoreManifest(buffer.GetSpan(), *newest, geometry, partition_id);
  // The rest of the region may be a hole, for which a full file system has no space.
  const std::span<char> blocks = buffer.GetSpan().first(
      RoundUp(storage::GetManifestSize(newest->entries.size()), geometry.write_block_bytes));
  // `newest_copy` is overwritten last, so that a torn write leaves one copy of `newest`.
  for (const size_t copy : {1 - newest_copy, newest_copy}) {
    SLOTKV_RETURN_IF_ERROR(
        file_system.WriteFile(file, copy * geometry.manifest_region_bytes, blocks));
  }
  return absl::OkStatus();
}

absl::Status BindPartitionFiles(io::FileSystem& file_system, const Geometry& geometry) {
  const auto existing_names = file_system.ListFiles();
  SLOTKV_RETURN_IF_ERROR(existing_names.status());
  for (size_t index = 0; index < geometry.partition_count; ++index) {
    const std::string name = storage::GetPartitionFileName(index);
    if (std::ranges::count(*existing_names, name) == 0) continue;
    SLOTKV_RETURN_IF_ERROR(
        UseFile(file_system, name, geometry.GetSegmentOffset(0), [&](io::FileHandle file) {
          return BindManifests(file_system, file, geometry, geometry.GetPartitionId(index));
        }));
  }
  return absl::OkStatus();
}

// The partitions would take the free space before the catalog's migration, which needs them all.
// A directory without tables needs none, so a failure does not prevent the start.
void ReserveCatalogSpace(io::FileSystem& file_system) {
  const absl::Status status = control::CatalogFile::ReserveSpace(file_system);
  if (status.ok()) return;
  spdlog::warn("cannot reserve space for {}: {}", control::CatalogFile::kFileName,
               std::string(status.message()));
}

}  // namespace

absl::Status MigrateDirectory(io::FileSystem& file_system, const IdentityOptions& options) {
  const auto contents = storage::ReadFileOrCopy(file_system, storage::kLayoutFileName);
  SLOTKV_RETURN_IF_ERROR(contents.status());
  const std::optional<std::string>& bytes = *contents;
  if (!bytes) return absl::OkStatus();
  absl::StatusOr<storage::Layout> layout = storage::DecodeLayout(*bytes);
  SLOTKV_RETURN_IF_ERROR(layout.status());
  Geometry& geometry = layout->geometry;
  const bool is_unbound = layout->version < kFirstBoundVersion || geometry.is_migrating != 0;
  if (layout->version == storage::kFormatVersion && !is_unbound) return absl::OkStatus();

  const absl::StatusOr<NodeIdentity> identity = LoadOrCreateIdentity(file_system, options);
  SLOTKV_RETURN_IF_ERROR(identity.status());
  spdlog::info("migrating the data directory from format {} to {}", layout->version,
               storage::kFormatVersion);
  if (!is_unbound) {
    SLOTKV_RETURN_IF_ERROR(WriteLayoutFile(file_system, geometry));
    ReserveCatalogSpace(file_system);
    return absl::OkStatus();
  }

  const absl::StatusOr<MapVersion> map_version = MigrateMapFile(file_system);
  SLOTKV_RETURN_IF_ERROR(map_version.status());
  if (layout->version < kFirstBoundVersion) {
    geometry.directory_id = storage::ComputeDirectoryId(identity->digest_secret);
  }
  geometry.write_block_bytes = std::min(file_system.GetPhysicalSectorBytes(), geometry.page_bytes);
  geometry.is_migrating = 1;
  // A node stores each map before it logs an entry of that map's epochs.
  geometry.max_unbound_epoch = *map_version;
  // The layout goes first, because an earlier release would take a bound manifest for damage.
  SLOTKV_RETURN_IF_ERROR(WriteLayoutFile(file_system, geometry));
  // After format 1, kMapFileName has yet to get its space, without which no slot serves.
  if (layout->version == 2) ReserveCatalogSpace(file_system);
  return BindPartitionFiles(file_system, geometry);
}

}  // namespace slotkv::server
