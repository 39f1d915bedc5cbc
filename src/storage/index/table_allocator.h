#pragma once

#include <array>

#include "storage/index/layout.h"

namespace slotkv::storage {

// Allocates the nodes, leaves and pages of a partition's tables: from a free list per type, or else
// from the unused memory below a limit that the caller moves. Threads: the owner core.
class TableAllocator {
 public:
  enum class Type : uint8_t { kNode, kLeaf, kPage };

  // A null reference resolves to these bytes, which stay zero: an empty leaf or page.
  static constexpr size_t kNullBytes = sizeof(Page);

  // `table_count` is the highest number of tables that can receive keys.
  TableAllocator(PartitionMemory memory, size_t table_count)
      : memory_(memory), table_count_(table_count) {}

  // The contents of the result are unspecified. Requires: the memory below the limit suffices.
  LineRef Allocate(Type type);
  void Free(Type type, LineRef line);

  // Returns the lowest limit under which `key_count` more keys can be inserted.
  size_t GetRequiredLimit(size_t key_count) const;

  void SetTableCount(size_t table_count) { table_count_ = table_count; }
  size_t GetLimit() const { return limit_; }
  void SetLimit(size_t limit) { limit_ = limit; }
  size_t GetUsedBytes() const { return used_bytes_; }

 private:
  struct FreeList {
    LineRef head = 0;
    size_t size = 0;
  };

  PartitionMemory memory_;
  size_t table_count_;
  std::array<FreeList, 3> free_lists_;  // By Type.
  size_t end_ = kNullBytes;             // Of the memory that has a type.
  size_t limit_ = kNullBytes;
  size_t used_bytes_ = 0;
};

}  // namespace slotkv::storage
