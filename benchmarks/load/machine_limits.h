// Measurements of the machine without any store: the ceilings for a server.
#pragma once

#include <string>

#include "benchmarks/load/report.h"

namespace slotkv::bench {

struct LimitOptions {
  std::string server_cpu;
  std::string cpus;  // Of the client threads.
  uint32_t threads = 2;
  uint32_t connections = 16;  // Per thread.
  uint32_t reply_bytes = 512;
  double rate = 50000;  // Messages per second in the open-loop measurement.
  double duration_seconds = 1;
};

// Measures a polling TCP server that answers each request with constant bytes over loopback: its
// round trip, its peak message rate and its open-loop latency. Also measures memory copies.
Json MeasureMachineLimits(const LimitOptions& options);

}  // namespace slotkv::bench
