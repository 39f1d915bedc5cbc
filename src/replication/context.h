// The state that the replicas of one core share.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/counter.h"
#include "protocol/slot_map.h"
#include "protocol/slot_report.h"
#include "replication/condition_evaluator.h"
#include "replication/messages.h"
#include "replication/read_gate.h"
#include "replication/replica.h"
#include "replication/replicator_host.h"
#include "replication/transfer_pacer.h"

namespace slotkv::replication {

// Whatever has made no progress for a whole tick is sent again.
inline constexpr Duration kRetryTickInterval = std::chrono::milliseconds(100);
// How often to check whether a congested link or log has room again.
inline constexpr Duration kCongestionPollInterval = std::chrono::microseconds(200);
// The size of one read of the retained log.
inline constexpr size_t kCatchUpBatchBytes = 64 * kKiB;

struct ReplicatorOptions {
  NodeId node = kNoNode;
  LoopIndex core = 0;
  size_t core_count = 1;
  // By partition index. Null for the partitions of other cores.
  std::vector<storage::Partition*> partitions;
  // Only conditional writes and expiry need these.
  storage::Index* index = nullptr;
  storage::Reader* reader = nullptr;
  size_t request_table_bytes = 0;
  // Above this backlog in a link, writers wait for a responsive voter, and other followers are left
  // to catch up later.
  size_t link_window_bytes = kMiB;
};

// Written by one core; any thread reads.
struct ReplicationStats {
  Counter damaged_replica_count;
  Counter expired_key_count;
};

struct Context {
  Context(ReplicatorOptions options, ReplicatorHost& host, const LeaseTable& leases,
          ReadGate& read_gate);

  bool OwnsSlot(SlotId slot) const;
  size_t GetPartitionIndex(const Replica& replica) const;
  Replica* FindReplica(SlotId slot) const { return replicas[slot].get(); }
  Replica& GetOrCreateReplica(SlotId slot);

  // Returns the core of another node that owns `slot`, or null if `node` is not in the map.
  Peer* FindPeer(NodeId node, SlotId slot);
  Peer& GetPeer(io::PeerEndpoint endpoint);

  // Makes Replicator::Poll() run no later than `time`.
  void RequestPoll(Instant time);
  // Adds `slot` to `sweep`, which starts after `delay` unless it is already scheduled.
  void Schedule(SlotSweep& sweep, SlotId slot, Duration delay);
  void ScheduleRetry(const Replica& replica) {
    Schedule(retry_sweep, replica.slot, kRetryTickInterval);
  }
  // Makes a sweep that has queued slots start at the next poll.
  void StartSweepEarly(SlotSweep& sweep);

  void Report(protocol::SlotReport::Type type, const Replica& replica, Member subject);

  const ReplicatorOptions options;
  ReplicatorHost& host;
  const LeaseTable& leases;
  ReadGate& read_gate;

  Member self;
  std::shared_ptr<const protocol::SlotMap> map;  // Null until the node has registered.
  bool supports_expiry = false;                  // Every node of `map` does.
  RequestTable request_table;
  ConditionEvaluator evaluator{*this};
  std::string expiry_deletes;  // Scratch space.
  std::map<io::PeerEndpoint, Peer> peers;

  size_t retained_read_count = 0;  // Outstanding, for followers that are catching up.
  size_t outgoing_copy_count = 0;
  uint64_t next_copy_id = 1;
  bool has_queued_followers = false;  // Some Peer's queues may not be empty.
  TransferPacer send_pacer;           // Bounds this core's work for learners and successors.
  TransferPacer receive_pacer;        // Bounds the disk writes of the copies that it receives.
  SlotQueue paced_catch_up_slots;     // They have a learner in Progress::Mode::kQueued.
  SlotQueue paced_copy_slots;         // They have a copy in OutgoingCopy::Phase::kAwaitingTurn.
  SlotQueue warm_up_slots;            // Their successors await cached values.
  // When followers' appends began to find the memory for uncommitted entries exhausted.
  std::optional<Instant> backlog_start_time;
  // By partition index. Until then, its free space is kept for the slots that await activation.
  std::map<size_t, Instant> space_reservation_expiries;
  bool should_resume_input = false;  // At the next poll.

  std::vector<std::unique_ptr<Replica>> replicas;  // By slot.
  SlotSweep durable_sweep;                         // Replicas with newly durable entries.
  SlotSweep retry_sweep;                           // Replicas that await anything.
  SlotSweep commit_notice_sweep;                   // Leaders whose followers lack a commit.
  SlotSweep congestion_sweep;                      // Serving leaders that hold writes.
  SlotSweep reconfiguration_sweep;  // Pending leaders that await an old lease's end, or log space.
  ReadLeases read_leases;
  std::vector<protocol::SlotReport> reports;  // Not yet submitted.
  Instant poll_time = Instant::max();
  ReplicationStats stats;
};

inline MessageHeader MakeHeader(MessageType type, const Replica& replica, uint8_t flags = 0) {
  return {.type = type, .flags = flags, .slot = replica.slot, .epoch = replica.epoch};
}

// Returns false if the link has dropped the message.
template <FixedLayout Message>
bool SendMessage(Peer& peer, const Message& message, std::string_view payload = {}) {
  return peer.link.Send(AsBytes(message), payload);
}

}  // namespace slotkv::replication
