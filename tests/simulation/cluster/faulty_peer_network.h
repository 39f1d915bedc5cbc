// Loses, duplicates and reorders single peer messages, which a simulated TCP connection cannot.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "io/peer/peer_transport.h"
#include "tests/simulation/world/random.h"

namespace slotkv::simulation {

// Applies to each message that a node sends. A test may change it at any time.
struct MessageConditions {
  double loss_probability = 0;
  double duplication_probability = 0;  // The duplicate is delayed.
  double delay_probability = 0;        // Later messages overtake a delayed one.
  DurationRange delay;
  std::optional<NodeId> receiver;  // If set, the messages to other nodes are not affected.
  bool (*is_control_message_lost)(std::string_view message) = nullptr;
};

// Wraps `network`, which serves the given loops. `conditions` and `random` must outlive the result.
std::unique_ptr<io::PeerNetwork> AddMessageFaults(
    NodeId node, std::unique_ptr<io::PeerNetwork> network, io::EventLoop& control_loop,
    std::span<io::EventLoop* const> loops, const MessageConditions& conditions, Random& random);

}  // namespace slotkv::simulation
