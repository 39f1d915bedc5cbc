#pragma once

#include <cstdint>

namespace slotkv {

// Identifies the origin of a monotonic clock. Times are comparable only under equal IDs.
using BootId = uint32_t;

// Returns the ID of this process's CLOCK_BOOTTIME, or a random one if /proc is unavailable.
BootId GetBootId();

}  // namespace slotkv
