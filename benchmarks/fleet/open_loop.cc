#include "benchmarks/fleet/open_loop.h"

#include <fmt/core.h>

#include <thread>

namespace slotkv::bench::fleet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double kBatchesPerSecond = 100;
constexpr size_t kModelBytes = 4 * kMiB;
constexpr size_t kEvictionStepBytes = 64 * kKiB;
// For Caller::PrepareBatch(). The thread polls for the rest, since a real caller is running too.
constexpr Duration kPreparationTime = std::chrono::microseconds(300);

Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void EvictCaches(std::span<volatile char> model, Instant end_time) {
  for (size_t offset = 0; offset < model.size(); offset += kCacheLineBytes) {
    if (offset % kEvictionStepBytes == 0 && Clock::now() >= end_time) return;
    model[offset] = 1;
  }
}

}  // namespace

LoopResult RunOpenLoop(Caller& caller, double seconds) {
  std::mt19937_64 random{std::random_device()()};
  std::exponential_distribution<double> interval_seconds(kBatchesPerSecond);
  std::vector<Key> keys(kBatchSize);
  std::vector<Row> rows(kBatchSize);
  std::vector<GetItem> items(kBatchSize);
  LoopResult result{.other_cpu_time = -ReadCpuTime(CLOCK_THREAD_CPUTIME_ID)};
  std::vector<char> model(kModelBytes);
  Instant intended_time = Clock::now();
  // When the previous batch would have ended if this loop's own work took no time.
  Instant finish_time = intended_time;
  for (const Instant end_time = intended_time + FromSeconds(seconds); intended_time < end_time;) {
    intended_time += FromSeconds(interval_seconds(random));
    EvictCaches(model, intended_time - kPreparationTime);
    std::this_thread::sleep_until(intended_time - kPreparationTime);
    for (size_t index = 0; index < kBatchSize; ++index) {
      keys[index] = DrawKey(random);
      items[index] = {AsView(keys[index]), rows[index]};
    }
    caller.PrepareBatch(items);
    while (Clock::now() < intended_time) continue;

    result.other_cpu_time += ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
    const Instant start_time = Clock::now();
    caller.FetchBatch();
    finish_time = std::max(finish_time, intended_time) + (Clock::now() - start_time);
    result.other_cpu_time -= ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
    result.latencies_ns.Record((finish_time - intended_time).count());
    for (size_t index = 0; index < kBatchSize; ++index) {
      if (std::exchange(rows[index], {}) != MakeRow(items[index].key)) {
        throw std::runtime_error(fmt::format("wrong row for key {}", items[index].key));
      }
    }
  }
  result.other_cpu_time += ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
  return result;
}

Duration ReadCpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace slotkv::bench::fleet
