#include "tests/simulation/cluster/node_host.h"

#include <functional>

#include "base/check.h"

namespace slotkv::simulation {

using std::chrono::milliseconds;

NodeHost::NodeHost(RunContext& context, SimulatedEtcd& etcd, NodeId node, std::string machine_name)
    : context_(context),
      etcd_(etcd),
      machine_(context.world.AddMachine(std::move(machine_name), context.scenario.sector_bytes)) {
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
              .partition_count = partition_count,
              .memory_bytes = scenario.memory_bytes,
              .disk_bytes = scenario.partition_disk_bytes * partition_count,
              .read_mode = scenario.read_mode,
              .repair_delay = scenario.repair_delay,
              .scrub_period = scenario.scrub_period,
              .max_extra_index_bytes = scenario.has_tiny_index ? 0 : SIZE_MAX,
              .min_hot_slot_read_rate = 1,
              .max_entry_bytes = kMaxEntryBytes,
              .process_overhead_bytes = 0};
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

void NodeHost::RaiseLimits() {
  options_.disk_bytes *= 3;
  options_.memory_bytes *= 3;
  options_.max_extra_index_bytes = SIZE_MAX;
  Crash(CrashKind::kProcess, {});
}

void NodeHost::Supervise() {
  if (process_ != nullptr && process_->IsCrashed()) {
    Crash(CrashKind::kProcess, exit_downtime_);
  } else if (process_ == nullptr && context_.world.GetTime() >= restart_time_) {
    StartProcess();
  }
  context_.world.Schedule(context_.random.DrawDuration({{}, milliseconds(100)}),
                          [this] { Supervise(); });
}

void NodeHost::StartProcess() {
  const size_t core_count = context_.random.DrawBetween(1, 2);
  spdlog::info("{} starts with {} cores and {} partitions", machine_.GetName(), core_count,
               options_.partition_count);
  is_shutting_down_ = false;
  exit_downtime_ = context_.random.DrawDuration({{}, milliseconds(1500)});
  process_ = machine_.StartProcess(core_count);
  metadata_store_ = etcd_.CreateClient(*process_);
  const std::span<io::EventLoop* const> loops = process_->GetServingLoops();
  absl::StatusOr<std::unique_ptr<server::Node>> node = server::Node::Create(
      options_, {.control_loop = process_->GetControlLoop(),
                 .loops = {loops.begin(), loops.end()},
                 .file_system = process_->GetFileSystem(),
                 .metadata_store = *metadata_store_,
                 .on_exit = [this](const absl::Status& status) { HandleExit(status); },
                 .create_peer_network = std::bind_front(&NodeHost::CreatePeerNetwork, this)});
  if (node.ok()) {
    node_ = *std::move(node);
  } else if (!process_->IsCrashed()) {
    HandleExit(node.status());
  }
}

absl::StatusOr<std::unique_ptr<io::PeerNetwork>> NodeHost::CreatePeerNetwork(
    const io::PeerNetworkOptions& options, io::EventLoop& control_loop,
    std::span<io::EventLoop* const> loops) {
  auto network = io::PeerNetwork::Create(options, control_loop, loops);
  SLOTKV_RETURN_IF_ERROR(network.status());
  return AddMessageFaults(*std::move(network), control_loop, loops, message_conditions_,
                          context_.random);
}

void NodeHost::HandleExit(const absl::Status& status) {
  spdlog::info("{} exits: {}", machine_.GetName(), status.ToString());
  // kAborted: the node was removed, or another process registered with its ID.
  const bool is_expected =
      status.ok() ? is_shutting_down_ : absl::IsAborted(status) || may_fail_storage_;
  if (!is_expected)
    context_.Fail(fmt::format("{} exited: {}", machine_.GetName(), status.ToString()));
  // The node's callback is still running.
  context_.world.Schedule({}, [this, process = process_.get()] {
    if (process_.get() == process) Crash(CrashKind::kProcess, exit_downtime_);
  });
}

void NodeHost::DestroyProcess() {
  if (process_ != nullptr) process_->Crash();
  node_.reset();
  metadata_store_.reset();
  process_.reset();
}

}  // namespace slotkv::simulation
