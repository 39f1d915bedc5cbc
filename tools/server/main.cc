#include <link.h>
#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sysexits.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <exception>
#include <future>

#include "control/membership/registrar.h"
#include "control/metadata/etcd_store.h"
#include "io/disk/posix_file_system.h"
#include "io/loop/ring.h"
#include "io/loop/runtime.h"
#include "server/node.h"
#include "tools/common/arguments.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"
#include "tools/server/lender_thread.h"
#include "tools/server/monitoring_endpoints.h"
#include "tools/server/resource_limits.h"
#include "tools/server/server_config.h"

namespace slotkv::tools {
namespace {

// Wakes the main thread when the node has ended.
constexpr int kExitSignal = SIGUSR1;

// Makes freed memory return to the kernel. By default glibc raises both thresholds, up to 32 and
// 64 MiB per arena, once a large block is freed, and the node's accounting cannot see that memory.
void ConfigureAllocator() {
  mallopt(M_MMAP_THRESHOLD, 256 * kKiB);
  mallopt(M_TRIM_THRESHOLD, 512 * kKiB);
}

// Unmaps the resident pages of the read-only segments. Most were used only by the dynamic linker
// and the libraries' constructors. The others return from the page cache on their next use.
void ReleaseStartupPages() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
          const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
          const size_t page_offset = address % getpagesize();
          madvise(reinterpret_cast<void*>(address - page_offset), page_offset + segment.p_filesz,
                  MADV_DONTNEED);
        }
        return 0;
      },
      nullptr);
}

// Raises the descriptor limit to its maximum, and lowers the connection limit to fit within it, so
// that clients cannot take the descriptors of peers and files.
void ConfigureDescriptorLimit(ServerConfig& config) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) ThrowSystemError("cannot raise RLIMIT_NOFILE");
  const size_t reserved_count =
      std::min<size_t>(limit.rlim_cur / 2, 1024 + 128 * config.runtime.serving_loop_count);
  if (const size_t count = limit.rlim_cur - reserved_count;
      count < config.node.max_connection_count) {
    spdlog::warn("max_connections is lowered from {} to {}, because `ulimit -Hn` is {}",
                 config.node.max_connection_count, count, limit.rlim_cur);
    config.node.max_connection_count = count;
  }
}

// Keeps `signal_numbers` pending until sigwait(). Threads that start later inherit the mask.
sigset_t BlockSignals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void LogLoopStatistics(io::Runtime& runtime) {
  for (const io::EventLoop* const loop : runtime.GetServingLoops()) {
    const io::LoopStatistics& statistics = loop->GetStatistics();
    spdlog::info("Core {} ran {} tasks; {} took over 50 us, and the longest took {} us",
                 loop->GetIndex(), statistics.task_count.Get(), statistics.long_task_count.Get(),
                 statistics.longest_task_ns.Get() / 1000);
  }
}

// Reads the configuration again, and applies its secrets, certificates and TLS modes.
void ReloadSecurity(const ServerConfigLoader& loader, ServerConfig& running_config,
                    HandshakePools& pools, io::Runtime& runtime, server::Node& node) try {
  const SecurityConfig config = loader.LoadSecurityConfig();
  CheckRestrictionsRemain(running_config.security, config);
  // They are checked against the addresses in use, which the file may no longer name.
  server::SecurityOptions security = LoadSecurityOptions(config, running_config.node);
  pools.AssignPools(security);
  running_config.security = config;
  runtime.PostFromAnyThread(kControlLoop, [&node, security] {
    node.SetSecurity(security);
    spdlog::info("Reloaded the secrets and certificates");
  });
} catch (const std::exception& error) {
  spdlog::error("The reload failed, and changed nothing: {}", error.what());
}

