#pragma once

#include <array>

#include "storage/index/layout.h"
#include "storage/index/slab_region.h"

namespace slotkv::storage {

enum class ObjectType : uint8_t { kNode, kLeaf, kPage };

// The LineRef of a node or a leaf, or the EntryRef of any entry of a page.
using ObjectRef = uint32_t;

// Allocates the nodes, leaves and pages of the tables with one size of entry, from a free list per
// type, which it refills a slab at a time. Threads: the owner core.
class TableAllocator {
 public:
  static constexpr PoolId kTypeCount = 3;

  // Its pools have kTypeCount IDs from `first_pool_id` on.
  TableAllocator(PartitionMemory memory, SlabRegion& region, PageFormat page_format,
                 PoolId first_pool_id);

  // The contents of the result are unspecified. Requires: the region's limit suffices.
  ObjectRef Allocate(ObjectType type);
  void Free(ObjectType type, ObjectRef object);
  // Forgets every object, whether it is free or not.
  void Clear();

  // Returns by how much the region may grow if `key_count` more keys are inserted into at most
  // `table_count` tables.
  size_t GetRequiredBytes(size_t key_count, size_t table_count) const;

  // The steps of a compaction; see TableCompactor. The first requires sorted free objects.
  void MarkFreeObjectsUnsorted();
  // Files a bounded number of free objects by their side of the region's boundary. Returns whether
  // all are sorted.
  bool SortFreeObjects();
  bool IsAboveBoundary(ObjectType type, ObjectRef object) const;
  size_t GetFreeBytesAboveBoundary() const;
  void DropObjectsAboveBoundary();
  // The surplus is the slabs that the pools could do without, if their objects were moved together.
  size_t GetSurplusBytes() const;
  void SetBoundariesBelowSurplus();

  size_t GetUsedBytes() const { return used_bytes_; }
  PageFormat GetPageFormat() const { return page_format_; }

 private:
  struct FreeList {
    ObjectRef head = 0;
    size_t size = 0;
  };

  // The objects of one type. The offset of each is a multiple of its size.
  struct Pool {
    size_t GetFreeCount() const {
      return below_boundary.size + unsorted.size + above_boundary.size;
    }

    ObjectType type;
    size_t object_bytes;
    uint32_t refs_per_object;
    FreeList below_boundary{};
    FreeList unsorted{};
    FreeList above_boundary{};
  };

  PoolId GetPoolId(ObjectType type) const { return first_pool_id_ + static_cast<PoolId>(type); }
  size_t CountSurplusSlabs(const Pool& pool) const;
  void AddSlab(Pool& pool);
  void AddFreeObject(Pool& pool, ObjectRef object);
  void Push(ObjectType type, FreeList& list, ObjectRef object);
  ObjectRef Pop(ObjectType type, FreeList& list);

  PartitionMemory memory_;
  SlabRegion& region_;
  const PageFormat page_format_;
  const PoolId first_pool_id_;
  std::array<Pool, kTypeCount> pools_;  // By ObjectType.
  size_t used_bytes_ = 0;
};

}  // namespace slotkv::storage
