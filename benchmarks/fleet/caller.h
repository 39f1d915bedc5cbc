// One ranking server, which fetches a batch of rows and waits for it.
#pragma once

#include <memory>

#include "benchmarks/fleet/fleet_model.h"
#include "slotkv/client.h"

namespace slotkv::bench::fleet {

class Caller {
 public:
  virtual ~Caller() = default;

  // Does the work that is not timed.
  virtual void PrepareBatch(std::span<GetItem> items) = 0;
  // Fills the buffers of the prepared items.
  virtual void FetchBatch() = 0;
};

// The floor: one send() and one recv() for each message that slotkv::Client needs. Its keys are
// merged, routed and encoded before the timing starts. It hedges 150 us after its last send.
std::unique_ptr<Caller> CreateBareCaller(const Topology& topology, bool uses_only_leaders);

// `options` need no seeds or certificates.
std::unique_ptr<Caller> CreateLibraryCaller(const Topology& topology, ClientOptions options);

}  // namespace slotkv::bench::fleet
