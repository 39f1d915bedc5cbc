#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "tools/cli/commands.h"
#include "tools/cli/local_cluster.h"
#include "tools/common/errors.h"
#include "tools/common/option_values.h"

namespace slotkv::tools {
namespace {

struct LocalFlags {
  std::string directory;
  double timeout_seconds = 120;
  int node = 0;
  bool is_json = false;
  // One for each setting on the command line. They apply over the saved settings.
  std::vector<std::function<void(LocalSettings&)>> overrides;

  LocalLayout GetEmptyLayout() const {
    return {std::filesystem::weakly_canonical(std::filesystem::absolute(directory))};
  }

  LocalLayout LoadLayout() const {
    LocalLayout layout = GetEmptyLayout();
    if (!std::filesystem::exists(layout.GetSettingsPath())) {
      ThrowError("{} holds no local cluster; `slotkv local start` creates one", directory);
    }
    layout.LoadSettings();
    return layout;
  }
};

// Serializes the commands that start or stop the processes of one cluster.
FileDescriptor LockDirectory(const std::string& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.Get() < 0 || flock(descriptor.Get(), LOCK_EX) != 0) {
    ThrowSystemError("cannot open the local cluster {}", directory);
  }
  return descriptor;
}

void CheckUnchanged(const char* flag, int saved_value, int value) {
  if (value != saved_value) {
    ThrowError("{} {} differs from {}, with which this cluster was created", flag, value,
               saved_value);
  }
}

void RunStart(const LocalFlags& flags) {
  std::filesystem::create_directories(flags.directory);
  const FileDescriptor lock = LockDirectory(flags.directory);
  LocalLayout layout = flags.GetEmptyLayout();
  LocalSettings& settings = layout.settings;
  const bool is_new = !std::filesystem::exists(layout.GetSettingsPath());
  if (!is_new) layout.LoadSettings();
  const LocalSettings saved = settings;
  for (const auto& apply_override : flags.overrides) apply_override(settings);
  if (is_new) {
    settings.cluster_id = GenerateClusterId();
    if (settings.uses_tls) layout.CreateCertificates();
  } else {
    if (settings.uses_tls != saved.uses_tls) ThrowError("--tls applies only to a new cluster");
    CheckUnchanged("--nodes", saved.initial_node_count, settings.initial_node_count);
    CheckUnchanged("--base-port", saved.base_port, settings.base_port);
    CheckUnchanged("--etcd-members", saved.etcd_member_count, settings.etcd_member_count);
    CheckUnchanged("--racks", saved.rack_count, settings.rack_count);
  }
  LocalCluster cluster(layout);
  // The settings are saved even if a node fails or none starts, and every later start uses them.
  if (!flags.overrides.empty()) cluster.CheckNodeSettings();
  const std::set<int> nodes = cluster.Start(GetDeadline(flags.timeout_seconds));
  fmt::print(
      "{} nodes are healthy. Connect with --seed {}{}\n", nodes.size(),
      layout.GetNode(*nodes.begin()).GetAddress(),
      settings.uses_tls ? fmt::format(" --tls-ca-file {:?}", layout.GetTlsPath("ca.pem")) : "");
}

void RunStop(const LocalFlags& flags) {
  const FileDescriptor lock = LockDirectory(flags.directory);
  LocalCluster(flags.LoadLayout()).Stop();
}

void RunStartNode(const LocalFlags& flags) {
  const FileDescriptor lock = LockDirectory(flags.directory);
  LocalCluster(flags.LoadLayout()).StartNode(flags.node, GetDeadline(flags.timeout_seconds));
}

void RunStopNode(const LocalFlags& flags) {
  const FileDescriptor lock = LockDirectory(flags.directory);
  LocalCluster(flags.LoadLayout()).StopNode(flags.node);
}

void RunAddNode(const LocalFlags& flags) {
  const FileDescriptor lock = LockDirectory(flags.directory);
  const LocalLayout layout = flags.LoadLayout();
  const int node = LocalCluster(layout).AddNode(GetDeadline(flags.timeout_seconds));
  fmt::print("Node {} listens on {}. It holds no slots until `slotkv cluster rebalance`.\n", node,
             layout.GetNode(node).GetAddress());
}

void RunStatus(const LocalFlags& flags) {
  const nlohmann::json status = LocalCluster(flags.LoadLayout()).GetStatus();
  if (flags.is_json) {
    fmt::print("{}\n", status.dump());
    return;
  }
  constexpr const char* kRowFormat = "{:<4} {:<4} {:>8}  {:<15}  {}\n";
  fmt::print(kRowFormat, "KIND", "ID", "PID", "ADDRESS", "LOG");
  for (const auto& [kind, member_name] : {std::pair{"node", "nodes"}, {"etcd", "etcd"}}) {
    for (const nlohmann::json& process : status[member_name]) {
      fmt::print(kRowFormat, kind, process["id"].dump(),
                 process["pid"].is_null() ? "stopped" : process["pid"].dump(),
                 process["address"].get<std::string>(), process["log"].get<std::string>());
    }
  }
}

// Returns a CLI11 check that accepts the values for which `parse` does not throw.
template <typename Parser>
std::function<std::string(const std::string&)> CreateCheck(Parser parse) {
  return [parse](const std::string& text) -> std::string {
    try {
      parse(text);
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  };
}

void AddSettingFlags(CLI::App& command, LocalFlags& flags) {
  const auto add_flag = [&]<typename T>(const char* name, T LocalSettings::*member,
                                        const char* description) {
    const auto add_override = [&flags, name, member](const T& value) {
      flags.overrides.push_back([=](LocalSettings& settings) {
        settings.*member = value;
        // A saved server option of the same name would override it.
        settings.SetServerOption(fmt::format("{}=", std::string_view(name).substr(2)));
      });
    };
    CLI::Option* const option = command.add_option_function<T>(name, add_override, description);
    if constexpr (fmt::is_formattable<T>()) {
      option->default_str(fmt::to_string(LocalSettings().*member));
    }
    return option;
  };
  add_flag("--nodes", &LocalSettings::initial_node_count, "Number of nodes")
      ->check(CLI::Range(3, 1000));
  add_flag("--racks", &LocalSettings::rack_count, "Number of racks, which the nodes take in turn")
      ->check(CLI::Range(1, 1000));
  add_flag("--cores", &LocalSettings::core_count, "Serving threads per node")
      ->check(CLI::Range(1, kMaxCoreCount));
  add_flag("--memory", &LocalSettings::memory, "Memory limit per node")
      ->check(CreateCheck(ParseSize));
  add_flag("--disk", &LocalSettings::disk, "Disk limit per node")->check(CreateCheck(ParseSize));
  add_flag("--base-port", &LocalSettings::base_port, "Client port of node 0")
      ->check(CLI::Range(1, 65535));
  add_flag("--cpus", &LocalSettings::cpus,
           "Processors that the nodes are pinned to in turn, such as 0-5; default: no pinning")
      ->check(CreateCheck(ParseCpuList));
  add_flag("--etcd-members", &LocalSettings::etcd_member_count, "Number of etcd members")
      ->check(CLI::Range(1, kMaxEtcdMemberCount));
  command.add_flag_callback(
      "--tls",
      [&flags] {
        flags.overrides.emplace_back([](LocalSettings& settings) { settings.uses_tls = true; });
      },
      "Require TLS for clients, peers and etcd, with a new CA in DIRECTORY/tls");
  command.add_option_function<std::vector<std::string>>(
      "--server-option",
      [&flags](const std::vector<std::string>& options) {
        flags.overrides.emplace_back([options](LocalSettings& settings) {
          for (const std::string& option : options) settings.SetServerOption(option);
        });
      },
      "KEY=VALUE for slotkv-server, such as read-mode=confirm; KEY= removes it; repeatable");
}

}  // namespace

void AddLocalCommands(CLI::App& app) {
  CLI::App* const local = app.add_subcommand("local", "Run a cluster on this machine");
  local->require_subcommand(1);
  const auto flags = std::make_shared<LocalFlags>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* const command = local->add_subcommand(name, description);
    command->add_option("--directory", flags->directory, "Directory of the cluster")->required();
    return command->callback([flags, run] { run(*flags); });
  };
  CLI::App* const start = add_command(
      "start", "Create the cluster, or start what is not running; wait until healthy", RunStart);
  AddSettingFlags(*start, *flags);
  add_command("stop", "Stop every process and keep the data", RunStop);
  add_command("status", "List the processes", RunStatus)
      ->add_flag("--json", flags->is_json, "Print JSON");
  CLI::App* const start_node = add_command("start-node", "Start one stopped node", RunStartNode);
  CLI::App* const stop_node = add_command("stop-node", "Stop one node gracefully", RunStopNode);
  CLI::App* const add_node = add_command("add-node", "Start a node without slots", RunAddNode);
  for (CLI::App* const command : {start_node, stop_node}) {
    command->add_option("--node", flags->node, "Node ID")->required();
  }
  for (CLI::App* const command : {start, start_node, add_node}) {
    command->add_option("--timeout", flags->timeout_seconds, "Timeout in seconds")
        ->capture_default_str();
  }
}

}  // namespace slotkv::tools
