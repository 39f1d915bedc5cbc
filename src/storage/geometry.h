// The sizes that divide a partition's file and its memory.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>

#include "io/file_system.h"
#include "storage/store.h"

namespace slotkv::storage {

using SegmentIndex = uint32_t;  // The position of a segment in the file.
// Counts the uses of a partition's segments, from 1. Orders the segments of the log.
using SegmentOrdinal = uint32_t;

// A file consists of two copies of the manifest, followed by the segments. Only `segment_count`
// can change after the data directory has been created, and only upward.
struct Geometry {
  uint64_t manifest_region_bytes = 0;  // For each copy.
  uint64_t partition_count = 0;
  uint32_t block_bytes = 0;  // The alignment of every read and write.
  uint32_t page_bytes = 0;   // Of a footer.
  uint32_t segment_bytes = 0;
  uint32_t segment_count = 0;
  uint32_t max_record_bytes = 0;
  uint32_t max_batch_bytes = 0;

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
  uint32_t GetUnreclaimableBytes() const { return 2 * (block_bytes + page_bytes); }
  // `max_record_bytes` does not count an expiry time. The padding of a batch has room for it.
  uint32_t GetRecordLimit() const { return max_record_bytes + sizeof(uint64_t); }
  uint64_t GetFileBytes() const { return GetSegmentOffset(segment_count); }
};

// The segments that live data cannot fill: the current and the spare segment of the log, the open
// and the next survivor segment, and two that only deletes may use.
inline constexpr uint32_t kReservedSegmentCount = 6;

// Reads the geometry from the data directory's layout file, or chooses one if there is none.
absl::StatusOr<Geometry> LoadGeometry(const StoreOptions& options, io::FileSystem& file_system);
absl::Status SaveGeometry(const Geometry& geometry, io::FileSystem& file_system);
// Raises the version in the layout file to the one that allows expiry times. An older release then
// refuses the data directory, instead of taking such records for damage.
absl::Status AllowExpiryTimes(const Geometry& geometry, io::FileSystem& file_system);

// What one partition may allocate outside the index.
struct MemoryBudget {
  size_t uncommitted_bytes = 0;  // At which leaders are refused. Followers get twice as much.
  size_t retained_entry_count = 0;
  size_t transfer_bytes = 0;  // The usual size of a background read or write.
  size_t read_bytes = 0;      // Of background reads in flight, above which no more start.
  size_t pool_bytes = 0;      // Of the DirectBufferPool. Zero if memory is short.
  size_t total_bytes = 0;
};

MemoryBudget ComputeMemoryBudget(const StoreOptions& options, const Geometry& geometry);

}  // namespace slotkv::storage
