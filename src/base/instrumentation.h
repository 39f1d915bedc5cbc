// Coverage probes and planted bugs. Both compile to nothing unless SLOTKV_INSTRUMENTED is defined,
// which only test builds do.
//
//   SLOTKV_PROBE("cleaner.tombstone_dropped");   Counts executions of a rare path.
//   if (SLOTKV_PLANTED_BUG("skip_sync")) ...     True while a test has activated the named bug.
#pragma once

#ifdef SLOTKV_INSTRUMENTED

#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace slotkv::instrumentation {

// Returns the counter of the probe `name`, which lives until the process exits.
std::atomic<uint64_t>& GetProbeCounter(std::string_view name);

// Returns the count of every probe that has executed.
std::map<std::string, uint64_t> GetProbeCounts();

bool IsBugActive(std::string_view name);

// Activates one planted bug for its lifetime. Construct it before starting other threads.
class ScopedPlantedBug {
 public:
  explicit ScopedPlantedBug(std::string_view name);
  ScopedPlantedBug(const ScopedPlantedBug&) = delete;
  ScopedPlantedBug& operator=(const ScopedPlantedBug&) = delete;
  ~ScopedPlantedBug();

 private:
  std::string name_;
};

}  // namespace slotkv::instrumentation

#define SLOTKV_PROBE(name)                                                   \
  do {                                                                       \
    static auto& counter = ::slotkv::instrumentation::GetProbeCounter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);                         \
  } while (false)
#define SLOTKV_PLANTED_BUG(name) ::slotkv::instrumentation::IsBugActive(name)

#else

#define SLOTKV_PROBE(name) static_cast<void>(0)
#define SLOTKV_PLANTED_BUG(name) false

#endif
