#include "base/arena.h"

#include <sys/mman.h>

#include <cstdint>
#include <new>

#include "base/types.h"

namespace slotkv {

Arena::Arena(size_t size) {
  const size_t mapping_size = size + kHugePageBytes;
  void* const address =
      mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  mapping_ = {static_cast<char*>(address), mapping_size};
  const auto start = reinterpret_cast<uintptr_t>(address);
  bytes_ = mapping_.subspan(RoundUp(start, kHugePageBytes) - start, size);
  if (size < kHugePageBytes) return;
  madvise(bytes_.data(), size, MADV_HUGEPAGE);
  madvise(bytes_.data(), size, MADV_POPULATE_WRITE);
}

Arena::~Arena() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace slotkv
