#include <fmt/format.h>

#include <memory>
#include <numeric>

#include "tools/cli/admin_client.h"
#include "tools/cli/cluster_changes.h"
#include "tools/cli/commands.h"
#include "tools/common/etcd_options.h"

namespace slotkv::tools {
namespace {

// Prints what stops no slot yet, but lets a single failure do so.
void PrintWarnings(const nlohmann::json& status) {
  if (const size_t slot_count = status.at("slots").value("rack_violations", size_t{0})) {
    fmt::print(
        "Warning: {} slots have too many voters in one rack. They move once another rack has a "
        "node that is up and has room. A new rack needs `slotkv cluster rebalance`.\n",
        slot_count);
  }
  if (const std::string risk = status.value("metadata_risk", ""); !risk.empty()) {
    fmt::print("Warning: {}.\n", risk);
  }
}

void PrintStatus(const nlohmann::json& status) {
  const std::string problem = fmt::to_string(fmt::join(ListHealthProblems(status), "\n  "));
  fmt::print("Cluster {}, map version {}: {}\n", status.at("cluster_id").get<std::string>(),
             status.at("version").dump(), problem.empty() ? "healthy" : problem);
  PrintWarnings(status);
  if (!status.at("settled") && problem.empty()) fmt::print("{}\n", DescribeMoves(status));
  constexpr const char* kRowFormat = "{:>4}  {:<21}  {:<14}  {:>8}  {:>7}  {}\n";
  fmt::print(kRowFormat, "NODE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "RACK");
  for (const nlohmann::json& node : status.at("nodes")) {
    fmt::print(kRowFormat, node.at("id").dump(), node.at("address").get<std::string>(),
               node.at("state").get<std::string>() + (node.at("draining") ? ", draining" : ""),
               node.at("replicas").dump(), node.at("leaders").dump(),
               node.at("rack").get<std::string>());
  }
}

// Adds a problem to `status` for each leader that is up but does not answer, which the nodes cannot
// observe. Returns whether all answer.
bool CheckLeaderPorts(nlohmann::json& status, const ClientAccess& access) {
  std::vector<nlohmann::json> leaders = status.at("nodes");
  std::erase_if(leaders, [](const nlohmann::json& node) {
    return node.at("state") != "up" || node.at("leaders") == 0;
  });
  const std::map<NodeId, std::string> errors =
      ProbeClientPorts(leaders, access, status.at("cluster_id").get<std::string>());
  for (const auto& [node, error] : errors) AddUnreachableLeader(status, node, error);
  return errors.empty();
}

void RunStatus(const ClusterFlags& flags) {
  const AdminClient client = flags.CreateClient();
  nlohmann::json status = client.GetStatus();
  CheckLeaderPorts(status, client.access);
  if (flags.is_json) {
    fmt::print("{}\n", status.dump());
  } else {
    PrintStatus(status);
  }
}

void RunWaitHealthy(const ClusterFlags& flags) {
  const AdminClient client = flags.CreateClient();
  nlohmann::json status;
  WaitUntil(GetDeadline(flags.timeout_seconds), [&]() -> std::string {
    status = client.GetStatus();
    if (std::string problem = DescribeAvailabilityProblem(status); !problem.empty()) return problem;
    if (std::string problem = status.value("overfilled_node", ""); !problem.empty()) return problem;
    return CheckLeaderPorts(status, client.access) ? ""
                                                   : status["problems"].back().get<std::string>();
  });
  if (flags.is_json || status.at("healthy")) {
    fmt::print("{}\n", flags.is_json ? status.dump() : "The cluster is healthy.");
  } else {
    fmt::print("Every slot has three live voters, but {}\n",
               fmt::join(ListHealthProblems(status), "\n  "));
  }
  if (!flags.is_json) PrintWarnings(status);
}

void AddInitCommand(CLI::App& cluster) {
  struct InitFlags {
    std::vector<std::string> etcd_endpoints;
    control::EtcdAccess etcd_access;
    size_t node_count = 0;
    double timeout_seconds = 10;
    control::BootstrapOptions options;
  };
  const auto flags = std::make_shared<InitFlags>();
  CLI::App* const command = cluster.add_subcommand("init", "Create a cluster's metadata in etcd");
  command->add_option("--etcd", flags->etcd_endpoints, "etcd endpoints: HOST:PORT,...")
      ->delimiter(',')
      ->required();
  control::EtcdAccess& access = flags->etcd_access;
  command->add_option("--etcd-ca-file", access.ca_file, "Use TLS, and trust these CAs");
  command->add_option("--etcd-certificate-file", access.certificate_file, "Client certificate");
  command->add_option("--etcd-key-file", access.key_file, "Key of the client certificate");
  command->add_option("--etcd-user", access.user, "User, if etcd has authentication enabled");
  command->add_option("--etcd-password-file", access.password_file,
                      "File with the user's password; default: $SLOTKV_ETCD_PASSWORD");
  command->add_option("--nodes", flags->node_count, "Place the slots on nodes 0 to N-1")
      ->check(CLI::Range(size_t{3}, kMaxNodeCount))
      ->required();
  command->add_option("--cluster-name", flags->options.cluster_name, "Prefix of the keys in etcd")
      ->capture_default_str();
  command->add_option("--timeout", flags->timeout_seconds, "Timeout in seconds")
      ->capture_default_str();
  command->callback([flags] {
    ValidateEtcdOptions(flags->etcd_endpoints, flags->etcd_access);
    control::BootstrapOptions& options = flags->options;
    options.cluster_id = GenerateClusterId();
    options.nodes.resize(flags->node_count);
    std::iota(options.nodes.begin(), options.nodes.end(), 0);
    WaitUntil(GetDeadline(flags->timeout_seconds),
              CreateInitializeCondition(flags->etcd_endpoints, flags->etcd_access, options));
    fmt::print("Created cluster {}. It serves once nodes 0 to {} have started.\n",
               options.cluster_id, options.nodes.back());
  });
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  CLI::App* const cluster = app.add_subcommand("cluster", "Administer a cluster");
  cluster->require_subcommand(1);
  AddInitCommand(*cluster);

  AddClusterCommand<ClusterFlags>(*cluster, "status", "Show the state of the nodes and slots",
                                  RunStatus);
  auto [command, flags] = AddClusterCommand<ClusterFlags>(
      *cluster, "wait-healthy", "Wait until every slot has three live voters", RunWaitHealthy);
  flags.AddTimeoutTo(command, /*default_seconds=*/60);
  AddClusterChangeCommands(*cluster);
  AddVerifyCommand(*cluster);
}

}  // namespace slotkv::tools
