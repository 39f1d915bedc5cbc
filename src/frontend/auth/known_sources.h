#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>

namespace slotkv::frontend {

// The source addresses from which a client has authenticated. Only they tell a client's new
// connection from those of an attacker with many addresses. Threads: the control loop.
class KnownSources {
 public:
  // Beyond it, the oldest is forgotten until its next authentication.
  static constexpr size_t kMaxSourceCount = 10'000;

  void AddSource(uint64_t source_id) {
    if (!source_ids_.insert(source_id).second) return;
    insertion_order_.push_back(source_id);
    if (insertion_order_.size() <= kMaxSourceCount) return;
    source_ids_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  bool ContainsSource(uint64_t source_id) const { return source_ids_.contains(source_id); }

 private:
  absl::flat_hash_set<uint64_t> source_ids_;
  std::deque<uint64_t> insertion_order_;
};

}  // namespace slotkv::frontend
