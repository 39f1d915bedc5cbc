#include "tools/cli/local_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sysexits.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <numeric>
#include <thread>

#include "tools/common/errors.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"

namespace slotkv::tools {
namespace {

// The kernel closes the sockets of a killed io_uring process shortly after the process is gone.
constexpr double kPortReleaseSeconds = 1;
constexpr double kShutdownSeconds = 20;

void CheckPortIsFree(int port, const std::string& process_name) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const int enabled = 1;
  setsockopt(socket.Get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const Deadline deadline = GetDeadline(kPortReleaseSeconds);
  while (bind(socket.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    if (errno != EADDRINUSE || std::chrono::steady_clock::now() >= deadline) {
      ThrowSystemError("{} cannot listen on port {} (see --base-port)", process_name, port);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// Sends `signal_number` to all `daemons` at once, then kills those that do not exit in time.
void StopDaemons(const std::vector<const Daemon*>& daemons, int signal_number) {
  for (const Daemon* daemon : daemons) {
    daemon->SendSignal(signal_number);
    daemon->SendSignal(SIGCONT);
  }
  const Deadline deadline = GetDeadline(kShutdownSeconds);
  for (const Daemon* daemon : daemons) {
    const Duration timeout = deadline - std::chrono::steady_clock::now();
    if (daemon->WaitForExit(std::chrono::ceil<std::chrono::milliseconds>(timeout))) continue;
    fmt::print(stderr, "{} did not exit within {} s; killing it\n", daemon->GetName(),
               kShutdownSeconds);
    daemon->SendSignal(SIGKILL);
    if (!daemon->WaitForExit(std::chrono::minutes(1))) {
      ThrowError("{} did not exit after SIGKILL", daemon->GetName());
    }
  }
}

nlohmann::json GetPidOrNull(const Daemon& daemon) {
  const std::optional<pid_t> pid = daemon.GetPid();
  return pid ? nlohmann::json(*pid) : nullptr;
}

}  // namespace

LocalCluster::LocalCluster(LocalLayout layout) : layout_(std::move(layout)) {
  for (int node = 0; node < layout_.settings.GetNodeCount(); ++node) {
    const ProcessLayout process = layout_.GetNode(node);
    nodes_.emplace_back(process.name, process.directory);
  }
  for (int index = 0; index < layout_.settings.etcd_member_count; ++index) {
    const ProcessLayout process = layout_.GetEtcdMember(index);
    etcd_members_.emplace_back(process.name, process.directory);
  }
}

void LocalCluster::CheckNodeSettings() const {
  // The settings may suit only the nodes that start now, such as a small `disk` for an empty one.
  const bool starts_nodes = !std::ranges::all_of(nodes_, &Daemon::IsRunning);
  for (int node = 0; node < std::ssize(nodes_); ++node) {
    if (starts_nodes && nodes_[node].IsRunning()) continue;
    std::vector<std::string> command = layout_.BuildNodeCommand(node);
    command.emplace_back("--check-config");
    nodes_[node].RunCheck(std::move(command));
  }
}

std::set<int> LocalCluster::Start(Deadline deadline) {
  LocalSettings& settings = layout_.settings;
  // A member that is killed during its first start never elects a leader again. No node has run
  // before the initialization, so nothing depends on the data.
  const bool should_reset_etcd =
      !settings.is_initialized && std::ranges::none_of(etcd_members_, &Daemon::IsRunning);
  for (int index = 0; index < settings.etcd_member_count; ++index) {
    if (etcd_members_[index].IsRunning()) continue;
    if (should_reset_etcd) {
      std::filesystem::remove_all(layout_.GetEtcdMember(index).GetDataDirectory());
    }
    launches_.push_back({&etcd_members_[index], layout_.GetEtcdMember(index).ports,
                         layout_.BuildEtcdCommand(index)});
  }
  std::vector<WaitCondition> preconditions;
  // Initializing an etcd that has lost its data would create a second cluster over the same disks.
  if (!settings.is_initialized) {
    control::BootstrapOptions options{.cluster_id = settings.cluster_id};
    options.nodes.resize(settings.initial_node_count);
    std::iota(options.nodes.begin(), options.nodes.end(), 0);
    preconditions.push_back(
        CreateInitializeCondition(layout_.GetEtcdEndpoints(), layout_.GetEtcdAccess(), options));
    preconditions.emplace_back([this] {
      layout_.settings.is_initialized = true;
      layout_.SaveSettings();
      return "";
    });
  }
  const size_t etcd_launch_count = launches_.size();
  std::vector<WaitCondition> conditions;
  bool awaits_restore = false;
  bool needs_relaunch = false;
  std::set<int> members;
  // Every node is asked, because only a restarted node is sure to know of its own restart.
  for (int node = 0; node < settings.GetNodeCount(); ++node) {
    PlanNodeLaunch(node);
    conditions.emplace_back([this, client = CreateAdminClient(node), node, &awaits_restore,
                             &needs_relaunch, was_running = nodes_[node].IsRunning(), &members] {
      // Only the command that has started a process learns why it exits.
      needs_relaunch |= was_running && !nodes_[node].IsRunning();
      if (needs_relaunch) return std::string();
      if (nodes_[node].HasExitedWith(EX_CONFIG)) {
        fmt::print(stderr, "skipping node {}, which the cluster has removed or replaced\n", node);
        return std::string();
      }
      nlohmann::json status = client.GetStatus();
      status.erase("catalog_problem");  // Its remedy needs running nodes.
      members.clear();
      for (const nlohmann::json& member : status.at("nodes"))
        members.insert(member.at("id").get<int>());
      // `restore-metadata` needs the etcd that has lost data to keep running.
      const bool is_stale = status.at("metadata") == "stale";
      if (is_stale && !status.at("registered")) awaits_restore = true;
      if (is_stale && awaits_restore) return std::string();
      const std::string problem =
          is_stale ? DescribeReplicationProblem(status) : DescribeAvailabilityProblem(status);
      if (problem.empty() && is_stale && node == 0) {
        fmt::print(stderr, "etcd has lost data; run `slotkv cluster restore-metadata`\n");
      }
      return problem.empty() ? "" : fmt::format("node {} reports: {}", node, problem);
    });
  }
  if (launches_.size() > etcd_launch_count) {
    launches_[etcd_launch_count].preconditions = std::move(preconditions);
  }
  RunLaunches(conditions, deadline, EX_CONFIG);
  if (needs_relaunch) return Start(deadline);
  if (awaits_restore) {
    ThrowError("etcd has lost data, and the nodes wait for `slotkv cluster restore-metadata`");
  }
  std::erase_if(members, [&](int node) { return node >= settings.GetNodeCount(); });
  if (members.empty()) ThrowError("the cluster has removed every node of this directory");
  return members;
}

void LocalCluster::StartNode(int node, Deadline deadline) {
  PlanNodeLaunch(node);
  const auto running_member_count = std::ranges::count_if(etcd_members_, &Daemon::IsRunning);
  const bool has_etcd_quorum = 2 * running_member_count > std::ssize(etcd_members_);
  const auto condition = [&, client = CreateAdminClient(node)] {
    const nlohmann::json status = client.GetStatus();
    return status.at("registered") || !has_etcd_quorum ? "" : DescribeReplicationProblem(status);
  };
  RunLaunches({condition}, deadline);
}

int LocalCluster::AddNode(Deadline deadline) {
  const int node = layout_.settings.GetNodeCount();
  ++layout_.settings.added_node_count;
  const ProcessLayout process = layout_.GetNode(node);
  nodes_.emplace_back(process.name, process.directory);
  StartNode(node, deadline);
  return node;
}

void LocalCluster::Stop() {
  for (const std::deque<Daemon>* group : {&nodes_, &etcd_members_}) {
    std::vector<const Daemon*> daemons;
    for (const Daemon& daemon : *group) daemons.push_back(&daemon);
    StopDaemons(daemons, SIGTERM);
  }
}

void LocalCluster::StopNode(int node) { StopDaemons({&GetNodeDaemon(node)}, SIGTERM); }

nlohmann::json LocalCluster::GetStatus() const {
  const auto describe = [](const Daemon& daemon, const ProcessLayout& process, int id) {
    return nlohmann::json{{"id", id},
                          {"pid", GetPidOrNull(daemon)},
                          {"address", process.GetAddress(0)},
                          {"peer_address", process.GetAddress(1)},
                          {"data_directory", process.GetDataDirectory().string()},
                          {"log", (process.directory / "log").string()}};
  };
  nlohmann::json status;
  for (int node = 0; node < std::ssize(nodes_); ++node) {
    status["nodes"].push_back(describe(nodes_[node], layout_.GetNode(node), node));
    status["nodes"].back()["metrics_address"] = layout_.GetNode(node).GetMetricsAddress();
  }
  for (int index = 0; index < std::ssize(etcd_members_); ++index) {
    status["etcd"].push_back(describe(etcd_members_[index], layout_.GetEtcdMember(index), index));
  }
  return status;
}

Daemon& LocalCluster::GetNodeDaemon(int node) {
  if (node < 0 || node >= std::ssize(nodes_)) {
    ThrowError("--node {} does not exist; the cluster has nodes 0 to {}", node, nodes_.size() - 1);
  }
  return nodes_[node];
}

void LocalCluster::PlanNodeLaunch(int node) {
  Daemon& daemon = GetNodeDaemon(node);
  if (daemon.IsRunning()) return;
  launches_.push_back({&daemon,
                       layout_.GetNode(node).ports,
                       layout_.BuildNodeCommand(node),
                       {},
                       layout_.ListOtherNodesCpus(node)});
}

void LocalCluster::RunLaunches(const std::vector<WaitCondition>& conditions, Deadline deadline,
                               std::optional<int> allowed_exit_status) {
  const std::vector<Launch> launches = std::exchange(launches_, {});
  layout_.ValidateSettings();
  for (const Launch& launch : launches) {
    for (const int port : launch.ports) CheckPortIsFree(port, launch.daemon->GetName());
  }
  layout_.SaveSettings();
  std::vector<const Daemon*> started_daemons;
  const auto wait_for = [&](const std::vector<WaitCondition>& awaited_conditions) {
    for (const WaitCondition& condition : awaited_conditions) {
      WaitUntil(deadline, [&] {
        for (const Daemon* daemon : started_daemons) daemon->CheckRunning(allowed_exit_status);
        return condition();
      });
    }
  };
  try {
    for (const Launch& launch : launches) {
      wait_for(launch.preconditions);
      started_daemons.push_back(launch.daemon);
      const absl::Cleanup restore_cpus = [cpus = GetAvailableCpus()] { SetAvailableCpus(cpus); };
      AvoidCpus(launch.avoided_cpus);
      launch.daemon->Start(launch.command);
    }
    wait_for(conditions);
  } catch (const std::exception&) {
    StopDaemons(started_daemons, SIGKILL);
    throw;
  }
}

AdminClient LocalCluster::CreateAdminClient(int node) const {
  ClientAccessFlags flags;
  if (layout_.settings.uses_tls) {
    flags.tls = {layout_.GetTlsPath("ca.pem"), layout_.GetTlsPath("node.pem"),
                 layout_.GetTlsPath("node.key")};
  }
  // A password in the environment comes first, since running nodes may have an earlier file's.
  if (flags.Load().password.empty()) {
    flags.password_file = layout_.settings.FindServerOption("password_file");
  }
  return {layout_.GetNode(node).GetAddress(), flags.Load()};
}

}  // namespace slotkv::tools
