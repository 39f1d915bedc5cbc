#include "tests/simulation/metadata/simulated_etcd.h"

#include <fmt/core.h>

#include <list>

namespace slotkv::simulation {
namespace {

using control::Transaction;
using control::TransactionResult;
using ResultCallback = Callback<void(absl::StatusOr<TransactionResult>)>;

constexpr Duration kCallTimeout = std::chrono::milliseconds(250);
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
        std::make_shared<Call>(Call{this, loop_.GetTime() + kCallTimeout, std::move(on_done)}));
    timer_->StartIfInactive(kCallTimeout);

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

 private:
  struct Call {
    Client* client = nullptr;
    Instant completion_time;  // By the client's clock.
    ResultCallback on_done;
    absl::StatusOr<TransactionResult> result = absl::UnavailableError("the etcd call timed out");
  };

  // The call has expired if it timed out or if its process has ended.
  static void SendReply(SimulatedEtcd& etcd, const std::weak_ptr<Call>& weak_call,
                        absl::StatusOr<TransactionResult> result) {
    Random& random = etcd.world_.GetRandom();
    if (random.DrawBool(etcd.conditions_.reply_loss_probability)) return;
    etcd.world_.Schedule(random.DrawDuration(etcd.conditions_.latency),
                         [&etcd, weak_call, result = std::move(result)]() mutable {
                           const std::shared_ptr<Call> call = weak_call.lock();
                           if (!call || !etcd.IsReachable(call->client->machine_)) return;
                           call->result = std::move(result);
                           call->completion_time = Instant::min();
                           call->client->timer_->Start(Duration::zero());
                         });
  }

  void CompleteCalls() {
    const Instant now = loop_.GetTime();
    for (auto call = calls_.begin(); call != calls_.end();) {
      if ((*call)->completion_time > now) {
        ++call;
        continue;
      }
      (*call)->on_done(std::move((*call)->result));
      call = calls_.erase(call);
    }
    if (!calls_.empty()) timer_->Start(calls_.front()->completion_time - now);
  }

  SimulatedEtcd& etcd_;
  const Machine& machine_;
  io::EventLoop& loop_;
  std::unique_ptr<io::Timer> timer_;
  std::list<std::shared_ptr<Call>> calls_;
};

class SimulatedEtcd::DirectClient final : public control::MetadataStore {
 public:
  explicit DirectClient(SimulatedEtcd& etcd) : etcd_(etcd) {}

  void Execute(Transaction transaction, ResultCallback on_done) override {
    on_done(etcd_.Execute(transaction));
  }

 private:
  SimulatedEtcd& etcd_;
};

SimulatedEtcd::SimulatedEtcd(World& world)
    : world_(world), direct_client_(std::make_unique<DirectClient>(*this)) {}

std::unique_ptr<control::MetadataStore> SimulatedEtcd::CreateClient(Process& process) {
  return std::make_unique<Client>(*this, process);
}

absl::StatusOr<TransactionResult> SimulatedEtcd::Execute(const Transaction& transaction) {
  size_t request_bytes = 0;
  for (const auto& [key, value] : transaction.puts) request_bytes += key.size() + value.size();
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
    for (const auto& [key, value] : transaction.puts) contents_[key] = value;
    if (!transaction.puts.empty()) ++write_count_;
  }
  for (const auto& [begin, end] : transaction.reads) {
    for (auto entry = contents_.lower_bound(begin); entry != contents_.lower_bound(end); ++entry) {
      result.values.push_back({entry->first, entry->second});
    }
  }
  return result;
}

}  // namespace slotkv::simulation
