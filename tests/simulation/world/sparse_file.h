#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "tests/simulation/world/random.h"

namespace slotkv::simulation {

// The contents of a simulated file, and what a power loss can undo. Copies share unchanged pages.
class SparseFile {
 public:
  explicit SparseFile(uint32_t sector_bytes) : sector_bytes_(sector_bytes) {}

  uint64_t GetSize() const { return size_; }
  void Extend(uint64_t size) { size_ = std::max(size_, size); }
  // Returns the size of the pages that were ever written or allocated.
  uint64_t GetAllocatedBytes() const { return pages_.size() * kPageBytes; }
  // Returns how much a write of `size` bytes at `offset` would add to GetAllocatedBytes().
  uint64_t CountUnallocatedBytes(uint64_t offset, size_t size) const;
  // Returns the offsets of the sectors that hold a non-zero byte, in ascending order.
  std::vector<uint64_t> ListNonZeroSectors() const;

  void Allocate(uint64_t offset, size_t size);
  void Read(uint64_t offset, std::span<char> buffer) const;
  // Requires: unless `is_durable`, the write covers whole sectors.
  void Write(uint64_t offset, std::string_view bytes, bool is_durable);
  // Replaces the pages from the one at `offset` on by those of `source`. All writes become durable.
  void CopySuffix(const SparseFile& source, uint64_t offset);

  uint64_t GetWriteCount() const { return write_count_; }
  // Makes the first `write_count` writes durable.
  void Sync(uint64_t write_count);
  // Returns the offsets of the aligned blocks of `block_bytes` that have an unsynced write.
  std::set<uint64_t> ListUnsyncedBlocks(uint32_t block_bytes) const;
  // Undoes each sector of each unsynced write with `probability`. The result is durable.
  void LoseUnsyncedWrites(Random& random, double probability);

 private:
  static constexpr size_t kPageBytes = 4096;
  using Page = std::array<char, kPageBytes>;

  struct UnsyncedSector {
    uint64_t write_index;
    uint64_t offset;
    std::shared_ptr<const Page> old_page;
  };

  static std::string_view GetPageBytes(const Page* page, uint64_t offset, size_t size);
  // Requires: `bytes` do not cross a page boundary.
  void StoreInPage(uint64_t offset, std::string_view bytes);

  uint32_t sector_bytes_;
  uint64_t size_ = 0;
  uint64_t write_count_ = 0;
  absl::btree_map<uint64_t, std::shared_ptr<Page>> pages_;  // Null if all bytes are zero.
  std::vector<UnsyncedSector> unsynced_sectors_;            // In the order of the writes.
};

}  // namespace slotkv::simulation
