// Measures what batches of gets cost one slotkv::Client that several callers share. slotkv-bench
// cannot show that, because each of its threads has a client of its own.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <chrono>
#include <ctime>
#include <list>
#include <map>
#include <random>
#include <semaphore>
#include <thread>

#include "slotkv/client.h"

namespace slotkv {
namespace {

using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr size_t kKeyCount = 20'000;
constexpr size_t kKeyBytes = 16;
constexpr size_t kValueBytes = 512;

struct Settings {
  ClientOptions client;
  size_t caller_count = 1;
  size_t batch_size = 100;
  double seconds = 2;
  bool is_asynchronous = false;
  bool should_load = false;
};

// Each value begins with its key.
std::vector<std::string> MakeValues() {
  std::vector<std::string> values(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    values[index] = fmt::format("client:{:09}", index);
    values[index].resize(kValueBytes, static_cast<char>(index));
  }
  return values;
}

std::string_view GetKey(std::string_view value) { return value.substr(0, kKeyBytes); }

void LoadValues(Client& client, const std::vector<std::string>& values) {
  std::vector<WriteItem> items;
  items.reserve(values.size());
  for (const std::string& value : values) items.push_back({GetKey(value), value});
  client.WriteBatch(items, std::chrono::minutes(1));
  for (const WriteItem& item : items) {
    if (item.status != Status::kOk) throw ClientError(std::string(DescribeStatus(item.status)));
  }
}

// One batch of uniformly drawn keys, and the latencies of its calls.
class Caller {
 public:
  Caller(const std::vector<std::string>& values, size_t batch_size)
      : values_(values), buffer_(batch_size * kValueBytes), items_(batch_size) {}

  std::span<GetItem> BeginBatch() {
    for (size_t index = 0; index < items_.size(); ++index) {
      items_[index] = {GetKey(values_[random_() % kKeyCount]),
                       std::span(buffer_).subspan(index * kValueBytes, kValueBytes)};
    }
    start_time_ = Clock::now();
    return items_;
  }

  void EndBatch() {
    latencies_us.push_back(Microseconds(Clock::now() - start_time_).count());
    for (const GetItem& item : items_) {
      const std::string_view expected_value(item.key.data(), kValueBytes);
      if (item.status != Status::kOk || item.GetValue() != expected_value) ++error_count;
    }
  }

  std::vector<double> latencies_us;
  size_t error_count = 0;
  std::binary_semaphore completion{0};

 private:
  const std::vector<std::string>& values_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<char> buffer_;
  std::vector<GetItem> items_;
  Clock::time_point start_time_;
};

void RunSynchronously(Client& client, std::list<Caller>& callers, Clock::time_point end) {
  std::vector<std::jthread> threads;
  for (Caller& caller : callers) {
    threads.emplace_back([&] {
      while (Clock::now() < end) {
        client.GetBatch(caller.BeginBatch());
        caller.EndBatch();
      }
    });
  }
}

// One thread keeps a batch of each caller in flight, as an event loop would.
void RunAsynchronously(Client& client, std::list<Caller>& callers, Clock::time_point end) {
  const auto submit_batch = [&](Caller& caller) {
    client.GetBatchAsync(caller.BeginBatch(), [&caller] {
      caller.EndBatch();
      caller.completion.release();
    });
  };
  for (Caller& caller : callers) submit_batch(caller);
  while (Clock::now() < end) {
    for (Caller& caller : callers) {
      caller.completion.acquire();
      submit_batch(caller);
    }
  }
  for (Caller& caller : callers) caller.completion.acquire();
}

double ReadCpuMicroseconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return Microseconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec))
      .count();
}

// Returns the number of keys with an error or a wrong value.
size_t Measure(const Settings& settings) {
  const std::vector<std::string> values = MakeValues();
  std::list<Caller> callers;
  while (callers.size() < settings.caller_count) callers.emplace_back(values, settings.batch_size);
  Client client(settings.client);
  if (settings.should_load) LoadValues(client, values);
  const auto run_callers = [&](double seconds) {
    for (Caller& caller : callers) caller.latencies_us.clear();
    const auto end = Clock::now() + std::chrono::microseconds(static_cast<int64_t>(seconds * 1e6));
    (settings.is_asynchronous ? RunAsynchronously : RunSynchronously)(client, callers, end);
  };
  run_callers(settings.seconds / 3);  // Opens the connections.
  const double start_cpu_us = ReadCpuMicroseconds();
  run_callers(settings.seconds);
  const double cpu_us = ReadCpuMicroseconds() - start_cpu_us;

  std::vector<double> latencies_us;
  size_t error_count = 0;
  for (const Caller& caller : callers) {
    latencies_us.insert(latencies_us.end(), caller.latencies_us.begin(), caller.latencies_us.end());
    error_count += caller.error_count;
  }
  std::ranges::sort(latencies_us);
  const size_t count = latencies_us.size();
  fmt::print("batches_per_second={:.0f} cpu_us={:.0f} p50_us={:.0f} p99_us={:.0f} errors={}\n",
             static_cast<double>(count) / settings.seconds, cpu_us / static_cast<double>(count),
             latencies_us.at(count / 2), latencies_us.at(count * 99 / 100), error_count);
  return error_count;
}

int RunCommand(int argument_count, char** arguments) {
  const std::map<std::string, FollowerReads> modes = {{"off", FollowerReads::kOff},
                                                      {"hot", FollowerReads::kHotSlots},
                                                      {"all", FollowerReads::kAllSlots},
                                                      {"auto", FollowerReads::kAuto}};
  Settings settings;
  int64_t spin_us = settings.client.spin_duration.count();
  CLI::App app("Measures the client's CPU time and latency per batch of gets, in a closed loop");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", settings.client.seeds, "HOST:PORT of a node")->required();
  app.add_flag("--load", settings.should_load, "First put 20,000 keys that begin with client:");
  app.add_option("--callers", settings.caller_count, "Batches in flight")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--async", settings.is_asynchronous, "One thread submits all batches");
  app.add_option("--batch-size", settings.batch_size, "Keys")->check(CLI::Range(1, 65536));
  app.add_option("--seconds", settings.seconds, "Measured time")->check(CLI::Range(0.1, 3600.0));
  app.add_option("--io-threads", settings.client.io_thread_count, "io_thread_count")
      ->check(CLI::PositiveNumber);
  app.add_option("--send-threads", settings.client.send_thread_count, "send_thread_count");
  app.add_option("--spin-us", spin_us, "spin_duration; polling counts as CPU time");
  app.add_option("--follower-reads", settings.client.follower_reads, "off, hot, all or auto")
      ->transform(CLI::CheckedTransformer(modes));
  CLI11_PARSE(app, argument_count, arguments);
  settings.client.spin_duration = std::chrono::microseconds(spin_us);
  return Measure(settings) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace slotkv

int main(int argument_count, char** arguments) {
  try {
    return slotkv::RunCommand(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    std::fputc('\n', stderr);
    return 2;
  }
}
