#include "tests/simulation/world/world.h"

namespace slotkv::simulation {

Machine& World::AddMachine(std::string name, uint32_t sector_bytes) {
  return machines_.emplace_back(scheduler_, network_, machines_.size(), std::move(name),
                                sector_bytes);
}

void World::RunFor(Duration duration) {
  static_cast<void>(RunUntil([] { return false; }, duration));
}

bool World::RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Instant deadline = GetTime() + timeout;
  while (!predicate()) {
    if (!scheduler_.RunNextEvent(deadline)) return predicate();
  }
  return true;
}

}  // namespace slotkv::simulation
