// Creation of a cluster's first slot map.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "control/metadata/metadata_store.h"

namespace slotkv::control {

struct BootstrapOptions {
  std::string cluster_name = "slotkv";
  std::string cluster_id;  // Unique to this cluster; 1 to 255 bytes.
  // The controller places the slots on these nodes once all of them have registered.
  std::vector<NodeId> nodes;
  size_t used_slot_count = kSlotCount;  // Simulations use only slots [0, used_slot_count).
};

// Executes one transaction. `on_done` may be called before this function returns, and receives:
//   OK                if the cluster now exists with this cluster ID, so a retry is safe;
//   kAlreadyExists    if `cluster_name` is in use with another cluster ID;
//   kInvalidArgument  for invalid options, such as fewer than three nodes, and if the loss of one
//                     host ends the quorum of etcd;
//   the error of `store` otherwise.
void InitializeCluster(MetadataStore& store, const BootstrapOptions& options,
                       Callback<void(absl::Status)> on_done);

}  // namespace slotkv::control
