#include "storage/write_pacer.h"

#include <algorithm>
#include <utility>

namespace slotkv::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
constexpr double kMinLookupRate = 1000;  // Per second. Fewer lookups do not slow writers down.

// The limit is a rate, so that it does not depend on the device's sync latency.
constexpr double kMinEntryRate = 80'000;
// Updates that grow with the lookups are hardly limited: one per 15 lookups needs 0.2.
constexpr double kEntriesPerLookup = 4;
constexpr size_t kMinEntryCount = 32;

}  // namespace

size_t WritePacer::ComputeEntryLimit(Instant now, uint64_t lookup_count) {
  if (now - sample_time_ >= kSampleInterval) {
    const uint64_t new_count = lookup_count - std::exchange(sampled_lookup_count_, lookup_count);
    const Seconds interval = now - std::exchange(sample_time_, now);
    lookup_rate_ = static_cast<double>(new_count) / interval.count();
  }
  if (lookup_rate_ < kMinLookupRate) return SIZE_MAX;
  const double entry_rate = std::max(kMinEntryRate, kEntriesPerLookup * lookup_rate_);
  return std::max(kMinEntryCount,
                  static_cast<size_t>(entry_rate * Seconds(now - commit_time_).count()));
}

}  // namespace slotkv::storage
