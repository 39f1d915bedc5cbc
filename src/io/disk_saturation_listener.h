#pragma once

#include <cstdint>

namespace slotkv::io {

// Implemented by an event loop that saves CPU time while the device limits its lookups.
class DiskSaturationListener {
 public:
  // `read_count` is the number of this loop's lookups in the device while further ones wait for
  // them, and otherwise 0. Threads: the loop's.
  virtual void SetSaturatingReadCount(uint32_t read_count) = 0;

 protected:
  ~DiskSaturationListener() = default;
};

}  // namespace slotkv::io
