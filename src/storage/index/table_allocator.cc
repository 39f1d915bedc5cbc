#include "storage/index/table_allocator.h"

namespace slotkv::storage {
namespace {

// By ObjectType: an upper bound of the mean number of allocations per 64 inserts into a large
// table, even at the size at which most of its leaves split.
constexpr std::array<size_t, 3> kSmallPageAllocationRates = {4, 4, 22};
constexpr std::array<size_t, 3> kLargePageAllocationRates = {2, 2, 7};

// Covers the deviation from the mean: exceeding it has a probability below 1e-20.
constexpr size_t kDeviationAllocationCount = 256;

constexpr int kSortStepCount = 128;  // Each is a cache miss.
// Each pool keeps this part of the used memory free, for the inserts during a compaction.
constexpr size_t kSurplusSlackDivisor = 512;

}  // namespace

TableAllocator::TableAllocator(PartitionMemory memory, SlabRegion& region, PageFormat page_format,
                               PoolId first_pool_id)
    : memory_(memory),
      region_(region),
      page_format_(page_format),
      first_pool_id_(first_pool_id),
      pools_{{{ObjectType::kNode, sizeof(Node), sizeof(Node) / kCacheLineBytes},
              {ObjectType::kLeaf, sizeof(Leaf), sizeof(Leaf) / kCacheLineBytes},
              {ObjectType::kPage, page_format.GetBytes(), page_format.GetEntryCount()}}} {}

ObjectRef TableAllocator::Allocate(ObjectType type) {
  Pool& pool = pools_[static_cast<size_t>(type)];
  used_bytes_ += pool.object_bytes;
  if (pool.below_boundary.size == 0) {
    if (pool.unsorted.size > 0) return Pop(type, pool.unsorted);
    if (region_.HasBoundary(GetPoolId(type))) region_.ClearBoundary();
    if (pool.above_boundary.size > 0) return Pop(type, pool.above_boundary);
    AddSlab(pool);
  }
  return Pop(type, pool.below_boundary);
}

void TableAllocator::Free(ObjectType type, ObjectRef object) {
  Pool& pool = pools_[static_cast<size_t>(type)];
  used_bytes_ -= pool.object_bytes;
  AddFreeObject(pool, object);
}

void TableAllocator::Clear() {
  for (Pool& pool : pools_) pool = {pool.type, pool.object_bytes, pool.refs_per_object};
  used_bytes_ = 0;
}

// An insert allocates at most one object of each type. A client can make that happen once per
// table, by counting the keys of small tables. Beyond that it depends on the keyed hash.
size_t TableAllocator::GetRequiredBytes(size_t key_count, size_t table_count) const {
  const auto& rates = page_format_.page_size == PageSize::kSmall ? kSmallPageAllocationRates
                                                                 : kLargePageAllocationRates;
  size_t bytes = 0;
#pragma GCC unroll 3
  for (size_t type = 0; type < pools_.size(); ++type) {
    const Pool& pool = pools_[type];
    const size_t count =
        std::min(key_count, table_count + kDeviationAllocationCount + key_count * rates[type] / 64);
    const size_t free_count = pool.GetFreeCount();
    if (count > free_count) bytes += RoundUp((count - free_count) * pool.object_bytes, kSlabBytes);
  }
  return bytes;
}

void TableAllocator::MarkFreeObjectsUnsorted() {
  for (Pool& pool : pools_) std::swap(pool.unsorted, pool.below_boundary);
}

bool TableAllocator::SortFreeObjects() {
  int step_count = 0;
  for (Pool& pool : pools_) {
    for (FreeList* const list : {&pool.unsorted, &pool.above_boundary}) {
      if (list == &pool.above_boundary && region_.HasBoundary()) continue;
      while (list->size > 0) {
        if (step_count++ == kSortStepCount) return false;
        AddFreeObject(pool, Pop(pool.type, *list));
      }
    }
  }
  return true;
}

bool TableAllocator::IsAboveBoundary(ObjectType type, ObjectRef object) const {
  const Pool& pool = pools_[static_cast<size_t>(type)];
  return region_.IsAboveBoundary(GetPoolId(type),
                                 object / pool.refs_per_object * pool.object_bytes);
}

size_t TableAllocator::GetFreeBytesAboveBoundary() const {
  size_t bytes = 0;
  for (const Pool& pool : pools_) bytes += pool.above_boundary.size * pool.object_bytes;
  return bytes;
}

void TableAllocator::DropObjectsAboveBoundary() {
  for (Pool& pool : pools_) pool.above_boundary = {};
}

size_t TableAllocator::GetSurplusBytes() const {
  size_t bytes = 0;
  for (const Pool& pool : pools_) bytes += CountSurplusSlabs(pool) * kSlabBytes;
  return bytes;
}

void TableAllocator::SetBoundariesBelowSurplus() {
  for (const Pool& pool : pools_) {
    const size_t slab_count = CountSurplusSlabs(pool);
    if (slab_count > 0) region_.SetBoundaryBelowLastSlabs(GetPoolId(pool.type), slab_count);
  }
}

size_t TableAllocator::CountSurplusSlabs(const Pool& pool) const {
  const size_t free_bytes = pool.GetFreeCount() * pool.object_bytes;
  return (free_bytes - std::min(free_bytes, used_bytes_ / kSurplusSlackDivisor + kSlabBytes)) /
         kSlabBytes;
}

void TableAllocator::AddFreeObject(Pool& pool, ObjectRef object) {
  Push(pool.type, IsAboveBoundary(pool.type, object) ? pool.above_boundary : pool.below_boundary,
       object);
}

void TableAllocator::AddSlab(Pool& pool) {
  const size_t begin = region_.AllocateSlab(GetPoolId(pool.type)) * kSlabBytes;
  for (size_t index = (begin + kSlabBytes) / pool.object_bytes - 1;
       index * pool.object_bytes >= begin; --index) {
    AddFreeObject(pool, index * pool.refs_per_object);
  }
}

// The link of a free list is where a racing reader takes it for a node, bucket bounds or a code.
void TableAllocator::Push(ObjectType type, FreeList& list, ObjectRef object) {
  if (type == ObjectType::kNode) {
    for (SharedWord<ChildRef>& child : memory_.GetNode(object).children) {
      child.Store(list.head | kNodeFlag);
    }
  } else if (type == ObjectType::kLeaf) {
    StoreRacy(memory_.GetLeaf(object).bucket_bounds.data(), list.head);
  } else {
    memory_.GetEntries(page_format_).Store(object, {.first_word = list.head});
  }
  list = {object, list.size + 1};
}

ObjectRef TableAllocator::Pop(ObjectType type, FreeList& list) {
  const ObjectRef object = list.head;
  if (type == ObjectType::kNode) {
    list.head = memory_.GetNode(object).children[0].Load() & ~kNodeFlag;
  } else if (type == ObjectType::kLeaf) {
    list.head = LoadRacy<ObjectRef>(memory_.GetLeaf(object).bucket_bounds.data());
  } else {
    list.head = memory_.GetEntries(page_format_).LoadCode(object).high_bits;
  }
  --list.size;
  return object;
}

}  // namespace slotkv::storage
