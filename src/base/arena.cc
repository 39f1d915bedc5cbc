#include "base/arena.h"

#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <thread>
#include <vector>

#include "base/types.h"

namespace slotkv {
namespace {

constexpr size_t kMinThreadBytes = 128 * kMiB;

// One thread clears a few GiB per second, which would delay the start of a large node by a minute.
void FaultInPages(std::span<char> bytes) {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  const size_t part_bytes =
      std::max(kMinThreadBytes,
               RoundUp(bytes.size() / std::max(CPU_COUNT(&cpus), 1), Arena::kHugePageBytes));
  std::vector<std::jthread> threads;
  for (; bytes.size() > part_bytes; bytes = bytes.subspan(part_bytes)) {
    threads.emplace_back(madvise, bytes.data(), part_bytes, MADV_POPULATE_WRITE);
  }
  madvise(bytes.data(), bytes.size(), MADV_POPULATE_WRITE);
}

}  // namespace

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
  FaultInPages(bytes_);
}

Arena::~Arena() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace slotkv
