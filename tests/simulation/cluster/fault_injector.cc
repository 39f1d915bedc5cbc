#include "tests/simulation/cluster/fault_injector.h"

#include <set>

#include "base/instrumentation.h"
#include "tests/simulation/cluster/etcd_fork.h"
#include "tests/simulation/cluster/resend_trial.h"

namespace slotkv::simulation {

using std::chrono::milliseconds;
using std::chrono::seconds;

std::span<const FaultInjector::FaultType> FaultInjector::GetFaultTypes() {
  using enum Category;
  using Self = FaultInjector;
  static constexpr FaultType kTypes[] = {
      {"crash", kTolerable, &Self::CrashProcess},
      {"power_loss", kTolerable, &Self::LosePower},
      {"crash_during_disk_operation", kTolerable, &Self::CrashDuringDiskOperation},
      {"crash_of_all_nodes", kSevere, &Self::CrashAllNodes},
      {"shutdown", kTolerable, &Self::ShutDownNode},
      {"pause", kTolerable, &Self::PauseProcess},
      {"pause_of_one_loop", kTolerable, &Self::PauseOneLoop},
      {"isolation", kTolerable, &Self::IsolateNode},
      {"one_way_partition", kTolerable, &Self::PartitionOneWay},
      {"network_split", kSevere, &Self::SplitNetwork},
      {"connection_reset", kTolerable, &Self::ResetConnections},
      {"black_hole", kTolerable, &Self::BlackHoleConnections},
      {"blocked_client_port", kTolerable, &Self::BlockClientPort},
      {"lossy_machine", kTolerable, &Self::DegradeMachineLink},
      {"lossy_network", kSevere, &Self::DegradeNetwork},
      {"machine_message_faults", kTolerable, &Self::DisturbMachineMessages},
      {"message_faults", kSevere, &Self::DisturbAllMessages},
      {"clock_drift", kTolerable, &Self::ChangeClockRates},
      {"wall_clock_jump", kTolerable, &Self::JumpWallClock},
      {"jump_of_all_wall_clocks", kSevere, &Self::JumpAllWallClocks},
      {"frozen_clocks_and_crash", kSevere, &Self::FreezeMachinesAndCrash},
      {"short_freeze_and_crash", kSevere, &Self::FreezeMachineBrieflyAndCrash},
      {"reboot_of_all_nodes", kSevere, &Self::RebootAllNodes},
      {"frozen_clock", kTolerable, &Self::FreezeMachine},
      {"etcd_outage", kTolerable, &Self::StopEtcd},
      {"etcd_outage_during_move", kTolerable, &Self::StopEtcdDuringMove},
      {"lossy_etcd", kSevere, &Self::DegradeEtcd},
      {"slow_etcd", kTolerable, &Self::DelayEtcd},
      {"full_etcd", kTolerable, &Self::FillEtcd},
      {"etcd_data_loss", kSevere, &Self::LoseEtcdData},
      {"etcd_fork", kSevere, &Self::ForkEtcd},
      {"stalled_disk", kTolerable, &Self::StallDisk},
      {"slow_disk", kTolerable, &Self::SlowDisk},
      {"throttled_disk", kTolerable, &Self::ThrottleDisk},
      {"throttled_link", kTolerable, &Self::ThrottleLink},
      {"throttled_cpu", kTolerable, &Self::ThrottleCpu},
      {"full_file_system", kTolerable, &Self::FillFileSystem},
      {"disk_errors", kDataLoss, &Self::FailDiskOperations},
      {"empty_disk", kDataLoss, &Self::WipeDisk},
      {"power_loss_with_empty_disk", kDataLoss, &Self::LoseAllPowerAndOneDisk},
      {"old_disk", kDataLoss, &Self::RollBackDisk},
      {"non_atomic_copy", kDataLoss, &Self::RestoreNonAtomicCopy},
      {"lost_writes", kDataLoss, &Self::LoseWrites},
      {"corrupt_disk", kDataLoss, &Self::CorruptDisk},
      {"corrupt_records", kDataLoss, &Self::CorruptRecords},
      {"lost_machine", kDataLoss, &Self::LoseMachine},
      {"duplicate_node", kDataLoss, &Self::StartDuplicateNode},
      {"forced_recovery", kSevere, &Self::ForceRecoveryAfterPowerLoss},
      {"move_slots", kTolerable, &Self::MoveSlots},
      {"rebalance", kTolerable, &Self::RebalanceOrCancel},
      {"drain", kTolerable, &Self::DrainAndRemoveNode},
  };
  return kTypes;
}

std::vector<std::string> FaultInjector::ListFaultNames() {
  std::vector<std::string> names;
  names.emplace_back(kNoFault);
  names.emplace_back(kLostReplyFault);
  names.emplace_back(kStalledWriterFault);
  for (const FaultType& type : GetFaultTypes()) names.emplace_back(type.name);
  return names;
}

FaultInjector::FaultInjector(RunContext& context, Cluster& cluster, std::string_view only_fault)
    : context_(context), random_(context.random), cluster_(cluster) {
  if (only_fault == kNoFault) return;
  for (const FaultType& type : GetFaultTypes()) {
    if (type.name == only_fault) enabled_types_.push_back(&type);
  }
  const double probability = DrawOneOf(random_, {0.1, 0.25, 0.6});
  while (enabled_types_.empty()) {
    for (const FaultType& type : GetFaultTypes()) {
      // Only --fault selects these. After the first three, a further fault could destroy the last
      // copy of a write.
      if (type.inject == &FaultInjector::LoseAllPowerAndOneDisk ||
          type.inject == &FaultInjector::ForceRecoveryAfterPowerLoss ||
          type.inject == &FaultInjector::ForkEtcd ||
          type.inject == &FaultInjector::JumpAllWallClocks ||
          type.inject == &FaultInjector::FreezeMachinesAndCrash ||
          type.inject == &FaultInjector::FreezeMachineBrieflyAndCrash ||
          type.inject == &FaultInjector::RebootAllNodes ||
          type.inject == &FaultInjector::BlockClientPort ||
          type.inject == &FaultInjector::StopEtcdDuringMove) {
        continue;
      }
      const bool is_required =
          (context.scenario.has_growing_data && type.inject == &FaultInjector::FillFileSystem) ||
          (context.scenario.has_cold_data && type.inject == &FaultInjector::CorruptRecords);
      if (is_required || (IsAllowed(type) && random_.DrawBool(probability))) {
        enabled_types_.push_back(&type);
      }
    }
  }
}

void FaultInjector::Start() {
  if (!HasFaults()) return;
  const Duration gap = random_.DrawBool(0.2) ? milliseconds(20) : context_.scenario.max_fault_gap;
  context_.world.Schedule(random_.DrawDuration({{}, gap}), [this] {
    if (is_stopped_) return;
    InjectNextFault();
    Start();
  });
}

Instant FaultInjector::Stop() {
  is_stopped_ = true;
  return end_time_;
}

void FaultInjector::InjectNextFault() {
  // The nodes may have found an earlier fault's corruption since they reported their statuses.
  if (context_.scenario.must_stay_available &&
      (!cluster_.admin.PollAllStatuses(AdminClient::Condition::kSettled, end_time_ + seconds(1)) ||
       cluster_.IsReconfiguring())) {
    return;
  }
  if (forced_recovery_.IsRunning()) return;
  const FaultType& type = *enabled_types_[random_.DrawBelow(enabled_types_.size())];
  if (!IsAllowed(type)) return;
  auto node = static_cast<NodeId>(random_.DrawBelow(cluster_.hosts.size()));
  const Duration duration = DrawFaultDuration(type);
  const Instant end_time = context_.world.GetTime() + duration;
  if (type.category == Category::kDataLoss) {
    node = ClaimBadDisk(node);
    bad_disk_time_ = std::max(bad_disk_time_, end_time);
    context_.expiry_tolerance.RecordReboot(node, {context_.world.GetTime(), end_time});
  }
  end_time_ = std::max(end_time_, end_time);
  spdlog::warn("FAULT {} of node {} for {} ms", type.name, node, duration / milliseconds(1));
  ++instrumentation::GetProbeCounter(fmt::format("fault.{}", type.name));
  if (type.inject != &FaultInjector::JumpWallClock &&
      type.inject != &FaultInjector::JumpAllWallClocks) {
    context_.expiry_tolerance.RecordFault(
        context_.world.GetTime(), duration,
        DelaysMessagesOrStopsClocks(type) ? duration : Duration::zero());
  }
  NodeHost& host = cluster_.hosts[node];
  (this->*type.inject)({node, host, host.GetMachine(), duration});
}

bool FaultInjector::DelaysMessagesOrStopsClocks(const FaultType& type) {
  using Self = FaultInjector;
  constexpr std::array kMethods = {
      &Self::IsolateNode,        &Self::PartitionOneWay,        &Self::SplitNetwork,
      &Self::DegradeMachineLink, &Self::DegradeNetwork,         &Self::DisturbMachineMessages,
      &Self::DisturbAllMessages, &Self::FreezeMachinesAndCrash, &Self::FreezeMachine,
      &Self::StopEtcdDuringMove, &Self::StartDuplicateNode,     &Self::ThrottleLink,
      &Self::ThrottleCpu};
  return std::ranges::count(kMethods, type.inject) > 0;
}

Duration FaultInjector::DrawFaultDuration(const FaultType& type) {
  if (type.inject == &FaultInjector::LoseMachine)
    return context_.scenario.fault_period + seconds(15);
  if (type.inject == &FaultInjector::ForceRecoveryAfterPowerLoss) {
    return random_.DrawDuration({seconds(5), seconds(20)});
  }
  if (type.inject == &FaultInjector::StopEtcdDuringMove) return seconds(10);
  if (type.inject == &FaultInjector::BlockClientPort) return seconds(6);
  if (random_.DrawBool(context_.scenario.must_stay_available ? 0.3 : 0.01)) {
    return random_.DrawDuration({seconds(15), seconds(25)});
  }
  return random_.DrawDuration(
      {{}, DrawOneOf<Duration>(random_, {milliseconds(200), seconds(2), seconds(6)})});
}

NodeId FaultInjector::ClaimBadDisk(NodeId candidate) {
  // Each loss of data restarts the node, and only a process that has caught up becomes a voter.
  if (!bad_disk_node_ || cluster_.admin.PollStatus(
                             *bad_disk_node_, AdminClient::Condition::kHealthy, bad_disk_time_)) {
    bad_disk_node_ = candidate;
  }
  return *bad_disk_node_;
}

void FaultInjector::ScheduleEnd(const Fault& fault, Callback<void()> action) {
  context_.world.Schedule(fault.duration, std::move(action));
}

void FaultInjector::PartitionUntilEnd(const Fault& fault, Machine& source, Machine& destination,
                                      bool is_one_way) {
  if (&source == &destination) return;
  spdlog::info("  {} {} {}", source.GetName(), is_one_way ? "-/->" : "<-/->",
               destination.GetName());
  Network& network = context_.world.GetNetwork();
  network.PartitionOneWay(source, destination);
  if (!is_one_way) network.PartitionOneWay(destination, source);
  ScheduleEnd(fault, [&] { network.Heal(source, destination); });
}

void FaultInjector::PartitionFromEtcd(const Fault& fault, Machine& machine) {
  spdlog::info("  {} <-/-> etcd", machine.GetName());
  cluster_.etcd.Partition(machine);
  ScheduleEnd(fault, [this, &machine] { cluster_.etcd.Heal(machine); });
}

Machine& FaultInjector::DrawMachine() {
  const size_t node_count = cluster_.hosts.size();
  const size_t index = random_.DrawBelow(node_count + cluster_.client_machines.size());
  return index < node_count ? cluster_.hosts[index].GetMachine()
                            : *cluster_.client_machines[index - node_count];
}

void FaultInjector::CrashProcess(const Fault& fault) {
  fault.host.Crash(CrashKind::kProcess, fault.duration);
}

void FaultInjector::LosePower(const Fault& fault) {
  fault.host.Crash(CrashKind::kPowerLoss, fault.duration);
}

void FaultInjector::CrashDuringDiskOperation(const Fault& fault) {
  Disk& disk = fault.machine.GetDisk();
  const CrashKind kind = DrawOneOf(random_, {CrashKind::kProcess, CrashKind::kPowerLoss});
  disk.CrashAtOperation(random_.DrawBetween(1, 40), kind);
  // The crash then interrupts the recovery.
  if (random_.DrawBool(0.3)) fault.host.Crash(kind, {});
  ScheduleEnd(fault, [&disk, kind] { disk.CrashAtOperation(0, kind); });
}

void FaultInjector::CrashAllNodes(const Fault& fault) {
  const CrashKind kind = DrawOneOf(random_, {CrashKind::kProcess, CrashKind::kPowerLoss});
  for (NodeHost& host : cluster_.hosts)
    host.Crash(kind, random_.DrawDuration({{}, fault.duration}));
}

void FaultInjector::ShutDownNode(const Fault& fault) { fault.host.Shutdown(fault.duration); }

void FaultInjector::PauseProcess(const Fault& fault) {
  if (Process* const process = fault.host.FindProcess()) process->Pause();
  ScheduleEnd(fault, [&host = fault.host] {
    if (Process* const process = host.FindProcess()) process->Resume();
  });
}

void FaultInjector::PauseOneLoop(const Fault& fault) {
  if (Process* const process = fault.host.FindProcess()) {
    const size_t index = random_.DrawBelow(process->GetServingLoops().size() + 1);
    spdlog::info("  loop {}", index == 0 ? "control" : std::to_string(index - 1));
    process->PauseLoop(index == 0 ? kControlLoop : index - 1);
  }
  ScheduleEnd(fault, [&host = fault.host] {
    if (Process* const process = host.FindProcess()) process->Resume();
  });
}

void FaultInjector::IsolateNode(const Fault& fault) {
  for (NodeHost& host : cluster_.hosts) {
    PartitionUntilEnd(fault, fault.machine, host.GetMachine(), /*is_one_way=*/false);
  }
  if (random_.DrawBool(0.7)) PartitionFromEtcd(fault, fault.machine);
  for (Machine* const machine : cluster_.client_machines) {
    if (random_.DrawBool(0.3))
      PartitionUntilEnd(fault, fault.machine, *machine, /*is_one_way=*/false);
  }
}

void FaultInjector::PartitionOneWay(const Fault& fault) {
  const bool is_outgoing = random_.DrawBool(0.5);
  for (size_t count = random_.DrawBetween(1, 6); count > 0; --count) {
    // No node can detect that only a client is cut off from it.
    Machine& other = context_.scenario.must_stay_available
                         ? cluster_.hosts[random_.DrawBelow(cluster_.hosts.size())].GetMachine()
                         : DrawMachine();
    PartitionUntilEnd(fault, is_outgoing ? fault.machine : other,
                      is_outgoing ? other : fault.machine, /*is_one_way=*/true);
  }
}

void FaultInjector::SplitNetwork(const Fault& fault) {
  std::array<std::vector<Machine*>, 3> sides;  // The third reaches both others.
  for (NodeHost& host : cluster_.hosts) {
    sides[DrawOneOf<size_t>(random_, {0, 0, 1, 1, 2})].push_back(&host.GetMachine());
  }
  for (Machine* const machine : cluster_.client_machines) {
    sides[random_.DrawBelow(sides.size())].push_back(machine);
  }
  const bool is_etcd_split = random_.DrawBool(0.5);
  for (Machine* const first : sides[0]) {
    if (is_etcd_split) PartitionFromEtcd(fault, *first);
    for (Machine* const second : sides[1]) {
      PartitionUntilEnd(fault, *first, *second, /*is_one_way=*/false);
    }
  }
}

// A series of resets is likely to interrupt a request.
void FaultInjector::ResetConnections(const Fault& fault) {
  Machine& machine = DrawMachine();
  spdlog::info("  {}", machine.GetName());
  for (size_t count = context_.scenario.must_stay_available ? 3 : 30; count > 0; --count) {
    context_.world.Schedule(random_.DrawDuration({{}, fault.duration}), [this, &machine] {
      context_.world.GetNetwork().ResetConnections(machine, 0.5);
    });
  }
}

void FaultInjector::BlackHoleConnections(const Fault& fault) {
  context_.world.GetNetwork().BlackHoleConnections(fault.machine, DrawOneOf(random_, {0.2, 1.0}));
}

void FaultInjector::DegradeNetwork(const Fault& fault) {
  NetworkConditions& conditions = context_.world.GetNetwork().GetConditions();
  conditions.latency.maximum = DrawOneOf<Duration>(random_, {milliseconds(5), milliseconds(150)});
  conditions.loss_probability = DrawOneOf(random_, {0.02, 0.3});
  ScheduleEnd(fault, [this, &conditions] { conditions = context_.scenario.network; });
}

void FaultInjector::DegradeMachineLink(const Fault& fault) {
  NetworkConditions& conditions = context_.world.GetNetwork().GetConditions();
  conditions.loss_probability = DrawOneOf(random_, {0.02, 0.3});
  conditions.lossy_machine = &fault.machine;
  ScheduleEnd(fault, [this, &conditions] { conditions = context_.scenario.network; });
}

MessageConditions FaultInjector::DrawMessageConditions() {
  const auto draw_probability = [this] { return DrawOneOf(random_, {0.0, 0.02, 0.3}); };
  const MessageConditions conditions{
      .loss_probability = draw_probability(),
      .duplication_probability = draw_probability(),
      .delay_probability = draw_probability(),
      .delay = {{},
                DrawOneOf<Duration>(random_, {milliseconds(5), milliseconds(200), seconds(3)})}};
  spdlog::info("  loss {}, duplication {}, delay {} of up to {} ms", conditions.loss_probability,
               conditions.duplication_probability, conditions.delay_probability,
               conditions.delay.maximum / milliseconds(1));
  return conditions;
}

void FaultInjector::DisturbMessagesUntilEnd(const Fault& fault, NodeHost& sender,
                                            const MessageConditions& conditions) {
  sender.GetMessageConditions() = conditions;
  ScheduleEnd(fault, [&sender] { sender.GetMessageConditions() = {}; });
}

void FaultInjector::DisturbMachineMessages(const Fault& fault) {
  MessageConditions conditions = DrawMessageConditions();
  const auto direction = DrawOneOf<std::string_view>(random_, {"outgoing", "incoming", "both"});
  spdlog::info("  direction: {}", direction);
  if (direction != "incoming") DisturbMessagesUntilEnd(fault, fault.host, conditions);
  if (direction == "outgoing") return;
  conditions.receiver = fault.node;
  for (NodeHost& host : cluster_.hosts) {
    if (&host != &fault.host) DisturbMessagesUntilEnd(fault, host, conditions);
  }
}

void FaultInjector::DisturbAllMessages(const Fault& fault) {
  const MessageConditions conditions = DrawMessageConditions();
  for (NodeHost& host : cluster_.hosts) DisturbMessagesUntilEnd(fault, host, conditions);
}

// Drift is within the assumptions, so it never ends.
void FaultInjector::ChangeClockRates(const Fault& /*fault*/) {
  context_.expiry_tolerance.RecordClockDrift();
  for (size_t count = 0; count < 6; ++count) {
    DrawMachine().GetClock().SetRate(DrawOneOf(random_, {0.95, 1.0, 1.05}));
  }
}

// The peers outvote one wrong clock, so most runs have only one.
void FaultInjector::JumpWallClock(const Fault& fault) {
  const NodeId node = wrong_clock_node_ && random_.DrawBool(0.8) ? *wrong_clock_node_ : fault.node;
  if (!wrong_clock_node_) wrong_clock_node_ = node;
  // If several are hours off, a retry can have an unknown outcome.
  const bool may_be_large = node == wrong_clock_node_ || !context_.scenario.must_stay_available;
  const bool is_large = may_be_large && random_.DrawBool(0.5);
  const Duration offset =
      random_.DrawDuration({{}, is_large ? std::chrono::hours(5) : seconds(60)}) *
      DrawOneOf(random_, {-1, 1});
  spdlog::info("  node {} by {} ms", node, offset / milliseconds(1));
  cluster_.hosts[node].GetMachine().GetClock().JumpWallClock(offset);
}

void FaultInjector::JumpAllWallClocks(const Fault& fault) {
  const Duration offset =
      random_.DrawDuration({{}, std::chrono::hours(5)}) * DrawOneOf(random_, {-1, 1});
  for (NodeHost& host : cluster_.hosts) {
    Clock& clock = host.GetMachine().GetClock();
    clock.JumpWallClock(offset);
    ScheduleEnd(fault, [&clock, offset] { clock.JumpWallClock(-offset); });
  }
}

// The crash moves the keys that were written just after the pause to another clock.
void FaultInjector::FreezeMachinesAndCrash(const Fault& fault) {
  if (context_.scenario.read_mode == replication::ReadMode::kLease) return;
  if (context_.scenario.has_shared_host) return;  // Only one node may stop with a client.
  for (NodeHost& host : cluster_.hosts) {
    if (host.FindProcess() == nullptr || random_.DrawBool(0.4)) continue;
    host.FindProcess()->Freeze();
    ScheduleEnd(fault, [&host] {
      if (Process* const process = host.FindProcess()) process->Resume();
    });
  }
  const Duration delay = fault.duration + random_.DrawDuration({{}, milliseconds(500)});
  context_.world.Schedule(delay, [this, &victim = fault.host, crashes_all = random_.DrawBool(0.3)] {
    for (NodeHost& host : cluster_.hosts) {
      if (crashes_all || &host == &victim) host.Crash(CrashKind::kProcess, {});
    }
  });
}

// The machine keeps its slots through each pause. One follower misses its last writes.
void FaultInjector::FreezeMachineBrieflyAndCrash(const Fault& fault) {
  Process* const process = fault.host.FindProcess();
  if (process == nullptr || context_.scenario.read_mode == replication::ReadMode::kLease) return;
  constexpr Duration kPause = milliseconds(400);
  context_.expiry_tolerance.RecordFault(context_.world.GetTime(), kPause, /*max_lost_time=*/kPause);
  process->Freeze();
  context_.world.Schedule(kPause, [&host = fault.host] {
    if (Process* const frozen = host.FindProcess()) frozen->Resume();
  });
  if (random_.DrawBool(0.5)) return;
  const Fault crash{fault.node, fault.host, fault.machine,
                    kPause + random_.DrawDuration({{}, milliseconds(30)})};
  PartitionUntilEnd(crash, fault.machine, DrawMachine(), /*is_one_way=*/true);
  ScheduleEnd(crash, [&host = fault.host] { host.Crash(CrashKind::kPowerLoss, {}); });
}

// This sets each slot's time back to its last checkpoint. No delete of an expired key commits just
// before it.
void FaultInjector::RebootAllNodes(const Fault& fault) {
  constexpr Duration kStallDuration = milliseconds(400);
  for (NodeHost& host : cluster_.hosts) {
    StallDisk({fault.node, host, host.GetMachine(), kStallDuration + milliseconds(1)});
    context_.world.Schedule(kStallDuration, [&host] { host.Crash(CrashKind::kPowerLoss, {}); });
  }
}

// One long pause, or many that are each shorter than a lease.
void FaultInjector::FreezeMachine(const Fault& fault) {
  if (context_.scenario.read_mode == replication::ReadMode::kLease) return PauseProcess(fault);
  const NodeId node = context_.scenario.has_shared_host ? 0 : fault.node;
  NodeHost& host = cluster_.hosts[node];
  // An isolated node goes on serving its clients, since it does not learn of its successor.
  if (random_.DrawBool(0.5)) IsolateNode({node, host, host.GetMachine(), fault.duration});
  const auto pause_count = DrawOneOf<int64_t>(random_, {1, 1, 20});
  const Duration period = fault.duration / pause_count;
  for (int64_t index = 0; index < pause_count; ++index) {
    cluster_.FreezeHost(context_, host, period * index, period * index + period * 9 / 10);
  }
}

void FaultInjector::StopEtcd(const Fault& fault) {
  cluster_.etcd.GetConditions().is_available = false;
  ScheduleEnd(fault, [this] { cluster_.etcd.GetConditions().is_available = true; });
}

void FaultInjector::StopEtcdDuringMove(const Fault& fault) {
  if (context_.world.GetTime() < move_end_time_ || !cluster_.admin.HasBeenHealthy()) return;
  move_end_time_ = context_.world.GetTime() + fault.duration;
  StopEtcdOnceReconfiguring();
}

void FaultInjector::StopEtcdOnceReconfiguring() {
  constexpr Duration kOutageDuration = seconds(5);
  if (context_.world.GetTime() + kOutageDuration + seconds(1) > move_end_time_) return;
  const auto draw_node = [this]() -> NodeId { return random_.DrawBelow(cluster_.hosts.size()); };
  const auto make_fault = [this](NodeId node, Duration duration) {
    return Fault{node, cluster_.hosts[node], cluster_.hosts[node].GetMachine(), duration};
  };
  const control::MapPointer map = cluster_.ReadMap();
  const auto range = std::ranges::find_if(map->ranges, [](const protocol::SlotRange& range) {
    return range.assignment.pending.has_value();
  });
  if (range == map->ranges.end()) {
    // A controller that is cut off with its pending configuration does not activate it.
    const bool moves_to_controller = map->controller.node != kNoNode && random_.DrawBool(0.7);
    if (random_.DrawBool(0.02)) {
      MoveSlots(make_fault(moves_to_controller ? map->controller.node : draw_node(), {}));
    }
    return context_.world.Schedule(milliseconds(2), [this] { StopEtcdOnceReconfiguring(); });
  }
  if (context_.scenario.must_stay_available) return StopEtcd(make_fault(0, kOutageDuration));
  const Duration outage_duration = random_.DrawDuration({seconds(1), seconds(2)});
  StopEtcd(make_fault(0, outage_duration));
  const Duration delay = outage_duration - random_.DrawDuration({{}, milliseconds(900)});
  context_.world.Schedule(delay, [=, this, assignment = range->assignment] {
    const auto& voters = assignment.pending->voters;
    std::set<NodeId> isolated_nodes = {voters.front().node};
    // The leader and a joining follower are a quorum of the pending configuration alone.
    const auto joining = std::find_if(voters.begin() + 1, voters.end(), [&](Member voter) {
      return !assignment.active.HasVoter(voter);
    });
    if (joining != voters.end() && random_.DrawBool(0.7)) {
      isolated_nodes.insert(joining->node);
    } else if (random_.DrawBool(0.4)) {
      isolated_nodes.insert(voters[random_.DrawBelow(voters.size())].node);
    }
    for (const NodeId node : isolated_nodes) {
      const Fault fault = make_fault(node, seconds(4));
      PartitionFromEtcd(fault, fault.machine);
      for (size_t other = 0; other < cluster_.hosts.size(); ++other) {
        if (isolated_nodes.contains(other)) continue;
        PartitionUntilEnd(fault, fault.machine, cluster_.hosts[other].GetMachine(),
                          /*is_one_way=*/false);
      }
    }
    if (random_.DrawBool(0.7)) return;
    const auto inject =
        DrawOneOf(random_, {&FaultInjector::CrashProcess, &FaultInjector::LosePower,
                            &FaultInjector::FreezeMachine, &FaultInjector::CrashAllNodes});
    (this->*inject)(make_fault(draw_node(), seconds(1)));
  });
}

void FaultInjector::DegradeEtcd(const Fault& fault) {
  cluster_.etcd.GetConditions() = {.latency = {milliseconds(1), milliseconds(60)},
                                   .request_loss_probability = 0.1,
                                   .reply_loss_probability = 0.2,
                                   .late_execution_probability = 0.2};
  ScheduleEnd(fault, [this] { cluster_.etcd.GetConditions() = {}; });
}

void FaultInjector::DelayEtcd(const Fault& fault) {
  const Duration latency = random_.DrawDuration({milliseconds(135), milliseconds(800)});
  cluster_.etcd.GetConditions().latency = {latency * 3 / 4, latency};
  ScheduleEnd(fault, [this] { cluster_.etcd.GetConditions().latency = EtcdConditions().latency; });
}

void FaultInjector::FillEtcd(const Fault& fault) {
  cluster_.etcd.GetConditions().is_full = true;
  ScheduleEnd(fault, [this] { cluster_.etcd.GetConditions().is_full = false; });
}

// Empties etcd, or restores a backup from the start of the fault.
void FaultInjector::LoseEtcdData(const Fault& fault) {
  // Before that, there may be no node with a map to restore.
  if (!cluster_.admin.HasBeenHealthy()) return;
  const bool has_backup = random_.DrawBool(0.7);
  ScheduleEnd(
      fault, [this, backup = has_backup ? cluster_.etcd.GetContents() : SimulatedEtcd::Contents()] {
        spdlog::warn("etcd restarts with {} keys", backup.size());
        cluster_.etcd.SetContents(backup);
        cluster_.admin.StartRestoringMetadata();
      });
}

void FaultInjector::ForkEtcd(const Fault& /*fault*/) {
  if (!cluster_.admin.PollAllStatuses(AdminClient::Condition::kSettled, fork_end_time_)) return;
  fork_end_time_ = StartEtcdFork(context_, cluster_);
  end_time_ = std::max(end_time_, fork_end_time_);
  const Instant now = context_.world.GetTime();
  context_.expiry_tolerance.RecordFault(now, fork_end_time_ - now,
                                        /*max_lost_time=*/fork_end_time_ - now);
}

void FaultInjector::BlockClientPort(const Fault& fault) {
  Network& network = context_.world.GetNetwork();
  network.SetPortBlocked(fault.machine, kClientPort, true);
  network.ResetConnections(fault.machine);
  context_.world.Schedule(fault.duration, [&network, &machine = fault.machine] {
    network.SetPortBlocked(machine, kClientPort, false);
  });
}

void FaultInjector::StallDisk(const Fault& fault) { fault.machine.GetDisk().Stall(fault.duration); }

void FaultInjector::SlowDisk(const Fault& fault) {
  DurationRange& latency = fault.machine.GetDisk().GetConditions().latency;
  latency.maximum = DrawOneOf<Duration>(random_, {milliseconds(30), milliseconds(400)});
  ScheduleEnd(fault, [this, &latency] { latency = context_.scenario.disk_latency; });
}

void FaultInjector::ThrottleDisk(const Fault& fault) {
  Throttle& throttle = fault.machine.GetDisk().GetThrottle();
  throttle.SetRate(DrawOneOf(random_, {64 * kKiB, 256 * kKiB, kMiB}));
  ScheduleEnd(fault, [&throttle] { throttle.SetRate(0); });
}

void FaultInjector::ThrottleLink(const Fault& fault) {
  Throttle& throttle = fault.machine.GetLinkThrottle();
  throttle.SetRate(DrawOneOf(random_, {32 * kKiB, 128 * kKiB, 512 * kKiB}));
  ScheduleEnd(fault, [&throttle] { throttle.SetRate(0); });
}

void FaultInjector::ThrottleCpu(const Fault& fault) {
  fault.machine.SetCpuPercent(DrawOneOf(random_, {5, 20, 60}));
  ScheduleEnd(fault, [&machine = fault.machine] { machine.SetCpuPercent(100); });
}

void FaultInjector::FillFileSystem(const Fault& fault) {
  Disk& disk = fault.machine.GetDisk();
  fault.host.AllowSpaceFailure(context_.world.GetTime() + fault.duration);
  context_.may_lack_space |= !context_.scenario.must_stay_available;
  disk.GetConditions().capacity_bytes = disk.GetAllocatedBytes();
  ScheduleEnd(fault, [&disk] { disk.GetConditions().capacity_bytes = UINT64_MAX; });
}

void FaultInjector::FailDiskOperations(const Fault& fault) {
  using Field = double DiskConditions::*;
  const auto field = DrawOneOf<Field>(
      random_, {&DiskConditions::read_error_probability, &DiskConditions::write_error_probability,
                &DiskConditions::sync_error_probability});
  double& probability = fault.machine.GetDisk().GetConditions().*field;
  fault.host.AllowStorageFailure(context_.world.GetTime() + fault.duration);
  probability = DrawOneOf(random_, {0.05, 1.0});
  bad_disk_time_ = Instant::max();
  ScheduleEnd(fault, [&probability] { probability = 0; });
}

void FaultInjector::WipeDisk(const Fault& fault) {
  LosePower(fault);
  fault.machine.GetDisk().Wipe();
}

// Only what the other voters have synced survives it.
void FaultInjector::LoseAllPowerAndOneDisk(const Fault& fault) {
  WipeDisk(fault);
  if (context_.scenario.must_stay_available) return;
  for (NodeHost& host : cluster_.hosts) host.Crash(CrashKind::kPowerLoss, {});
}

// An empty machine takes its place only for the checks that follow the faults.
void FaultInjector::LoseMachine(const Fault& fault) {
  WipeDisk(fault);
  const Scenario& scenario = context_.scenario;
  if (scenario.must_stay_available && scenario.node_count > 3 && !has_drained_node_ &&
      scenario.repair_delay < fault.duration) {
    ExpectRepair((fault.node + 1) % scenario.node_count, context_.world.GetTime() + seconds(1));
  }
}

void FaultInjector::ExpectRepair(NodeId observer, Instant start_time) {
  if (cluster_.admin.PollStatus(observer, AdminClient::Condition::kHealthy, start_time)) return;
  if (context_.world.GetTime() >= end_time_) {
    return context_.Fail("the replicas of a lost machine were not rebuilt:" +
                         cluster_.admin.DescribeStatuses());
  }
  context_.world.Schedule(milliseconds(100), [=, this] { ExpectRepair(observer, start_time); });
}

// Slots may be moving when the power fails, and the node may return during the recovery.
void FaultInjector::ForceRecoveryAfterPowerLoss(const Fault& fault) {
  if (!cluster_.admin.HasBeenHealthy()) return;
  if (random_.DrawBool(0.5)) return MoveSlots(fault);
  for (NodeHost& host : cluster_.hosts) host.Crash(CrashKind::kPowerLoss, {});
  LosePower(fault);
  forced_recovery_.Start(fault.node, end_time_);
}

void FaultInjector::RollBackDisk(const Fault& fault) {
  ScheduleEnd(fault, [&host = fault.host, snapshot = fault.machine.GetDisk().TakeSnapshot()] {
    host.Crash(CrashKind::kProcess, {});
    host.GetMachine().GetDisk().Restore(snapshot);
  });
}

// Copies the files of the running node piece by piece, as cp(1) does, and restarts it on the copy.
void FaultInjector::RestoreNonAtomicCopy(const Fault& fault) {
  // A stale part of a file can stay undetected, like corruption.
  bad_disk_time_ = Instant::max();
  Disk& disk = fault.machine.GetDisk();
  const auto snapshots = std::make_shared<std::vector<DiskSnapshot>>();
  for (size_t count = DrawOneOf<size_t>(random_, {2, 3, 10}); count > 0; --count) {
    context_.world.Schedule(random_.DrawDuration({{}, fault.duration}),
                            [&disk, snapshots] { snapshots->push_back(disk.TakeSnapshot()); });
  }
  ScheduleEnd(fault, [this, &host = fault.host, &disk, snapshots] {
    // A node refuses a mixture of two directories, so the copy must not span a wipe.
    const DiskSnapshot last = disk.TakeSnapshot();
    const auto get_identity = [](const DiskSnapshot& snapshot) {
      const auto file = snapshot.small_files.find("identity.json");
      return file == snapshot.small_files.end() ? std::string() : file->second;
    };
    std::erase_if(*snapshots, [&](const DiskSnapshot& snapshot) {
      return get_identity(snapshot) != get_identity(last);
    });
    snapshots->push_back(last);
    host.Crash(CrashKind::kProcess, {});
    disk.Restore(MixSnapshots(*snapshots, random_));
  });
}

void FaultInjector::LoseWrites(const Fault& fault) {
  bad_disk_time_ = Instant::max();
  double& probability = fault.machine.GetDisk().GetConditions().lost_write_probability;
  probability = DrawOneOf(random_, {0.01, 0.1, 1.0});
  ScheduleEnd(fault, [this, &host = fault.host, &probability] {
    probability = 0;
    if (random_.DrawBool(0.5)) host.Crash(CrashKind::kProcess, {});
  });
}

void FaultInjector::CorruptDisk(const Fault& fault) {
  bad_disk_time_ = Instant::max();
  // A recovery may read a sector before and after.
  fault.host.AllowStorageFailure(context_.world.GetTime());
  for (size_t count = DrawOneOf<size_t>(random_, {1, 3, 20}); count > 0; --count) {
    fault.machine.GetDisk().CorruptRandomSector();
  }
  if (random_.DrawBool(0.4)) CrashProcess(fault);
}

// Random sectors seldom hold a live record. Each key starts with a hash tag and its register's
// index.
void FaultInjector::CorruptRecords(const Fault& fault) {
  bad_disk_time_ = Instant::max();
  fault.host.AllowStorageFailure(context_.world.GetTime());
  for (size_t count = DrawOneOf<size_t>(random_, {1, 3, 20}); count > 0; --count) {
    fault.machine.GetDisk().CorruptOccurrences(
        fmt::format("}}{}.", random_.DrawBelow(context_.scenario.register_count)));
  }
}

// A process supersedes the other one only if it cannot reach it, and its disk may then be old.
void FaultInjector::StartDuplicateNode(const Fault& fault) {
  NodeHost& duplicate = cluster_.duplicate_hosts.emplace_back(
      context_, cluster_.etcd, fault.node,
      fmt::format("duplicate{}", cluster_.duplicate_hosts.size()));
  if (random_.DrawBool(0.5)) PartitionFromEtcd(fault, fault.machine);
  if (random_.DrawBool(0.7)) {
    PartitionUntilEnd(fault, fault.machine, duplicate.GetMachine(), /*is_one_way=*/false);
    IsolateNode(fault);
  }
  ScheduleEnd(fault, [&duplicate, &host = fault.host] {
    duplicate.Crash(CrashKind::kProcess, std::chrono::hours(24));
    host.Crash(CrashKind::kProcess, {});
  });
}

void FaultInjector::MoveSlots(const Fault& fault) {
  const uint64_t last = random_.DrawBelow(context_.scenario.slot_count);
  cluster_.admin.SendRequest(
      fmt::format(R"({{"command": "move-slots", "first": {}, "last": {}, "to": {}}})",
                  random_.DrawBetween(0, last), last, fault.node));
}

void FaultInjector::RebalanceOrCancel(const Fault& /*fault*/) {
  cluster_.admin.SendRequest(random_.DrawBool(0.7) ? R"({"command": "rebalance"})"
                                                   : R"({"command": "cancel"})");
}

// A removed node exits, and joins again with an empty disk.
void FaultInjector::DrainAndRemoveNode(const Fault& fault) {
  const auto send_request = [this, node = fault.node](std::string_view command) {
    cluster_.admin.SendRequest(fmt::format(R"({{"command": "{}", "node": {}}})", command, node));
  };
  has_drained_node_ = true;
  send_request("drain");
  ScheduleEnd(fault, [send_request] { send_request("remove-node"); });
}

}  // namespace slotkv::simulation
