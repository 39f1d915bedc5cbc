#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/execution/operation.h"
#include "frontend/node_state.h"

namespace slotkv::frontend {

// Requests the grant or the renewal that `ticket`, of a node that does not lead the slot, lacks.
// Returns whether `read` should wait here instead of being redirected. Threads: that of `loop`.
bool PrepareFollowerWait(NodeState& node, io::EventLoop& loop, const PendingRead& read,
                         const replication::ReadTicket& ticket);

// Makes the owner core of `slot` renew the lease of its grant after `arrival_time`, unless it has.
// Requires: the slot has had a grant. Threads: that of `loop`.
void RequestLeaseRenewal(NodeState& node, io::EventLoop& loop, SlotId slot, Instant arrival_time);

// Tells the owner cores that clients hedge, and which leaders do not respond to them.
// Threads: that of `loop`.
class HedgeReporter {
 public:
  HedgeReporter(NodeState& node, io::EventLoop& loop) : node_(node), loop_(loop) {}

  // Call it for each request with protocol::kHedgingFlag.
  void ReportHedgingClient(Instant arrival_time) {
    if (arrival_time >= next_demand_time_) [[unlikely]] {
      RequestLeases(arrival_time);
    }
  }
  // `lookups` are the keys of a request with protocol::kLeaderlessFlag.
  void ReportSuspectedLeaders(std::span<const storage::Lookup> lookups);
  // A get was refused because its `ticket` awaits a grant update. Requests a missing grant.
  void ReportRefusal(const replication::ReadTicket& ticket, Instant arrival_time);

  // Returns protocol::kFollowerReadyFlag or zero.
  uint8_t GetResultFlags() const {
    return node_.context.read_gate.GetFollowerGate().OffersStandingLeases()
               ? node_.result_flags.load()
               : 0;
  }

 private:
  void RequestLeases(Instant now);

  NodeState& node_;
  io::EventLoop& loop_;
  Instant next_demand_time_ = Instant::min();
  // By leader and owner core.
  absl::flat_hash_map<std::pair<NodeId, LoopIndex>, Instant> next_report_times_;
};

}  // namespace slotkv::frontend
