#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/mutation.h"

namespace slotkv::replication {

// A search that would walk further than this many entries builds a NonceIndex.
inline constexpr size_t kMaxLinearSearchLength = 64;

// The outcomes of some requests of one slot, by nonce. After a change of leader, every write in
// flight is a retry, and a walk for each would take quadratic time.
class NonceIndex {
 public:
  struct Outcome {
    uint64_t order : 56 = 0;  // Higher for a later entry.
    protocol::EntryType type : 8 {};
  };

  void Add(uint64_t nonce, Outcome outcome) {
    Outcome& known = outcomes_[nonce];
    if (outcome.order > known.order) known = outcome;
  }

  // Returns the latest outcome of the request with `nonce`.
  std::optional<Outcome> Find(uint64_t nonce) const {
    const auto entry = outcomes_.find(nonce);
    return entry == outcomes_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  absl::flat_hash_map<uint64_t, Outcome> outcomes_;
};

}  // namespace slotkv::replication
