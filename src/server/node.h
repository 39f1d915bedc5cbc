// One node, wired together over abstract I/O. The server and the simulator both run it.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/boot_id.h"
#include "control/metadata/map_file.h"
#include "control/metadata/metadata_store.h"
#include "frontend/auth/access_policy.h"
#include "frontend/resp/resp_topology.h"
#include "io/disk/file_system.h"
#include "io/loop/event_loop.h"
#include "io/peer/peer_transport.h"
#include "protocol/limits.h"
#include "replication/lease/read_gate.h"
#include "storage/index/index.h"

namespace slotkv::server {

struct SecurityOptions {
  ClientAccessPolicy clients;
  io::PeerSecurity peers;
};

struct NodeOptions {
  NodeId node = kNoNode;
  std::string cluster_name = "slotkv";
  std::string rack;
  std::string client_listen_address;
  std::string client_advertised_address;
  std::string peer_listen_address;
  std::string peer_advertised_address;
  SecurityOptions security;
  RespTopology resp_topology = RespTopology::kSingle;
  size_t partition_count = 0;  // Applies to a new data directory. Zero: one per core, up to 16.
  size_t memory_bytes = 0;     // The limit of the whole process.
  uint64_t disk_bytes = 0;
  size_t max_connection_count = 10000;
  size_t max_peer_handshake_count = io::PeerNetworkOptions().max_handshake_count;
  size_t handshake_bytes = 0;  // The part of `memory_bytes` that is for TLS handshakes.
  replication::ReadMode read_mode = replication::ReadMode::kClientClock;
  bool allows_follower_reads = true;
  Duration repair_delay = std::chrono::minutes(5);
  Duration scrub_period = std::chrono::hours(24);
  Duration slow_request_threshold = std::chrono::milliseconds(10);
  bool should_balance_leaders = true;

  // Simulations change these to run tiny nodes.
  size_t max_extra_index_bytes = SIZE_MAX;   // As in storage::StoreOptions.
  uint64_t min_hot_slot_read_rate = 50'000;  // Per second.
  size_t max_entry_bytes = protocol::kMaxEntryBytes;
  size_t max_uncommitted_bytes = SIZE_MAX;
  size_t min_request_table_bytes = 0;  // Of each core. What it adds is outside `memory_bytes`.
  size_t resend_guard_bytes = 0;  // Of each core, outside `memory_bytes`. Zero: a share of that.
  size_t process_overhead_bytes = 20 * kMiB;  // Code, stacks, libraries and the slot map.
  uint64_t map_file_bytes = control::MapFile::kFileBytes;  // Its part of `disk_bytes`.
};

struct NodeEnvironment {
  io::EventLoop& control_loop;
  std::vector<io::EventLoop*> loops;  // By core.
  io::FileSystem& file_system;
  control::MetadataStore& metadata_store;  // Used on the control loop.
  // Called at most once, on the control loop, when the process must exit.
  Callback<void(const absl::Status&)> on_exit;
  // Simulations wrap the network, to inject faults into single messages.
  std::function<decltype(io::PeerNetwork::Create)> create_peer_network = io::PeerNetwork::Create;
  BootId boot_id = GetBootId();  // Of the loops' clock.
};

// Each implies the one before it.
enum class NodeCondition : uint8_t {
  kLive,         // No core and no disk has stalled.
  kHealthy,      // The node does its share of the work, and refuses no request for a fault.
  kReady,        // The node has joined its cluster, has a warm cache and is not shutting down.
  kRestartable,  // Every slot has three live voters and its preferred leader; etcd is available.
};

class Node {
 public:
  // Checks or initializes the data directory and listens. Once the loops run, the node recovers,
  // registers and serves. Call it before the loops start; destroy the node after they have stopped.
  static absl::StatusOr<std::unique_ptr<Node>> Create(const NodeOptions& options,
                                                      NodeEnvironment environment);
  virtual ~Node() = default;

  // Replaces the secrets and certificates, and closes the connections that are no longer accepted.
  // It must not enable or disable TLS. Threads: the control loop.
  virtual void SetSecurity(const SecurityOptions& security) = 0;
  // Returns why `condition` does not hold, or "" if it does. Threads: the control loop.
  virtual std::string DescribeProblem(NodeCondition condition) const = 0;
  // Returns the statistics in the Prometheus text format. Threads: the control loop.
  virtual std::string FormatMetrics() = 0;
  // For a MemoryLender. Threads: any.
  virtual storage::Index& GetIndex() = 0;
  // Hands over leadership, then calls `on_exit` with an OK status. Threads: the control loop.
  virtual void Shutdown() = 0;
};

}  // namespace slotkv::server
