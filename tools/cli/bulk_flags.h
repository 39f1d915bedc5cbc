#pragma once

#include <CLI/CLI.hpp>
#include <limits>
#include <string>

#include "slotkv/client.h"
#include "tools/cli/connection_flags.h"

namespace slotkv::tools {

// The flags of the commands that read or write many keys. This object must outlive the parsing of
// the commands that they are added to.
struct BulkFlags {
  ConnectionFlags connection;
  double timeout_seconds = 60;
  double max_rate = std::numeric_limits<double>::infinity();
  bool should_restart = false;
  bool should_resume = false;
  bool should_overwrite = false;

  void AddConnectionFlags(CLI::App& command);
  void AddRateFlags(CLI::App& command);  // Includes those above.
  // For a command that writes to the cluster, or to files. Each includes those of AddRateFlags().
  void AddResumeFlags(CLI::App& command);
  void AddOutputFlags(CLI::App& command);

  ClientOptions MakeClientOptions() const;
  // For the client of the bulk writes, which nodes pace. See ClientOptions::cluster_id.
  ClientOptions MakeWriterOptions(std::string cluster_id = {}) const;
  // Needs the seed within the timeout, like the client's constructor. So a command calls it right
  // after that, and then outlives its seed.
  std::string FetchClusterId() const;
};

}  // namespace slotkv::tools
