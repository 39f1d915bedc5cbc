#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace slotkv {

// Returns ComputeChecksum(bytes), with the widest vector instructions that the processor has. It
// needs the xxHash shared library, which clients do not link.
uint64_t ComputeVectorChecksum(std::string_view bytes);

// Computes ComputeVectorChecksum() of bytes that are added in parts.
class IncrementalChecksum {
 public:
  IncrementalChecksum();
  ~IncrementalChecksum();

  void AddBytes(std::string_view bytes);
  // Returns the checksum of the bytes that were added since the last call.
  uint64_t Finish();

 private:
  struct State;

  const std::unique_ptr<State> state_;
};

}  // namespace slotkv
