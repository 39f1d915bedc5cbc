// The memory that is reserved for a large entry covers each type of object by itself.
#include <gtest/gtest.h>

#include <random>

#include "base/arena.h"
#include "storage/index/table_editor.h"

namespace slotkv::storage {
namespace {

constexpr size_t kEntryKeyCount = 65536;
constexpr size_t kMaxKeyCount = 5 * kEntryKeyCount;  // The table gains a level on the way.

// Grows one table by maximal entries. Only the objects of `type` need new slabs, so no surplus for
// another type hides a deficit.
void CheckReservations(PageSize page_size, ObjectType type) {
  Arena arena(128 * kMiB, Arena::Pages::kOnDemand);
  const PartitionMemory memory(arena.GetBytes().data());
  SlabRegion region(arena.GetBytes());
  region.SetLimit(arena.GetBytes().size());
  TableAllocator allocator(memory, region, {EntrySize::kWide, page_size}, 0);
  TableEditor editor(memory, allocator);
  Table table{};
  std::mt19937_64 random(1);
  for (size_t key_count = 0; key_count < kMaxKeyCount; key_count += kEntryKeyCount) {
    for (const ObjectType other_type : {ObjectType::kNode, ObjectType::kLeaf, ObjectType::kPage}) {
      std::vector<ObjectRef> objects(other_type == type ? 0 : kEntryKeyCount);
      for (ObjectRef& object : objects) object = allocator.Allocate(other_type);
      for (const ObjectRef object : objects) allocator.Free(other_type, object);
    }
    const size_t limit =
        region.GetEndAfterAllocation(allocator.GetRequiredBytes(kEntryKeyCount, /*table_count=*/1));
    for (size_t index = 0; index < kEntryKeyCount; ++index) {
      const KeyCode code{.hash = random(), .check = 0};
      editor.Insert(table, editor.Find(table, code), {code, EntryWord::MakeExpiryTime(1)});
    }
    ASSERT_LE(region.GetEnd(), limit) << "after " << key_count << " keys";
  }
}

TEST(IndexReservationTest, CoversEachTypeOfObjectAtEveryTableSize) {
  for (const PageSize page_size : {PageSize::kSmall, PageSize::kLarge}) {
    for (const ObjectType type : {ObjectType::kNode, ObjectType::kLeaf, ObjectType::kPage}) {
      SCOPED_TRACE(testing::Message() << "page size " << static_cast<int>(page_size) << ", type "
                                      << static_cast<int>(type));
      CheckReservations(page_size, type);
    }
  }
}

}  // namespace
}  // namespace slotkv::storage
