#include "tools/server/server_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/address.h"
#include "base/machine_clock.h"
#include "server/store_limits.h"
#include "storage/format/layout_file.h"
#include "tools/common/errors.h"
#include "tools/common/etcd_options.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"
#include "tools/common/toml_file.h"

namespace slotkv::tools {
namespace {

using Config = ServerConfig;
using Text = const std::string&;

struct Key {
  const char* name;
  const char* default_text;  // nullptr: required. "": Load() derives the value, or there is none.
  const char* description;
  void (*apply)(Config& config, Text text);
  bool is_reloaded = false;
};

constexpr bool kReloaded = true;

constexpr const char* kRequired = nullptr;
// Each thread keeps a processor busy. docs/performance.md derives how many a load needs.
constexpr size_t kMaxDefaultCoreCount = 16;

std::string NormalizeAddress(Text text) {
  return FormatAddress(GetValueOrThrow(ParseAddress(text)));
}

// Also accepts NAME-ID, which is how a StatefulSet names its pods.
NodeId ParseNodeId(Text text) {
  const size_t hyphen_index = text.rfind('-');
  const bool has_name = absl::ascii_isalpha(text.front()) && hyphen_index != std::string::npos;
  return ParseInteger(has_name ? text.substr(hyphen_index + 1) : text, 0, kMaxNodeCount - 1);
}

std::vector<std::string> ParseEtcdEndpoints(Text text) {
  std::vector<std::string> endpoints = absl::StrSplit(text, ',');
  for (std::string& endpoint : endpoints) {
    absl::StripAsciiWhitespace(&endpoint);
    if (!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) {
      endpoint = NormalizeAddress(endpoint);
    }
  }
  return endpoints;
}

template <typename T>
T ParseChoice(Text text, const std::map<std::string, T>& choices) {
  if (choices.contains(text)) return choices.at(text);
  std::vector<std::string> names;
  names.reserve(choices.size());
  for (const auto& [name, value] : choices) names.push_back(name);
  ThrowError("{:?} is not one of {}", text, fmt::join(names, ", "));
}

std::optional<replication::ReadMode> ParseReadMode(Text text) {
  using enum replication::ReadMode;
  return ParseChoice<std::optional<replication::ReadMode>>(text, {{"auto", std::nullopt},
                                                                  {"lease", kLease},
                                                                  {"client_clock", kClientClock},
                                                                  {"confirm", kConfirm}});
}

spdlog::level::level_enum ParseLogLevel(Text text) {
  using enum spdlog::level::level_enum;
  return ParseChoice<spdlog::level::level_enum>(
      text, {{"debug", debug}, {"info", info}, {"warning", warn}, {"error", err}});
}

TlsMode ParseTlsMode(Text text) {
  return ParseChoice<TlsMode>(
      text,
      {{"off", TlsMode::kOff}, {"optional", TlsMode::kOptional}, {"required", TlsMode::kRequired}});
}

template <std::string SecurityConfig::*kField>
void SetSecurityField(Config& config, Text text) {
  config.security.*kField = text;
}

template <std::string control::EtcdAccess::*kField>
void SetEtcdField(Config& config, Text text) {
  config.etcd_access.*kField = text;
}

// Applied in this order.
constexpr auto kKeys = std::to_array<Key>({
    {"node", kRequired,
     "Node ID, unique in the cluster; or a pod name that ends with it, such as slotkv-3",
     [](Config& config, Text text) { config.node.node = ParseNodeId(text); }},
    {"data_directory", kRequired, "Directory of the node's data; created if absent",
     [](Config& config, Text text) { config.data_directory = text; }},
    {"etcd", kRequired, "etcd endpoints, each HOST:PORT or a URL",
     [](Config& config, Text text) { config.etcd_endpoints = ParseEtcdEndpoints(text); }},
    {"memory", "",
     "Limit of the whole process, such as 512MiB; default: 90% of the cgroup's, if any",
     [](Config& config, Text text) { config.node.memory_bytes = ParseSize(text); }},
    {"disk", kRequired, "Disk limit of the data directory, such as 4GiB",
     [](Config& config, Text text) { config.node.disk_bytes = ParseSize(text); }},
    {"cluster_name", "slotkv", "Prefix of the cluster's keys in etcd",
     [](Config& config, Text text) { config.node.cluster_name = ParseName(text); }},
    {"rack", "", "Failure domain; the replicas of a slot go to different racks",
     [](Config& config, Text text) { config.node.rack = ParseName(text); }},
    {"listen", "127.0.0.1:7000", "HOST:PORT for clients",
     [](Config& config, Text text) {
       config.node.client_listen_address = NormalizeAddress(text);
       config.node.client_advertised_address = config.node.client_listen_address;
     }},
    {"advertise", "", "HOST:PORT that clients are sent to; default: listen",
     [](Config& config, Text text) {
       config.node.client_advertised_address = NormalizeAddress(text);
     }},
    {"peer_listen", "127.0.0.1:17000", "HOST:PORT for other nodes",
     [](Config& config, Text text) {
       config.node.peer_listen_address = NormalizeAddress(text);
       config.node.peer_advertised_address = config.node.peer_listen_address;
     }},
    {"peer_advertise", "", "HOST:PORT that other nodes connect to; default: peer_listen",
     [](Config& config, Text text) {
       config.node.peer_advertised_address = NormalizeAddress(text);
     }},
    {"metrics_listen", "off", "HOST:PORT for /metrics and the health checks, by HTTP; or off",
     [](Config& config, Text text) {
       if (text != "off") config.metrics_listen_address = NormalizeAddress(text);
     }},
    {"password_file", "", "File with the read-write password; default: $SLOTKV_PASSWORD",
     SetSecurityField<&SecurityConfig::password_file>, kReloaded},
    {"read_only_password_file", "", "The read-only password; default: $SLOTKV_READ_ONLY_PASSWORD",
     SetSecurityField<&SecurityConfig::read_only_password_file>, kReloaded},
    {"admin_password_file", "", "The admin password; default: $SLOTKV_ADMIN_PASSWORD",
     SetSecurityField<&SecurityConfig::admin_password_file>, kReloaded},
    {"credentials_file", "", "TOML file of named credentials, each for some tables and keys",
     SetSecurityField<&SecurityConfig::credentials_file>, kReloaded},
    {"peer_secret_file", "", "File with the nodes' shared secret; default: $SLOTKV_PEER_SECRET",
     SetSecurityField<&SecurityConfig::peer_secret_file>, kReloaded},
    {"tls_certificate_file", "", "The node's certificate and intermediate CAs; enables TLS",
     SetSecurityField<&SecurityConfig::tls_certificate_file>, kReloaded},
    {"tls_key_file", "", "The certificate's key; default: in tls_certificate_file",
     SetSecurityField<&SecurityConfig::tls_key_file>, kReloaded},
    {"tls", "", "For clients: off, optional or required; default: required with a certificate",
     [](Config& config, Text text) { config.security.tls = ParseTlsMode(text); }, kReloaded},
    {"tls_client_ca_file", "", "If set, TLS clients need a certificate from these CAs",
     SetSecurityField<&SecurityConfig::tls_client_ca_file>, kReloaded},
    {"peer_tls", "", "For peers: off, optional or required; default: required with a certificate",
     [](Config& config, Text text) { config.security.peer_tls = ParseTlsMode(text); }, kReloaded},
    {"peer_tls_ca_file", "", "The CAs that issue the nodes' certificates",
     SetSecurityField<&SecurityConfig::peer_tls_ca_file>, kReloaded},
    {"peer_tls_server_name", "", "Name in the peers' certificates; default: their hosts",
     SetSecurityField<&SecurityConfig::peer_tls_server_name>, kReloaded},
    {"etcd_ca_file", "", "The CAs that issue etcd's certificates; enables TLS",
     SetEtcdField<&control::EtcdAccess::ca_file>},
    {"etcd_certificate_file", "", "Client certificate for etcd",
     SetEtcdField<&control::EtcdAccess::certificate_file>},
    {"etcd_key_file", "", "Key of the client certificate for etcd",
     SetEtcdField<&control::EtcdAccess::key_file>},
    {"etcd_user", "", "User, if etcd has authentication enabled",
     SetEtcdField<&control::EtcdAccess::user>},
    {"etcd_password_file", "", "File with etcd_user's password; default: $SLOTKV_ETCD_PASSWORD",
     SetEtcdField<&control::EtcdAccess::password_file>},
    {"cpus", "", "Processors to pin to, such as 0-3,8; default: none, unless all are used",
     [](Config& config, Text text) { config.runtime.cpus = ParseCpuList(text); }},
    {"cores", "", "Number of serving threads; default: one per processor, at most 16 without cpus",
     [](Config& config, Text text) {
       config.runtime.serving_loop_count = ParseInteger(text, 1, kMaxCoreCount);
     }},
    {"spin_interval", "1ms", "A serving thread polls while its events are closer than this",
     [](Config& config, Text text) { config.runtime.spin_interval = ParseDuration(text, {}); }},
    // Half as many partitions as cores dedicates cores to writes. Lookups then cost up to 10% less,
    // but the peak of puts falls by a third, so it suits only loads with few puts
    // (journal/decisions/frontend/dedicated-cores.md).
    {"partitions", "", "Number of partitions of a new data directory; default: cores, at most 16",
     [](Config& config, Text text) {
       config.node.partition_count = ParseInteger(text, 1, kMaxCoreCount);
     }},
    {"max_connections", "10000", "Limit of client connections",
     [](Config& config,
        Text text) { config.node.max_connection_count = ParseInteger(text, 1, 1'000'000); }},
    {"resp_topology", "single",
     "single shows RESP clients one shard and forwards commands; leaders redirects them",
     [](Config& config, Text text) {
       using enum server::RespTopology;
       config.node.resp_topology =
           ParseChoice<server::RespTopology>(text, {{"single", kSingle}, {"leaders", kLeaders}});
     }},
    {"read_mode", "auto",
     "auto; lease if the clock runs while the machine is paused; otherwise client_clock or confirm",
     [](Config& config, Text text) { config.explicit_read_mode = ParseReadMode(text); }},
    {"follower_reads", "on", "on lets clients that ask for it read from followers; off does not",
     [](Config& config, Text text) {
       config.node.allows_follower_reads = ParseChoice<bool>(text, {{"on", true}, {"off", false}});
     }},
    {"repair_delay", "5m", "How long a node is down before its replicas are rebuilt elsewhere",
     [](Config& config, Text text) { config.node.repair_delay = ParseDuration(text, {}); }},
    {"leader_balancing", "on", "on lets the controller move leaders off overloaded nodes",
     [](Config& config, Text text) {
       config.node.should_balance_leaders = ParseChoice<bool>(text, {{"on", true}, {"off", false}});
     }},
    {"write_pacing", "on", "Has no effect; accepted so that earlier configuration files stay valid",
     [](Config&, Text text) {
       ParseChoice<bool>(text, {{"on", true}, {"off", false}});
     }},
    {"scrub_period", "24h", "Time in which every stored record is verified once",
     [](Config& config, Text text) {
       config.node.scrub_period = ParseDuration(text, std::chrono::seconds(1));
     }},
    {"slow_request_threshold", "10ms", "Requests that take at least this long enter SLOWLOG",
     [](Config& config, Text text) {
       config.node.slow_request_threshold = ParseDuration(text, {});
     }},
    {"log_level", "info", "debug, info, warning or error",
     [](Config& config, Text text) { config.log_level = ParseLogLevel(text); }},
});

std::string GetFlagName(std::string key_name) {
  std::ranges::replace(key_name, '_', '-');
  return "--" + key_name;
}

// Returns the text that the flag would have. An array becomes a comma-separated list.
std::string FormatTomlValue(const toml::node& node, Text origin) {
  if (const auto* const text = node.as_string()) return text->get();
  if (const auto* const integer = node.as_integer()) return std::to_string(integer->get());
  if (!node.is_array())
    ThrowError("{}: the value must be a string, an integer or an array", origin);
  std::vector<std::string> elements;
  for (const toml::node& element : *node.as_array()) {
    elements.push_back(FormatTomlValue(element, origin));
  }
  return fmt::to_string(fmt::join(elements, ","));
}

void ValidateAddresses(const Config& config) {
  const server::NodeOptions& node = config.node;
  for (const auto& [key, text] : {std::pair{"advertise", node.client_advertised_address},
                                  {"peer_advertise", node.peer_advertised_address}}) {
    const std::string host = GetValueOrThrow(ParseAddress(text)).host;
    if (host == "0.0.0.0" || host == "::") {
      ThrowError("{} must be an address that other machines can connect to, not {}", key, text);
    }
  }
  if (node.client_listen_address == node.peer_listen_address) {
    ThrowError("listen and peer_listen are both {}", node.peer_listen_address);
  }
  if (Text address = config.metrics_listen_address;
      address == node.client_listen_address || address == node.peer_listen_address) {
    ThrowError("metrics_listen is {}, like listen or peer_listen", address);
  }
}

// It reads the layout without locking the directory, so that a running node can be checked.
absl::StatusOr<storage::Layout> ReadLayout(const Config& config) {
  std::ifstream file(std::filesystem::path(config.data_directory) / storage::kLayoutFileName);
  if (!file) return absl::NotFoundError("the data directory has no readable layout");
  std::ostringstream bytes;
  bytes << file.rdbuf();
  return storage::DecodeLayout(bytes.str());
}

void ValidateDiskLimit(const Config& config) {
  const auto layout = ReadLayout(config);
  if (!layout.ok()) return;  // The directory is new, or the start reports its damage.
  ThrowIfError(storage::CheckDiskLimit(
      {.disk_bytes = config.node.disk_bytes, .reserved_disk_bytes = config.node.map_file_bytes},
      layout->geometry));
}

void ConfigureReadMode(Config& config) {
  using enum replication::ReadMode;
  config.node.read_mode =
      config.explicit_read_mode.value_or(MayRunUnderHypervisor() ? kClientClock : kLease);
}

}  // namespace

std::optional<uint64_t> FindFormerDiskLimit(const ServerConfig& config) {
  const auto layout = ReadLayout(config);
  if (!layout.ok()) return std::nullopt;
  const storage::Geometry& geometry = layout->geometry;
  const auto get_limit = [&](uint64_t segment_count) {
    return RoundUp(geometry.GetSegmentOffset(segment_count), geometry.page_bytes) *
               geometry.partition_count +
           config.node.map_file_bytes;
  };
  if (config.node.disk_bytes < get_limit(geometry.segment_count + 1)) return std::nullopt;
  return get_limit(geometry.segment_count);
}

ServerConfigLoader::ServerConfigLoader(CLI::App& app, ResourceLimits limits)
    : limits_(std::move(limits)) {
  app.add_option("--config", config_path_, "TOML file; the key of --peer-listen is peer_listen");
  for (const Key& key : kKeys) {
    const std::string flag = GetFlagName(key.name);
    const auto set_value = [this, &key, flag](Text text) { flag_values_[key.name] = {text, flag}; };
    app.add_option_function<std::string>(flag, set_value, key.description)
        ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
        ->type_name(key.default_text == kRequired ? "REQUIRED" : "TEXT")
        ->default_str(key.default_text == kRequired ? "" : key.default_text);
  }
}

ServerConfigLoader::Values ServerConfigLoader::ReadValues() const {
  Values values = flag_values_;
  if (!config_path_.empty()) values.merge(ReadConfigFile());
  return values;
}

void ServerConfigLoader::CheckLimits(const ServerConfig& config) const {
  const auto layout = ReadLayout(config);
  if (!layout.ok() && !absl::IsNotFound(layout.status())) return;  // The start reports the damage.
  const absl::Status status =
      server::CheckStoreLimits(config.node, config.runtime.serving_loop_count,
                               layout.ok() ? std::optional(layout->geometry) : std::nullopt);
  if (status.ok()) return;
  const Values values = ReadValues();
  std::vector<std::string> origins;
  for (const char* const name : {"memory", "disk", "cores", "partitions"}) {
    if (values.contains(name)) origins.push_back(values.at(name).origin);
  }
  ThrowError("{} (see {})", std::string(status.message()), fmt::join(origins, ", "));
}

// A reload also needs the required keys, which a truncated file may lack.
ServerConfig ServerConfigLoader::ApplyValues(const Values& values, bool is_reload) {
  ServerConfig config;
  for (const Key& key : kKeys) {
    const auto entry = values.find(key.name);
    if (entry == values.end()) {
      if (key.default_text == kRequired) {
        ThrowError("{} is required, in the --config file or as {}", key.name,
                   GetFlagName(key.name));
      }
      if (*key.default_text != '\0') key.apply(config, key.default_text);
      continue;
    }
    if (is_reload && !key.is_reloaded) continue;
    try {
      if (entry->second.text.empty()) ThrowError("the value is empty");
      key.apply(config, entry->second.text);
    } catch (const std::runtime_error& error) {
      ThrowError("{}: {}", entry->second.origin, error.what());
    }
  }
  return config;
}

SecurityConfig ServerConfigLoader::LoadSecurityConfig() const {
  return ApplyValues(ReadValues(), /*is_reload=*/true).security;
}

ServerConfig ServerConfigLoader::Load() const {
  const Values values = ReadValues();
  ServerConfig config = ApplyValues(values, /*is_reload=*/false);
  FitServingThreads(values, config.runtime);
  FitMemory(config.node);
  ValidateAddresses(config);
  ValidateDiskLimit(config);
  ConfigureReadMode(config);
  ValidateEtcdOptions(config.etcd_endpoints, config.etcd_access);
  config.node.security = LoadSecurityOptions(config.security, config.node);
  return config;
}

void ServerConfigLoader::FitServingThreads(const Values& values,
                                           io::RuntimeOptions& runtime) const {
  const size_t max_polling_count = limits_.GetMaxPollingThreadCount();
  size_t& core_count = runtime.serving_loop_count;
  if (!values.contains("cores")) {
    core_count = runtime.cpus.empty() ? std::min(limits_.cpus.size(), kMaxDefaultCoreCount)
                                      : runtime.cpus.size();
    core_count = std::clamp<size_t>(max_polling_count, 1, core_count);
    // Which subset of the processors is free of interrupts and other services is unknown here.
    if (runtime.cpus.empty() && core_count == limits_.cpus.size()) runtime.cpus = limits_.cpus;
  }
  if (core_count > max_polling_count && !values.contains("spin_interval")) {
    spdlog::warn("Polling is off, because {} cores would exhaust the cgroup's quota of {} CPUs",
                 core_count, limits_.cpu_quota.value_or(0));
    runtime.spin_interval = {};
  }
}

void ServerConfigLoader::FitMemory(server::NodeOptions& node) const {
  const std::optional<uint64_t> default_bytes = limits_.GetDefaultMemoryBytes();
  if (node.memory_bytes == 0) {
    if (!default_bytes) {
      ThrowError(
          "memory is required, in the --config file or as --memory, unless a cgroup limits it");
    }
    node.memory_bytes = *default_bytes;
  } else if (default_bytes && node.memory_bytes >= limits_.memory_bytes) {
    spdlog::warn("memory is lowered from {} to {} bytes, to stay below the cgroup's limit",
                 node.memory_bytes, *default_bytes);
    node.memory_bytes = *default_bytes;
  }
}

ServerConfigLoader::Values ServerConfigLoader::ReadConfigFile() const {
  const toml::table table = ParseToml(ReadFile(config_path_), config_path_);
  Values values;
  for (const auto& [name, node] : table) {
    const std::string location = fmt::format("{}:{}", config_path_, name.source().begin.line);
    const std::string flag = GetFlagName(std::string(name.str()));
    const auto key = std::ranges::find(
        kKeys, flag, [](const Key& candidate) { return GetFlagName(candidate.name); });
    if (key == kKeys.end()) {
      ThrowError("{}: unknown key {:?}; `slotkv-server --help` lists the keys", location,
                 name.str());
    }
    const std::string origin = fmt::format("{}: {}", location, key->name);
    if (!values.emplace(key->name, Value{FormatTomlValue(node, origin), origin}).second) {
      ThrowError("{}: the key is set twice", origin);
    }
  }
  return values;
}

}  // namespace slotkv::tools
