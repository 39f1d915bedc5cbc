#pragma once

#include <type_traits>

#include "base/arena.h"

namespace slotkv {

// A zero-filled array whose pages take memory only once they are written.
// Requires: all-zero bytes are a valid T.
template <typename T>
class OnDemandArray {
 public:
  explicit OnDemandArray(size_t size) : memory_(size * sizeof(T), Arena::Pages::kOnDemand) {
    static_assert(std::is_trivially_destructible_v<T>);
  }

  T& operator[](size_t index) { return GetElements()[index]; }
  const T& operator[](size_t index) const { return GetElements()[index]; }

 private:
  T* GetElements() const { return reinterpret_cast<T*>(memory_.GetBytes().data()); }

  Arena memory_;
};

}  // namespace slotkv
