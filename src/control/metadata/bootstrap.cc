#include "control/metadata/bootstrap.h"

#include <fmt/core.h>

#include <set>

#include "base/check.h"
#include "control/metadata/map_store.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::control {
namespace {

constexpr size_t kMaxClusterIdBytes = 255;

absl::Status ValidateOptions(const BootstrapOptions& options) {
  if (options.cluster_id.empty() || options.cluster_id.size() > kMaxClusterIdBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the cluster ID has {} bytes; it must have 1 to {}", options.cluster_id.size(),
                    kMaxClusterIdBytes));
  }
  if (options.nodes.size() < protocol::kReplicaCount) {
    return absl::InvalidArgumentError(fmt::format("a cluster needs at least {} nodes, not {}",
                                                  protocol::kReplicaCount, options.nodes.size()));
  }
  std::set<NodeId> distinct_nodes;
  for (const NodeId node : options.nodes) {
    if (node >= kMaxNodeCount || !distinct_nodes.insert(node).second) {
      return absl::InvalidArgumentError(fmt::format(
          "node ID {} is repeated or exceeds the maximum of {}", node, kMaxNodeCount - 1));
    }
  }
  if (options.used_slot_count == 0 || options.used_slot_count > kSlotCount) {
    return absl::InvalidArgumentError(fmt::format("used_slot_count is {}; it must be 1 to {}",
                                                  options.used_slot_count, kSlotCount));
  }
  return absl::OkStatus();
}

absl::Status CheckInitialization(const MapStore& map_store, const BootstrapOptions& options,
                                 absl::StatusOr<TransactionResult> result) {
  SLOTKV_RETURN_IF_ERROR(result.status());
  const absl::StatusOr<StoredMap> stored =
      map_store.DecodeValues(std::move(result->values), nullptr);
  SLOTKV_RETURN_IF_ERROR(stored.status());
  if (stored->map && stored->map->cluster_id == options.cluster_id) return absl::OkStatus();
  return absl::AlreadyExistsError(fmt::format(
      "cluster '{}' is already initialized{}", options.cluster_name,
      stored->fence.contributors.empty() ? "" : "; its metadata needs restore-metadata"));
}

void StoreFirstMap(MetadataStore& store, const BootstrapOptions& options,
                   Callback<void(absl::Status)> on_done) {
  protocol::SlotMap map = protocol::CreateEmptyMap();
  map.version = 1;
  map.cluster_id = options.cluster_id;
  map.initial_nodes = options.nodes;
  map.initial_slot_count = options.used_slot_count;
  const MapStore map_store(store, options.cluster_name);
  store.Execute(map_store.BuildInitialization(map),
                [map_store, options,
                 on_done = std::move(on_done)](absl::StatusOr<TransactionResult> result) mutable {
                  on_done(CheckInitialization(map_store, options, std::move(result)));
                });
}

}  // namespace

void InitializeCluster(MetadataStore& store, const BootstrapOptions& options,
                       Callback<void(absl::Status)> on_done) {
  if (absl::Status status = ValidateOptions(options); !status.ok()) {
    return on_done(std::move(status));
  }
  store.ReadTopology([&store, options, on_done = std::move(on_done)](
                         const absl::StatusOr<EtcdTopology>& topology) mutable {
    if (!topology.ok()) return on_done(topology.status());
    const std::string risk = DescribeQuorumRisk(*topology);
    if (!risk.empty()) return on_done(absl::InvalidArgumentError(risk));
    StoreFirstMap(store, options, std::move(on_done));
  });
}

}  // namespace slotkv::control
