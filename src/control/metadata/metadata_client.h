// Keeps a MapReplica in step with etcd, and commits new maps.
//
// A node that finds etcd behind its own map fences etcd, so that no version number is used twice,
// and merges its map into etcd's. So does every node that finds the fence. Nothing is committed
// until RestoreMetadata() removes the fence. This needs neither registration nor peer connections.
#pragma once

#include "control/agent.h"
#include "control/membership/process_probe.h"
#include "control/metadata/map_replica.h"
#include "control/metadata/map_store.h"

namespace slotkv::control {

enum class MetadataState : uint8_t {
  kUnreachable,
  kUninitialized,
  kStale,
  kAvailable,
  kFull,
  kForeign
};

// Returns a random delay that grows with `conflict_count`, up to `max_delay`.
Duration DrawConflictBackoff(io::EventLoop& loop, int conflict_count, Duration max_delay);

class MetadataClient {
 public:
  using StatusCallback = Callback<void(absl::Status)>;
  using RestoreCallback = Callback<void(absl::StatusOr<std::vector<NodeId>>)>;
  // Changes a copy of the latest map, whose version has been incremented.
  using MapChange = Callback<absl::Status(protocol::SlotMap&)>;

  // Calls `on_update` with the previous map after UpdateMap() has committed a change, and
  // `on_fatal_error` if etcd belongs to another cluster than the replica's map before the first
  // SchedulePoll().
  MetadataClient(const AgentOptions& options, const AgentContext& context, MapReplica& replica,
                 Callback<void(protocol::MapStamp)> on_update, StatusCallback on_fatal_error);

  // After a random delay, and periodically from then on, refreshes the map and checks that etcd
  // accepts writes and survives the loss of a machine.
  void SchedulePoll();

  MetadataState GetState() const { return state_; }
  bool HasWrongContents() const {
    return state_ == MetadataState::kStale || state_ == MetadataState::kForeign;
  }
  // Returns for how long the state has not been kAvailable.
  Duration GetOutageDuration() const;
  // Returns DescribeQuorumRisk() for the latest member list and the addresses of the nodes, or
  // else DescribeEndpointRisk() or DescribeMemberRisk().
  const std::string& GetQuorumRisk() const { return quorum_risk_; }

  // Reads etcd into the replica. Succeeds if the state is then kAvailable.
  void RefreshMap(StatusCallback on_done);

  // Returns a copy of the replica's map with the next version and the queued registrations.
  protocol::SlotMap CreateNextMap() const { return CreateNextMap(nullptr); }
  // Returns whether `next`, from CreateNextMap(), differs in anything but its version.
  bool HasChanges(protocol::SlotMap& next) const;
  // Commits `next`, from CreateNextMap(), then gives it to the replica. The error is kAborted if
  // another map was committed first. After any other error, the outcome is unknown.
  void CommitMap(protocol::SlotMap next, StatusCallback on_done);
  // Like CommitMap(), for a map that adds `request`. After kAborted, `request` is queued.
  void CommitRegistration(const RegistrationRequest& request, StatusCallback on_done);

  // Refreshes the map, applies `change` and commits the result if it differs. Retries conflicts.
  void UpdateMap(MapChange change, StatusCallback on_done);

  // Removes the fence. Unless `is_forced`, it fails until the node of every voter, and a quorum,
  // have contributed their maps, and otherwise until every running node has. Passes the
  // contributors to `on_done`: none without a fence.
  void RestoreMetadata(bool is_forced, RestoreCallback on_done);

  // Tells `on_done` whether an unbroken series of calls has lasted for `min_duration`, and for so
  // long that any registered process would have shown itself in etcd.
  void CheckClusterStopped(Duration min_duration, Callback<void(bool)> on_done);
  // See MapStore::ReadRemoval(). Requires: the replica has a map.
  void ReadOwnRemoval(Callback<void(absl::StatusOr<MapVersion>)> on_done) {
    store_.ReadRemoval(replica_.GetMap()->cluster_id, node_, std::move(on_done));
  }

 private:
  struct Update {
    MapChange change;
    StatusCallback on_done;
    int attempt_count = 0;
  };

  Duration GetPollInterval() const;
  void PollStore();
  void CheckTopology();
  void SetState(MetadataState state, const absl::Status& status);
  void RecordWriteResult(const absl::Status& status);
  void ProbeWrites(StatusCallback on_done);
  std::span<const RegistrationRequest> GetQueuedRegistrations() const;
  // `own_request` may be null.
  protocol::SlotMap CreateNextMap(const RegistrationRequest* own_request) const;
  void CommitMap(protocol::SlotMap next, const RegistrationRequest* own_request,
                 StatusCallback on_done);
  absl::Status HandleStoredMap(const MapPointer& known_map, StoredMap stored);
  // Keeps the fence of `stored` from being restored. Returns the cause.
  absl::Status RecordConflict(const StoredMap& stored);
  void FenceStore(const MapPointer& known_map, StoredMap stored);
  // Waits for further contributions to `stored`, and then fails if another node of `map` runs.
  void AwaitContributions(StoredMap stored, protocol::SlotMap map, RestoreCallback on_done);
  void CommitRestoredMap(const StoredMap& stored, const protocol::SlotMap& map,
                         RestoreCallback on_done);
  void StartUpdateAttempt();
  void FinishUpdateAttempt(const absl::Status& status);

  NodeId node_;
  std::string cluster_name_;
  io::EventLoop& loop_;
  const AgentHost& host_;
  MapReplica& replica_;
  Callback<void(protocol::MapStamp)> on_update_;
  StatusCallback on_fatal_error_;
  MetadataStore& metadata_store_;
  MapStore store_;
  MetadataState state_ = MetadataState::kAvailable;
  bool has_write_failed_ = false;  // Only a write can then make the state kAvailable again.
  Instant outage_start_time_;
  bool is_polling_ = false;  // It begins once the process has registered.
  // This process has reset the fence's lists, and has seen no other contents of etcd since.
  bool is_fence_fresh_ = false;
  bool has_fence_gap_ = false;             // A call of etcd has failed meanwhile.
  Instant restore_time_ = Instant::min();  // Of the latest RestoreMetadata().
  RegistrationBatch registrations_;
  protocol::MapStamp registrations_stamp_;  // Of the map that etcd held beside `registrations_`.
  std::string quorum_risk_;
  Instant next_topology_time_ = Instant::min();
  std::unique_ptr<io::Timer> poll_timer_;
  std::deque<Update> updates_;  // The first one is in progress.
  std::unique_ptr<io::Timer> update_timer_;
  std::string challenge_;   // The last one that CheckClusterStopped() has read.
  Instant challenge_time_;  // Since when it has read that one without a failure.
  bool is_awaiting_contributions_ = false;
  std::unique_ptr<io::Timer> restore_timer_;
  ProcessProbe probe_{loop_};
};

}  // namespace slotkv::control
