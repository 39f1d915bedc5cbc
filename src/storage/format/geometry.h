// The sizes that divide a partition's file and its memory.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "io/disk/file_system.h"
#include "storage/store.h"

namespace slotkv::storage {

using SegmentIndex = uint32_t;  // The position of a segment in the file.
// Counts the uses of a partition's segments, from 1. Orders the segments of the log.
using SegmentOrdinal = uint32_t;
// Differs for each partition of each data directory.
using PartitionId = uint64_t;
inline constexpr PartitionId kNoPartitionId = 0;

// A file consists of two copies of the manifest, followed by the segments. Their sizes are fixed
// when the data directory is created. `segment_count` can grow.
struct Geometry {
  uint64_t manifest_region_bytes = 0;  // For each copy.
  uint64_t partition_count = 0;
  uint32_t block_bytes = 0;  // The alignment of every read, and of the log's addresses.
  uint32_t page_bytes = 0;   // Of a footer.
  uint32_t segment_bytes = 0;
  uint32_t segment_count = 0;
  uint32_t max_record_bytes = 0;
  uint32_t max_batch_bytes = 0;
  // The alignment of every write, so that an interrupted one cannot damage an earlier one.
  uint32_t write_block_bytes = block_bytes;
  // 1 from the migration of format 1 or 2 until the node's next registration. Meanwhile, a start
  // binds partition files of those formats to the directory.
  uint32_t is_migrating = 0;
  uint64_t directory_id = 0;  // See ComputeDirectoryId().
  // A log that ends in this epoch or an earlier one comes from a file of format 1 or 2.
  Epoch max_unbound_epoch = 0;

  PartitionId GetPartitionId(size_t partition_index) const {
    return directory_id + partition_index;
  }
  uint32_t GetBatchBufferBytes() const { return RoundUp(max_batch_bytes, write_block_bytes); }
  uint64_t GetSegmentOffset(SegmentIndex index) const {
    return 2 * manifest_region_bytes + uint64_t{index} * segment_bytes;
  }
  SegmentIndex GetSegmentIndex(uint64_t offset) const {
    return (offset - 2 * manifest_region_bytes) / segment_bytes;
  }
  // Footer pages are numbered from the end of their segment.
  uint64_t GetPageOffset(SegmentIndex index, uint32_t page_number) const {
    return GetSegmentOffset(index + 1) - uint64_t{page_number + 1} * page_bytes;
  }
  // The padding of two cleaner passes. Cleaning a survivor segment does not reclaim this much.
  uint32_t GetUnreclaimableBytes() const { return 2 * (write_block_bytes + page_bytes); }
  // Records cannot span segments. Returns each one's share of the gap that records of
  // `record_bytes` leave in a segment, which is also the mean for mixed sizes. Negligible is zero.
  uint64_t GetExpectedGapBytes(uint64_t record_bytes) const {
    if (record_bytes < segment_bytes / 64) return 0;
    const uint64_t body_bytes = segment_bytes - 2 * page_bytes;
    return body_bytes % record_bytes / (body_bytes / record_bytes);
  }
  // `max_record_bytes` does not count an expiry time. The padding of a batch has room for it.
  uint32_t GetRecordLimit() const { return max_record_bytes + sizeof(uint64_t); }
  uint64_t GetFileBytes() const { return GetSegmentOffset(segment_count); }
};

// The fields of a Geometry that format versions 1 and 2 have.
inline constexpr size_t kGeometryPrefixBytes = offsetof(Geometry, write_block_bytes);

// The segments that live data cannot fill: the current and the spare segment of the log, the open
// and the next survivor segment, and two that only deletes may use.
inline constexpr uint32_t kReservedSegmentCount = 6;

uint64_t ComputeDirectoryId(const DigestSecret& secret);

// Reads the geometry from the data directory's layout file and adapts it to `options` and to the
// device, or chooses one for a new directory. Fails if the directory's files do not belong
// together.
absl::StatusOr<Geometry> LoadGeometry(const StoreOptions& options, io::FileSystem& file_system);

// Like LoadGeometry() without a file system. It assumes the sector size that needs the least space.
absl::StatusOr<Geometry> PredictGeometry(const StoreOptions& options,
                                         const std::optional<Geometry>& stored);

// Returns how many segments of `geometry` a new directory with `options` would have. A directory
// cannot shrink, so one from a release that reserved less space has more.
uint32_t CountSegmentsWithinLimit(const StoreOptions& options, Geometry geometry);

// Fails if the existing files of `geometry` cannot have the disk limit of `options`.
absl::Status CheckDiskLimit(StoreOptions options, Geometry geometry);

// What one partition may allocate outside the index.
struct MemoryBudget {
  // The memory of uncommitted entries at which leaders, and at which followers, are refused. An
  // entry of any size is admitted below the limit.
  size_t uncommitted_bytes = 0;
  size_t follower_uncommitted_bytes = 0;
  size_t retained_entry_count = 0;
  size_t transfer_bytes = 0;        // The usual size of a background read or write.
  size_t survivor_write_bytes = 0;  // The same for the records that the cleaner keeps.
  size_t footer_write_bytes = 0;    // A multiple of the page size.
  size_t read_bytes = 0;            // Of background reads in flight, above which no more start.
  size_t pool_bytes = 0;            // Of the DirectBufferPool. Zero if memory is short.
  size_t liveness_bytes = 0;        // Of the LivenessMap.
  size_t entry_region_bytes = 0;    // Of the PendingEntryPool.
  size_t write_memory_bytes = 0;    // Of PartitionContext::write_memory. Zero if memory is short.
  size_t total_bytes = 0;
};

MemoryBudget ComputeMemoryBudget(const StoreOptions& options, const Geometry& geometry);

}  // namespace slotkv::storage
