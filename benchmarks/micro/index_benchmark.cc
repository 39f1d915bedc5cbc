// The time and memory that the index takes per key.
#include <absl/random/random.h>
#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <limits>
#include <random>

#include "base/arena.h"
#include "benchmarks/micro/benchmark_index.h"

namespace slotkv::storage {
namespace {

constexpr size_t kBatchSize = 100;
constexpr int64_t kBatchCount = 100'000;
constexpr int64_t kPrefetchCount = 32;
constexpr int64_t kMillion = 1'000'000;

void ReportTimePerKey(benchmark::State& state) {
  state.counters["time_per_key"] = {static_cast<double>(kBatchCount * kBatchSize),
                                    benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

uint64_t DrawId(absl::InsecureBitGen& random, uint64_t key_count) {
  return (random() >> 32) * key_count >> 32;
}

// Uniform batches, with each cached value copied to a reply.
void BenchmarkLookUp(benchmark::State& state) {
  const uint64_t key_count = state.range(0);
  const bool has_values = state.range(2) != 0;
  BenchmarkIndex index(key_count * (has_values ? 640 : 40), state.range(1));
  index.Load(key_count, has_values);
  absl::InsecureBitGen random;
  std::array<BenchmarkIndex::Row, kBatchSize> rows;
  std::array<Lookup, kBatchSize> lookups;
  std::string reply(kBatchSize * BenchmarkIndex::kMaxValueBytes, 0);
  while (state.KeepRunning()) {
    for (size_t position = 0; position < kBatchSize; ++position) {
      rows[position] = index.GetRow(DrawId(random, key_count));
      lookups[position] = BenchmarkIndex::MakeLookup(rows[position]);
    }
    index.GetIndex().LookUp(lookups);
    char* output = reply.data();
    for (size_t position = 0; position < kBatchSize; ++position) {
      const Lookup& lookup = lookups[position];
      if (has_values) {
        PrefetchValuesAhead(lookups, position);
        SLOTKV_CHECK(lookup.value.starts_with(lookup.key.substr(0, sizeof(uint64_t))));
        output = StoreBytes(output, lookup.value);
      } else {
        SLOTKV_CHECK(lookup.result == Lookup::Result::kOnFlash);
      }
    }
    benchmark::DoNotOptimize(output);
  }
  ReportTimePerKey(state);
}
BENCHMARK(BenchmarkLookUp)
    ->ArgNames({"keys", "slots", "values"})
    ->Args({3 * kMillion, kSlotCount, 1})
    ->Args({5 * kMillion, kSlotCount, 0})
    ->Args({50 * kMillion, kSlotCount, 0})
    ->Args({50 * kMillion, 1, 0})
    ->Iterations(kBatchCount);

// The roofline of BenchmarkLookUp: one bucket line and one aligned value of 512 bytes per key.
void BenchmarkRoofline(benchmark::State& state) {
  constexpr size_t kKeyCount = 3 * kMillion;
  constexpr size_t kValueBytes = 512;
  const Arena buckets(kKeyCount * kCacheLineBytes);
  const Arena values(kKeyCount * kValueBytes);
  std::ranges::fill(values.GetBytes(), 'v');
  const char* const first_bucket = buckets.GetBytes().data();
  absl::InsecureBitGen random;
  std::array<uint64_t, kBatchSize> ids{};
  std::string reply(kBatchSize * kValueBytes, 0);
  while (state.KeepRunning()) {
    for (uint64_t& id : ids) {
      id = DrawId(random, kKeyCount);
      __builtin_prefetch(first_bucket + id * kCacheLineBytes);
    }
    for (uint64_t& id : ids) {
      id += LoadFixed<uint64_t>(first_bucket + id * kCacheLineBytes);
      for (size_t offset = 0; offset < kValueBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(&values.GetBytes()[id * kValueBytes + offset]);
      }
    }
    char* output = reply.data();
    for (const uint64_t id : ids) {
      output = StoreBytes(output, {&values.GetBytes()[id * kValueBytes], kValueBytes});
    }
    benchmark::DoNotOptimize(output);
  }
  ReportTimePerKey(state);
}
BENCHMARK(BenchmarkRoofline)->Iterations(kBatchCount);

// Inserts in prefetched groups, as recovery does. Also reports the highest size per key over the
// last half of them, which covers every phase of leaf splitting.
void BenchmarkInsert(benchmark::State& state) {
  BenchmarkIndex index(state.max_iterations * 40, state.range(0));
  double bytes_per_key = 0;
  double max_bytes_per_key = 0;
  for (int64_t id = 0; state.KeepRunning(); ++id) {
    for (int64_t offset = 0; id % kPrefetchCount == 0 && offset < kPrefetchCount; ++offset) {
      index.Prefetch(id + offset);
    }
    index.Put(id, /*has_value=*/false);
    bytes_per_key = static_cast<double>(index.GetPartition().GetStats().index_bytes.Get() +
                                        GetMinimumIndexBytes(0)) /
                    static_cast<double>(id + 1);
    if (id * 2 > state.max_iterations)
      max_bytes_per_key = std::max(max_bytes_per_key, bytes_per_key);
  }
  state.counters["bytes_per_key"] = bytes_per_key;
  state.counters["max_bytes_per_key"] = max_bytes_per_key;
}
BENCHMARK(BenchmarkInsert)->ArgName("slots")->Arg(kSlotCount)->Arg(1)->Iterations(5 * kMillion);
BENCHMARK(BenchmarkInsert)->ArgName("slots")->Arg(kSlotCount)->Arg(1)->Iterations(50 * kMillion);

// Overwrites uniformly chosen cached values, in prefetched groups, as a group commit does.
void BenchmarkOverwrite(benchmark::State& state) {
  constexpr uint64_t kKeyCount = kMillion;
  BenchmarkIndex index(kKeyCount * 640, kSlotCount);
  index.Load(kKeyCount, /*has_values=*/true);
  absl::InsecureBitGen random;
  std::array<uint64_t, kPrefetchCount> ids{};
  while (state.KeepRunningBatch(kPrefetchCount)) {
    for (uint64_t& id : ids) {
      id = DrawId(random, kKeyCount);
      index.Prefetch(id);
    }
    for (const uint64_t id : ids) index.Put(id, /*has_value=*/true);
  }
}
BENCHMARK(BenchmarkOverwrite)->Iterations(3 * kMillion);

// Times each operation while growing tables take memory from a full cache. Every iteration repeats
// the same operations and each one's fastest time counts, which excludes interrupts and preemption.
void BenchmarkOperationLatency(benchmark::State& state) {
  constexpr uint64_t kKeyCount = kMillion;
  std::vector<float> latencies_us(3 * kKeyCount, std::numeric_limits<float>::max());
  while (state.KeepRunning()) {
    BenchmarkIndex index(128 * kMiB, state.range(0));
    std::mt19937_64 random(1);
    auto latency_us = latencies_us.begin();
    const auto measure = [&](auto operation) {
      const auto start = std::chrono::steady_clock::now();
      operation();
      const std::chrono::duration<float, std::micro> time =
          std::chrono::steady_clock::now() - start;
      *latency_us = std::min(*latency_us, time.count());
      ++latency_us;
    };
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      const uint64_t hot_id = random() % std::min(id + 1, kKeyCount / 4);
      measure([&] { index.Put(id, /*has_value=*/true); });
      measure([&] { index.Read(hot_id); });
      measure([&] { index.Put(hot_id, /*has_value=*/true); });
    }
  }
  std::ranges::sort(latencies_us, std::greater{});
  state.counters["max_us"] = latencies_us[0];
  state.counters["p99.99_us"] = latencies_us[latencies_us.size() / 10'000];
  state.counters["p50_us"] = latencies_us[latencies_us.size() / 2];
}
BENCHMARK(BenchmarkOperationLatency)->ArgName("slots")->Arg(kSlotCount)->Arg(1)->Iterations(3);

void BenchmarkDigest(benchmark::State& state) {
  const std::string key(state.range(0), 'k');
  while (state.KeepRunning()) benchmark::DoNotOptimize(MakeIndexKey(key, {1, 2}));
}
BENCHMARK(BenchmarkDigest)->Arg(32)->Arg(64)->Arg(1024);

}  // namespace
}  // namespace slotkv::storage
