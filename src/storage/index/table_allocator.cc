#include "storage/index/table_allocator.h"

#include <utility>

#include "base/check.h"

namespace slotkv::storage {
namespace {

struct TypeTraits {
  size_t bytes;
  // A lower bound of the mean number of inserts into a large table per allocation.
  size_t inserts_per_allocation;
};

constexpr std::array<TypeTraits, 3> kTypeTraits = {
    {{sizeof(Node), 32}, {sizeof(Leaf), 16}, {sizeof(Page), 6}}};

// Covers the deviation from the mean: exceeding it has a probability below 1e-20.
constexpr size_t kDeviationAllocationCount = 512;
// Covers splits that leave every entry on one side and are repeated, with probability 2^-39 each.
constexpr size_t kRepeatedSplitCount = 2;

}  // namespace

// The link of a free list is where a racing reader takes it for a node, tags or a key.
LineRef TableAllocator::Allocate(Type type) {
  const size_t bytes = kTypeTraits[static_cast<size_t>(type)].bytes;
  FreeList& list = free_lists_[static_cast<size_t>(type)];
  used_bytes_ += bytes;
  if (list.size == 0) {
    SLOTKV_CHECK(end_ + bytes <= limit_,
                 "an insert that CanInsert() did not cover exceeds {} bytes", limit_);
    return std::exchange(end_, end_ + bytes) / kCacheLineBytes;
  }
  const LineRef line = list.head;
  --list.size;
  list.head = type == Type::kNode   ? memory_.GetNode(line).children[0].Load() & ~kNodeFlag
              : type == Type::kLeaf ? memory_.GetLeaf(line).tags[0].Load()
                                    : memory_.GetEntry({line, 0}).key_words[0].Load();
  return line;
}

void TableAllocator::Free(Type type, LineRef line) {
  FreeList& list = free_lists_[static_cast<size_t>(type)];
  used_bytes_ -= kTypeTraits[static_cast<size_t>(type)].bytes;
  if (type == Type::kNode) {
    memory_.GetNode(line).children[0].Store(list.head | kNodeFlag);
  } else if (type == Type::kLeaf) {
    memory_.GetLeaf(line).tags[0].Store(list.head);
  } else {
    memory_.GetEntry({line, 0}).key_words[0].Store(list.head);
  }
  list = {line, list.size + 1};
}

// An insert allocates at most one object of each type. A client can make that happen once per
// table, by counting the keys of small tables. Beyond that it depends on the keyed hash.
size_t TableAllocator::GetRequiredLimit(size_t key_count) const {
  size_t limit = end_;
  for (size_t type = 0; type < kTypeTraits.size(); ++type) {
    const size_t allocation_count =
        kRepeatedSplitCount +
        std::min(key_count, table_count_ + kDeviationAllocationCount +
                                key_count / kTypeTraits[type].inserts_per_allocation);
    limit += (allocation_count - std::min(allocation_count, free_lists_[type].size)) *
             kTypeTraits[type].bytes;
  }
  return limit;
}

}  // namespace slotkv::storage
