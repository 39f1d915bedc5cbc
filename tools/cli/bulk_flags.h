#pragma once

#include <CLI/CLI.hpp>
#include <limits>
#include <string>

#include "slotkv/client.h"
#include "tools/bulk/write_pipeline.h"
#include "tools/cli/connection_flags.h"

namespace slotkv::tools {

// The flags of the commands that read or write many keys. This object must outlive the parsing of
// the commands that they are added to.
struct BulkFlags {
  ConnectionFlags connection;
  double timeout_seconds = 60;
  double max_rate = std::numeric_limits<double>::infinity();
  bool should_restart = false;
  bool should_overwrite = false;

  void AddConnectionFlags(CLI::App& command);
  // Each of these includes those above it.
  void AddRateFlags(CLI::App& command);
  void AddResumeFlags(CLI::App& command);
  void AddOutputFlags(CLI::App& command);

  ClientOptions MakeClientOptions() const;
  // These two need the seed within the timeout, like the client's constructor. So a command calls
  // them right after that, and then outlives its seed.
  std::string FetchClusterId() const;
  // Nodes pace scans themselves, but cannot tell a bulk write from a trainer's.
  WritePipeline::RateLimit MakeWriteRateLimit() const;
};

}  // namespace slotkv::tools
