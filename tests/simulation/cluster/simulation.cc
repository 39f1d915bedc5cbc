#include "tests/simulation/cluster/simulation.h"

#include <spdlog/pattern_formatter.h>

#include "base/instrumentation.h"
#include "tests/simulation/cluster/catalog_faults.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/leader_outages.h"
#include "tests/simulation/cluster/map_logger.h"
#include "tests/simulation/cluster/native_client.h"
#include "tests/simulation/cluster/pipeline_client.h"
#include "tests/simulation/cluster/resend_trial.h"
#include "tests/simulation/cluster/resp_client.h"
#include "tests/simulation/cluster/scan_workload.h"
#include "tests/simulation/cluster/stream_workload.h"
#include "tests/simulation/cluster/table_workload.h"
#include "tests/simulation/cluster/update_workload.h"
#include "tests/simulation/cluster/version_workload.h"

namespace slotkv::simulation {
namespace {

using checker::OperationType;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kLivenessTimeout = seconds(30);
constexpr Duration kLogReadDurationPerMib = seconds(1);
constexpr Duration kHotSlotRejoinTimeout = seconds(20);
// With several, the hot slot always has writes in flight.
constexpr size_t kHotSlotWriterCount = 2;
constexpr Duration kCatalogFaultPeriod = seconds(12);
constexpr Duration kPollInterval = milliseconds(20);

// Starts each log line with the simulated time, for as long as it exists.
class SimulatedLogClock {
 public:
  explicit SimulatedLogClock(const World& world) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<TimeFlag>('*', world).set_pattern("%* %L %v");
    spdlog::set_formatter(std::move(formatter));
  }
  ~SimulatedLogClock() { spdlog::set_pattern("%L %v"); }

 private:
  struct TimeFlag final : spdlog::custom_flag_formatter {
    explicit TimeFlag(const World& source) : world(source) {}

    void format(const spdlog::details::log_msg&, const std::tm&,
                spdlog::memory_buf_t& output) override {
      const std::chrono::duration<double> time = world.GetTime().time_since_epoch();
      fmt::format_to(std::back_inserter(output), "{:10.6f}", time.count());
    }
    std::unique_ptr<custom_flag_formatter> clone() const override {
      return std::make_unique<TimeFlag>(world);
    }

    const World& world;
  };
};

class Simulation {
 public:
  Simulation(uint64_t seed, std::string_view only_fault)
      : context_(seed),
        log_clock_(context_.world),
        history_(context_),
        cluster_(context_),
        injector_(context_, cluster_, only_fault),
        only_fault_(only_fault) {
    spdlog::info("seed {}: {}", seed, DescribeScenario(context_.scenario));
    for (uint32_t id = 0; id < cluster_.client_machines.size(); ++id) {
      Machine& machine = *cluster_.client_machines[id];
      if (id < context_.scenario.native_client_count) {
        if (context_.scenario.has_versions && id == 0) version_workload_.emplace(context_);
        if (context_.scenario.has_tables) {
          table_workloads_.emplace_back(context_, fmt::format("table{}", id));
        }
        native_clients_.emplace_back(context_, history_, machine, id);
      } else {
        resp_clients_.emplace_back(context_, history_, machine, id);
      }
    }
  }

  RunResult Run() {
    if (only_fault_ == kLostReplyFault) {
      WaitUntilSettled();
      RunResendTrial(context_, history_, cluster_);
    } else if (only_fault_ == kStalledWriterFault) {
      WaitUntilSettled();
      RunStalledWriterTrial(context_, history_, cluster_);
    } else {
      RunWorkloadWithFaults();
      CheckLiveness();
    }
    // A violation matters more than the failure that ended the run.
    const std::string earlier_failure = std::exchange(context_.failure, {});
    history_.CheckLinearizability();
    return {context_.HasFailed() ? context_.failure : earlier_failure,
            context_.world.GetEventCount(), history_.CountSuccessfulOperations(),
            context_.world.GetTime().time_since_epoch().count()};
  }

 private:
  // Like every step below, it does nothing once the run has failed.
  bool WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
    const auto log_map_changes = [this] {
      map_logger_.LogChanges();
      return false;
    };
    const Instant deadline = context_.world.GetTime() + timeout;
    while (!context_.HasFailed() && context_.world.GetTime() < deadline) {
      if (predicate()) return true;
      static_cast<void>(context_.world.RunUntil(log_map_changes, kPollInterval));
      if (spdlog::should_log(spdlog::level::trace)) LogProbes();
    }
    return false;
  }

