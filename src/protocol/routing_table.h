// The part of the slot map that clients need.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <bitset>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/slot_map.h"

namespace slotkv::protocol {

using Followers = std::array<NodeId, kReplicaCount - 1>;  // Padded with kNoNode.

struct RoutingTable {
  MapVersion version = 0;
  std::map<NodeId, std::string> addresses;
  std::vector<NodeId> leaders;  // Indexed by slot. kNoNode for a slot that is not in use.
  // The other voters that are up and stay. Indexed by slot, or empty if the table does not include
  // them.
  std::vector<Followers> followers;
  // The slots whose leader has no vote in the pending configuration. Only with `followers`.
  std::bitset<kSlotCount> has_leaving_leader;

  bool operator==(const RoutingTable&) const = default;
};

// Returns the node to which clients should send requests: the leader of the latest configuration,
// or the preferred leader if there is no configuration yet. A leader that hands a slot over keeps
// its clients until the activation, and redirects them once its successor serves reads.
NodeId GetRoutedLeader(const SlotMap& map, const SlotAssignment& assignment);

// Returns whether the routing table of `map` will change with the activation of a new leader.
bool HasPendingHandover(const SlotMap& map);

// Returns `map` with each such pending configuration as the active one too. It is only for routing,
// once the activations are so late that the pending leaders serve without them.
SlotMap AnticipateActivations(SlotMap map);

// Returns the map version for a redirect of `slot` to `leader`. A client ignores a redirect that is
// not newer than its table, so one that anticipates an activation has the next version.
MapVersion GetRedirectVersion(const SlotMap& map, SlotId slot, NodeId leader);

// Returns the encoded RoutingTable of `map`.
std::string EncodeRoutingTable(const SlotMap& map, bool includes_followers = false);

absl::StatusOr<RoutingTable> DecodeRoutingTable(std::string_view bytes);

}  // namespace slotkv::protocol
