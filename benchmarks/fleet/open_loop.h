#pragma once

#include "base/histogram.h"
#include "benchmarks/fleet/caller.h"

namespace slotkv::bench::fleet {

struct LoopResult {
  Histogram latencies_ns;     // From the intended start of each batch.
  Duration other_cpu_time{};  // Of the thread, outside Caller::FetchBatch().
};

// Fetches batches for `seconds`, at the Poisson arrival times of one ranking server. Between them
// it evicts the caches of its CPU, as a model would. Throws if a row is wrong.
LoopResult RunOpenLoop(Caller& caller, double seconds);

Duration ReadCpuTime(clockid_t clock);

}  // namespace slotkv::bench::fleet