  void LogProbes() {
    for (const auto& [name, count] : instrumentation::GetProbeCounts()) {
      const uint64_t increase = count - std::exchange(logged_probe_counts_[name], count);
      if (increase > 0) spdlog::trace("probe {} +{}", name, increase);
    }
  }

  void RunFor(Duration duration) {
    WaitUntil([] { return false; }, duration);
  }

  void WaitUntilSettled() {
    const Instant start_time = context_.world.GetTime();
    const auto is_settled = [&] {
      return cluster_.admin.PollAllStatuses(AdminClient::Condition::kSettled, start_time);
    };
    if (!WaitUntil(is_settled, kLivenessTimeout) && !context_.HasFailed()) {
      context_.Fail("the cluster did not settle:" + cluster_.admin.DescribeStatuses());
    }
  }

  void SkewWallClocks() {
    for (NodeHost& host : cluster_.hosts) {
      const Duration offset = context_.random.DrawDuration({{}, milliseconds(500)});
      spdlog::info("the wall clock of {} is {} ms ahead", host.GetMachine().GetName(),
                   offset / milliseconds(1));
      host.GetMachine().GetClock().JumpWallClock(offset);
    }
    WaitUntilSettled();
  }

  void WaitForThreeVoters(Duration timeout) {
    const Instant start_time = context_.world.GetTime();
    const auto is_healthy = [&] {
      return cluster_.admin.PollAllStatuses(AdminClient::Condition::kHealthy, start_time);
    };
    if (!WaitUntil(is_healthy, timeout) && !context_.HasFailed()) {
      context_.Fail("a slot did not regain three voters under load:" +
                    cluster_.admin.DescribeStatuses());
    }
  }

  // Requires: the faults have ended, and the workload is running.
  void CheckConvergence() {
    if (context_.scenario.MayFillNodes()) return;
    WaitForThreeVoters(kLivenessTimeout);
    if (!context_.scenario.has_hot_slot || context_.HasFailed()) return;
    const size_t node = context_.random.DrawBelow(context_.scenario.initial_node_count);
    spdlog::info("crash of node {} beside the hot slot", node);
    const Duration downtime = seconds(1);
    cluster_.hosts[node].Crash(CrashKind::kProcess, downtime);
    RunFor(downtime);
    WaitForThreeVoters(kHotSlotRejoinTimeout);
  }

  void StartMassDeletion() {
    std::vector<Register*> registers;
    for (Register& target :
         std::span(history_.GetRegisters()).first(context_.scenario.register_count)) {
      if (target.keys.size() == 1 && context_.random.DrawBool(0.9)) registers.push_back(&target);
    }
    native_clients_.front().WriteRegisters(
        registers, [] { return OperationType::kDelete; }, kAvailabilityTimeout,
        [](std::span<const Status>) {});
  }

  std::vector<NativeClient*> ListNativeClients() {
    std::vector<NativeClient*> clients;
    for (NativeClient& client : native_clients_) clients.push_back(&client);
    return clients;
  }

  void RunLeaderOutages() {
    leader_outages_.emplace(context_, history_, cluster_, ListNativeClients());
    // A client that reads from followers retries a refused connection only once per period.
    RunFor(3 * client::ReadRouter::kPeriod);
    WaitUntilSettled();
    const Instant end_time = context_.world.GetTime() + context_.scenario.fault_period;
    while (context_.world.GetTime() < end_time && !context_.HasFailed()) {
      const Instant start_time = context_.world.GetTime();
      leader_outages_->StartOutage();
      WaitUntil([this] { return leader_outages_->HasOutageEnded(); }, kLivenessTimeout);
      const Duration duration = context_.world.GetTime() - start_time;
      context_.expiry_tolerance.RecordFault(start_time, duration, /*max_lost_time=*/duration);
      WaitUntilSettled();
    }
  }

  // A change of leader ends a deadlock of flow control, so the checks of liveness cannot see one.
  void RunFaultPeriod() {
    const std::atomic<uint64_t>& resignation_count =
        instrumentation::GetProbeCounter("replication.leader_resigns_for_refused_entry");
    const uint64_t initial_count = resignation_count;
    RunFor(context_.scenario.fault_period);
    if (!injector_.HasFaults() && !context_.scenario.MayFillNodes() &&
        resignation_count != initial_count) {
      context_.Fail("without a fault, a leader resigned because its followers refused an entry");
    }
  }

