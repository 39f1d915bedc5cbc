// The settings of a local cluster, and the paths, ports and command lines that follow from them.
//
//   DIRECTORY/cluster.json
//   DIRECTORY/tls/{ca.pem,node.pem,node.key}, with --tls
//   DIRECTORY/node-ID/{data,log,process}
//   DIRECTORY/etcd-INDEX/{data,log,process}
//
// From `base_port` upward lie GetNodeCapacity() client ports, as many peer ports, and two ports
// for each etcd member. A node serves HTTP on the number of its client port, at 127.0.0.2.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "control/metadata/etcd_access.h"

namespace slotkv::tools {

inline constexpr int kMaxEtcdMemberCount = 7;

struct LocalSettings {
  // Fixed when the cluster is created.
  int initial_node_count = 3;
  int base_port = 7000;
  int etcd_member_count = 1;
  bool uses_tls = false;
  int rack_count = 1;  // Node i is in rack i modulo this.

  // Applied whenever a node starts.
  int core_count = 2;
  std::string memory = "512MiB";
  std::string disk = "4GiB";
  std::string cpus;                         // Empty: the nodes are not pinned.
  std::vector<std::string> server_options;  // KEY=VALUE

  int added_node_count = 0;
  std::string cluster_id;
  bool is_initialized = false;  // Whether etcd has ever held the cluster's metadata.

  int GetNodeCount() const { return initial_node_count + added_node_count; }
  int GetNodeCapacity() const;
  // KEY=VALUE replaces the saved value of that key, and KEY= removes it.
  void SetServerOption(const std::string& option);
  // Returns the value of the server option `key`, or an empty string.
  std::string FindServerOption(const std::string& key) const;
};

// Everything that is needed to start one process.
struct ProcessLayout {
  std::string name;
  std::filesystem::path directory;
  std::vector<int> ports;  // The client port is first.

  std::filesystem::path GetDataDirectory() const { return directory / "data"; }
  std::string GetAddress(size_t port_index = 0) const;
  std::string GetMetricsAddress() const;  // Of a node.
};

struct LocalLayout {
  std::filesystem::path directory;  // Absolute.
  LocalSettings settings;

  std::filesystem::path GetSettingsPath() const { return directory / "cluster.json"; }
  std::string GetTlsPath(const char* name) const { return directory / "tls" / name; }
  // Creates a CA and one certificate for the nodes and etcd.
  void CreateCertificates() const;
  void LoadSettings();
  void SaveSettings() const;
  // Throws unless the settings are consistent and their ports exist.
  void ValidateSettings() const;

  ProcessLayout GetNode(int node) const;
  ProcessLayout GetEtcdMember(int member_index) const;
  std::vector<std::string> GetEtcdEndpoints() const;
  control::EtcdAccess GetEtcdAccess() const;

  // Returns the processors to which only nodes other than `node` are pinned.
  std::vector<int> ListOtherNodesCpus(int node) const;
  std::vector<std::string> BuildNodeCommand(int node) const;
  std::vector<std::string> BuildEtcdCommand(int member_index) const;
};

}  // namespace slotkv::tools
