// Measures one ranking server against the fleet's 200 nodes. benchmarks/fleet_client.py runs it.
#include <fmt/core.h>
#include <linux/tcp.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "benchmarks/fleet/mock_nodes.h"
#include "benchmarks/fleet/open_loop.h"
#include "benchmarks/load/threads.h"
#include "benchmarks/load/workload.h"

namespace slotkv::bench::fleet {
namespace {

struct Settings {
  Topology topology;
  std::string cpus;
  bool has_late_messages = false;
  bool is_bare = false;
  bool uses_only_leaders = false;
  double seconds = 3;
  ClientOptions client;
};

// Returns the TCP segments with data that the open sockets have sent. Each request fits in one.
uint64_t CountSentMessages() {
  uint64_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size);
    count += info.tcpi_data_segs_out;
  }
  return count;
}

// Prints a line, and returns at the end of the standard input.
void AwaitParent() {
  std::puts("ready");
  std::fflush(stdout);
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

void MeasureCallers(Settings settings) {
  if (settings.uses_only_leaders) settings.client.follower_reads = FollowerReads::kHotSlots;
  // The library's threads inherit the affinity of this thread, and not that of their caller.
  std::vector<std::unique_ptr<Caller>> callers(
      std::max<size_t>(ParseRangeList("cpus", settings.cpus, CPU_SETSIZE).size(), 1));
  for (auto& caller : callers) {
    caller = settings.is_bare ? CreateBareCaller(settings.topology, settings.uses_only_leaders)
                              : CreateLibraryCaller(settings.topology, settings.client);
  }
  std::vector<LoopResult> results(callers.size());
  const auto run_callers = [&](double seconds) {
    JoinThreads(StartThreads(callers.size(), settings.cpus, [&](size_t index) {
      results[index] = RunOpenLoop(*callers[index], seconds);
    }));
  };
  const double warmup_seconds = std::min(settings.seconds, 0.7);
  run_callers(warmup_seconds);  // Opens the connections.
  // Handshakes stall the nodes, so no process measures until all have connected.
  AwaitParent();
  run_callers(warmup_seconds);
  const uint64_t first_message_count = CountSentMessages();
  Duration cpu_time = -ReadCpuTime(CLOCK_PROCESS_CPUTIME_ID);
  run_callers(settings.seconds);
  cpu_time += ReadCpuTime(CLOCK_PROCESS_CPUTIME_ID);

  Histogram latencies_ns;
  for (const LoopResult& result : results) {
    latencies_ns.Merge(result.latencies_ns);
    cpu_time -= result.other_cpu_time;
  }
  const nlohmann::json report{{"batch_count", latencies_ns.GetCount()},
                              {"message_count", CountSentMessages() - first_message_count},
                              {"cpu_ns", cpu_time.count()},
                              {"latency_ns",
                               {{"p50", latencies_ns.GetQuantile(0.5)},
                                {"p99", latencies_ns.GetQuantile(0.99)},
                                {"p99.9", latencies_ns.GetQuantile(0.999)}}}};
  fmt::print("{}\n", report.dump());
}

int RunCommand(int argument_count, char** arguments) {
  Settings settings;
  Topology& topology = settings.topology;
  CLI::App app("Measures a cold caller against mock nodes, at the fan-out of a large cluster");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1)->fallthrough();
  app.add_option("--first-host", topology.first_host, "The address of node 0")
      ->check(CLI::ValidIPV4);
  app.add_option("--port", topology.port, "Of every node");
  app.add_option("--nodes", topology.node_count, "Mock nodes")->check(CLI::Range(3, 250));
  app.add_option("--certificate-file", topology.certificate_file, "For TLS; names DNS:fleet");
  app.add_option("--key-file", topology.key_file, "Of the certificate");
  app.add_option("--cpus", settings.cpus, "One thread of nodes, or one caller, runs on each");
  CLI::App* const serve = app.add_subcommand("serve", "Run the nodes until the input ends");
  serve->add_flag("--late", settings.has_late_messages, "Delay 1% of the replies");
  CLI::App* const call =
      app.add_subcommand("call", "Once the input ends, fetch 100 batches per second");
  call->add_flag("--bare", settings.is_bare, "Use bare TCP instead of slotkv::Client");
  call->add_flag("--leaders", settings.uses_only_leaders, "Send each first attempt to a leader");
  call->add_option("--seconds", settings.seconds, "Measured time")->check(CLI::Range(0.01, 3600.0));
  call->add_option("--send-threads", settings.client.send_thread_count, "send_thread_count");
  CLI11_PARSE(app, argument_count, arguments);
  if (serve->parsed()) {
    RunMockNodes(topology, settings.cpus, settings.has_late_messages, AwaitParent);
  } else {
    MeasureCallers(settings);
  }
  return 0;
}

}  // namespace
}  // namespace slotkv::bench::fleet

int main(int argument_count, char** arguments) {
  try {
    return slotkv::bench::fleet::RunCommand(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
