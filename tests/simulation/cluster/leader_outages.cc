#include "tests/simulation/cluster/leader_outages.h"

#include "base/instrumentation.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

// Lets each client connect to each replica, and heartbeats pass afterwards.
constexpr Duration kWarmUpDuration = 400ms;
constexpr Duration kFailoverDuration = 1500ms;
constexpr Duration kMaxOutageDuration = 5s;
constexpr Duration kMaxGetLatency = 50ms;
// After this time with writes and without a fault, the nodes use short leases.
constexpr Duration kShortLeaseDelay = 3500ms;

}  // namespace

LeaderOutages::LeaderOutages(RunContext& context, History& history, Cluster& cluster,
                             std::vector<NativeClient*> clients)
    : context_(context),
      random_(context.random),
      cluster_(cluster),
      clients_(std::move(clients)),
      target_(&*std::ranges::find(history.GetRegisters(), size_t{1},
                                  [](const Register& target) { return target.keys.size(); })),
      store_(cluster.etcd.GetDirectClient(), "slotkv") {
  for (Register& target : std::span(history.GetRegisters()).first(context.scenario.register_count))
    registers_.push_back(&target);
}

void LeaderOutages::StartOutage() {
  end_time_ = single_writer_time_ = Instant::max();
  for (NativeClient* const client : clients_) {
    // A witness vouches only for a connection that was in use before.
    for (Register* const& target : registers_) {
      client->GetRegisters({&target, 1}, kAvailabilityTimeout, [](std::span<const Status>) {});
    }
    ReadRepeatedly(*client);
    WriteRepeatedly(*client);
  }
  store_.Read(nullptr, [this](absl::StatusOr<control::StoredMap> stored) {
    configuration_ = stored.value().map->GetAssignment(target_->slot).active;
  });
  context_.world.Schedule(kWarmUpDuration, [this] {
    const bool has_spare_nodes = cluster_.hosts.size() >= 2 * protocol::kReplicaCount - 1;
    Duration duration{};
    if (outage_count_++ == 0) {
      duration = FailLeader();
    } else if (has_spare_nodes && random_.DrawBool(0.15)) {
      duration = DisconnectFollowers();
    } else if (context_.scenario.has_shared_host) {
      duration = PauseSharedHost();
    } else if (random_.DrawBool(0.1)) {
      duration = DisconnectLeaderWithShortLease();
    } else {
      duration =
          DisconnectLeader(DrawOneOf<Duration>(random_, {80ms, 200ms, 200ms, kFailoverDuration}));
    }
    end_time_ = context_.world.GetTime() + duration;
  });
}

Duration LeaderOutages::FailLeader() {
  NodeHost& leader = GetVoter(0);
  spdlog::warn("FAULT failure of the leader {}", leader.GetMachine().GetName());
  SLOTKV_PROBE("fault.failed_leader");
  if (random_.DrawBool(0.5)) {
    leader.Crash(DrawOneOf(random_, {CrashKind::kProcess, CrashKind::kPowerLoss}),
                 kFailoverDuration);
  } else {
    cluster_.FreezeHost(context_, leader, {}, kFailoverDuration);
  }
  latency_check_end_time_ = context_.world.GetTime() + kFailoverDuration;
  return kFailoverDuration;
}

// Each direction of each link fails at a time of its own.
Duration LeaderOutages::DisconnectLeader(Duration duration) {
  NodeHost& leader = GetVoter(0);
  Machine& machine = leader.GetMachine();
  spdlog::warn("FAULT disconnection of the leader {} for {} ms", machine.GetName(), duration / 1ms);
  SLOTKV_PROBE("fault.disconnected_leader");
  const DurationRange start{{}, DrawOneOf<Duration>(random_, {3ms, 40ms})};
  const DurationRange end{duration / 2, duration};
  const auto disconnect_machine = [&](Machine& other) {
    PartitionOneWay(machine, other, random_.DrawDuration(start), random_.DrawDuration(end));
    PartitionOneWay(other, machine, random_.DrawDuration(start), random_.DrawDuration(end));
  };
  for (NodeHost& host : cluster_.hosts) {
    if (&host != &leader && random_.DrawBool(0.85)) disconnect_machine(host.GetMachine());
  }
  // The other clients go on reading from the leader.
  disconnect_machine(*cluster_.client_machines.front());
  if (random_.DrawBool(0.3))
    cluster_.FreezeHost(context_, leader, start.maximum, random_.DrawDuration(end));
  if (random_.DrawBool(0.2)) GetVoter(random_.DrawBelow(3)).GetMachine().GetDisk().Stall(duration);
  if (random_.DrawBool(0.2)) {
    cluster_.admin.SendRequest(
        fmt::format(R"({{"command": "move-slots", "first": {0}, "last": {0}, "to": {1}}})",
                    target_->slot, random_.DrawBelow(cluster_.hosts.size())));
  }
  return duration + context_.scenario.network.retransmission_delay.maximum;
}

