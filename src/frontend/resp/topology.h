// The replies that describe the slot map to clients.
//
// In Redis Cluster a node is either a primary or a replica of one primary, and clients rely on
// that. Here a node leads some slots and follows others, so the RESP replies show either one shard,
// or every node as a primary without replicas. Only the batch protocol names followers.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/address.h"
#include "protocol/resp_writer.h"
#include "protocol/slot_map.h"

namespace slotkv::frontend {

// After CLUSTERDOWN, stock clients load the map from another node.
inline constexpr std::string_view kNoMapError = "CLUSTERDOWN this node has no slot map yet";
inline constexpr std::string_view kIsolationError =
    "CLUSTERDOWN this node has lost contact with its peers";

enum class TopologyFormat : uint8_t {
  kSlots,
  kShards,
  kNodes,
  kInfo,
  kIsolatedInfo,  // See Core::IsIsolated().
  kRoutingTable,
  kRoutingTableWithFollowers,
  kCount
};

// Indexed by GetTopologyIndex(). An element is null until a client needs it.
using TopologyReplies =
    std::array<std::shared_ptr<const std::string>, 2 * static_cast<size_t>(TopologyFormat::kCount)>;

constexpr size_t GetTopologyIndex(TopologyFormat format, protocol::RespVersion version) {
  return 2 * static_cast<size_t>(format) + (version == protocol::RespVersion::kResp3 ? 1 : 0);
}

// Returns the reply of node `self` to CLUSTER SLOTS, SHARDS, NODES or INFO, or the body of a
// kRoutes frame. Takes time in proportion to the size of `map`.
std::string EncodeTopology(const protocol::SlotMap& map, NodeId self, TopologyFormat format,
                           protocol::RespVersion version, bool is_single_shard);
// Adds the reply to CLUSTER SLOTS, SHARDS or NODES for a shard of `nodes`, the primary first.
void AddSingleShard(const protocol::SlotMap& map, NodeId self, const protocol::NodeList& nodes,
                    TopologyFormat format, protocol::RespWriter& writer);
// Adds a reply to CLUSTER SLOTS in which the first of `nodes` has all slots, and the others are
// replicas of an empty range. redis-py then reads from none, but can ask them for the map.
void AddSlotsWithUnusedReplicas(const protocol::SlotMap& map, const protocol::NodeList& nodes,
                                protocol::RespWriter& writer);

// Returns the 40 hexadecimal digits that name `node` in the Redis Cluster protocol.
std::string FormatNodeName(const protocol::SlotMap& map, NodeId node);

Address GetClientAddress(const protocol::NodeInfo& node);

}  // namespace slotkv::frontend
