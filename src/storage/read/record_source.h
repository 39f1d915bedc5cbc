#pragma once

#include <string_view>

#include "io/disk/file_system.h"
#include "storage/format/record.h"
#include "storage/index/index.h"

namespace slotkv::storage {

// What the readers of all cores need from one partition.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Threads: any core, once the partition has recovered.
  virtual io::FileHandle GetFile() const = 0;
  // Returns the current generation of the segment that contains `offset`. Threads: any core.
  virtual SegmentGeneration GetGeneration(uint64_t offset) const = 0;

  // The record at `location` is unreadable or corrupt. Threads: the owner core.
  virtual void ReportDamage(SlotId slot, const IndexKey& key, Location location) = 0;
};

}  // namespace slotkv::storage
