#pragma once

#include <cstdint>

#include "io/net/stream.h"

namespace slotkv::io {

// Returns a hash of the other end's IP address, without its port, or 0 if that is unknown.
uint64_t ComputeSourceId(const DetachedSocket& socket);

}  // namespace slotkv::io