  void RunWorkloadWithFaults() {
    if (context_.scenario.has_only_clock_skew) SkewWallClocks();
    // Otherwise faults also hit the first start.
    if (context_.scenario.must_stay_available || context_.random.DrawBool(0.8)) WaitUntilSettled();
    if (context_.scenario.StartsWithData()) AccessAllRegisters(OperationType::kPut);
    if (context_.scenario.has_mass_deletion) StartMassDeletion();
    for (NativeClient& client : native_clients_) client.StartWorkload();
    for (RespClient& client : resp_clients_) client.StartWorkload();
    if (context_.scenario.has_pipelines) {
      pipeline_client_.emplace(context_, context_.world.AddMachine("pipelines")).StartWorkload();
    }
    for (size_t count = 0; context_.scenario.has_hot_slot && count < kHotSlotWriterCount; ++count) {
      native_clients_.front().WriteSlotRepeatedly(/*slot=*/0);
    }
    ForEachTableWorkload([](auto& workload) { workload.Start(); });
    if (context_.scenario.has_row_updates) {
      update_workload_.emplace(context_, ListNativeClients()).Start();
    }
    if (context_.scenario.has_streams) {
      stream_workload_.emplace(context_, history_, cluster_, only_fault_ == "forced_recovery")
          .Start();
    }
    scan_workload_.emplace(context_, history_, native_clients_.back()).Start();
    if (context_.scenario.has_catalog_faults && injector_.HasFaults()) {
      catalog_faults_.Start(context_.world.GetTime() + kCatalogFaultPeriod);
      RunFor(kCatalogFaultPeriod);
    }
    if (context_.scenario.has_leader_outages) {
      RunLeaderOutages();
    } else {
      if (!context_.scenario.has_only_clock_skew) injector_.Start();
      RunFaultPeriod();
    }
    RunFor(injector_.Stop() - context_.world.GetTime() + milliseconds(500));
    spdlog::info("all faults have ended");
    CheckConvergence();
    for (NativeClient& client : native_clients_) client.StopWorkload();
    for (RespClient& client : resp_clients_) client.StopWorkload();
    if (pipeline_client_) pipeline_client_->StopWorkload();
    scan_workload_->Stop();
    if (update_workload_) update_workload_->Stop();
    if (stream_workload_) FinishStreams();
    FinishTableCycles();
    // Every time to live ends before the final crash moves a slot to another clock.
    if (context_.scenario.has_only_clock_skew) RunFor(seconds(4));
    // The calls that must succeed through single faults end before a power loss of all nodes.
    if (context_.scenario.must_stay_available) {
      WaitUntil([&] { return std::ranges::all_of(native_clients_, &NativeClient::IsIdle); },
                kLivenessTimeout);
    }
  }

  void ForEachTableWorkload(const auto& function) {
    std::ranges::for_each(table_workloads_, function);
    if (version_workload_) function(*version_workload_);
  }

  void FinishTableCycles() {
    ForEachTableWorkload([](auto& workload) { workload.Stop(); });
    ForEachTableWorkload([this](const auto& workload) {
      if (!WaitUntil([&] { return workload.IsIdle(); }, kLivenessTimeout) &&
          !context_.HasFailed()) {
        context_.Fail("without faults, no progress in " + workload.DescribeStep());
      }
    });
  }

  void FinishStreams() {
    stream_workload_->Stop();
    // A backlog can require a read of the log of each of a slot's voters.
    const Instant deadline =
        context_.world.GetTime() + kLivenessTimeout +
        kLogReadDurationPerMib *
            static_cast<int64_t>(protocol::kReplicaCount * context_.scenario.partition_disk_bytes /
                                 kMiB);
    while (!stream_workload_->IsIdle() && !context_.HasFailed()) {
      const auto has_progressed = [this, advance_count = stream_workload_->GetAdvanceCount()] {
        return stream_workload_->IsIdle() || stream_workload_->GetAdvanceCount() > advance_count;
      };
      const Duration timeout = std::min(kLivenessTimeout, deadline - context_.world.GetTime());
      if ((timeout <= Duration::zero() || !WaitUntil(has_progressed, timeout)) &&
          !context_.HasFailed()) {
        context_.Fail("without faults, a consumer cannot read the changes up to a cut");
      }
    }
  }

