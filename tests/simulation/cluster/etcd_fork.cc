#include "tests/simulation/cluster/etcd_fork.h"

#include <algorithm>

namespace slotkv::simulation {

using std::chrono::milliseconds;
using std::chrono::seconds;

Instant StartEtcdFork(RunContext& context, Cluster& cluster) {
  Random& random = context.random;
  const size_t node_count = cluster.hosts.size();
  const size_t first_node = random.DrawBelow(node_count);
  const size_t first_group_size = random.DrawBetween(2, node_count - 1);
  std::vector<NodeHost*> first_group;
  for (size_t offset = 0; offset < node_count; ++offset) {
    NodeHost& host = cluster.hosts[(first_node + offset) % node_count];
    if (offset < first_group_size) {
      first_group.push_back(&host);
      continue;
    }
    spdlog::info("  {} is cut off", host.GetMachine().GetName());
    cluster.etcd.Partition(host.GetMachine());
    for (NodeHost* const other : first_group) {
      context.world.GetNetwork().Partition(host.GetMachine(), other->GetMachine());
    }
  }

  // The short range ends a phase in the middle of its failover.
  const auto draw_duration = [&] {
    return random.DrawDuration(random.DrawBool(0.3)
                                   ? DurationRange{milliseconds(500), milliseconds(900)}
                                   : DurationRange{seconds(1), seconds(8)});
  };
  const Duration first_duration = draw_duration();
  const Duration second_duration = draw_duration();
  context.world.Schedule(first_duration, [&context, &cluster, first_group, second_duration,
                                          backup = cluster.etcd.GetContents(),
                                          old_disk = first_group.front()
                                                         ->GetMachine()
                                                         .GetDisk()
                                                         .TakeSnapshot()] {
    Network& network = context.world.GetNetwork();
    const auto disk_state = DrawOneOf<std::string_view>(context.random, {"absent", "old", "empty"});
    spdlog::warn("etcd is reverted, and the disk of {} is {}",
                 first_group.front()->GetMachine().GetName(), disk_state);
    for (NodeHost* const host : first_group) {
      const bool returns_early = host == first_group.front() && disk_state != "absent";
      network.ResetConnections(host->GetMachine(), 1.0);
      host->Crash(CrashKind::kPowerLoss, returns_early ? Duration::zero() : second_duration);
    }
    for (NodeId node = 0; node < cluster.hosts.size(); ++node) {
      if (std::ranges::count(first_group, &cluster.hosts[node]) == 0) {
        context.expiry_tolerance.RecordIsolationAtReboot(node, context.world.GetTime());
      }
    }
    Disk& disk = first_group.front()->GetMachine().GetDisk();
    if (disk_state == "old") disk.Restore(old_disk);
    if (disk_state == "empty") disk.Wipe();
    cluster.etcd.SetContents(context.random.DrawBool(0.8) ? backup : SimulatedEtcd::Contents());
    cluster.etcd.HealAll();
    network.HealAll();
    cluster.admin.StartRestoringMetadata();
  });
  return context.world.GetTime() + first_duration + second_duration;
}

}  // namespace slotkv::simulation
