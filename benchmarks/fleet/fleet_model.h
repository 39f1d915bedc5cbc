// The keys, rows and slot map of the target fleet, which the mock nodes and the callers share.
#pragma once

#include <netinet/in.h>

#include <array>
#include <random>
#include <span>
#include <string>

#include "protocol/routing_table.h"

namespace slotkv::bench::fleet {

inline constexpr size_t kBatchSize = 100;
inline constexpr size_t kKeyBytes = 16;
inline constexpr size_t kRowBytes = 512;

using Key = std::array<char, kKeyBytes>;
using Row = std::array<char, kRowBytes>;

inline std::string_view AsView(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

// Draws one of 20 billion keys, with a Zipf exponent of 0.99.
Key DrawKey(std::mt19937_64& random);
// Returns the updates per second of `key`, if the fleet's updates have the skew of its lookups.
double ComputeUpdateRate(std::string_view key);
// Requires: `key` has kKeyBytes.
Row MakeRow(std::string_view key);

// Node `i` listens on `port` of the address `i` above `first_host`.
struct Topology {
  sockaddr_in GetSocketAddress(NodeId node) const;
  std::string GetAddress(NodeId node) const;
  // Returns the encoded routing table of a new cluster, by the controller's placement.
  std::string EncodeRoutes() const;

  std::string first_host = "127.213.1.1";
  uint16_t port = 7000;
  NodeId node_count = 200;
  std::string certificate_file;  // Self-signed for kServerName. Empty for plaintext.
  std::string key_file;
};

inline constexpr const char* kServerName = "fleet";

}  // namespace slotkv::bench::fleet