Duration LeaderOutages::DisconnectLeaderWithShortLease() {
  // An overdue entry would keep the leader from answering, whatever its lease.
  single_writer_time_ = context_.world.GetTime() + kShortLeaseDelay - 100ms;
  context_.world.Schedule(kShortLeaseDelay, [this] { DisconnectLeader(kFailoverDuration); });
  return kShortLeaseDelay + kFailoverDuration +
         context_.scenario.network.retransmission_delay.maximum;
}

// The two followers and one client reach only each other, while the leader tries to replace both.
Duration LeaderOutages::DisconnectFollowers() {
  spdlog::warn("FAULT disconnection of both followers");
  SLOTKV_PROBE("fault.disconnected_followers");
  const std::array minority{&GetVoter(1).GetMachine(), &GetVoter(2).GetMachine(),
                            cluster_.client_machines.front()};
  for (Machine* const machine : minority) {
    cluster_.etcd.Partition(*machine);
    context_.world.Schedule(kMaxOutageDuration, [this, machine] { cluster_.etcd.Heal(*machine); });
    for (NodeHost& host : cluster_.hosts) {
      if (std::ranges::count(minority, &host.GetMachine()) > 0) continue;
      PartitionOneWay(*machine, host.GetMachine(), {}, kMaxOutageDuration);
      PartitionOneWay(host.GetMachine(), *machine, {}, kMaxOutageDuration);
    }
  }
  if (random_.DrawBool(0.5)) {
    for (const size_t index : {1, 2})
      cluster_.FreezeHost(context_, GetVoter(index), 100ms, kMaxOutageDuration - 1s);
  }
  return kMaxOutageDuration;
}

// The node is the leader or a follower. Only its clients reach it until shortly after the pause,
// which outlasts the age limit of an entry, a read lease or a leader's lease.
Duration LeaderOutages::PauseSharedHost() {
  NodeHost& host = cluster_.hosts.front();
  Machine& machine = host.GetMachine();
  const Duration pause = DrawOneOf<Duration>(random_, {60ms, 400ms, kFailoverDuration});
  const Duration duration = pause + 100ms;
  spdlog::warn("FAULT pause of the shared host for {} ms", pause / 1ms);
  SLOTKV_PROBE("fault.paused_shared_host");
  cluster_.FreezeHost(context_, host, {}, pause);
  cluster_.etcd.Partition(machine);
  context_.world.Schedule(duration, [this, &machine] { cluster_.etcd.Heal(machine); });
  const bool resets_connections = random_.DrawBool(0.3);
  for (NodeHost& other : cluster_.hosts) {
    if (&other == &host) continue;
    PartitionOneWay(machine, other.GetMachine(), {}, duration);
    PartitionOneWay(other.GetMachine(), machine, {}, duration);
    if (resets_connections) context_.world.GetNetwork().ResetConnections(other.GetMachine());
  }
  return duration + context_.scenario.network.retransmission_delay.maximum;
}

void LeaderOutages::ReadRepeatedly(NativeClient& client) {
  if (HasOutageEnded()) return;
  client.GetRegisters({&target_, 1}, kMaxGetLatency, [this](std::span<const Status> statuses) {
    if (statuses.front() != Status::kOk && context_.world.GetTime() < latency_check_end_time_) {
      context_.Fail(
          fmt::format("a get took over {} ms after its leader failed", kMaxGetLatency / 1ms));
    }
  });
  context_.world.Schedule(random_.DrawDuration({1ms, 6ms}),
                          [this, &client] { ReadRepeatedly(client); });
}

void LeaderOutages::WriteRepeatedly(NativeClient& client) {
  if (HasOutageEnded()) return;
  if (context_.world.GetTime() >= single_writer_time_ && &client != clients_.front()) return;
  client.WriteRegisters(
      {&target_, 1}, [] { return checker::OperationType::kPut; }, 2 * kMaxOutageDuration,
      [this, &client](std::span<const Status>) {
        context_.world.Schedule(random_.DrawDuration({{}, 8ms}),
                                [this, &client] { WriteRepeatedly(client); });
      });
}

void LeaderOutages::PartitionOneWay(Machine& source, Machine& destination, Duration start,
                                    Duration end) {
  Network& network = context_.world.GetNetwork();
  context_.world.Schedule(start, [&] { network.PartitionOneWay(source, destination); });
  context_.world.Schedule(end, [&] { network.Heal(source, destination); });
}

}  // namespace slotkv::simulation
