// The client process of test_shared_client.py: threads that share one Client and check its answers.
//
// Usage: slotkv-shared-client SEED... For each line of standard input, it waits until every thread
// has completed further rounds, and prints "ok". It exits at the end of the input.
#include <fmt/core.h>

#include <array>
#include <atomic>
#include <future>
#include <iostream>
#include <thread>

#include "base/check.h"
#include "slotkv/client.h"

namespace slotkv {
namespace {

using namespace std::chrono_literals;

constexpr size_t kThreadCount = 6;
constexpr size_t kKeyCount = 16;

void WaitForCompletion(const std::function<void(Client::Completion)>& start_call) {
  const auto promise = std::make_shared<std::promise<void>>();
  start_call([promise] { promise->set_value(); });
  promise->get_future().wait();
}

// Writes `value` to the keys of one thread, and reads them back.
void RunRound(Client& client, size_t thread_index, const std::string& value) {
  std::array<std::string, kKeyCount> keys;
  std::array<std::string, kKeyCount> values;
  std::array<WriteItem, kKeyCount> writes;
  std::array<GetItem, kKeyCount> gets;
  for (size_t index = 0; index < kKeyCount; ++index) {
    keys[index] = fmt::format("{}:{}", thread_index, index);
    writes[index] = {.key = keys[index], .value = value};
    gets[index] = {.key = keys[index], .value_output = &values[index]};
  }
  const auto check_gets = [&](bool may_time_out) {
    for (size_t index = 0; index < kKeyCount; ++index) {
      const Status status = gets[index].status;
      SLOTKV_CHECK(status == Status::kOk ? values[index] == value
                                         : may_time_out && status == Status::kTimeout,
                   "the get of {} has status {} and value {}; expected {}", keys[index],
                   static_cast<int>(status), values[index], value);
    }
  };
  if (thread_index % 2 == 0) {
    client.WriteBatch(writes);
    client.GetBatch(gets);
  } else {
    WaitForCompletion([&](auto on_done) { client.WriteBatchAsync(writes, std::move(on_done)); });
    WaitForCompletion([&](auto on_done) { client.GetBatchAsync(gets, std::move(on_done)); });
  }
  for (const WriteItem& write : writes) {
    SLOTKV_CHECK(write.status == Status::kOk, "the put of {} has status {}", write.key,
                 static_cast<int>(write.status));
  }
  check_gets(/*may_time_out=*/false);
  client.GetBatch(gets, 300us);  // Its replies can arrive after it has ended.
  check_gets(/*may_time_out=*/true);
}

void RunThreads(std::vector<std::string> seeds) {
  Client client({.seeds = std::move(seeds), .timeout = 120s, .io_thread_count = 2});
  std::array<std::atomic<uint64_t>, kThreadCount> round_counts{};
  std::array<std::jthread, kThreadCount> threads;
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++round_counts[index]) {
        RunRound(client, index, std::to_string(round_counts[index]));
      }
    });
  }
  for (std::string line; std::getline(std::cin, line);) {
    for (const std::atomic<uint64_t>& round_count : round_counts) {
      const uint64_t target_count = round_count + 3;
      while (round_count < target_count) std::this_thread::sleep_for(1ms);
    }
    std::cout << "ok\n" << std::flush;
  }
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  try {
    slotkv::RunThreads({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
