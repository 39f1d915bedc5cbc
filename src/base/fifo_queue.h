// First-in, first-out queues for one thread. GetFirst() and Pop() require a queue that is not
// empty.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace slotkv {

// A growing ring. Unlike std::deque, it allocates only to exceed its largest size.
template <typename T>
class FifoQueue {
 public:
  size_t GetSize() const { return size_; }
  size_t GetCapacity() const { return ring_.size(); }
  bool IsEmpty() const { return size_ == 0; }
  T& GetFirst() { return ring_[first_index_]; }
  // Requires: `offset` < GetSize().
  const T& operator[](size_t offset) const {
    return ring_[(first_index_ + offset) & (ring_.size() - 1)];
  }

  T& operator[](size_t offset) { return ring_[(first_index_ + offset) & (ring_.size() - 1)]; }

  // Returns up to `max_count` of the first items: as many as are contiguous in memory.
  std::span<const T> Peek(size_t max_count) const {
    return std::span(ring_).subspan(first_index_,
                                    std::min({max_count, size_, ring_.size() - first_index_}));
  }

  void Push(T item) { AddElement() = std::move(item); }
  // Adds a default item. Filling it in place avoids a copy, whose wide loads would have to wait for
  // all earlier stores.
  T& Emplace() { return AddElement() = T{}; }

  T Pop() {
    T item = std::move(GetFirst());
    first_index_ = (first_index_ + 1) & (ring_.size() - 1);
    --size_;
    return item;
  }

 private:
  T& AddElement() {
    if (size_ == ring_.size()) [[unlikely]]
      GrowRing();
    const size_t index = (first_index_ + size_++) & (ring_.size() - 1);
    PrefetchNextElements(std::span(ring_), index);
    return ring_[index];
  }
  [[gnu::noinline]] void GrowRing() {
    std::ranges::rotate(ring_, ring_.begin() + static_cast<ptrdiff_t>(first_index_));
    first_index_ = 0;
    ring_.resize(std::max<size_t>(2 * size_, 16));
  }

  std::vector<T> ring_;  // Its size is zero or a power of two.
  size_t first_index_ = 0;
  size_t size_ = 0;
};

// Links its elements through their member `kNext`. It does not own them.
template <typename T, T* T::*kNext>
class IntrusiveQueue {
 public:
  bool IsEmpty() const { return first_ == nullptr; }
  T& GetFirst() const { return *first_; }
  T& GetLast() const { return *last_; }

  void Push(T& element) {
    element.*kNext = nullptr;
    (IsEmpty() ? first_ : last_->*kNext) = &element;
    last_ = &element;
  }

  void PushAll(IntrusiveQueue other) {
    if (other.IsEmpty()) return;
    (IsEmpty() ? first_ : last_->*kNext) = other.first_;
    last_ = other.last_;
  }

  T& Pop() { return *std::exchange(first_, first_->*kNext); }

 private:
  T* first_ = nullptr;
  T* last_ = nullptr;
};

// Like IntrusiveQueue in half the size: the last element links to the first.
template <typename T, T* T::*kNext>
class CircularQueue {
 public:
  bool IsEmpty() const { return last_ == nullptr; }
  T& GetFirst() const { return *(last_->*kNext); }
  T& GetLast() const { return *last_; }

  void Push(T& element) {
    element.*kNext = IsEmpty() ? &element : std::exchange(last_->*kNext, &element);
    last_ = &element;
  }

  T& Pop() {
    T& first = GetFirst();
    last_->*kNext = first.*kNext;
    if (&first == last_) last_ = nullptr;
    return first;
  }

 private:
  T* last_ = nullptr;
};

}  // namespace slotkv
