#include "benchmarks/fleet/fleet_model.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>
#include <cmath>

#include "control/placement/placement.h"

namespace slotkv::bench::fleet {
namespace {

constexpr double kKeyCount = 20e9;
constexpr double kUpdatesPerSecond = 2e6;
constexpr double kIntegralExponent = 1 - 0.99;

// Returns the integral of the Zipf density up to `rank` + 0.5, times a constant.
double IntegrateDensity(double rank) { return std::pow(rank + 0.5, kIntegralExponent); }

}  // namespace

// A key is its rank in hexadecimal digits.
Key DrawKey(std::mt19937_64& random) {
  std::uniform_real_distribution<double> integral(IntegrateDensity(0), IntegrateDensity(kKeyCount));
  Key key{};
  fmt::format_to(key.data(), "{:016x}",
                 std::llround(std::pow(integral(random), 1 / kIntegralExponent)));
  return key;
}

double ComputeUpdateRate(std::string_view key) {
  uint64_t rank = 1;
  std::from_chars(key.begin(), key.end(), rank, 16);
  return kUpdatesPerSecond * kIntegralExponent *
         std::pow(static_cast<double>(rank), kIntegralExponent - 1) /
         (IntegrateDensity(kKeyCount) - IntegrateDensity(0));
}

Row MakeRow(std::string_view key) {
  Row row{};
  for (size_t offset = 0; offset < kRowBytes; offset += kKeyBytes) {
    std::copy_n(key.data(), kKeyBytes, &row[offset]);
  }
  return row;
}

sockaddr_in Topology::GetSocketAddress(NodeId node) const {
  return {.sin_family = AF_INET,
          .sin_port = htons(port),
          .sin_addr = {htonl(ntohl(inet_addr(first_host.c_str())) + node)}};
}

std::string Topology::GetAddress(NodeId node) const {
  const in_addr host = GetSocketAddress(node).sin_addr;
  std::array<char, INET_ADDRSTRLEN> text{};
  return fmt::format("{}:{}", inet_ntop(AF_INET, &host, text.data(), text.size()), port);
}

std::string Topology::EncodeRoutes() const {
  protocol::SlotMap map{.version = 1, .initial_slot_count = kSlotCount};
  protocol::AppendRange(map.ranges, 0, kSlotCount - 1, {});
  for (NodeId node = 0; node < node_count; ++node) {
    map.nodes[node] = {.incarnation = 1, .client_address = GetAddress(node)};
    map.initial_nodes.push_back(node);
  }
  control::PlaceInitialSlots(map);
  for (protocol::SlotRange& range : map.ranges) {
    protocol::SlotAssignment& assignment = range.assignment;
    assignment.active.epoch = 1;
    for (const NodeId node : assignment.target) assignment.active.voters.push_back({node, 1});
  }
  return protocol::EncodeRoutingTable(map, /*includes_followers=*/true);
}

}  // namespace slotkv::bench::fleet
