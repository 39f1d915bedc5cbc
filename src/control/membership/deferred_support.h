// The lease support in heartbeats. An answer counts only once the cores have applied the map that
// was in effect at its sender, since the sender may have answered a seal of that map.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/slot_map.h"
#include "replication/lease/lease_table.h"

namespace slotkv::control {

class DeferredSupport {
 public:
  explicit DeferredSupport(replication::LeaseTable& leases) : leases_(leases) {}

  MapVersion GetAppliedVersion() const { return applied_version_; }

  // Discards the support of each process of `previous_map` that `map` supersedes.
  void DiscardSupersededSupport(const protocol::SlotMap& previous_map,
                                const protocol::SlotMap& map);
  void OnMapApplied(MapVersion version);
  // The current process of `node` has answered the heartbeat of `echo_time` under `map_version`.
  void RecordAnswer(NodeId node, MapVersion map_version, Instant echo_time,
                    replication::LeaseLength length);

 private:
  // The latest echo time for each version that the cores have not applied. While maps keep
  // arriving, a busy core may never have applied the version of the last answer.
  using EchoTimes = absl::btree_map<std::pair<MapVersion, replication::LeaseLength>, Instant>;

  void ReleaseSupport(NodeId node, EchoTimes& echo_times);

  replication::LeaseTable& leases_;
  MapVersion applied_version_ = 0;
  absl::btree_map<NodeId, EchoTimes> echo_times_;
};

}  // namespace slotkv::control
