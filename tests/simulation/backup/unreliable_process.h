#pragma once

#include <functional>

#include "slotkv/client.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

// Both probabilities apply before and after each request.
struct ProcessFaults {
  double kill_probability = 0;
  double pause_probability = 0;
  Duration timeout = std::chrono::seconds(5);  // Of the process's client.
};

// Calls `function` with a client that forwards to `client`, until it returns or `should_stop` is
// true. A kill unwinds `function` by an exception that it does not catch. Returns whether
// `function` has returned. `faults` and `should_stop` may change meanwhile.
bool RepeatProcess(RunContext& context, Client& client, const ProcessFaults& faults,
                   const bool& should_stop, const std::function<void(Client&)>& function);

void SleepFor(Client& client, Duration duration);

}  // namespace slotkv::simulation
