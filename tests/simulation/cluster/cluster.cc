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

void Cluster::FreezeHost(RunContext& context, NodeHost& host, Duration start, Duration end) {
  const Scenario& scenario = context.scenario;
  const bool includes_client = scenario.has_shared_host && &host == &hosts.front();
  // That mode is the operator's assertion that clocks do not stop.
  const bool stops_clocks = scenario.read_mode != replication::ReadMode::kLease &&
                            (includes_client || !scenario.has_shared_host);
  const auto schedule_call = [&](Duration delay, void (Process::*method)()) {
    context.world.Schedule(delay, [this, &host, method, includes_client] {
      if (Process* const process = host.FindProcess()) (process->*method)();
      if (includes_client) (client_machines.front()->GetProcesses().front()->*method)();
    });
  };
  schedule_call(start, stops_clocks ? &Process::Freeze : &Process::Pause);
  schedule_call(end, &Process::Resume);
}

bool Cluster::IsReconfiguring() {
  const control::MapPointer map = ReadMap();
  return std::ranges::any_of(map->ranges, [](const protocol::SlotRange& range) {
    return range.assignment.pending.has_value();
  });
}

}  // namespace slotkv::simulation
