// The configuration of slotkv-server, from flags, a TOML file and the environment.
#pragma once

#include <spdlog/common.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>
#include <vector>

#include "control/metadata/etcd_access.h"
#include "io/loop/runtime.h"
#include "server/node.h"
#include "tools/server/resource_limits.h"
#include "tools/server/security_config.h"

namespace slotkv::tools {

struct ServerConfig {
  server::NodeOptions node;
  std::optional<replication::ReadMode> explicit_read_mode;
  io::RuntimeOptions runtime;
  std::string data_directory;
  std::string metrics_listen_address;  // Empty: no HTTP.
  std::vector<std::string> etcd_endpoints;
  control::EtcdAccess etcd_access;
  SecurityConfig security;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

// Returns the `disk` of the data directory's present size, or nullopt unless `config` enlarges it.
std::optional<uint64_t> FindFormerDiskLimit(const ServerConfig& config);

class ServerConfigLoader {
 public:
  // Adds `--config` and a flag for each key to `app`, which must not parse after this object ends.
  ServerConfigLoader(CLI::App& app, ResourceLimits limits);

  // Returns the complete configuration, in which a flag overrides the file's key. Throws an error
  // that names the key and where its value came from. Requires: `app` has parsed the arguments.
  ServerConfig Load() const;
  // Throws if a start would refuse the memory, disk, cores or partitions of `config`.
  void CheckLimits(const ServerConfig& config) const;
  // Like Load(), but applies and checks only the keys that a running node can change.
  SecurityConfig LoadSecurityConfig() const;

 private:
  struct Value {
    std::string text;
    std::string origin;  // Such as "--memory" or "node.toml:3: memory".
  };
  using Values = std::map<std::string, Value>;  // By key name.

  Values ReadValues() const;
  Values ReadConfigFile() const;
  static ServerConfig ApplyValues(const Values& values, bool is_reload);
  void FitServingThreads(const Values& values, io::RuntimeOptions& runtime) const;
  void FitMemory(server::NodeOptions& node) const;

  const ResourceLimits limits_;
  std::string config_path_;
  Values flag_values_;
};

}  // namespace slotkv::tools
