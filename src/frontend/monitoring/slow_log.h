#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <string_view>

#include "base/types.h"

namespace slotkv::frontend {

// The first bytes of a string, and its whole size.
template <size_t kCapacity>
class StringPrefix {
 public:
  StringPrefix() = default;
  explicit StringPrefix(std::string_view text) : size_(text.size()) {
    text.copy(bytes_.data(), kCapacity);
  }

  std::string_view GetBytes() const { return {bytes_.data(), std::min<size_t>(size_, kCapacity)}; }
  size_t GetOmittedSize() const { return size_ - GetBytes().size(); }

 private:
  uint32_t size_ = 0;
  std::array<char, kCapacity> bytes_{};
};

using KeyPrefix = StringPrefix<64>;

// The reads or writes of one connection that arrived together, and were slow for the same cause.
struct SlowRequest {
  uint64_t id = 0;
  uint64_t client_id = 0;
  Instant arrival_time;
  Duration duration{};       // Of the slowest one.
  std::string_view command;  // These two refer to literals.
  std::string_view cause;
  uint64_t item_count = 0;  // Keys read, or writes.
  KeyPrefix first_key;
  StringPrefix<28> client_name;
};

// The latest slow requests of one core. Does not allocate. Threads: that core.
class SlowLog {
 public:
  static constexpr size_t kCapacity = 128;

  // The cores of a node share `next_id`.
  explicit SlowLog(std::atomic<uint64_t>& next_id) : next_id_(next_id) {}

  // Merges `request` into a recent entry for the same request and returns null, or adds it and
  // returns the new entry. The caller then sets its key and name, which a merge does not need.
  SlowRequest* Add(const SlowRequest& request);
  void Clear() { added_count_ = 0; }
  std::span<const SlowRequest> GetEntries() const {  // In no particular order.
    return std::span(entries_).first(std::min(added_count_, kCapacity));
  }

 private:
  std::atomic<uint64_t>& next_id_;
  size_t added_count_ = 0;
  std::array<SlowRequest, kCapacity> entries_;
};

}  // namespace slotkv::frontend
