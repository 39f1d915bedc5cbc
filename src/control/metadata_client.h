// Keeps a MapReplica in step with etcd, and commits new maps.
//
// A node that finds etcd behind its own map fences etcd, so that no version number is used twice,
// and merges its map into etcd's. So does every node that finds the fence. Nothing is committed
// until RestoreMetadata() removes the fence. This needs neither registration nor peer connections.
#pragma once

#include "control/agent.h"
#include "control/map_replica.h"
#include "control/map_store.h"

namespace slotkv::control {

enum class MetadataState : uint8_t { kUnreachable, kUninitialized, kStale, kAvailable };

class MetadataClient {
 public:
  using StatusCallback = Callback<void(absl::Status)>;
  // Changes a copy of the latest map, whose version has been incremented.
  using MapChange = Callback<absl::Status(protocol::SlotMap&)>;

  // Calls `on_update` after UpdateMap() has committed a change, and `on_fatal_error` if etcd
  // belongs to another cluster than the replica's map.
  MetadataClient(const AgentOptions& options, const AgentContext& context, MapReplica& replica,
                 Callback<void()> on_update, StatusCallback on_fatal_error);

  // Refreshes the map after a random delay, and periodically from then on.
  void SchedulePoll();

  MetadataState GetState() const { return state_; }
  // Returns for how long the state has not been kAvailable.
  Duration GetOutageDuration() const;

  // Reads etcd into the replica. Succeeds if the state is then kAvailable.
  void RefreshMap(StatusCallback on_done);

  // Returns a copy of the replica's map with the next version.
  protocol::SlotMap CreateNextMap() const;
  // Returns whether `next`, from CreateNextMap(), differs in anything but its version.
  bool HasChanges(protocol::SlotMap& next) const;
  // Commits `next`, from CreateNextMap(), then gives it to the replica. The error is kAborted if
  // another map was committed first. After any other error, the outcome is unknown.
  void CommitMap(protocol::SlotMap next, StatusCallback on_done);

  // Refreshes the map, applies `change` and commits the result if it differs. Retries conflicts.
  void UpdateMap(MapChange change, StatusCallback on_done);

  // Removes the fence. Unless `is_forced`, it fails if the node of any voter is not a witness.
  // Passes the witnesses to `on_done`: none if etcd was not fenced.
  void RestoreMetadata(bool is_forced, Callback<void(absl::StatusOr<std::vector<NodeId>>)> on_done);

 private:
  struct Update {
    MapChange change;
    StatusCallback on_done;
    int attempt_count = 0;
  };

  void SetState(MetadataState state, const absl::Status& status);
  absl::Status HandleStoredMap(const MapPointer& known_map, StoredMap stored);
  void FenceStore(const MapPointer& known_map, StoredMap stored);
  void StartUpdateAttempt();
  void FinishUpdateAttempt(const absl::Status& status);

  NodeId node_;
  std::string cluster_name_;
  io::EventLoop& loop_;
  MapReplica& replica_;
  Callback<void()> on_update_;
  StatusCallback on_fatal_error_;
  MapStore store_;
  MetadataState state_ = MetadataState::kAvailable;
  Instant outage_start_time_;
  std::unique_ptr<io::Timer> poll_timer_;
  std::deque<Update> updates_;  // The first one is in progress.
  std::unique_ptr<io::Timer> update_timer_;
};

}  // namespace slotkv::control
