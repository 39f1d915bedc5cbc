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

}  // namespace slotkv::control
