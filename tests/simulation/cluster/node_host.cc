#include "tests/simulation/cluster/node_host.h"

#include <absl/strings/match.h>

#include <functional>

#include "base/check.h"
#include "control/membership/registrar.h"

namespace slotkv::simulation {

using std::chrono::milliseconds;

NodeHost::NodeHost(RunContext& context, SimulatedEtcd& etcd, NodeId node, std::string machine_name)
    : context_(context),
      etcd_(etcd),
      // Where physical sectors have 4 KiB, two of three disks emulate sectors of 512 bytes.
      machine_(context.world.AddMachine(std::move(machine_name),
                                        node % 3 == 0 ? context.scenario.sector_bytes : 512)) {
  const Scenario& scenario = context.scenario;
  const size_t partition_count = context.random.DrawBetween(1, 2);
  const std::string client_address = GetClientAddress(machine_.GetName());
  const std::string peer_address = machine_.GetName() + ":7001";
  options_ = {.node = node,
              .rack = fmt::format("rack{}", node % scenario.rack_count),
              .client_listen_address = client_address,
              .client_advertised_address = client_address,
              .peer_listen_address = peer_address,
              .peer_advertised_address = peer_address,
              .resp_topology = scenario.resp_topology,
              .partition_count = partition_count,
              .memory_bytes = scenario.memory_bytes,
              .disk_bytes = scenario.partition_disk_bytes * partition_count,
              .read_mode = scenario.read_mode,
              .repair_delay = scenario.repair_delay,
              .scrub_period = scenario.scrub_period,
              .max_extra_index_bytes = scenario.has_tiny_index ? 0 : SIZE_MAX,
              .min_hot_slot_read_rate = 1,
              .max_entry_bytes = kMaxEntryBytes,
              .resend_guard_bytes = scenario.GetResendGuardBytes(),
              .process_overhead_bytes = 0,
              .map_file_bytes = 0};
  constexpr size_t kMinUncommittedBytes = kMaxEntryBytes / 8;
  if (scenario.has_unequal_nodes) {
    options_.memory_bytes *= DrawOneOf<size_t>(context.random, {1, 1, 4});
    options_.max_uncommitted_bytes =
        DrawOneOf<size_t>(context.random, {kMinUncommittedBytes, kMaxEntryBytes / 2, SIZE_MAX});
  }
  // A retry succeeds only while its ID is remembered, and a hot slot fills a tiny node's table in
  // 0.5 s.
  if (scenario.has_hot_slot && scenario.must_stay_available)
    options_.min_request_table_bytes = kMiB;
  if (scenario.has_mass_deletion) options_.max_extra_index_bytes = 512 * kKiB;
  if (scenario.has_large_entries) options_.max_uncommitted_bytes = kMinUncommittedBytes;
  machine_.GetDisk().GetConditions().physical_sector_bytes = scenario.sector_bytes;
  machine_.GetDisk().GetConditions().latency = scenario.disk_latency;
  context.world.Schedule(context.random.DrawDuration({{}, milliseconds(50)}),
                         [this] { Supervise(); });
}

void NodeHost::Crash(CrashKind kind, Duration downtime) {
  if (kind == CrashKind::kPowerLoss) machine_.LosePower();
  DestroyProcess();
  restart_time_ = std::max(restart_time_, context_.world.GetTime() + downtime);
}

void NodeHost::Shutdown(Duration downtime) {
  if (FindProcess() == nullptr) return;
  is_shutting_down_ = true;
  exit_downtime_ = downtime;
  process_->GetControlLoop().Post(kControlLoop, [this] { node_->Shutdown(); });
}

void NodeHost::Supervise() {
  if (process_ != nullptr && process_->IsCrashed()) {
    Crash(CrashKind::kProcess, exit_downtime_);
  } else if (process_ == nullptr && context_.world.GetTime() >= restart_time_) {
    StartProcess();
  }
  if (process_ != nullptr) last_running_time_ = context_.world.GetTime();
  context_.world.Schedule(context_.random.DrawDuration({{}, milliseconds(100)}),
                          [this] { Supervise(); });
}

void NodeHost::StartProcess() {
  const size_t core_count = context_.random.DrawBetween(1, 2);
  spdlog::info("{} starts with {} cores and {} partitions", machine_.GetName(), core_count,
               options_.partition_count);
  is_shutting_down_ = false;
  start_time_ = context_.world.GetTime();
  if (last_running_time_) {
    const ExpiryTolerance::Interval downtime{*last_running_time_, start_time_};
    context_.expiry_tolerance.RecordRestart(options_.node, downtime);
    if (!machine_.IsPoweredOn()) context_.expiry_tolerance.RecordReboot(options_.node, downtime);
  }
  exit_downtime_ = context_.random.DrawDuration({{}, milliseconds(1500)});
  // Tasks yield never, sometimes or always. In the last case the cores are also busy.
  constexpr std::array<Duration, 3> kMaxTaskTimeSteps = {
      Duration::zero(), std::chrono::microseconds(20), std::chrono::milliseconds(20)};
  machine_.SetMaxTaskTimeStep(
      kMaxTaskTimeSteps[machine_.GetScheduler().GetRandom().DrawBelow(kMaxTaskTimeSteps.size())]);
  process_ = machine_.StartProcess(core_count);
  metadata_store_ = etcd_.CreateClient(*process_);
  const std::span<io::EventLoop* const> loops = process_->GetServingLoops();
  absl::StatusOr<std::unique_ptr<server::Node>> node = server::Node::Create(
      options_, {.control_loop = process_->GetControlLoop(),
                 .loops = {loops.begin(), loops.end()},
                 .file_system = process_->GetFileSystem(),
                 .metadata_store = *metadata_store_,
                 .on_exit = [this](const absl::Status& status) { HandleExit(status); },
                 .create_peer_network = std::bind_front(&NodeHost::CreatePeerNetwork, this),
                 .boot_id = machine_.GetClock().GetBootId()});
  if (node.ok()) {
    node_ = *std::move(node);
    if (context_.scenario.has_memory_loans) StartLenders();
  } else if (!process_->IsCrashed()) {
    HandleExit(node.status());
  }
}

void NodeHost::StartLenders() {
  const std::span<io::EventLoop* const> loops = process_->GetServingLoops();
  storage::Index& index = node_->GetIndex();
  for (size_t partition = 0; partition < index.GetPartitionCount(); ++partition) {
    lenders_.emplace_back(*loops[partition % loops.size()], index.GetPartition(partition),
                          context_.random);
  }
}

absl::StatusOr<std::unique_ptr<io::PeerNetwork>> NodeHost::CreatePeerNetwork(
    const io::PeerNetworkOptions& options, io::EventLoop& control_loop,
    std::span<io::EventLoop* const> loops) {
  auto network = io::PeerNetwork::Create(options, control_loop, loops);
  SLOTKV_RETURN_IF_ERROR(network.status());
  return AddMessageFaults(options.node, *std::move(network), control_loop, loops,
                          message_conditions_, context_.random);
}

void NodeHost::HandleExit(const absl::Status& status) {
  spdlog::info("{} exits: {}", machine_.GetName(), status.ToString());
  // A data directory or a partition cannot be created on a full file system.
  if (absl::IsResourceExhausted(status) && start_time_ <= full_file_system_end_time_) {
    AllowStorageFailure(start_time_);
  }
  // kAborted: the node was removed, or another process registered with its ID.
  const bool is_expected = status.ok()
                               ? is_shutting_down_
                               : absl::IsAborted(status) || start_time_ <= storage_fault_end_time_;
  if (!is_expected)
    context_.Fail(fmt::format("{} exited: {}", machine_.GetName(), status.ToString()));
  // The operator adds a removed node again by emptying its data directory.
  const bool is_removed =
      control::IsRegistrationRefused(status) && absl::StrContains(status.message(), "was removed");
  // The node's callback is still running.
  context_.world.Schedule({}, [this, is_removed, process = process_.get()] {
    if (process_.get() != process) return;
    Crash(is_removed ? CrashKind::kPowerLoss : CrashKind::kProcess, exit_downtime_);
    if (is_removed) machine_.GetDisk().Wipe();
  });
}

void NodeHost::DestroyProcess() {
  if (process_ != nullptr) process_->Crash();
  lenders_.clear();
  node_.reset();
  metadata_store_.reset();
  process_.reset();
}

}  // namespace slotkv::simulation
