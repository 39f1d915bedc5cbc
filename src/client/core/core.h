// The client without I/O: routing, batching, retries and deadlines.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/core/call.h"
#include "client/core/clock_verifier.h"
#include "client/core/environment.h"
#include "client/core/node_link.h"
#include "client/core/read_router.h"
#include "client/core/write_delay_policy.h"
#include "protocol/routing_table.h"

namespace slotkv::client {

struct CoreOptions {
  std::vector<std::string> seeds;  // Not empty.
  std::string password;
  uint64_t random_seed = 0;  // Must differ between all cores that write to one cluster.
  FollowerReads follower_reads = FollowerReads::kOff;
  size_t min_auto_fanout = ReadRouter::kMinAutoFanout;
  bool has_low_write_priority = false;
  std::string cluster_id;  // Empty: that of the seeds.
  // Once one seed has answered, how long the others get at most to report a different cluster.
  Duration max_seed_wait = NodeLink::kSilenceTimeout;
};

// The driver delivers connection events, and calls HandleTimers() whenever GetTimerTime() has
// passed. Any call of the core or of a ConnectionHandler can make that time earlier.
// Threads: one at a time. Destroying a core abandons its batches without notifying their observers.
class Core final : private LinkObserver {
 public:
  // While a call is older than this, the core asks other nodes for a newer routing table.
  static constexpr Duration kStallTime = std::chrono::milliseconds(200);
  static constexpr Duration kRefreshInterval = std::chrono::milliseconds(50);
  // While etcd is unavailable, the nodes name a provisional leader without a new map version. So
  // the core loads a table of its own version once a leader has been unreachable for this long.
  static constexpr Duration kReloadDelay = std::chrono::milliseconds(1500);
  // After a rollback of the cluster, its map versions can be far below the core's. So the core
  // loads a table of any version if its own misroutes an item this long after the first.
  static constexpr Duration kRollbackDelay = std::chrono::seconds(4);
  // The wait for silent seeds ends after this long if the answers so far agree with the seed list.
  static constexpr Duration kShortSeedWait = std::chrono::milliseconds(200);
  // Several nodes can redirect one call, so for this long it follows redirects without a backoff.
  static constexpr Duration kImmediateRedirectPeriod = std::chrono::milliseconds(2);
  static constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(50);

  Core(const CoreOptions& options, Environment& environment);

  // Sends `batch`, and returns true if `observer` will be notified later. Returns false if every
  // item already has its status.
  [[nodiscard]] bool Submit(const Batch& batch, BatchObserver& observer);

  WriteId CreateWriteId();

  Instant GetTimerTime() const { return std::min(timer_time_, context_.timer_time); }
  void HandleTimers();

  // Finishes all present and future batches with kCancelled or kUnknownOutcome.
  void Cancel();
  // The same for the one batch of `observer`, if it is unfinished.
  void CancelBatch(const BatchObserver& observer);

  bool HasRoutingTable() const { return version_ > 0; }
  // Returns whether every seed has refused the password or is not a compatible node.
  bool AreAllSeedsRejected() const;
  // Returns whether the seeds are of several clusters, none of which the options name.
  bool HasConflictingSeeds() const;
  std::string DescribeSeedProblems() const;
  std::vector<std::string> ListNodeAddresses() const;
  const std::string& GetClusterId() const { return context_.cluster_id; }
  // Returns whether a handshake is in progress. It needs events even if no batch is running.
  bool IsConnecting() const { return context_.connecting_link_count > 0; }

 private:
  void OnCallFinished(Call& call) override;
  void OnItemReturned(Call& call, ItemIndex index) override;
  void OnFollowerRefused(Call& call, ItemIndex index, NodeId follower,
                         bool affects_other_keys) override;
  void OnGetAnswered(Call& call) override { read_router_.RecordReply(call); }
  void OnSlotMoved(Call& call, SlotId slot, const protocol::MovedPayload& payload) override;
  bool IsLeader(const NodeLink& link, SlotId slot) const override {
    return cluster_.FindLeaderLink(slot) == &link;
  }
  void OnHotSlot(SlotId slot) override { read_router_.RecordHotSlot(slot); }
  void OnOutdatedRoutes() override;
  void OnRoutingTable(protocol::RoutingTable table) override;
  const NodeLink* DrawRelay(const NodeLink& target) override;
  void OnLinkChanged(const NodeLink& link) override { ranking_.WatchNode(link.GetNode()); }

