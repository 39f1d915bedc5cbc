// What a process can find out about the clock of its machine.
#pragma once

#include <cstdint>

namespace slotkv {

inline constexpr uint64_t kUnknownClockId = UINT64_MAX;

// Identifies the running kernel, whose processes and containers share one clock. Never zero.
// Returns kUnknownClockId if /proc is unavailable.
uint64_t GetClockId();

// Returns false only if the processor reports that there is no hypervisor.
bool MayRunUnderHypervisor();

}  // namespace slotkv
