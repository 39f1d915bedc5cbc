#pragma once

#include <cstdint>

namespace slotkv::server {

// How a node presents the cluster to RESP clients (journal/decisions/frontend/resp-forwarding.md).
enum class RespTopology : uint8_t {
  // One shard. The node forwards each command to its slot's leader, in order.
  kSingle,
  // Each slot's leader, and redirects. It saves a hop and the forwarding node's CPU time. It is off
  // by default because clients reorder redirected commands, and miss moved slots in a scan. Turn it
  // on for clients that await each command before they send a dependent one, and do not scan.
  kLeaders,
};

}  // namespace slotkv::server
