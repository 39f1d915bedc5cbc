// Lets two voters that reach each other and etcd recover their slot without the controller.
//
// In a network partition the controller marks one side down, and cannot configure a slot that has
// two of its voters there. A voter that is marked down then publishes and activates a configuration
// of the two by itself. Like a second controller it is harmless, since each commit is a
// compare-and-swap. See journal/decisions/control/partitions.md.
#pragma once

#include <deque>
#include <span>

#include "control/membership/peer_monitor.h"
#include "control/metadata/metadata_client.h"

namespace slotkv::control {

class PairFailover {
 public:
  PairFailover(Member self, const MapReplica& replica, MetadataClient& metadata,
               const PeerMonitor& monitor)
      : self_(self),
        replica_(replica),
        metadata_(metadata),
        liveness_(monitor.GetLiveness()),
        controller_watch_(monitor.GetControllerWatch()) {}

  // Call it once in every heartbeat interval.
  void CheckSlots();
  // Acts on the reports of this node's replicas while it is marked down.
  void HandleReports(std::span<const protocol::SlotReport> reports);

 private:
  // Returns the voter with which this node should take over the slot, if any.
  std::optional<Member> FindPartner(const protocol::SlotMap& map,
                                    const protocol::SlotAssignment& assignment) const;
  void PublishPairs(protocol::SlotMap& map) const;
  void CommitChange(Callback<void(protocol::SlotMap&)> change);

  Member self_;
  const MapReplica& replica_;
  MetadataClient& metadata_;
  const PeerLiveness& liveness_;
  const ControllerWatch& controller_watch_;
  std::deque<MapVersion> round_versions_;           // The map version in each of the latest rounds.
  std::map<size_t, protocol::SlotReport> reports_;  // By slot. They await the next commit.
  size_t round_count_ = 0;
  bool is_refreshing_ = false;
  bool is_committing_ = false;
};

}  // namespace slotkv::control
