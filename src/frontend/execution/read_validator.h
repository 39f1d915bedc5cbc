#pragma once

#include <memory>
#include <vector>

#include "frontend/node_state.h"

namespace slotkv::frontend {

// What a lookup needs in order to be answered.
struct ReadClaim {
  SlotId slot = 0;
  replication::SlotRoute route;  // As of before the lookup.
  replication::ReadTime time;
};

// Validates the lookups of one core by the node's leases, or else by confirmations. The reads of
// one iteration of the loop share a request, and any number of requests can be in flight.
// Threads: its core.
class ReadValidator {
 public:
  // After this long without a reply, a request is repeated, and sent to the other voter too.
  static constexpr Duration kHedgeDelay = std::chrono::milliseconds(1);
  // A voter that has not replied for this long is not expected to.
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds(50);
  // While the node has an older unapplied entry, it also sends heartbeats at this interval. Their
  // replies arrive before the entry is overdue, so a slow commit delays no read.
  static constexpr Duration kFastHeartbeatInterval = replication::kFollowerCommitDelay / 3;

  ReadValidator(NodeState& node, io::EventLoop& loop, CoreStats& stats,
                Callback<void()> on_confirmation);

  // Returns whether a lookup under `claim` may be answered. Requires: its route is kServe.
  bool Validate(const ReadClaim& claim) const {
    return gate_.Validate(claim.slot, claim.route, claim.time) || IsConfirmed(claim);
  }

  // Returns false if HasOverdueEntry() is false for every claim with `time`.
  bool MayHaveOverdueEntries(const replication::ReadTime& time) {
    if (oldest_append_time_ >
        std::max(time.min_append_time, time.arrival_time - kFastHeartbeatInterval)) [[likely]] {
      return false;
    }
    RefreshOldestAppendTime();
    return oldest_append_time_ <= time.min_append_time;
  }
  // Returns whether the followers may have served an entry that this leader's index lacks. Unlike
  // Validate(), it must precede the lookup. See replication/lease/append_times.h.
  bool HasOverdueEntry(const ReadClaim& claim) const;
  // Combines the two for a single claim.
  bool AwaitsOverdueEntry(const ReadClaim& claim) {
    return MayHaveOverdueEntries(claim.time) && HasOverdueEntry(claim);
  }

  // Ensures that a confirmation that covers `claim` is requested, if its route allows one. Returns
  // until when that is expected, or Instant::min(). Requires: its route is kServe.
  Instant RequestConfirmation(const ReadClaim& claim, Instant now);

 private:
  struct Voter {
    Instant confirmed_time = Instant::min();   // Of the latest request that it has answered.
    Instant request_time = Instant::min();     // Of the latest request.
    Instant wait_start_time = Instant::max();  // No unanswered request is older.
    bool is_queued = false;
  };

  bool HasConfirmed(NodeId node, const ReadClaim& claim) const {
    return node < voters_.size() && voters_[node].confirmed_time > claim.time.arrival_time;
  }
  bool IsConfirmed(const ReadClaim& claim) const {
    return claim.route.HasSupporters() &&
           claim.route.IsSupported([&](NodeId node) { return HasConfirmed(node, claim); }) &&
           gate_.GetRoute(claim.slot) == claim.route;
  }
  void RefreshOldestAppendTime();
  // Returns since when `node` has owed a reply.
  Instant QueueRequest(NodeId node, Instant arrival_time, Instant now);
  void SendQueuedRequests();
  void RecordConfirmation(NodeId node, Instant request_time);

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  const replication::ReadGate& gate_;
  replication::ConfirmationChannel& channel_;
  Callback<void()> on_confirmation_;
  // Every entry that this node has sent as a leader before this time is applied.
  Instant oldest_append_time_ = Instant::min();
  std::vector<Voter> voters_;  // By node ID.
  std::vector<NodeId> queued_nodes_;
  std::unique_ptr<io::Timer> send_timer_;
};

}  // namespace slotkv::frontend
