// slotkv-record: runs native and RESP clients on contended keys, and records them for slotkv-check.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>
#include <thread>

#include "tools/recorder/conditional_recorder.h"
#include "tools/recorder/fault_monitor.h"

namespace slotkv::recorder {
namespace {

constexpr size_t kNativeClientCount = 2;
constexpr size_t kRespClientCount = 4;
constexpr size_t kProbeKeyCount = 512;

// Runs each client on its own thread until destruction.
class ClientThreads {
 public:
  ClientThreads(const Workload& workload, ConditionalWorkload& conditional, History& history,
                uint64_t random_seed)
      : request_interval_(workload.request_interval), random_(random_seed) {
    for (size_t index = 0; index < kNativeClientCount; ++index) {
      NativeRecorder& client = *native_clients_.emplace_back(std::make_unique<NativeRecorder>(
          fmt::format("native-{}", index),
          index == 0 ? FollowerReads::kAllSlots : FollowerReads::kOff, workload, history));
      StartThread(1, [&client](Random& random) { client.IssueRandomRequest(random); });
    }
    for (size_t index = 0; index < kRespClientCount; ++index) {
      const bool is_map_frozen = index % 2 == 0;
      const auto client = std::make_shared<RespRecorder>(
          fmt::format("{}-{}", is_map_frozen ? "frozen" : "resp", index),
          is_map_frozen ? Routing::kInitialLeader : Routing::kLeader, workload, history);
      StartThread(1, [client, &workload](Random& random) {
        client->ExecuteOperation(DrawOperationType(random), workload.DrawKey(random), random);
      });
    }
    for (const Routing routing : {Routing::kLeader, Routing::kInitialLeader}) {
      const auto number = static_cast<int>(routing);
      const auto native_client = std::make_shared<NativeRecorder>(
          fmt::format("native-conditional-{}", number),
          routing == Routing::kLeader ? FollowerReads::kOff : FollowerReads::kAllSlots, workload,
          history);
      const auto resp_client = std::make_shared<RespRecorder>(fmt::format("conditional-{}", number),
                                                              routing, workload, history);
      StartThread(1, [native_client, &conditional](Random& random) {
        conditional.IssueRequest(*native_client, random);
      });
      StartThread(1, [resp_client, &conditional](Random& random) {
        conditional.IssueRequest(*resp_client, random);
      });
    }
    // A client that writes is blocked at an isolated node, so only these find its stale reads.
    for (size_t index = 0; index < kHotKeyCount; ++index) {
      for (const auto& [name, routing] : {std::pair("reader", Routing::kInitialLeader),
                                          std::pair("follower", Routing::kInitialFollower)}) {
        const auto client = std::make_shared<RespRecorder>(fmt::format("{}-{}", name, index),
                                                           routing, workload, history);
        StartThread(4, [client, key = workload.keys[index]](Random& random) {
          client->ExecuteOperation(OperationType::kGet, key, random);
        });
      }
    }
  }
  ClientThreads(const ClientThreads&) = delete;
  ClientThreads& operator=(const ClientThreads&) = delete;

  ~ClientThreads() {
    threads_.clear();
    for (const auto& client : native_clients_) client->WaitForCalls();
  }

 private:
  void StartThread(int interval_factor, const std::function<void(Random&)>& issue_request) {
    threads_.emplace_back([issue_request, interval = interval_factor * request_interval_,
                           random = Random(random_())](const std::stop_token& stop) mutable {
      while (!stop.stop_requested()) {
        issue_request(random);
        std::this_thread::sleep_for(interval);
      }
    });
  }

  std::chrono::microseconds request_interval_;
  Random random_;
  std::vector<std::unique_ptr<NativeRecorder>> native_clients_;
  std::vector<std::jthread> threads_;
};

// Returns whether the final read of every key succeeded.
bool RecordHistory(const Workload& workload, History& history, uint64_t random_seed) {
  std::vector<std::jthread> monitors;
  monitors.reserve(workload.seeds.size());
  for (const std::string& address : workload.seeds) {
    monitors.emplace_back(MonitorFaults, address, std::cref(workload), std::ref(history));
  }
  NativeRecorder prober("native-probe", FollowerReads::kOff, workload, history);
  ConditionalWorkload conditional(workload, history);
  {
    const ClientThreads threads(workload, conditional, history, random_seed);
    const auto probe_keys = std::span(workload.keys).last(kProbeKeyCount);
    for (std::string line; std::getline(std::cin, line);) {
      const bool is_available = prober.ExecuteBatch(OperationType::kGet, probe_keys) &&
                                prober.ExecuteBatch(OperationType::kPut, probe_keys);
      std::cout << (is_available ? "available\n" : "unavailable\n") << std::flush;
    }
  }
  const bool is_complete = prober.ExecuteBatch(OperationType::kGet, workload.keys) &&
                           prober.ExecuteBatch(OperationType::kGet, conditional.GetKeys());
  monitors.clear();
  history.Flush();
  return is_complete;
}

int RunProgram(int argc, char** argv) {
  CLI::App app("Records the operations of concurrent clients. The keys must be absent at first.");
  app.footer(
      "For each line of standard input, reads and writes keys across the slots, and then prints\n"
      "\"available\" or \"unavailable\". At the end of the input, reads every key and exits.");
  Workload workload;
  std::string history_path;
  uint64_t random_seed = 0;
  int64_t interval_us = 5000;
  SlotId last_slot = kSlotCount - 1;
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", workload.seeds, "HOST:PORT,...")->delimiter(',')->required();
  app.add_option("--history", history_path, "The file to create")->required();
  app.add_option("--random-seed", random_seed, "Selects the keys and types of the operations");
  app.add_option("--interval-us", interval_us, "The time between the requests of one client");
  app.add_option("--last-slot", last_slot, "Use only keys of the slots from 0 to this one");
  tools::ClientAccessFlags access_flags;
  access_flags.AddTo(app);
  CLI11_PARSE(app, argc, argv);
  workload.access = access_flags.Load();
  workload.keys = GenerateKeys(last_slot);
  workload.request_interval = std::chrono::microseconds(interval_us);
  History history(history_path);
  if (RecordHistory(workload, history, random_seed)) return EXIT_SUCCESS;
  throw std::runtime_error("the final read of some keys failed");
}

}  // namespace
}  // namespace slotkv::recorder

int main(int argc, char** argv) {
  try {
    return slotkv::recorder::RunProgram(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "slotkv-record: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
