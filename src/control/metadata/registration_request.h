// A process's request to become the next incarnation of its node. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/slot_map.h"

namespace slotkv::control {

struct RegistrationRequest {
  std::string cluster_id;
  NodeId node = kNoNode;
  // The record to register. Its incarnation is the one that it replaces, or zero for a new node.
  protocol::NodeInfo info;
};

// Registers the process as the incarnation `map.version`. Does nothing if the node's incarnation in
// `map` is not the one that `request` replaces, so a repeated or outdated request has no effect.
void ApplyRegistration(const RegistrationRequest& request, protocol::SlotMap& map);

std::string EncodeRegistration(const RegistrationRequest& request);
// Returns nullopt if `bytes` is malformed.
std::optional<RegistrationRequest> DecodeRegistration(std::string_view bytes);

// kRestoreVersionGap exceeds the gaps of 8,192 restarts.
inline constexpr MapVersion kMaxRestartVersionGap = 1 << 20;

// Returns how many versions the successor of `map` skips for `request`: a random count if it
// restarts a node. Two histories that start from one copy of the cluster thus have different
// epochs, so a stream cursor of one is not accepted by the other.
MapVersion GetVersionGap(const RegistrationRequest& request, const protocol::SlotMap& map);

}  // namespace slotkv::control
