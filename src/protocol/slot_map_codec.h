// The binary format of slot maps, in etcd, on disk and between nodes. See docs/formats/control.md.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "protocol/slot_map.h"

namespace slotkv::protocol {

// Returns the map of version 0, in which no slot is in use.
SlotMap CreateEmptyMap();

// Returns the changes from `base` to `next`.
std::string EncodeMapDelta(const SlotMap& base, const SlotMap& next);

// Returns the stamp of the map to which `delta` applies. Does not validate `delta`.
MapStamp GetDeltaBase(std::string_view delta);

// An error leaves `map` unchanged: kFailedPrecondition if it is not the base of `delta`, and
// kInvalidArgument if `delta` is malformed.
absl::Status ApplyMapDelta(std::string_view delta, SlotMap& map);

// A snapshot is the delta from the empty map.
std::string EncodeSlotMap(const SlotMap& map);
absl::StatusOr<SlotMap> DecodeSlotMap(std::string_view snapshot);

NodeId ReadNodeId(ByteReader& reader);
void AppendMember(std::string& output, Member member);
Member ReadMember(ByteReader& reader);

// Appends the size of `nodes`, then its elements.
template <typename Nodes>
void AppendNodeIds(std::string& output, const Nodes& nodes) {
  AppendVarint(output, nodes.size());
  for (const NodeId node : nodes) AppendVarint(output, node);
}

// Fails `reader` if there are more than `max_count` nodes or if one is repeated.
template <typename Nodes>
Nodes ReadNodeIds(ByteReader& reader, size_t max_count) {
  Nodes nodes;
  for (size_t count = reader.ReadVarint(max_count); count > 0 && reader.IsValid(); --count) {
    const NodeId node = ReadNodeId(reader);
    if (std::ranges::find(nodes, node) != nodes.end()) reader.Fail();
    nodes.push_back(node);
  }
  return nodes;
}

}  // namespace slotkv::protocol
