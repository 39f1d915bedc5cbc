#include "tools/cli/local_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "tools/common/certificate_authority.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"

namespace slotkv::tools {
namespace {

constexpr int kFormatVersion = 1;

// Returns the next `core_count` processors of `settings.cpus`, which the nodes take in turn.
std::vector<int> SelectCpus(const LocalSettings& settings, int node) {
  std::vector<int> cpus = ParseCpuList(settings.cpus);
  std::ranges::rotate(cpus, cpus.begin() + node * settings.core_count % std::ssize(cpus));
  cpus.resize(std::min<size_t>(cpus.size(), settings.core_count));
  return cpus;
}

// Returns the flag of slotkv-server for KEY=VALUE, without the value.
std::string GetServerFlag(const std::string& option) {
  std::string flag = "--" + option.substr(0, option.find('='));
  std::ranges::replace(flag, '_', '-');
  return flag;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalSettings, initial_node_count, base_port, etcd_member_count,
                                   core_count, memory, disk, cpus, server_options, added_node_count,
                                   cluster_id, is_initialized)

// A cluster of up to 24 nodes stays within 100 ports.
int LocalSettings::GetNodeCapacity() const { return std::max(40, initial_node_count + 16); }

void LocalSettings::SetServerOption(const std::string& option) {
  const size_t separator_index = option.find('=');
  if (separator_index == std::string::npos)
    ThrowError("--server-option {:?} is not KEY=VALUE", option);
  std::erase_if(server_options, [&](const std::string& saved_option) {
    return GetServerFlag(saved_option) == GetServerFlag(option);
  });
  if (separator_index + 1 < option.size()) server_options.push_back(option);
}

std::string LocalSettings::FindServerOption(const std::string& key) const {
  const auto option = std::ranges::find(server_options, GetServerFlag(key), GetServerFlag);
  return option == server_options.end() ? "" : option->substr(option->find('=') + 1);
}

std::string ProcessLayout::GetAddress(size_t port_index) const {
  return fmt::format("127.0.0.1:{}", ports.at(port_index));
}

// The block has no third port for each node, but loopback has more addresses.
std::string ProcessLayout::GetMetricsAddress() const {
  return fmt::format("127.0.0.2:{}", ports.front());
}

void LocalLayout::CreateCertificates() const {
  std::filesystem::create_directories(GetTlsPath(""));
  const CertificateAuthority authority;
  authority.WriteCertificate(GetTlsPath("ca.pem"));
  authority.IssueCertificate(GetTlsPath("node"), "IP:127.0.0.1,DNS:localhost");
}

void LocalLayout::LoadSettings() {
  const std::string path = GetSettingsPath();
  try {
    const auto document = ParseJson(ReadFile(path));
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      ThrowError("{} has format_version {}; this program reads {}", path, version, kFormatVersion);
    }
    document.get_to(settings);
    settings.uses_tls = document.value("uses_tls", false);
    settings.rack_count = document.value("rack_count", 1);  // Release 0.1.0 omits it.
  } catch (const nlohmann::json::exception& error) {
    ThrowError("{} is malformed: {}", path, error.what());
  }
}

void LocalLayout::SaveSettings() const {
  nlohmann::json document = settings;
  document["rack_count"] = settings.rack_count;
  document["uses_tls"] = settings.uses_tls;
  document["format_version"] = kFormatVersion;
  WriteFile(GetSettingsPath(), document.dump(2) + "\n");
}

void LocalLayout::ValidateSettings() const {
  constexpr int kMaxPort = 65535;
  const int last_port = GetEtcdMember(settings.etcd_member_count - 1).ports.back();
  if (last_port > kMaxPort) {
    ThrowError("--base-port {} needs ports up to {}, but the highest port is {}",
               settings.base_port, last_port, kMaxPort);
  }
  if (settings.GetNodeCount() > settings.GetNodeCapacity()) {
    ThrowError("this cluster has ports for {} nodes; create a larger one with --nodes",
               settings.GetNodeCapacity());
  }
}

ProcessLayout LocalLayout::GetNode(int node) const {
  const int port = settings.base_port + node;
  return {fmt::format("node {}", node),
          directory / fmt::format("node-{}", node),
          {port, port + settings.GetNodeCapacity()}};
}

ProcessLayout LocalLayout::GetEtcdMember(int member_index) const {
  const int port = settings.base_port + 2 * (settings.GetNodeCapacity() + member_index);
  const std::string name = fmt::format("etcd-{}", member_index);
  return {name, directory / name, {port, port + 1}};
}

std::vector<std::string> LocalLayout::GetEtcdEndpoints() const {
  std::vector<std::string> endpoints;
  endpoints.reserve(settings.etcd_member_count);
  for (int index = 0; index < settings.etcd_member_count; ++index) {
    endpoints.push_back(GetEtcdMember(index).GetAddress());
  }
  return endpoints;
}

control::EtcdAccess LocalLayout::GetEtcdAccess() const {
  if (!settings.uses_tls) return {};
  return {GetTlsPath("ca.pem"), GetTlsPath("node.pem"), GetTlsPath("node.key")};
}

std::vector<int> LocalLayout::ListOtherNodesCpus(int node) const {
  if (settings.cpus.empty()) return {};
  std::vector<int> cpus = ParseCpuList(settings.cpus);
  for (const int cpu : SelectCpus(settings, node)) std::erase(cpus, cpu);
  return cpus;
}

std::vector<std::string> LocalLayout::BuildNodeCommand(int node) const {
  const ProcessLayout process = GetNode(node);
  std::vector<std::string> command = {
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("slotkv-server"),
      fmt::format("--node={}", node),
      "--data-directory=" + process.GetDataDirectory().string(),
      "--listen=" + process.GetAddress(0),
      "--peer-listen=" + process.GetAddress(1),
      "--metrics-listen=" + process.GetMetricsAddress(),
      fmt::format("--etcd={}", fmt::join(GetEtcdEndpoints(), ",")),
      fmt::format("--cores={}", settings.core_count),
      "--memory=" + settings.memory,
      "--disk=" + settings.disk};
  if (settings.rack_count > 1) {
    command.push_back(fmt::format("--rack=rack-{}", node % settings.rack_count));
  }
  if (!settings.cpus.empty()) {
    command.push_back(fmt::format("--cpus={}", fmt::join(SelectCpus(settings, node), ",")));
  }
  if (settings.uses_tls) {
    command.insert(
        command.end(),
        {"--tls-certificate-file=" + GetTlsPath("node.pem"),
         "--tls-key-file=" + GetTlsPath("node.key"), "--peer-tls-ca-file=" + GetTlsPath("ca.pem"),
         "--etcd-certificate-file=" + GetTlsPath("node.pem"),
         "--etcd-key-file=" + GetTlsPath("node.key"), "--etcd-ca-file=" + GetTlsPath("ca.pem")});
  }
  for (const std::string& option : settings.server_options) {
    command.push_back(GetServerFlag(option) +
                      std::string(std::ranges::find(option, '='), option.end()));
  }
  return command;
}

std::vector<std::string> LocalLayout::BuildEtcdCommand(int member_index) const {
  const std::string scheme = settings.uses_tls ? "https://" : "http://";
  std::vector<std::string> members;
  for (int index = 0; index < settings.etcd_member_count; ++index) {
    const ProcessLayout member = GetEtcdMember(index);
    members.push_back(fmt::format("{}={}{}", member.name, scheme, member.GetAddress(1)));
  }
  const ProcessLayout process = GetEtcdMember(member_index);
  std::vector<std::string> command = {
      "etcd",
      "--name=" + process.name,
      "--data-dir=" + process.GetDataDirectory().string(),
      "--listen-client-urls=" + scheme + process.GetAddress(0),
      "--advertise-client-urls=" + scheme + process.GetAddress(0),
      "--listen-peer-urls=" + scheme + process.GetAddress(1),
      "--initial-advertise-peer-urls=" + scheme + process.GetAddress(1),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      "--initial-cluster-token=" + settings.cluster_id,
      "--pre-vote",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000"};
  if (!settings.uses_tls) return command;
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(command.end(), {prefix + "cert-file=" + GetTlsPath("node.pem"),
                                   prefix + "key-file=" + GetTlsPath("node.key"),
                                   prefix + "trusted-ca-file=" + GetTlsPath("ca.pem"),
                                   prefix + "client-cert-auth"});
  }
  return command;
}

}  // namespace slotkv::tools
