#pragma once

#include <atomic>

namespace slotkv::storage {

// A word that the owner core writes and any core reads. Zero-filled memory is a valid instance.
template <typename T>
class SharedWord {
 public:
  T Load() const { return value_.load(std::memory_order_acquire); }
  void Store(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_;
};

// Unaligned accesses to data that a sequence lock guards, for which C++20 has no atomic operation.
// A load that overlaps a store returns arbitrary bits. The reader calls FenceRacyLoads() before it
// checks the version again, and the writer calls FenceRacyStores() after it makes the version odd.
template <typename T>
struct [[gnu::packed, gnu::may_alias]] UnalignedWord {
  volatile T value;
};

template <typename T>
__attribute__((no_sanitize("thread"))) T LoadRacy(const char* address) {
  return reinterpret_cast<const UnalignedWord<T>*>(address)->value;
}

template <typename T>
__attribute__((no_sanitize("thread"))) void StoreRacy(void* address, T value) {
  static_cast<UnalignedWord<T>*>(address)->value = value;
}

__attribute__((no_sanitize("thread"))) inline void FenceRacyLoads() {
  std::atomic_thread_fence(std::memory_order_acquire);
}
__attribute__((no_sanitize("thread"))) inline void FenceRacyStores() {
  std::atomic_thread_fence(std::memory_order_release);
}

}  // namespace slotkv::storage