// Returns the exit status, or nullopt if the program must start again, with `added_argument` unless
// that is empty.
std::optional<int> RunNode(ServerConfig config, const ServerConfigLoader& loader,
                           std::string& added_argument) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const sigset_t signals = BlockSignals({SIGTERM, SIGINT, SIGHUP, kExitSignal});
  std::promise<absl::Status> exit_promise;
  std::future<absl::Status> exit_status = exit_promise.get_future();
  const auto on_exit = [&exit_promise](const absl::Status& status) {
    exit_promise.set_value(status);
    kill(getpid(), kExitSignal);
  };

  const auto file_system = GetValueOrThrow(io::OpenPosixFileSystem(config.data_directory));
  const auto runtime = GetValueOrThrow(io::Runtime::Create(config.runtime));
  const auto store = control::CreateEtcdStore(runtime->GetControlLoop(), config.etcd_endpoints,
                                              config.etcd_access);
  HandshakePools pools(*runtime, config.node);
  const auto loops = runtime->GetServingLoops();
  const auto node = GetValueOrThrow(server::Node::Create(
      config.node,
      {runtime->GetControlLoop(), {loops.begin(), loops.end()}, *file_system, *store, on_exit}));
  // The control thread would otherwise preempt the serving thread that wakes it, for milliseconds.
  std::vector<int> serving_cpus = config.runtime.cpus;
  serving_cpus.resize(std::min(serving_cpus.size(), loops.size()));
  AvoidCpus(serving_cpus);
  std::unique_ptr<HttpServer> http_server = StartMonitoringEndpoints(config, *runtime, *node);
  spdlog::info("slotkv {}: node {} listens on {} for clients and on {} for peers, with {} cores",
               SLOTKV_VERSION, config.node.node, config.node.client_listen_address,
               config.node.peer_listen_address, loops.size());
  LenderThread lender_thread(*runtime, node->GetIndex(), config.node.memory_bytes);
  ReleaseStartupPages();
  runtime->Start();

  bool is_shutting_down = false;
  while (exit_status.wait_for(Duration::zero()) != std::future_status::ready) {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    if (signal_number == SIGHUP) {
      ReloadSecurity(loader, config, pools, *runtime, *node);
      continue;
    }
    if (signal_number == kExitSignal || std::exchange(is_shutting_down, true)) continue;
    spdlog::info("Received SIG{}; handing over leadership", sigabbrev_np(signal_number));
    runtime->PostFromAnyThread(kControlLoop, [&node] { node->Shutdown(); });
  }
  lender_thread.Stop();
  http_server.reset();
  pools.Stop();
  runtime->Stop();
  LogLoopStatistics(*runtime);
  const absl::Status status = exit_status.get();
  if (control::IsRegistrationLost(status) && !is_shutting_down) {
    spdlog::warn("{}; starting again", std::string(status.message()));
    return std::nullopt;
  }
  // A larger disk takes memory from the index. It is stored only once the recovery has succeeded.
  if (const std::optional<uint64_t> disk_bytes = FindFormerDiskLimit(config);
      disk_bytes && absl::IsResourceExhausted(status) && !is_shutting_down) {
    spdlog::error("{}; starting again with the former `disk` of {} bytes instead of {}",
                  std::string(status.message()), *disk_bytes, config.node.disk_bytes);
    added_argument = fmt::format("--disk={}", *disk_bytes);
    return std::nullopt;
  }
  if (control::IsRegistrationRefused(status)) {
    fmt::print(stderr, "slotkv-server: {}\n", std::string(status.message()));
    return EX_CONFIG;  // The systemd unit does not restart the process after this status.
  }
  ThrowIfError(status);
  spdlog::info("Stopped");
  return EXIT_SUCCESS;
}

int RunProgram(int argc, char** argv) {
  BlockSignals({SIGHUP});  // A reload that is requested during the start runs after it.
  ConfigureAllocator();
  umask(S_IRWXG | S_IRWXO);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("slotkv-server"));
  spdlog::set_pattern("%Y-%m-%dT%T.%fZ %l: %v", spdlog::pattern_time_type::utc);

  CLI::App app("Runs one node of a slotkv cluster", "slotkv-server");
  app.set_version_flag("--version", SLOTKV_VERSION);
  ServerConfigLoader loader(app, ReadResourceLimits());
  bool is_check_only = false;
  app.add_flag("--check-config", is_check_only, "Check the configuration and io_uring, and exit");
  try {
    ReserveStandardDescriptors();
    ParseArguments(app, std::span(argv, argc));
    ServerConfig config = loader.Load();
    ThrowIfError(io::Ring::CheckAvailability());
    if (is_check_only) {
      loader.CheckLimits(config);
      fmt::print("Node {}: {} cores, {} bytes of memory, {} bytes of disk, clients on {}\n",
                 config.node.node, config.runtime.serving_loop_count, config.node.memory_bytes,
                 config.node.disk_bytes, config.node.client_listen_address);
      return EXIT_SUCCESS;
    }
    spdlog::set_level(config.log_level);
    ConfigureDescriptorLimit(config);
    const std::vector<int> cpus = GetAvailableCpus();
    std::string added_argument;
    if (const auto status = RunNode(std::move(config), loader, added_argument)) return *status;
    SetAvailableCpus(cpus);
    std::vector<char*> arguments(argv, argv + argc);
    if (!added_argument.empty()) arguments.push_back(added_argument.data());
    arguments.push_back(nullptr);
    execvp(argv[0], arguments.data());
    ThrowSystemError("cannot start again");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::exception& error) {
    fmt::print(stderr, "slotkv-server: {}\n", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace slotkv::tools

int main(int argc, char** argv) { return slotkv::tools::RunProgram(argc, argv); }
