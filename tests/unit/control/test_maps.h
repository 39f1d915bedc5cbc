// Builders of slot maps for tests.
#pragma once

#include <fmt/core.h>

#include "protocol/slot_map_codec.h"

namespace slotkv::control {

// Adds a node that is up, in incarnation 1 and in one of `rack_count` racks.
inline void AddNode(protocol::SlotMap& map, NodeId node, size_t rack_count = 1) {
  map.nodes[node] = {.incarnation = 1,
                     .client_address = fmt::format("node{}.example.com:7000", node),
                     .peer_address = fmt::format("node{}.example.com:17000", node),
                     .rack = fmt::format("rack{}", node % rack_count)};
}

// Returns a map of version 100 whose slots are not placed yet.
inline protocol::SlotMap CreateMap(size_t node_count, size_t rack_count = 1) {
  protocol::SlotMap map = protocol::CreateEmptyMap();
  map.version = 100;
  map.cluster_id = "test";
  map.initial_slot_count = kSlotCount;
  for (size_t node = 0; node < node_count; ++node) {
    AddNode(map, node, rack_count);
    map.initial_nodes.push_back(node);
  }
  return map;
}

// Returns a configuration of `nodes` in incarnation 1.
inline protocol::Configuration CreateConfiguration(Epoch epoch, const protocol::NodeList& nodes) {
  protocol::Configuration configuration{.epoch = epoch};
  for (const NodeId node : nodes) configuration.voters.push_back({node, 1});
  return configuration;
}

// Returns a map in which nodes 0, 1 and 2 are the voters, since epoch 10, of every slot.
inline protocol::SlotMap CreateActiveMap(size_t node_count) {
  protocol::SlotMap map = CreateMap(node_count);
  map.initial_nodes.clear();
  map.initial_slot_count = 0;
  map.ranges[0].assignment = {.active = CreateConfiguration(10, {0, 1, 2}), .target = {0, 1, 2}};
  return map;
}

}  // namespace slotkv::control
