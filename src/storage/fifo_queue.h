#pragma once

#include <cstddef>
#include <vector>

namespace slotkv::storage {

// Unlike std::deque, allocates nothing once it has reached its working size.
template <typename T>
class FifoQueue {
 public:
  bool empty() const { return first_index_ == items_.size(); }
  T& GetFirst() { return items_[first_index_]; }
  void Push(T item) { items_.push_back(std::move(item)); }

  T Pop() {
    T item = std::move(items_[first_index_++]);
    if (2 * first_index_ >= items_.size()) {
      items_.erase(items_.begin(), items_.begin() + first_index_);
      first_index_ = 0;
    }
    return item;
  }

 private:
  std::vector<T> items_;
  size_t first_index_ = 0;
};

}  // namespace slotkv::storage
