#include "storage/format/geometry.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/arena.h"
#include "base/check.h"
#include "storage/contents.h"
#include "storage/format/footer.h"
#include "storage/format/layout_file.h"
#include "storage/format/log_format.h"
#include "storage/format/manifest.h"
#include "storage/log/liveness_map.h"
#include "storage/log/retained_log.h"
#include "storage/log/segment_table.h"
#include "storage/slot_table.h"

namespace slotkv::storage {
namespace {

constexpr uint64_t kMinSegmentCount = 2 * kReservedSegmentCount;
constexpr uint64_t kPreferredSegmentCount = 512;
constexpr uint64_t kMaxSegmentBytes = 64 * kMiB;
constexpr uint64_t kMinPoolMemoryBytes = 128 * kMiB;  // Of a partition.
constexpr uint64_t kMinHugePageTablesMemoryBytes = 512 * kMiB;
constexpr uint64_t kAllocationBytes = 4 * kKiB;  // A file system allocates whole blocks.

uint32_t GetMaxRecordBytes(const StoreOptions& options) {
  const size_t max_mutation_bytes =
      sizeof(protocol::MutationHeader) + protocol::kMaxKeyBytes + protocol::kMaxValueBytes;
  return RoundUp(sizeof(uint64_t) + std::min(options.max_entry_bytes, max_mutation_bytes),
                 kRecordAlignment);
}

// Leaves `segment_count` zero.
Geometry ChooseGeometry(const StoreOptions& options, uint32_t sector_bytes,
                        uint32_t write_block_bytes) {
  const uint64_t disk_bytes = options.disk_bytes / options.partition_count;
  const uint64_t memory_bytes = options.memory_bytes / options.partition_count;
  Geometry geometry{.partition_count = options.partition_count,
                    .block_bytes = sector_bytes,
                    .max_record_bytes = GetMaxRecordBytes(options),
                    .directory_id = ComputeDirectoryId(options.digest_secret)};
  const uint64_t min_batch_bytes = RoundUp(
      sizeof(BatchHeader) + sizeof(FrameHeader) + geometry.max_record_bytes, write_block_bytes);
  const uint64_t preferred_bytes =
      std::min({disk_bytes / kPreferredSegmentCount, memory_bytes / 8, kMaxSegmentBytes});
  geometry.page_bytes =
      std::max(min_batch_bytes, preferred_bytes) >= 256 * kKiB ? 4 * kKiB : write_block_bytes;
  // Two of the largest records must fit even if the cleaner adds each with a page of its own.
  geometry.segment_bytes = RoundUp(std::max({2 * (min_batch_bytes + geometry.page_bytes),
                                             uint64_t{8} * write_block_bytes, preferred_bytes}),
                                   geometry.page_bytes);
  geometry.max_batch_bytes =
      std::max(min_batch_bytes,
               RoundUp(std::min<uint64_t>(geometry.segment_bytes / 2, kMiB), write_block_bytes));
  // The region is sparse. Its size bounds how far the disk limit can be raised later.
  const uint64_t segment_count = std::max(disk_bytes / geometry.segment_bytes, kMinSegmentCount);
  geometry.manifest_region_bytes =
      RoundUp(std::max(GetManifestSize(4 * segment_count), disk_bytes / 2048), geometry.page_bytes);
  return geometry;
}

absl::Status SetSegmentCount(const StoreOptions& options, Geometry& geometry) {
  const uint64_t min_count = std::max<uint64_t>(geometry.segment_count, kMinSegmentCount);
  const uint64_t min_bytes =
      RoundUp(geometry.GetSegmentOffset(min_count), kAllocationBytes) * options.partition_count;
  if (options.disk_bytes < min_bytes) {
    return absl::InvalidArgumentError(fmt::format(
        "the disk limit of {} bytes is below the minimum of {} bytes for {} partitions{}",
        options.disk_bytes, min_bytes, options.partition_count,
        geometry.segment_count == 0 ? "" : " in this data directory, which cannot shrink"));
  }
  const uint64_t first_offset = geometry.GetSegmentOffset(0);
  const uint64_t max_count =
      std::min((geometry.manifest_region_bytes - GetManifestSize(0)) / sizeof(ManifestEntry),
               (kMaxPartitionBytes - first_offset) / geometry.segment_bytes);
  const uint64_t usable_bytes =
      options.disk_bytes - std::min(options.reserved_disk_bytes, options.disk_bytes - min_bytes);
  const uint64_t file_bytes =
      usable_bytes / options.partition_count / kAllocationBytes * kAllocationBytes;
  const uint64_t count = (file_bytes - first_offset) / geometry.segment_bytes;
  if (count > max_count) {
    return absl::InvalidArgumentError(fmt::format(
        "the disk limit of {} bytes is above the maximum of {} bytes for {} partitions in this "
        "data directory",
        options.disk_bytes, geometry.GetSegmentOffset(max_count) * options.partition_count,
        options.partition_count));
  }
  geometry.segment_count = count;
  return absl::OkStatus();
}

}  // namespace

uint64_t ComputeDirectoryId(const DigestSecret& secret) {
  return ComputeChecksum(AsBytes(secret.GetWords()), static_cast<uint64_t>(secret.algorithm));
}

absl::StatusOr<Geometry> LoadGeometry(const StoreOptions& options, io::FileSystem& file_system) {
  const auto stored = ReadLayoutFile(file_system, ComputeDirectoryId(options.digest_secret));
  SLOTKV_RETURN_IF_ERROR(stored.status());
  Geometry geometry = stored->value_or(
      ChooseGeometry(options, file_system.GetSectorBytes(), file_system.GetPhysicalSectorBytes()));
  geometry.write_block_bytes = std::min(file_system.GetPhysicalSectorBytes(), geometry.page_bytes);
  if (geometry.partition_count != options.partition_count) {
    return MakeDirectoryError(fmt::format("{} has {} partitions, but identity.json has {}",
                                          kLayoutFileName, geometry.partition_count,
                                          options.partition_count));
  }
  if (geometry.max_record_bytes < GetMaxRecordBytes(options)) {
    return absl::FailedPreconditionError(
        fmt::format("the data directory was created for records of {} bytes; {} are required",
                    geometry.max_record_bytes, GetMaxRecordBytes(options)));
  }
  SLOTKV_RETURN_IF_ERROR(SetSegmentCount(options, geometry));
  return geometry;
}

absl::StatusOr<Geometry> PredictGeometry(const StoreOptions& options,
                                         const std::optional<Geometry>& stored) {
  constexpr uint32_t kSmallestSectorBytes = 512;
  Geometry geometry =
      stored.value_or(ChooseGeometry(options, kSmallestSectorBytes, kSmallestSectorBytes));
  geometry.write_block_bytes = kSmallestSectorBytes;
  SLOTKV_RETURN_IF_ERROR(SetSegmentCount(options, geometry));
  return geometry;
}

uint32_t CountSegmentsWithinLimit(const StoreOptions& options, Geometry geometry) {
  const uint32_t segment_count = std::exchange(geometry.segment_count, 0);
  return SetSegmentCount(options, geometry).ok() ? geometry.segment_count : segment_count;
}

absl::Status CheckDiskLimit(StoreOptions options, Geometry geometry) {
  options.partition_count = geometry.partition_count;
  return SetSegmentCount(options, geometry);
}

MemoryBudget ComputeMemoryBudget(const StoreOptions& options, const Geometry& geometry) {
  const size_t memory_bytes = options.memory_bytes / options.partition_count;
  MemoryBudget budget;
  // Uncommitted entries keep segments unsealed, so they are also a small part of the disk.
  budget.uncommitted_bytes =
      std::min({std::max(memory_bytes / 64, 256 * kKiB), geometry.GetFileBytes() / 32, 16 * kMiB,
                options.max_uncommitted_bytes});
  budget.follower_uncommitted_bytes =
      budget.uncommitted_bytes +
      std::max(budget.uncommitted_bytes, GetEntryMemoryBytes(options.max_entry_bytes));
  budget.retained_entry_count =
      std::min(memory_bytes / 64 / RetainedLog::kBytesPerEntry, geometry.GetFileBytes() / 64);
  budget.transfer_bytes = std::min<size_t>(geometry.segment_bytes / 4, 128 * kKiB);
  budget.read_bytes =
      std::clamp(memory_bytes / 256, 2 * budget.transfer_bytes, 4 * budget.transfer_bytes);
  // Submitting a write costs the core 20 to 40 us, whatever its size.
  const bool has_large_writes = memory_bytes >= kMinHugePageTablesMemoryBytes;
  budget.survivor_write_bytes = has_large_writes
                                    ? 2 * budget.transfer_bytes - geometry.write_block_bytes
                                    : budget.transfer_bytes;
  budget.footer_write_bytes =
      (has_large_writes ? 4 : 1) * size_t{GetPagesPerTransfer(geometry)} * geometry.page_bytes;
  if (memory_bytes >= kMinPoolMemoryBytes) {
    budget.pool_bytes = (has_large_writes ? 2 : 1) * Arena::kHugePageBytes;
  }
  budget.liveness_bytes = LivenessMap::GetMemoryBytes(geometry.GetFileBytes(), memory_bytes / 256);
  budget.entry_region_bytes = std::bit_floor(budget.uncommitted_bytes / (has_large_writes ? 4 : 8));
  const size_t table_bytes = budget.liveness_bytes + budget.entry_region_bytes +
                             SlotTable::GetMemoryBytes(options.partition_count);
  if (memory_bytes >= kMinHugePageTablesMemoryBytes) {
    budget.write_memory_bytes = RoundUp(
        table_bytes + Contents::GetMemoryBytes(options.partition_count), Arena::kHugePageBytes);
  }

  const size_t uncommitted_bytes = 2 * budget.uncommitted_bytes + options.max_entry_bytes;
  // Each of the two ends of a background transfer can exceed its limit by one record.
  const size_t transfer_bytes =
      4 * budget.survivor_write_bytes + 2 * budget.read_bytes + 2 * geometry.max_record_bytes;
  // Two unsealed log segments, the open survivor segment, the cleaner and the scrubber.
  const size_t footer_bytes = 5 * budget.footer_write_bytes;
  budget.total_bytes = std::max<size_t>(geometry.max_batch_bytes, budget.pool_bytes) +
                       uncommitted_bytes + transfer_bytes + footer_bytes +
                       budget.retained_entry_count * RetainedLog::kBytesPerEntry +
                       std::max(table_bytes, budget.write_memory_bytes) +
                       geometry.segment_count * (sizeof(Segment) + 2 * sizeof(ManifestEntry));
  return budget;
}

}  // namespace slotkv::storage
