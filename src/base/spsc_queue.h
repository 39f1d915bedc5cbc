#pragma once

#include <atomic>
#include <utility>

#include "base/types.h"

namespace slotkv {

// A FIFO queue from one producer thread to one consumer thread. It links its elements through their
// member `kNext`, so it never allocates and is never full. Each side touches the shared cache line
// once per batch. Publish() and IsEmpty() are sequentially consistent.
template <typename T, T* T::*kNext>
class SpscQueue {
 public:
  // Producer: adds `element` to the batch that the next Publish() makes visible.
  void Push(T& element) {
    if (newest_staged_ == nullptr) oldest_staged_ = &element;
    element.*kNext = std::exchange(newest_staged_, &element);
  }

  bool HasUnpublishedElements() const { return newest_staged_ != nullptr; }

  // Producer. Requires: HasUnpublishedElements().
  void Publish() {
    // At most one retry: the consumer only ever stores null.
    T* newest = newest_published_.load(std::memory_order_relaxed);
    do {
      oldest_staged_->*kNext = newest;
    } while (!newest_published_.compare_exchange_strong(newest, newest_staged_));
    newest_staged_ = nullptr;
  }

  // Consumer.
  bool IsEmpty() const { return oldest_taken_ == nullptr && newest_published_.load() == nullptr; }

  // Consumer: returns the oldest published element, which the queue no longer touches, or null.
  T* Pop() {
    if (IsEmpty()) return nullptr;
    if (oldest_taken_ == nullptr) {
      for (T* element = newest_published_.exchange(nullptr); element != nullptr;) {
        T* const older = std::exchange(element->*kNext, oldest_taken_);
        oldest_taken_ = std::exchange(element, older);
      }
    }
    return std::exchange(oldest_taken_, oldest_taken_->*kNext);
  }

 private:
  alignas(kCacheLineBytes) T* newest_staged_ = nullptr;
  T* oldest_staged_ = nullptr;
  alignas(kCacheLineBytes) std::atomic<T*> newest_published_{nullptr};
  T* oldest_taken_ = nullptr;
};

}  // namespace slotkv
