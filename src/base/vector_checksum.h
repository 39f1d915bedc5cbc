#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

// Returns ComputeChecksum(bytes), with the widest vector instructions that the processor has. It
// needs the xxHash shared library, which clients do not link.
uint64_t ComputeVectorChecksum(std::string_view bytes);

}  // namespace slotkv
