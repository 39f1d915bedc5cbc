#include "storage/format/manifest.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

uint64_t ComputeManifestChecksum(std::string_view bytes, uint64_t segment_count, Geometry geometry,
                                 PartitionId partition_id) {
  geometry.segment_count = 0;  // It may grow.
  return ComputeChecksum(
      bytes.substr(0, GetManifestSize(segment_count)).substr(sizeof(uint64_t)),
      ComputeChecksum(AsBytes(geometry).substr(0, kGeometryPrefixBytes), partition_id));
}

bool IsValid(const ManifestEntry& entry, const Geometry& geometry) {
  return entry.kind <= SegmentKind::kSurvivor && entry.body_bytes % geometry.block_bytes == 0 &&
         entry.body_bytes + uint64_t{entry.page_count} * geometry.page_bytes <=
             geometry.segment_bytes;
}

}  // namespace

void StoreManifest(std::span<char> destination, const Manifest& manifest, const Geometry& geometry,
                   PartitionId partition_id) {
  std::ranges::fill(destination, 0);
  char* cursor = StoreFixed(destination.data() + sizeof(uint64_t), manifest.header);
  for (const ManifestEntry& entry : manifest.entries) cursor = StoreFixed(cursor, entry);
  StoreFixed(destination.data(),
             ComputeManifestChecksum({destination.data(), destination.size()},
                                     manifest.entries.size(), geometry, partition_id));
}

std::optional<Manifest> ParseManifest(std::string_view bytes, const Geometry& geometry,
                                      PartitionId partition_id) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  Manifest manifest{.header = reader.ReadFixed<ManifestHeader>()};
  const uint64_t segment_count = manifest.header.segment_count;
  if (!reader.IsValid() || segment_count > geometry.segment_count ||
      checksum != ComputeManifestChecksum(bytes, segment_count, geometry, partition_id)) {
    return std::nullopt;
  }
  for (uint64_t i = 0; i < segment_count; ++i) {
    if (!IsValid(manifest.entries.emplace_back(reader.ReadFixed<ManifestEntry>()), geometry)) {
      return std::nullopt;
    }
  }
  if (!reader.IsValid()) return std::nullopt;
  return manifest;
}

}  // namespace slotkv::storage
