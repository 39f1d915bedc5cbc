// The subcommands of `slotkv cluster` that change a running cluster, and what all of them share.
#pragma once

#include <memory>
#include <utility>

#include "tools/cli/admin_client.h"
#include "tools/cli/connection_flags.h"

namespace slotkv::tools {

struct ClusterFlags {
  ConnectionFlags connection;
  bool is_json = false;
  double timeout_seconds = 0;

  AdminClient CreateClient() const { return {connection.seed, connection.access.Load()}; }

  void AddTimeoutTo(CLI::App& command, double default_seconds) {
    timeout_seconds = default_seconds;
    command.add_option("--timeout", timeout_seconds, "Timeout in seconds")->capture_default_str();
  }
};

// Adds a subcommand with the options of ClusterFlags, from which `Flags` derives. Returns it and
// its flags, which live as long as it does.
template <typename Flags>
std::pair<CLI::App&, Flags&> AddClusterCommand(CLI::App& cluster, const char* name,
                                               const char* description, void (*run)(const Flags&)) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = *cluster.add_subcommand(name, description);
  flags->connection.AddTo(command);
  command.add_flag("--json", flags->is_json, "Print JSON");
  command.callback([flags, run] { run(*flags); });
  return {command, *flags};
}

// Returns what is still moving in the cluster that `status` describes, or "" if nothing is.
std::string DescribeMoves(const nlohmann::json& status);

void AddClusterChangeCommands(CLI::App& cluster);

}  // namespace slotkv::tools
