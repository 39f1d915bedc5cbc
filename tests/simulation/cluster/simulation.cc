#include "tests/simulation/cluster/simulation.h"

#include <spdlog/pattern_formatter.h>

#include "base/instrumentation.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/map_logger.h"
#include "tests/simulation/cluster/native_client.h"
#include "tests/simulation/cluster/resp_client.h"
#include "tests/simulation/cluster/scan_workload.h"

namespace slotkv::simulation {
namespace {

using checker::OperationType;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kLivenessTimeout = seconds(30);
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
  explicit Simulation(uint64_t seed)
      : context_(seed),
        log_clock_(context_.world),
        history_(context_),
        cluster_(context_),
        injector_(context_, cluster_) {
    spdlog::info("seed {}: {}", seed, DescribeScenario(context_.scenario));
    for (uint32_t id = 0; id < cluster_.client_machines.size(); ++id) {
      Machine& machine = *cluster_.client_machines[id];
      if (id < context_.scenario.native_client_count) {
        native_clients_.emplace_back(context_, history_, machine, id);
      } else {
        resp_clients_.emplace_back(context_, history_, machine, id);
      }
    }
  }

  RunResult Run() {
    RunWorkloadWithFaults();
    CheckLiveness();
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
    }
    return false;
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

  void RunWorkloadWithFaults() {
    // Otherwise faults also hit the first start.
    if (context_.scenario.must_stay_available || context_.random.DrawBool(0.8)) WaitUntilSettled();
    if (context_.scenario.MayFillNodes()) AccessAllRegisters(OperationType::kPut);
    for (NativeClient& client : native_clients_) client.StartWorkload();
    for (RespClient& client : resp_clients_) client.StartWorkload();
    scan_workload_.emplace(context_, history_, native_clients_.back()).Start();
    injector_.Start();
    RunFor(context_.scenario.fault_period);
    RunFor(injector_.Stop() - context_.world.GetTime() + milliseconds(500));
    spdlog::info("all faults have ended");
    for (NativeClient& client : native_clients_) client.StopWorkload();
    for (RespClient& client : resp_clients_) client.StopWorkload();
    scan_workload_->Stop();
    // The calls that must succeed through single faults end before a power loss of all nodes.
    if (context_.scenario.must_stay_available) {
      WaitUntil([&] { return std::ranges::all_of(native_clients_, &NativeClient::IsIdle); },
                kLivenessTimeout);
    }
  }

  // Follows the documented procedure if a slot stays unavailable because its copy does not fit.
  void RaiseLimitsIfUnavailable() {
    const Instant start_time = context_.world.GetTime();
    const auto is_available = [&] {
      return cluster_.admin.PollAllStatuses(AdminClient::Condition::kAvailable, start_time);
    };
    if (WaitUntil(is_available, kLivenessTimeout) || context_.HasFailed()) return;
    SLOTKV_PROBE("operator.limits_raised");
    for (NodeHost& host : cluster_.hosts) host.RaiseLimits();
  }

  void CheckLiveness() {
    if (context_.scenario.MayHaveOversizedSlot()) RaiseLimitsIfUnavailable();
    AccessAllRegisters(OperationType::kGet);
    if (!context_.scenario.MayFillNodes()) {
      WaitUntilSettled();
      CheckOtherReplicas();
    }
    AccessAllRegisters(OperationType::kDelete);
    WaitUntilSettled();
    if (context_.random.DrawBool(0.2)) CheckOtherReplicas();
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
      if (type == OperationType::kGet) {
        client.GetRegisters(remaining, kAvailabilityTimeout, on_done);
      } else {
        client.WriteRegisters(
            remaining, [&] { return type; }, kAvailabilityTimeout, on_done);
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
  MapLogger map_logger_{cluster_.etcd};
  FaultInjector injector_;
  std::optional<ScanWorkload> scan_workload_;
  std::deque<NativeClient> native_clients_;
  std::deque<RespClient> resp_clients_;
};

}  // namespace

RunResult RunSeed(uint64_t seed) { return Simulation(seed).Run(); }

}  // namespace slotkv::simulation
