#include "tests/simulation/metadata/simulated_etcd.h"

#include <fmt/core.h>

#include <list>

#include "control/metadata/etcd_timeout.h"

namespace slotkv::simulation {
namespace {

using control::Transaction;
using control::TransactionResult;
using ResultCallback = Callback<void(absl::StatusOr<TransactionResult>)>;
using TopologyCallback = Callback<void(absl::StatusOr<control::EtcdTopology>)>;

constexpr size_t kMaxRequestBytes = 1536 * kKiB;

}  // namespace

class SimulatedEtcd::Client final : public control::MetadataStore {
 public:
  Client(SimulatedEtcd& etcd, Process& process)
      : etcd_(etcd),
        machine_(process.GetMachine()),
        loop_(process.GetControlLoop()),
        timer_(loop_.CreateTimer([this] { CompleteCalls(); })) {}

  void Execute(Transaction transaction, ResultCallback on_done) override {
    const std::weak_ptr<Call> call = calls_.emplace_back(
        std::make_shared<Call>(Call{this, loop_.GetTime(), std::move(on_done)}));
    ScheduleCompletion();

    const EtcdConditions& conditions = etcd_.conditions_;
    Random& random = etcd_.world_.GetRandom();
    if (!etcd_.IsReachable(machine_) || random.DrawBool(conditions.request_loss_probability))
      return;
    const bool is_late = random.DrawBool(conditions.late_execution_probability);
    etcd_.world_.Schedule(
        random.DrawDuration(is_late ? conditions.late_execution_delay : conditions.latency),
        [&etcd = etcd_, call, transaction = std::move(transaction)] {
          if (etcd.conditions_.is_available) SendReply(etcd, call, etcd.Execute(transaction));
        });
  }

  void ReadTopology(TopologyCallback on_done) override {
    loop_.Post(loop_.GetIndex(), [this, on_done = std::move(on_done)]() mutable {
      if (etcd_.IsReachable(machine_)) return on_done(etcd_.topology_);
      on_done(absl::UnavailableError("etcd is unreachable"));
    });
  }

 private:
  struct Call {
    Client* client = nullptr;
    Instant request_time;    // By the client's clock.
    ResultCallback on_done;  // Null once the call has timed out.
    bool has_reply = false;
    absl::StatusOr<TransactionResult> result = absl::UnavailableError("the etcd call timed out");
  };

  // The call has expired after the maximum timeout, or if its process has ended.
  static void SendReply(SimulatedEtcd& etcd, const std::weak_ptr<Call>& weak_call,
                        absl::StatusOr<TransactionResult> result) {
    Random& random = etcd.world_.GetRandom();
    if (random.DrawBool(etcd.conditions_.reply_loss_probability)) return;
    etcd.world_.Schedule(random.DrawDuration(etcd.conditions_.latency),
                         [&etcd, weak_call, result = std::move(result)]() mutable {
                           const std::shared_ptr<Call> call = weak_call.lock();
                           if (!call || !etcd.IsReachable(call->client->machine_)) return;
                           call->result = std::move(result);
                           call->has_reply = true;
                           Client& client = *call->client;
                           if (call->result.ok()) {
                             client.timeout_.RecordReply(call->request_time,
                                                         client.loop_.GetTime());
                           }
                           client.ScheduleCompletion();
                         });
  }

  Instant GetCompletionTime(const Call& call) const {
    if (call.has_reply) return call.request_time;
    return call.request_time + (call.on_done ? timeout_.GetTimeout() : control::kMaxEtcdTimeout);
  }

  void ScheduleCompletion() {
    if (calls_.empty()) return;
    Instant time = Instant::max();
    for (const auto& call : calls_) time = std::min(time, GetCompletionTime(*call));
    timer_->Start(std::max(time - loop_.GetTime(), Duration::zero()));
  }

  void CompleteCalls() {
    const auto is_due = [&, now = loop_.GetTime()](const std::shared_ptr<Call>& call) {
      return GetCompletionTime(*call) <= now;
    };
    for (const auto& call : calls_) {
      if (call->on_done && is_due(call)) {
        std::exchange(call->on_done, nullptr)(std::move(call->result));
      }
    }
    calls_.remove_if(is_due);
    ScheduleCompletion();
  }

  SimulatedEtcd& etcd_;
  const Machine& machine_;
  io::EventLoop& loop_;
  std::unique_ptr<io::Timer> timer_;
  control::EtcdTimeout timeout_;
  std::list<std::shared_ptr<Call>> calls_;
};

class SimulatedEtcd::DirectClient final : public control::MetadataStore {
 public:
  explicit DirectClient(SimulatedEtcd& etcd) : etcd_(etcd) {}

  void Execute(Transaction transaction, ResultCallback on_done) override {
    on_done(etcd_.Execute(transaction));
  }
  void ReadTopology(TopologyCallback on_done) override { on_done(etcd_.topology_); }

 private:
  SimulatedEtcd& etcd_;
};

SimulatedEtcd::SimulatedEtcd(World& world)
    : world_(world), direct_client_(std::make_unique<DirectClient>(*this)) {
  SetMemberHosts({"etcd0", "etcd1", "etcd2"});
}

void SimulatedEtcd::SetMemberHosts(const std::vector<std::string>& hosts) {
  topology_.voters.clear();
  for (const std::string& host : hosts) {
    topology_.voters.push_back({.peer_urls = {host + ":2380"}, .client_urls = {host + ":2379"}});
  }
}

std::unique_ptr<control::MetadataStore> SimulatedEtcd::CreateClient(Process& process) {
  return std::make_unique<Client>(*this, process);
}

absl::StatusOr<TransactionResult> SimulatedEtcd::Execute(const Transaction& transaction) {
  ++transaction_count_;
  if (conditions_.is_full && !(transaction.puts.empty() && transaction.fallback_puts.empty())) {
    return absl::ResourceExhaustedError("database space exceeded");
  }
  size_t request_bytes = 0;
  for (const auto& put : transaction.puts) request_bytes += put.key.size() + put.value.size();
  if (request_bytes > kMaxRequestBytes) {
    return absl::UnavailableError(
        fmt::format("the request has {} bytes; the limit is {}", request_bytes, kMaxRequestBytes));
  }
  TransactionResult result;
  result.is_committed = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
    const auto entry = contents_.find(condition.key);
    return entry == contents_.end() ? !condition.expected_value
                                    : condition.expected_value == entry->second;
  });
  if (result.is_committed) {
    for (const auto& [begin, end] : transaction.deletes) {
      contents_.erase(contents_.lower_bound(begin), contents_.lower_bound(end));
    }
    for (const auto& put : transaction.puts) contents_[put.key] = put.value;
    if (!transaction.puts.empty()) ++write_count_;
  } else {
    for (const auto& put : transaction.fallback_puts) contents_[put.key] = put.value;
  }
  const std::optional<Contents> stale_contents =
      transaction.puts.empty() && transaction.fallback_puts.empty()
          ? std::exchange(stale_contents_, {})
          : std::nullopt;
  const Contents& contents = stale_contents ? *stale_contents : contents_;
  for (const auto& [begin, end] : transaction.reads) {
    for (auto entry = contents.lower_bound(begin); entry != contents.lower_bound(end); ++entry) {
      result.values.push_back({entry->first, entry->second});
    }
  }
  return result;
}

}  // namespace slotkv::simulation