  bool IsReplica(const NodeLink& link, SlotId slot) const;
  NodeLink& GetOrCreateLink(const std::string& address);
  void ScheduleTimer(Instant time) { timer_time_ = std::min(timer_time_, time); }
  void ScheduleRetry(Call& call, Instant now);

  // Empties LinkContext::links_to_send.
  void SendRequests(Instant now);
  void HandleLinkTimers(Instant now);

  // Queues the unrouted items of `call` at their leaders.
  void RouteItems(Call& call, Instant now);
  // Returns whether the leader of `slot` has neither failed nor missed a probe.
  bool IsLeaderResponsive(SlotId slot, Instant now) const;
  // Returns a random slot, if possible one with a responsive leader.
  SlotId DrawCatalogSlot(Instant now);
  // Lets another node answer the catalog request of `call` if its present one is unresponsive.
  void RerouteCatalogRequest(Call& call, Instant now);
  // Runs the timer of `clock_verifier_`, and routes the items whose results it revokes.
  // Returns when an unfinished get stops waiting for the witnesses of its results.
  static Instant GetWithdrawalTime(const Call& call);
  void ContinueClockCheck(Call& call, Instant now);
  // Notifies the observer of `call`, and returns the call to the pool.
  void ReleaseCall(Call& call);
  // Returns whether the first routing table has to wait, because a seed may be of another cluster.
  bool AwaitSeeds(Instant now);
  // Returns whether every address has failed, and some because another cluster has taken them.
  bool IsClusterReplaced() const;
  void InstallRoutingTable(const protocol::RoutingTable& table, Instant now);
  void UpdateClusterView(const protocol::RoutingTable& table);
  // Finishes with `status` the calls whose deadline is at most `time`. Returns whether any was.
  bool ExpireCalls(Instant time, Status status);
  void RefreshRoutingTable(Instant now);
  // Returns the highest version of a routing table that the core does not need.
  MapVersion GetKnownVersion() const {
    if (accepts_older_table_) return 0;
    return is_reloading_ ? version_ - 1 : version_;
  }
  // Call it when an item's leader is unknown or unreachable, or redirects it by an older map.
  void RecordMisrouting(Instant now);
  // Looks for changes of the followers, and for failed nodes that are back.
  void RefreshFollowers();

  RandomSource random_;
  LinkContext context_;
  std::map<std::string, NodeLink> links_;  // By address.
  std::vector<NodeLink*> seed_links_;
  ClusterView cluster_;

  const Duration max_seed_wait_;
  std::optional<Instant> seed_wait_start_;
  MapVersion version_ = 0;
  std::optional<protocol::RoutingTable> received_table_;
  bool needs_refresh_ = false;
  Instant next_refresh_time_ = Instant::min();
  Instant reload_time_ = Instant::max();  // Set when an item first waits for a failed link.
  bool is_reloading_ = false;
  Instant rollback_time_ = Instant::max();  // Set when the present table first misroutes an item.
  bool accepts_older_table_ = false;

  std::vector<std::unique_ptr<Call>> calls_;  // The active ones are first.
  size_t active_call_count_ = 0;
  Instant timer_time_ = Instant::min();
  bool is_cancelled_ = false;
  WriteDelayPolicy write_delay_policy_;

  // Scratch space.
  std::vector<ItemIndex> hash_table_;

  NodeRanking ranking_{cluster_};
  ReadRouter read_router_;
  ClockVerifier clock_verifier_{cluster_, ranking_, context_};
};

}  // namespace slotkv::client
