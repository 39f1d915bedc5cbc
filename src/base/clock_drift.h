// Converts a duration that one machine's clock has measured to bounds on another machine's clock.
// The rate of each clock may be off by 5% (docs/architecture.md).
#pragma once

#include "base/types.h"

namespace slotkv {

constexpr Duration AddDriftMargin(Duration duration) { return duration * 10 / 9; }
constexpr Duration SubtractDriftMargin(Duration duration) { return duration * 9 / 10; }

}  // namespace slotkv