  void CheckUpdatedRows() {
    if (!update_workload_) return;
    update_workload_->CheckAllRows();
    if (!WaitUntil([this] { return update_workload_->HasCheckedAllRows(); }, kLivenessTimeout) &&
        !context_.HasFailed()) {
      context_.Fail("without faults, an updated row is not readable");
    }
  }

  void CheckLiveness() {
    AccessAllRegisters(OperationType::kGet);
    if (!context_.scenario.MayFillNodes()) {
      WaitUntilSettled();
      CheckOtherReplicas();
    }
    CheckUpdatedRows();
    AccessAllRegisters(OperationType::kDelete);
    WaitUntilSettled();
    if (context_.random.DrawBool(0.2)) CheckOtherReplicas();
    // One more cycle shows that the catalog has survived the final crashes.
    ForEachTableWorkload([](auto& workload) { workload.Start(); });
    FinishTableCycles();
    if (!context_.scenario.MayFillNodes()) AccessAllRegisters(OperationType::kPut);
    AccessAllRegisters(OperationType::kGet);
  }

  // Reads every key after a recovery from disk, or after a failover.
  void CheckOtherReplicas() {
    if (context_.HasFailed()) return;
    if (context_.random.DrawBool(0.5)) {
      spdlog::info("final power loss of all nodes");
      for (NodeHost& host : cluster_.hosts) host.Crash(CrashKind::kPowerLoss, {});
    } else {
      const size_t node = context_.random.DrawBelow(cluster_.hosts.size());
      spdlog::info("final crash of node {}", node);
      cluster_.hosts[node].Crash(CrashKind::kProcess, {});
    }
    AccessAllRegisters(OperationType::kGet);
  }

  // Repeats the operation until it has succeeded on each register that the native client can
  // access. In a scenario that fills the nodes, a put may be refused instead.
  void AccessAllRegisters(OperationType type) {
    std::vector<Register*> remaining;
    for (Register& target : history_.GetRegisters()) {
      if (type == OperationType::kGet || target.keys.size() == 1) remaining.push_back(&target);
    }
    const bool is_refusal_final = type == OperationType::kPut && context_.scenario.MayFillNodes();
    bool is_waiting = false;
    Status last_failure = Status::kOk;
    const auto on_done = [&](std::span<const Status> statuses) {
      for (size_t index = statuses.size(); index-- > 0;) {
        const Status status = statuses[index];
        if (status == Status::kOk ||
            (is_refusal_final && (status == Status::kDiskFull || status == Status::kIndexFull))) {
          remaining.erase(remaining.begin() + index);
        } else {
          last_failure = status;
        }
      }
      is_waiting = false;
    };
    const auto is_done = [&] {
      if (is_waiting || remaining.empty()) return !is_waiting;
      is_waiting = true;
      NativeClient& client = native_clients_.front();
      const size_t max_count = context_.scenario.max_batch_size;
      const auto batch = std::span(remaining).first(std::min(remaining.size(), max_count));
      if (type == OperationType::kGet) {
        client.GetRegisters(batch, kAvailabilityTimeout, on_done);
      } else {
        client.WriteRegisters(
            batch, [&] { return type; }, kAvailabilityTimeout, on_done);
      }
      return false;
    };
    if (!WaitUntil(is_done, kLivenessTimeout) && !context_.HasFailed()) {
      context_.Fail(fmt::format("without faults, key {} of slot {} is not {}: {}",
                                remaining.front()->keys.front(), remaining.front()->slot,
                                type == OperationType::kGet ? "readable" : "writable",
                                DescribeStatus(last_failure)));
    }
  }

  RunContext context_;
  SimulatedLogClock log_clock_;
  History history_;
  Cluster cluster_;
  MapLogger map_logger_{context_, cluster_.etcd};
  std::map<std::string, uint64_t> logged_probe_counts_;
  CatalogFaults catalog_faults_{context_, cluster_};
  FaultInjector injector_;
  std::string only_fault_;
  std::optional<LeaderOutages> leader_outages_;
  std::optional<ScanWorkload> scan_workload_;
  std::deque<NativeClient> native_clients_;
  std::deque<RespClient> resp_clients_;
  std::deque<TableWorkload> table_workloads_;
  std::optional<VersionWorkload> version_workload_;
  std::optional<PipelineClient> pipeline_client_;
  std::optional<UpdateWorkload> update_workload_;
  std::optional<StreamWorkload> stream_workload_;
};

}  // namespace

RunResult RunSeed(uint64_t seed, const std::string& only_fault) {
  return Simulation(seed, only_fault).Run();
}

}  // namespace slotkv::simulation
