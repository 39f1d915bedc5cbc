#include "tests/simulation/world/sparse_file.h"

#include <algorithm>

#include "base/bytes.h"

namespace slotkv::simulation {

uint64_t SparseFile::CountUnallocatedBytes(uint64_t offset, size_t size) const {
  uint64_t unallocated_bytes = 0;
  for (uint64_t index = offset / kPageBytes; index * kPageBytes < offset + size; ++index) {
    if (!pages_.contains(index)) unallocated_bytes += kPageBytes;
  }
  return unallocated_bytes;
}

std::vector<uint64_t> SparseFile::ListNonZeroSectors() const {
  std::vector<uint64_t> offsets;
  for (const auto& [index, page] : pages_) {
    for (size_t offset = 0; offset < kPageBytes; offset += sector_bytes_) {
      if (GetPageBytes(page.get(), offset, sector_bytes_) !=
          GetPageBytes(nullptr, offset, sector_bytes_)) {
        offsets.push_back(index * kPageBytes + offset);
      }
    }
  }
  return offsets;
}

void SparseFile::Allocate(uint64_t offset, size_t size) {
  for (uint64_t index = offset / kPageBytes; index * kPageBytes < offset + size; ++index) {
    pages_.try_emplace(index);
  }
}

void SparseFile::Read(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const size_t size = std::min(buffer.size(), kPageBytes - offset % kPageBytes);
    const auto position = pages_.find(offset / kPageBytes);
    const Page* const page = position == pages_.end() ? nullptr : position->second.get();
    StoreBytes(buffer.data(), GetPageBytes(page, offset, size));
    buffer = buffer.subspan(size);
    offset += size;
  }
}

void SparseFile::Write(uint64_t offset, std::string_view bytes, bool is_durable) {
  if (is_durable) {
    std::erase_if(unsynced_sectors_, [&](const UnsyncedSector& sector) {
      return sector.offset + sector_bytes_ > offset && sector.offset < offset + bytes.size();
    });
  }
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kPageBytes - offset % kPageBytes);
    const std::shared_ptr<Page>& page = pages_[offset / kPageBytes];
    for (size_t position = 0; !is_durable && position < size; position += sector_bytes_) {
      unsynced_sectors_.push_back({write_count_, offset + position, page});
    }
    StoreInPage(offset, bytes.substr(0, size));
    bytes.remove_prefix(size);
    offset += size;
  }
  ++write_count_;
}

void SparseFile::CopySuffix(const SparseFile& source, uint64_t offset) {
  pages_.erase(pages_.lower_bound(offset / kPageBytes), pages_.end());
  pages_.insert(source.pages_.lower_bound(offset / kPageBytes), source.pages_.end());
  Extend(source.size_);
  unsynced_sectors_.clear();
}

void SparseFile::Sync(uint64_t write_count) {
  std::erase_if(unsynced_sectors_, [write_count](const UnsyncedSector& sector) {
    return sector.write_index < write_count;
  });
}

std::set<uint64_t> SparseFile::ListUnsyncedBlocks(uint32_t block_bytes) const {
  std::set<uint64_t> offsets;
  for (const UnsyncedSector& sector : unsynced_sectors_) {
    offsets.insert(sector.offset - sector.offset % block_bytes);
  }
  return offsets;
}

void SparseFile::LoseUnsyncedWrites(Random& random, double probability) {
  for (; !unsynced_sectors_.empty(); unsynced_sectors_.pop_back()) {
    const UnsyncedSector& sector = unsynced_sectors_.back();
    if (random.DrawBool(probability)) {
      StoreInPage(sector.offset, GetPageBytes(sector.old_page.get(), sector.offset, sector_bytes_));
    }
  }
}

std::string_view SparseFile::GetPageBytes(const Page* page, uint64_t offset, size_t size) {
  static constexpr Page kZeroPage{};
  return {(page == nullptr ? kZeroPage : *page).data() + offset % kPageBytes, size};
}

void SparseFile::StoreInPage(uint64_t offset, std::string_view bytes) {
  std::shared_ptr<Page>& page = pages_[offset / kPageBytes];
  if (bytes == GetPageBytes(page.get(), offset, bytes.size())) return;
  if (page == nullptr) {
    page = std::make_shared<Page>();
  } else if (page.use_count() > 1) {
    page = std::make_shared<Page>(*page);
  }
  StoreBytes(page->data() + offset % kPageBytes, bytes);
}

}  // namespace slotkv::simulation
