#pragma once

#include <list>

namespace slotkv::storage {

// Recycles the nodes of std::list, so that lists allocate only when their total size reaches a new
// maximum. Elements keep their addresses, and their values while they are in the pool.
template <typename T>
class ListPool {
 public:
  using Iterator = typename std::list<T>::iterator;

  // Appends a recycled or value-initialized element to `list`.
  Iterator AppendTo(std::list<T>& list) {
    if (free_.empty()) free_.emplace_front();
    list.splice(list.end(), free_, free_.begin());
    return std::prev(list.end());
  }

  void Recycle(std::list<T>& list, Iterator element) { free_.splice(free_.begin(), list, element); }

 private:
  std::list<T> free_;
};

}  // namespace slotkv::storage
