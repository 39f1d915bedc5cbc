// Registers this process as the next incarnation of its node, unless the node was removed from the
// cluster or its current incarnation is still running.
#pragma once

#include "control/membership/process_probe.h"
#include "control/metadata/metadata_client.h"

namespace slotkv::control {

// Returns whether `status` is a refusal of the Registrar, which only an operator can resolve.
bool IsRegistrationRefused(const absl::Status& status);

// The registration of `self` was replaced before it took effect, as it is by an earlier process's
// if etcd had been rolled back. The node must start again, which refuses it if that process runs.
absl::Status MakeLostRegistrationError(Member self);
bool IsRegistrationLost(const absl::Status& status);

class Registrar {
 public:
  // `options.info` includes the registration token.
  Registrar(const AgentOptions& options, io::EventLoop& loop, const MapReplica& replica,
            MetadataClient& metadata, Callback<void(absl::Status)> on_refusal);

  // Sets the map of the data directory, or null. Call it before the replica is initialized.
  void SetStoredMap(const MapPointer& map);
  // Repeats the registration until Stop(). The replica's map shows when it has succeeded.
  void Start() { attempt_timer_->Start(Duration::zero()); }
  void Stop() { is_stopped_ = true; }

 private:
  void StartAttempt();
  void CheckAdmission();
  // Refuses the process if its data directory is from before its node ID was removed and reused.
  void CheckRemoval(const protocol::NodeInfo& predecessor);
  void ProbePredecessor(const protocol::NodeInfo& predecessor);
  void CommitRegistration(Incarnation replaced_incarnation);
  void RefuseRemovedNode();
  void RefuseRegistration(const std::string& message);

  NodeId node_;
  protocol::NodeInfo info_;
  io::EventLoop& loop_;
  const MapReplica& replica_;
  MetadataClient& metadata_;
  Callback<void(absl::Status)> on_refusal_;
  ProcessProbe probe_;
  std::unique_ptr<io::Timer> attempt_timer_;
  // The registration token of the last process that stored a map in this data directory.
  std::optional<uint64_t> stored_token_;
  Incarnation stored_incarnation_ = 0;   // Of that process.
  Incarnation checked_incarnation_ = 0;  // No removal lies between the stored one and it.
  Incarnation stopped_incarnation_ = 0;  // A probe found that it is not running.
  Incarnation awaited_incarnation_ = 0;  // The wait for its end has been logged.
  int conflict_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace slotkv::control
