// The check of a history with conditions or expiry, for which the shortcuts of the plain one fail.
#pragma once

#include "tools/checker/linearizability.h"

namespace slotkv::checker {

// Sweeps over time and keeps every state that some order of the operations so far can reach. Its
// cost is exponential in the number of concurrent operations, which should be a dozen at most.
//
// An operation of unknown outcome whose value nobody has seen is taken for one without a condition,
// with any expiry time. So a reported violation is real, but one of these can hide another.
CheckResult SearchConditionalHistory(std::span<const Operation> history, uint64_t step_budget);

}  // namespace slotkv::checker
