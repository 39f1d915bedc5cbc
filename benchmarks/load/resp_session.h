// Blocking RESP calls, for discovery and statistics. Functions throw ConnectionError.
#pragma once

#include <initializer_list>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "benchmarks/load/connection.h"
#include "protocol/resp_reply.h"

namespace slotkv::bench {

class RespSession {
 public:
  // Connects, and authenticates if `workload` has a password.
  RespSession(const std::string& address, const Workload& workload);

  // Returns the values of the reply, which are valid until the next call.
  std::span<const protocol::RespValue> ExecuteCommand(std::span<const std::string_view> arguments);
  std::span<const protocol::RespValue> Execute(std::initializer_list<std::string_view> arguments) {
    return ExecuteCommand(arguments);
  }

  std::unique_ptr<Connection> ReleaseConnection() { return std::move(connection_); }

 private:
  std::unique_ptr<Connection> connection_;
  Clock::duration timeout_;
  protocol::RespReplyParser parser_;
};

struct SlotRange {
  SlotId first_slot;
  SlotId last_slot;
  std::vector<std::string> addresses;  // The leader is first.
};

struct Topology {
  bool is_cluster;
  std::vector<SlotRange> ranges;  // A standalone server has one range with every slot.
};

// Returns the topology that the first reachable seed of `workload` reports.
Topology DiscoverTopology(const Workload& workload, TopologyView view);

}  // namespace slotkv::bench
