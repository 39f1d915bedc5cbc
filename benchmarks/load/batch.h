#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "benchmarks/load/key_history.h"
#include "benchmarks/load/key_sampler.h"
#include "benchmarks/load/key_space.h"
#include "slotkv/client.h"

namespace slotkv::bench {

// What the threads of a run share.
struct Dataset {
  const Workload& workload;
  const KeySpace& keys;
  KeyHistory& history;
};

struct BatchKey {
  static constexpr uint32_t kAbsentIndex = UINT32_MAX;  // For a key that is never written.

  uint32_t index;
  uint64_t id;
};

struct WrongAnswer {
  Verdict verdict;
  std::string description;
};

// The items and buffers of one batch of lookups or updates. Reusable.
class Batch {
 public:
  explicit Batch(const Dataset& dataset) : dataset_(dataset) {}

  // Each registers the operations in the history. Requires: `keys` are distinct.
  std::span<GetItem> PrepareLookups(std::span<const BatchKey> keys);
  std::span<WriteItem> PrepareUpdates(std::span<const BatchKey> keys, double delete_share,
                                      RandomGenerator& random);

  // Reports the results to the history and appends to `wrong_answers`.
  // Requires: every item has its status.
  void Finish(std::vector<WrongAnswer>& wrong_answers);

  size_t GetItemCount() const { return keys_.size(); }
  std::string_view GetKey(size_t item_index) const;
  Status GetStatus(size_t item_index) const {
    return lookups_.empty() ? updates_[item_index].status : lookups_[item_index].status;
  }

 private:
  void PrefetchHistory() const;
  void SetKeys(std::span<const BatchKey> keys);
  void VerifyLookup(size_t item_index, std::vector<WrongAnswer>& wrong_answers);

  Dataset dataset_;
  std::vector<BatchKey> keys_;
  std::vector<char> key_bytes_;
  std::vector<char> value_bytes_;
  std::vector<GetItem> lookups_;
  std::vector<uint32_t> floors_;  // Parallel to `lookups_`.
  std::vector<WriteItem> updates_;
  std::vector<ValueStamp> stamps_;  // Parallel to `updates_`.
};

}  // namespace slotkv::bench
