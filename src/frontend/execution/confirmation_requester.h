#pragma once

#include <memory>
#include <vector>

#include "frontend/node_state.h"
#include "replication/lease/read_authority.h"

namespace slotkv::frontend {

// Obtains confirmations for the ReadAuthority of one core. The reads of
// one iteration of the loop share a request, and any number of requests can be in flight.
// Threads: its core.
class ConfirmationRequester {
 public:
  // After this long without a reply, a request is repeated, and sent to the other voter too.
  static constexpr Duration kHedgeDelay = std::chrono::milliseconds(1);
  // A voter that has not replied for this long is not expected to.
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds(50);
  // While the node has an older unapplied entry, it also sends heartbeats at this interval. Their
  // replies arrive before the entry is overdue, so a slow commit delays no read.
  static constexpr Duration kFastHeartbeatInterval = replication::kFollowerCommitDelay / 3;

  ConfirmationRequester(NodeState& node, io::EventLoop& loop, CoreStats& stats,
                        replication::ReadAuthority& authority, Callback<void()> on_confirmation);

  // Keeps the authority's oldest append time recent, and starts the fast heartbeats. Call it before
  // the reads of `time`; it affects only their speed.
  void MonitorAppendTimes(const replication::ReadTime& time) {
    if (authority_.GetOldestAppendTime() <=
        std::max(time.min_append_time, time.arrival_time - kFastHeartbeatInterval)) [[unlikely]] {
      RefreshOldestAppendTime();
    }
  }

  // Ensures that a confirmation that covers the read is requested, if its route allows one. Returns
  // until when that is expected, or Instant::min(). Requires: ticket.AllowsLookup().
  Instant RequestConfirmation(const replication::ReadTicket& ticket, Instant arrival_time,
                              Instant now);

 private:
  struct Voter {
    Instant confirmed_time = Instant::min();   // Of the latest request that it has answered.
    Instant request_time = Instant::min();     // Of the latest request.
    Instant wait_start_time = Instant::max();  // No unanswered request is older.
    bool is_queued = false;
  };

  void RefreshOldestAppendTime();
  // Returns since when `node` has owed a reply.
  Instant QueueRequest(NodeId node, Instant arrival_time, Instant now);
  void SendQueuedRequests();
  void RecordConfirmation(NodeId node, Instant request_time);

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  replication::ReadAuthority& authority_;
  replication::ConfirmationChannel& channel_;
  Callback<void()> on_confirmation_;
  std::vector<Voter> voters_;  // By node ID.
  std::vector<NodeId> queued_nodes_;
  std::unique_ptr<io::Timer> send_timer_;
};

}  // namespace slotkv::frontend
