#include "tests/simulation/cluster/cluster.h"

#include "control/metadata/bootstrap.h"
#include "control/metadata/map_store.h"

namespace slotkv::simulation {

Cluster::Cluster(RunContext& context) : etcd(context.world), admin(context) {
  const Scenario& scenario = context.scenario;
  context.world.GetNetwork().GetConditions() = scenario.network;
  control::BootstrapOptions options{.cluster_id = "simulation",
                                    .used_slot_count = scenario.slot_count};
  for (size_t node = 0; node < scenario.node_count; ++node) {
    hosts.emplace_back(context, etcd, node, GetNodeName(node));
    if (node < scenario.initial_node_count) options.nodes.push_back(node);
  }
  control::InitializeCluster(etcd.GetDirectClient(), options, [](const absl::Status& status) {
    SLOTKV_CHECK(status.ok(), "{}", status.ToString());
  });
  while (client_machines.size() < scenario.native_client_count + scenario.resp_client_count) {
    client_machines.push_back(
        &context.world.AddMachine(fmt::format("client{}", client_machines.size())));
  }
}

control::MapPointer Cluster::ReadMap() {
  control::MapPointer map;
  control::MapStore(etcd.GetDirectClient(), "slotkv")
      .Read(nullptr, [&](absl::StatusOr<control::StoredMap> stored) { map = stored.value().map; });
  return map;
}

bool Cluster::IsReconfiguring() {
  const control::MapPointer map = ReadMap();
  return std::ranges::any_of(map->ranges, [](const protocol::SlotRange& range) {
    return range.assignment.pending.has_value();
  });
}

}  // namespace slotkv::simulation
