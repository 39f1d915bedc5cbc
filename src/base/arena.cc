#include "base/arena.h"

#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <new>
#include <thread>
#include <vector>

#include "base/types.h"

namespace slotkv {
namespace {

constexpr size_t kChunkBytes = 128 * kMiB;  // What one thread faults in at a time.

std::span<char> GetWholePages(std::span<char> bytes) {
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  void* address = bytes.data();
  size_t size = bytes.size();
  if (std::align(page_bytes, page_bytes, address, size) == nullptr) return {};
  return {static_cast<char*>(address), size - size % page_bytes};
}

void AdvisePages(std::span<char> pages, int advice) { madvise(pages.data(), pages.size(), advice); }

}  // namespace

Arena::Arena(size_t size, Pages pages) {
  const size_t mapping_size = size + kHugePageBytes;
  void* const address =
      mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  mapping_ = {static_cast<char*>(address), mapping_size};
  const auto start = reinterpret_cast<uintptr_t>(address);
  bytes_ = mapping_.subspan(RoundUp(start, kHugePageBytes) - start, size);
  if (size < kHugePageBytes) return;
  AdvisePages(bytes_, pages == Pages::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  if (pages == Pages::kHuge) FaultInPages({&bytes_, 1});
}

// One thread clears a few GiB per second, which would delay the start of a large node by a minute.
void Arena::FaultInPages(std::span<const std::span<char>> parts) {
  std::vector<std::span<char>> chunks;
  size_t total_bytes = 0;
  for (const std::span<char> part : parts) {
    const std::span<char> pages = GetWholePages(part);
    AdvisePages(pages, MADV_HUGEPAGE);
    total_bytes += pages.size();
    for (size_t offset = 0; offset < pages.size(); offset += kChunkBytes) {
      chunks.push_back(pages.subspan(offset, std::min(kChunkBytes, pages.size() - offset)));
    }
  }
  std::atomic<size_t> next_index = 0;
  const auto fault_in_chunks = [&] {
    for (size_t index = next_index++; index < chunks.size(); index = next_index++) {
      AdvisePages(chunks[index], MADV_POPULATE_WRITE);
    }
  };
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  std::vector<std::jthread> threads(
      std::min<size_t>(total_bytes / kChunkBytes, std::max(CPU_COUNT(&cpus), 1) - 1));
  for (std::jthread& thread : threads) thread = std::jthread(fault_in_chunks);
  fault_in_chunks();
}

void Arena::ReleasePages(std::span<char> bytes) {
  const std::span<char> pages = GetWholePages(bytes);
  AdvisePages(pages, MADV_NOHUGEPAGE);  // Otherwise the kernel may refill a split huge page.
  AdvisePages(pages, MADV_DONTNEED);
}

Arena::~Arena() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace slotkv
