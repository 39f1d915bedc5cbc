#pragma once

#include <atomic>
#include <cstdint>

namespace slotkv {

// A statistic that one thread writes, without a locked instruction, and any thread reads.
class Counter {
 public:
  void Add(uint64_t amount = 1) { Set(Get() + amount); }
  void Subtract(uint64_t amount = 1) { Set(Get() - amount); }
  void Set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  uint64_t Get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_{0};
};

}  // namespace slotkv
