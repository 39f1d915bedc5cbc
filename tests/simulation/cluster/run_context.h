#pragma once

#include <spdlog/spdlog.h>

#include <string>

#include "tests/simulation/cluster/expiry_tolerance.h"
#include "tests/simulation/cluster/scenario.h"
#include "tests/simulation/world/world.h"

namespace slotkv::simulation {

// What all parts of one run share.
struct RunContext {
  explicit RunContext(uint64_t seed)
      : world(seed), random(world.GetRandom()), scenario(DrawScenario(random)) {}
  RunContext(uint64_t seed, const Scenario& fixed_scenario)
      : world(seed), random(world.GetRandom()), scenario(fixed_scenario) {}

  // Fails the run. The first message is kept.
  void Fail(std::string message) {
    spdlog::error("{}", message);
    if (!HasFailed()) failure = std::move(message);
  }
  bool HasFailed() const { return !failure.empty(); }

  World world;
  Random& random;
  const Scenario scenario;
  bool may_lack_space = scenario.may_fill_disks;  // A put may be refused for that reason.
  ExpiryTolerance expiry_tolerance;
  std::string failure;
};

inline constexpr uint16_t kClientPort = 7000;

inline std::string GetNodeName(NodeId node) { return fmt::format("node{}", node); }
inline std::string GetClientAddress(const std::string& machine_name) {
  return fmt::format("{}:{}", machine_name, kClientPort);
}

}  // namespace slotkv::simulation
