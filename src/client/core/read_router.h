// Chooses the replicas to which a get goes (journal/decisions/client/hedging.md).
//
// Its first attempt goes to a replica of the best rank. Among those, the router prefers the leader,
// or else covers the batch with few nodes or spreads a hot slot. Whenever the get is late, it is
// *hedged*: it also goes to a replica that ranks better than all that it awaits. A node answers
// only if the answer is linearizable, so these choices affect speed alone.
#pragma once

#include <bitset>
#include <vector>

#include "client/core/node_cover.h"
#include "client/core/node_link.h"
#include "client/core/node_ranking.h"
#include "protocol/hedge_policy.h"

namespace slotkv::client {

class ReadRouter {
 public:
  // A slot stays hot to the end of the next period.
  static constexpr Duration kPeriod = std::chrono::seconds(1);
  // By then, an unanswered get is sent to its leader, unless all nodes are about as slow.
  static constexpr Duration kLeaderFallbackDelay = std::chrono::milliseconds(50);
  // Before a follower that has refused the get of a silent leader is asked again.
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(1);
  // With fewer keys or nodes, FollowerReads::kAuto saves too few messages to pay for slower writes.
  static constexpr size_t kMinAutoFanout = 24;

  ReadRouter(FollowerReads mode, size_t min_auto_fanout, const ClusterView& cluster,
             NodeRanking& ranking, LinkContext& context)
      : mode_(mode),
        min_auto_fanout_(min_auto_fanout),
        cluster_(cluster),
        ranking_(ranking),
        context_(context) {}

  // Queues the first attempts of the unrouted gets of `call`, and sets its hedge time. Those that
  // remain unrouted have no known leader.
  void RouteGets(Call& call, Instant now);
  // Queues the late gets of `call` at other replicas, if its hedge time has passed.
  void HedgeGets(Call& call, Instant now);
  // Restarts the hedge delay of `call`, some of whose gets are about to be sent again.
  void RestartHedgeDelay(Call& call, Instant now) const;

  // The nodes that the get `call` awaits are late with what was sent up to `send_time`.
  void RecordLateNodes(const Call& call, Instant send_time);
  // A node has completed its reply to a first attempt of `call`.
  void RecordReply(Call& call);
  // A node has flagged a result of `slot` as hot.
  void RecordHotSlot(SlotId slot) { has_hot_slots_ = is_hot_[slot] = stays_hot_[slot] = true; }
  // `follower` has refused a get of `slot`, and is likely to refuse others.
  void RecordRefusal(Call& call, SlotId slot, NodeId follower, Instant now);

  // Returns true once per period while followers are in use, and more often in place of a silent
  // leader. No redirect tells a client that a replica has moved or come back, so the caller then
  // refreshes the routing table.
  bool TakeRefreshRequest(Instant now);

 private:
  // The replicas of the best rank for one attempt, the leader first.
  struct Choice {
    Replicas candidates = kNoReplicas;
    Rank rank = Rank::kUnusable;
  };

  void BeginPeriod(Instant now);
  bool ShouldUseFewestNodes(size_t item_count) const;
  // Returns whether `slot` is read from all of its replicas, ready or not.
  bool IsSpread(SlotId slot) const {
    return mode_ == FollowerReads::kAllSlots || (has_hot_slots_ && is_hot_[slot]);
  }
  // Returns the leader and the followers of `slot`.
  Replicas GetReplicas(SlotId slot) const;
  Rank GetRank(SlotId slot, NodeId node) const;
  // `replicas` is the result of GetReplicas(), possibly with some removed.
  Choice ChooseBest(SlotId slot, Replicas replicas) const;
  // Prefetches the link of `get_node(i)` for each `i` below `count`, if the cluster is large.
  template <typename NodeGetter>
  void PrefetchLinks(size_t count, NodeGetter get_node);
  // Returns false if the item stays unrouted.
  bool RouteGet(Call& call, ItemIndex index);
  void HedgeGet(Call& call, ItemIndex index, bool needs_leader);
  void QueueAttempt(Call& call, ItemIndex index, NodeId node);
  // Chooses a node for each of `items_`, and queues the item there.
  void QueueChosenItems(Call& call);

  const FollowerReads mode_;
  const size_t min_auto_fanout_;
  const ClusterView& cluster_;
  NodeRanking& ranking_;
  LinkContext& context_;

  // Scratch space. The first three vectors are parallel.
  NodeCover cover_;
  std::vector<ItemIndex> items_;
  std::vector<Replicas> candidates_;
  std::vector<uint8_t> choices_;
  std::vector<NodeLink*> prefetched_links_;

  protocol::HedgePolicy policy_;
  Instant refresh_time_;  // Of the last request.
  Duration refresh_interval_ = Duration::max();
  Instant period_end_ = Instant::min();
  bool has_hot_slots_ = false;
  std::bitset<kSlotCount> is_hot_;
  std::bitset<kSlotCount> stays_hot_;  // In the next period.
};

}  // namespace slotkv::client
