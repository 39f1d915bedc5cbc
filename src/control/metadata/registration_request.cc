#include "control/metadata/registration_request.h"

#include "protocol/slot_map_codec.h"

namespace slotkv::control {

namespace {

bool IsApplicable(const RegistrationRequest& request, const protocol::SlotMap& map) {
  const protocol::NodeInfo* const current = map.FindNode(request.node);
  return request.cluster_id == map.cluster_id &&
         request.info.incarnation == (current == nullptr ? 0 : current->incarnation);
}

}  // namespace

MapVersion GetVersionGap(const RegistrationRequest& request, const protocol::SlotMap& map) {
  if (request.info.incarnation == 0 || !IsApplicable(request, map)) return 0;
  return request.info.registration_token % kMaxRestartVersionGap;
}

void ApplyRegistration(const RegistrationRequest& request, protocol::SlotMap& map) {
  if (!IsApplicable(request, map)) return;
  const protocol::NodeInfo* const current = map.FindNode(request.node);
  protocol::NodeInfo info = request.info;
  info.incarnation = map.version;
  info.state = protocol::NodeState::kUp;
  info.is_draining = current != nullptr && current->is_draining;
  map.nodes[request.node] = std::move(info);
  if (!map.IsCurrent(map.controller)) map.controller = {request.node, map.version};
}

// The encoding is the snapshot of a map that has only this node.
std::string EncodeRegistration(const RegistrationRequest& request) {
  protocol::SlotMap map = protocol::CreateEmptyMap();
  map.version = request.info.incarnation + 1;
  map.cluster_id = request.cluster_id;
  map.nodes[request.node] = request.info;
  return protocol::EncodeSlotMap(map);
}

std::optional<RegistrationRequest> DecodeRegistration(std::string_view bytes) {
  const absl::StatusOr<protocol::SlotMap> map = protocol::DecodeSlotMap(bytes);
  if (!map.ok() || map->nodes.size() != 1) return std::nullopt;
  const auto& [node, info] = *map->nodes.begin();
  return RegistrationRequest{map->cluster_id, node, info};
}

}  // namespace slotkv::control
