// Decides which slot maps may take effect. No I/O, and no clock.
//
// etcd only orders proposed maps. If it returns to an earlier state, their history forks, and no
// node needs to notice. Three rules keep the maps that take effect on one branch:
//
// 1. A node stores a map only if it extends the one that the node has stored (ExtendsMap()).
// 2. A map takes effect only once it is *confirmed*: a quorum of each of its quorum sets has stored
//    it or a descendant (HasQuorum()).
// 3. A map keeps the quorum sets of its parent, unless that is confirmed. It always keeps the last.
//    OmitFirstInitialNode() is the only exception.
//
// Two branches therefore both need a quorum of the last set of their common ancestor. These share a
// node with an intact disk, which has stored only one of them.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "control/confirmation/map_quorum.h"

namespace slotkv::control {

using MapPointer = std::shared_ptr<const protocol::SlotMap>;

// A longer lineage omits ancestors. MapStore keeps their stamps in etcd.
inline constexpr size_t kMaxCompleteAncestorCount = 256;

// Two facts that stay true, so an acknowledgement may be delayed, repeated or read from a backup.
struct MapAck {
  Member origin;
  protocol::MapStamp stored_map;     // `origin` has stored it durably.
  protocol::MapStamp confirmed_map;  // The newest map that `origin` knows to be confirmed.
  bool needs_relay = false;  // `origin` cannot reach the controller; the receiver forwards it.

  bool operator==(const MapAck&) const = default;
};

// Returns the newest map that the lineage of `map` records as confirmed. A map without a lineage
// is its own.
protocol::MapStamp GetConfirmedAncestor(const protocol::SlotMap& map);

// Returns whether `stamp` identifies `map` or an ancestor in its lineage.
bool IsInLineage(const protocol::SlotMap& map, protocol::MapStamp stamp);

// Returns whether no slot has a lower active or pending epoch in `map` than in `other`.
bool CoversEpochs(const protocol::SlotMap& map, const protocol::SlotMap& other);

// Returns whether one history has passed the version of a forced map of the other without
// including that map. Their versions then do not show which of them the operator has discarded.
bool AreHistoriesIrreconcilable(const protocol::SlotMap& left, const protocol::SlotMap& right);

// Returns whether `map` descends from every ancestor of `stored_map` that can ever be confirmed,
// including `stored_map` itself.
bool ExtendsMap(const protocol::SlotMap& map, const protocol::SlotMap& stored_map);

// One node's knowledge of the acknowledgements and of the confirmed maps.
class MapConfirmation {
 public:
  // Makes `map` the latest map. `is_descendant`: only commits lie between the previous map and
  // `map`. Otherwise the earlier maps may be of another branch, and are never returned.
  // Requires: `is_descendant`, or `map` extends the previous map.
  void AddMap(MapPointer map, bool is_descendant);

  // The methods below require a map.

  void RecordAck(const MapAck& ack);
  // Ignores `stamp` unless it is in the lineage of the latest map.
  void RecordConfirmation(protocol::MapStamp stamp);

  protocol::MapStamp GetConfirmedStamp() const { return confirmed_stamp_; }
  bool IsLatestMapConfirmed() const { return confirmed_stamp_ == GetStamp(*latest_map_); }
  bool IsSettled() const { return IsLatestMapConfirmed() && HasFinalQuorumSet(*latest_map_); }

  // Returns the newest confirmed map up to `max_version` that it has not returned yet, or null.
  MapPointer TakeConfirmedMap(MapVersion max_version);

  // Takes one step towards the quorum set that `next`, a child of the latest map, should have.
  // See SelectQuorumNodes() for `reachable_nodes`.
  void UpdateQuorumSets(protocol::SlotMap& next,
                        const protocol::NodeSet& reachable_nodes = {}) const;
  // Completes the lineage of `next`, a child of the latest map. Call it after all other changes.
  void LinkMap(protocol::SlotMap& next) const;

 private:
  bool IsStoredByQuorum(const protocol::SlotMap& map) const;
  void ConfirmCandidates();

  MapPointer latest_map_;
  // Maps that have not taken effect, in ascending order. Each descends from those before it by
  // commits alone, and `latest_map_` from all.
  std::deque<MapPointer> candidates_;
  protocol::MapStamp confirmed_stamp_;    // It is in the lineage of `latest_map_`.
  absl::btree_map<NodeId, MapAck> acks_;  // The last one of each node.
};

}  // namespace slotkv::control
