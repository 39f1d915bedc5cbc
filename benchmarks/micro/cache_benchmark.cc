// The hit ratio of the cache under Zipf 0.99 traffic.
#include <absl/random/random.h>
#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "benchmarks/micro/benchmark_index.h"

namespace slotkv::storage {
namespace {

constexpr uint64_t kKeyCount = 1'000'000;
constexpr uint64_t kLookupCount = 10'000'000;  // After as many to warm up.
constexpr uint64_t kRecentCount = 10'000;
constexpr double kZipfExponent = 0.99;

struct Traffic {
  size_t cache_bytes = kKeyCount * 512 / 8;
  uint64_t lookups_per_update = 0;
  uint64_t lookups_per_scan_read = 0;   // A sequential scan, whose own misses do not count.
  uint64_t lookups_per_shift = 0;       // A new key takes the top rank and all others move down.
  uint64_t lookups_per_reshuffle = 0;   // All popular keys change at once.
  uint64_t lookups_per_repeat = 0;      // A lookup repeats one of the last kRecentCount.
  uint64_t lookups_per_large_read = 0;  // Such reads have a hit ratio of their own.
  uint64_t large_value_count = 1000;
};

bool IsDue(uint64_t step, uint64_t period) { return period != 0 && step % period == 0; }

// Inverts the continuous approximation of the distribution function.
uint64_t DrawRank(std::mt19937_64& random) {
  const double power = 1 - kZipfExponent;
  const double low = std::pow(0.5, power);
  const double high = std::pow(kKeyCount + 0.5, power);
  return static_cast<uint64_t>(std::pow(absl::Uniform(random, low, high), 1 / power) - 0.5);
}

void BenchmarkHitRatio(benchmark::State& state, const Traffic& traffic) {
  BenchmarkIndex index(kKeyCount * 30 + traffic.cache_bytes, kSlotCount / 8);
  index.Load(kKeyCount, /*has_values=*/true);
  for (uint64_t id = kKeyCount; id < kKeyCount + traffic.large_value_count; ++id) {
    index.Put(id, /*has_value=*/false);
  }
  std::mt19937_64 random(1);
  uint64_t top_id = kKeyCount / 2;
  std::vector<uint64_t> recent_ids(kRecentCount);
  uint64_t scan_id = 0;
  uint64_t large_hit_count = 0;
  uint64_t hit_count = 0;
  for (uint64_t step = 0; state.KeepRunning(); ++step) {
    if (IsDue(step, traffic.lookups_per_shift)) top_id += kKeyCount - 1;
    if (IsDue(step, traffic.lookups_per_reshuffle)) top_id += kKeyCount * 3 / 11;
    if (IsDue(step, traffic.lookups_per_scan_read)) index.Read(++scan_id % kKeyCount);
    if (IsDue(step, traffic.lookups_per_large_read)) {
      const uint64_t large_id = kKeyCount + random() % traffic.large_value_count;
      if (index.Read(large_id, /*is_large=*/true) && step >= kLookupCount) ++large_hit_count;
    }
    if (IsDue(step, traffic.lookups_per_update)) {
      index.Put((top_id + DrawRank(random)) % kKeyCount, /*has_value=*/true);
    }
    const uint64_t id = IsDue(step, traffic.lookups_per_repeat)
                            ? recent_ids[random() % kRecentCount]
                            : (top_id + DrawRank(random)) % kKeyCount;
    recent_ids[step % kRecentCount] = id;
    if (index.Read(id) && step >= kLookupCount) ++hit_count;
  }
  state.counters["hit_percent"] = 100.0 * static_cast<double>(hit_count) / kLookupCount;
  state.counters["large_hit_percent"] =
      100.0 * static_cast<double>(large_hit_count * traffic.lookups_per_large_read) / kLookupCount;
  state.counters["cached_values"] =
      static_cast<double>(index.GetPartition().GetStats().cached_value_count.Get());
}

// The node is next to lead as many rows as it leads, and its cache is offered one in `range(0)` of
// their lookups. It then takes over half of those rows. See
// journal/decisions/storage/cache-warming.md.
void BenchmarkTakeover(benchmark::State& state) {
  BenchmarkIndex index(2 * kKeyCount * 30 + Traffic().cache_bytes, kSlotCount / 8);
  index.Load(2 * kKeyCount, /*has_values=*/false);
  std::mt19937_64 random(1);
  uint64_t hit_count = 0;
  for (uint64_t step = 0; state.KeepRunning(); ++step) {
    if (index.Read(DrawRank(random)) && step >= kLookupCount) ++hit_count;
    if (IsDue(step, state.range(0))) index.Read(kKeyCount + DrawRank(random));
  }
  state.counters["hit_percent"] = 100.0 * static_cast<double>(hit_count) / kLookupCount;

  uint64_t step = 0;
  double miss_count = 0;
  for (const uint64_t lookup_count : {1'000, 10'000, 100'000}) {
    for (; step < lookup_count; ++step) {
      for (int own_count = 0; own_count < 2; ++own_count) index.Read(DrawRank(random));
      if (!index.Read(kKeyCount + (DrawRank(random) | 1))) ++miss_count;
    }
    state.counters["misses_of_" + std::to_string(lookup_count)] = miss_count;
  }
}

void SetLookupCount(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(2 * kLookupCount);
}

BENCHMARK_CAPTURE(BenchmarkHitRatio, read_only, Traffic{})->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, updates, Traffic{.lookups_per_update = 15})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, scan, Traffic{.lookups_per_scan_read = 4})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, drift, Traffic{.lookups_per_shift = 100})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, reshuffle, Traffic{.lookups_per_reshuffle = 2'500'000})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, repeats, Traffic{.lookups_per_repeat = 3})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, large_values, Traffic{.lookups_per_large_read = 200})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, popular_large_values,
                  Traffic{.lookups_per_large_read = 200, .large_value_count = 50})
    ->Apply(SetLookupCount);
BENCHMARK_CAPTURE(BenchmarkHitRatio, all_rows_fit,
                  Traffic{.cache_bytes = kKeyCount * 600, .lookups_per_update = 2})
    ->Apply(SetLookupCount);
BENCHMARK(BenchmarkTakeover)->ArgsProduct({{0, 256, 64, 16, 4, 1}})->Apply(SetLookupCount);

}  // namespace
}  // namespace slotkv::storage
