#include "tests/simulation/cluster/catalog_faults.h"

#include "base/instrumentation.h"
#include "control/messages.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxPhaseDuration = 2500ms;

template <typename... Types>
bool IsMessageOfType(std::string_view bytes) {
  const control::Message message = control::DecodeMessage(bytes).value();
  return (std::holds_alternative<Types>(message) || ...);
}

}  // namespace

void CatalogFaults::Start(Instant end_time) {
  last_start_time_ = end_time - 2 * kMaxPhaseDuration;
  ScheduleFault();
}

void CatalogFaults::ScheduleFault() {
  SetDiskLatency(context_.scenario.disk_latency);
  context_.world.Schedule(context_.random.DrawDuration({{}, 1s}), [this] {
    if (context_.world.GetTime() >= last_start_time_) return;
    if (context_.random.DrawBool(0.7)) return MakeNodeStale();
    SetDiskLatency({20ms, 80ms});
    LosePowerAfterBatch({});
  });
}

void CatalogFaults::MakeNodeStale() {
  const auto node = static_cast<NodeId>(context_.random.DrawBelow(cluster_.hosts.size()));
  Machine& machine = cluster_.hosts[node].GetMachine();
  spdlog::warn("FAULT node {} gets no map and no catalog", node);
  SLOTKV_PROBE("fault.stale_node");
  cluster_.etcd.Partition(machine);
  SetMessageFilter(node, IsMessageOfType<control::MapUpdate, control::CatalogEnvelope>);
  const Duration map_delay = context_.random.DrawDuration({{}, kMaxPhaseDuration});
  context_.expiry_tolerance.RecordFault(context_.world.GetTime(), map_delay,
                                        /*max_lost_time=*/{});
  if (context_.random.DrawBool(0.4)) cluster_.hosts[node].Crash(CrashKind::kProcess, map_delay);
  context_.world.Schedule(map_delay, [this, node, &machine] {
    cluster_.etcd.Heal(machine);
    SetMessageFilter(node, IsMessageOfType<control::CatalogEnvelope>);
  });
  const Duration catalog_delay = map_delay + context_.random.DrawDuration({1ms, kMaxPhaseDuration});
  context_.world.Schedule(catalog_delay, [this, node] {
    SetMessageFilter(node, nullptr);
    ScheduleFault();
  });
}

void CatalogFaults::SetMessageFilter(NodeId receiver, bool (*is_lost)(std::string_view)) {
  for (NodeHost& host : cluster_.hosts) {
    host.GetMessageConditions() = {.receiver = receiver, .is_control_message_lost = is_lost};
  }
}

void CatalogFaults::SetDiskLatency(DurationRange latency) {
  for (NodeHost& host : cluster_.hosts)
    host.GetMachine().GetDisk().GetConditions().latency = latency;
}

void CatalogFaults::LosePowerAfterBatch(const protocol::CatalogBatch& batch) {
  if (context_.world.GetTime() >= last_start_time_) return ScheduleFault();
  const protocol::CatalogBatch next_batch = cluster_.ReadMap()->catalog.batch;
  if (batch.commands.empty() || next_batch == batch) {
    return context_.world.Schedule(500us, [=, this] { LosePowerAfterBatch(next_batch); });
  }
  spdlog::warn("FAULT all nodes lose power after catalog version {}", batch.result.version);
  SLOTKV_PROBE("fault.power_loss_after_batch");
  for (NodeHost& host : cluster_.hosts) host.Crash(CrashKind::kPowerLoss, {});
  ScheduleFault();
}

}  // namespace slotkv::simulation
