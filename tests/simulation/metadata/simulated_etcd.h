// A simulated etcd cluster, with its limits and its faults.
//
//   SimulatedEtcd etcd(world);
//   control::InitializeCluster(etcd.GetDirectClient(), options, [](absl::Status) {});
//   auto store = etcd.CreateClient(*process);  // Destroy it before `process`.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "control/metadata/metadata_store.h"
#include "tests/simulation/world/world.h"

namespace slotkv::simulation {

// A test may change these at any time.
struct EtcdConditions {
  // Of a request, and again of its reply.
  DurationRange latency{std::chrono::microseconds(200), std::chrono::milliseconds(2)};
  bool is_available = true;  // While false, requests are dropped and calls time out.
  bool is_full = false;      // At its space quota, etcd refuses every transaction that has a put.
  double request_loss_probability = 0;
  double reply_loss_probability = 0;  // The transaction executes, and the call times out.
  // The transaction executes after `late_execution_delay`, which may be after the call's timeout.
  double late_execution_probability = 0;
  DurationRange late_execution_delay{std::chrono::milliseconds(200), std::chrono::seconds(3)};
};

// Ownership: must outlive its clients, and `world` must not run after its destruction.
class SimulatedEtcd {
 public:
  using Contents = std::map<std::string, std::string>;

  explicit SimulatedEtcd(World& world);

  // Returns a store for the control loop of `process`. control::EtcdTimeout times its calls out.
  std::unique_ptr<control::MetadataStore> CreateClient(Process& process);
  // Returns a store without faults, whose Execute() calls `on_done` before it returns.
  control::MetadataStore& GetDirectClient() { return *direct_client_; }

  EtcdConditions& GetConditions() { return conditions_; }
  // Drops the requests of the clients on `machine`, and the replies to them.
  void Partition(const Machine& machine) { partitioned_machines_.insert(&machine); }
  void Heal(const Machine& machine) { partitioned_machines_.erase(&machine); }
  void HealAll() { partitioned_machines_.clear(); }

  // A copy of the contents is a backup. Setting it again is a rollback; setting {} loses all data.
  // No call fails meanwhile, as if the members were reverted together with their memory.
  const Contents& GetContents() const { return contents_; }
  void SetContents(Contents contents) { contents_ = std::move(contents); }
  // Makes the next transaction without a write a stale read.
  void AnswerNextReadFrom(Contents contents) { stale_contents_ = std::move(contents); }

  uint64_t GetWriteCount() const { return write_count_; }  // Committed transactions with a put.
  uint64_t GetTransactionCount() const { return transaction_count_; }

  // Sets the hosts of the members, of which there are three by default.
  void SetMemberHosts(const std::vector<std::string>& hosts);

 private:
  class Client;
  class DirectClient;

  bool IsReachable(const Machine& machine) const {
    return conditions_.is_available && !partitioned_machines_.contains(&machine);
  }
  absl::StatusOr<control::TransactionResult> Execute(const control::Transaction& transaction);

  World& world_;
  EtcdConditions conditions_;
  std::set<const Machine*> partitioned_machines_;
  Contents contents_;
  std::optional<Contents> stale_contents_;
  std::unique_ptr<control::MetadataStore> direct_client_;
  control::EtcdTopology topology_;
  uint64_t write_count_ = 0;
  uint64_t transaction_count_ = 0;
};

}  // namespace slotkv::simulation
