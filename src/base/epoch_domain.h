#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace slotkv {

// Epoch-based reclamation: tells a writer when no reader can still use what it has unlinked.
// A reader writes only its own cache line, and delays reclamation only between Enter() and Leave().
// Threads: each reader index belongs to one thread. Any thread may act as a writer.
class EpochDomain {
 public:
  explicit EpochDomain(size_t reader_count) : readers_(reader_count) {}

  // Protects everything that the reader reaches from now on. Requires: it holds no protection.
  void Enter(size_t reader_index) {
    readers_[reader_index].epoch.exchange(GetEpoch());
    // Either a writer's scan sees the exchange, or this load synchronizes with its Advance().
    static_cast<void>(GetEpoch());
  }

  // Keeps protecting only what the reader has reached since GetEpoch() returned `epoch`.
  // Requires: the reader has held protection since before that call.
  void Retain(size_t reader_index, uint64_t epoch) {
    readers_[reader_index].epoch.store(epoch, std::memory_order_release);
  }

  void Leave(size_t reader_index) { Retain(reader_index, kInactive); }

  uint64_t GetEpoch() const { return epoch_.load(); }

  // Returns the token for everything that the calling writer has unlinked so far.
  uint64_t Advance() { return epoch_.fetch_add(1) + 1; }

  bool IsReclaimable(uint64_t token) const {
    return std::ranges::all_of(
        readers_, [token](const Reader& reader) { return reader.epoch.load() >= token; });
  }

 private:
  static constexpr uint64_t kInactive = UINT64_MAX;

  struct alignas(kCacheLineBytes) Reader {
    std::atomic<uint64_t> epoch{kInactive};
  };

  std::vector<Reader> readers_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> epoch_{1};
};

}  // namespace slotkv
