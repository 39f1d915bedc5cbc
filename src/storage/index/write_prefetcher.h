#pragma once

#include <array>

#include "storage/index/probe.h"

namespace slotkv::storage {

// Collects the keys that the owner core is about to change. When the first of them is needed, it
// loads what all of them need as one staged batch, instead of five dependent cache misses each.
class WritePrefetcher {
 public:
  explicit WritePrefetcher(PartitionMemory memory) : memory_(memory) {}

  void Add(const Table& table, const IndexKey& key, uint64_t hash);

  // Loads the collected keys if one of them has `hash`.
  void Prepare(uint64_t hash) {
    if (std::ranges::any_of(std::span(probes_).first(count_),
                            [hash](const Probe& probe) { return probe.hash == hash; })) {
      LoadAll();
    }
  }

  // Forgets the collected keys. Call it before destroying a table.
  void Clear() { count_ = 0; }

 private:
  static constexpr size_t kCapacity = 32;

  void LoadAll();

  PartitionMemory memory_;
  size_t count_ = 0;
  std::array<Probe, kCapacity> probes_{};
  std::array<const Table*, kCapacity> tables_{};
};

}  // namespace slotkv::storage
