#include "base/instrumentation.h"

#ifdef SLOTKV_INSTRUMENTED

#include <mutex>

namespace slotkv::instrumentation {
namespace {

struct ProbeRegistry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

ProbeRegistry& GetProbeRegistry() {
  static auto* const registry = new ProbeRegistry;
  return *registry;
}

std::string_view active_bug_name;

}  // namespace

std::atomic<uint64_t>& GetProbeCounter(std::string_view name) {
  ProbeRegistry& registry = GetProbeRegistry();
  const std::lock_guard lock(registry.mutex);
  return registry.counters[std::string(name)];
}

std::map<std::string, uint64_t> GetProbeCounts() {
  ProbeRegistry& registry = GetProbeRegistry();
  const std::lock_guard lock(registry.mutex);
  return {registry.counters.begin(), registry.counters.end()};
}

bool IsBugActive(std::string_view name) { return name == active_bug_name; }

ScopedPlantedBug::ScopedPlantedBug(std::string_view name) : name_(name) { active_bug_name = name_; }

ScopedPlantedBug::~ScopedPlantedBug() { active_bug_name = {}; }

}  // namespace slotkv::instrumentation

#endif
