#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "benchmarks/load/runner.h"

namespace slotkv::bench {

using Json = nlohmann::ordered_json;

// Returns the quantiles of `nanoseconds`, in microseconds.
Json SummarizeLatency(const Histogram& nanoseconds);

// Returns every figure of `result`. A figure that is undefined or unavailable is null.
Json BuildReport(const Workload& workload, const RunResult& result);

// Renders the result of BuildReport() for a terminal.
std::string FormatReport(const Json& report);

}  // namespace slotkv::bench
