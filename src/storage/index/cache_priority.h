#pragma once

#include <cstdint>

namespace slotkv::storage {

// Which memory a value may take that no lookup has asked for.
enum class CachePriority : uint8_t {
  kStandby,  // Of a slot that the node may have to serve later: only free memory.
  kServing,  // Of a slot that it serves, or is about to: also the memory of standby values.
};

}  // namespace slotkv::storage
