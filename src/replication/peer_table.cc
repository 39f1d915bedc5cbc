#include "replication/peer_table.h"

#include <limits>

#include "protocol/slot_hash.h"

namespace slotkv::replication {

Peer* PeerTable::FindPeer(NodeId node, SlotId slot) {
  const protocol::NodeInfo* const info = cluster_.GetMap().FindNode(node);
  if (info == nullptr || node == cluster_.GetSelf().node) return nullptr;
  return &GetPeer({node, protocol::GetOwnerCore(slot, info->partition_count, info->core_count)});
}

Peer& PeerTable::GetPeer(io::PeerEndpoint endpoint) {
  const auto entry = peers_.find(endpoint);
  if (entry != peers_.end()) return entry->second;
  return peers_.try_emplace(endpoint, endpoint, host_.GetLink(endpoint), link_window_bytes_)
      .first->second;
}

std::optional<PeerProcessId> PeerTable::GetOrAssignId(PeerProcess process) {
  if (const auto entry = process_ids_.find(process); entry != process_ids_.end()) {
    return entry->second;
  }
  if (processes_.size() > std::numeric_limits<PeerProcessId>::max()) return std::nullopt;
  const auto id = static_cast<PeerProcessId>(processes_.size());
  processes_.push_back(process);
  process_ids_.emplace(process, id);
  return id;
}

}  // namespace slotkv::replication
