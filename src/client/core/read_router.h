// Sends gets to followers as well as leaders: it covers a batch with few nodes, spreads a hot slot
// over its replicas, and hedges a batch that awaits a slow node. A node answers only if the answer
// is linearizable, so these choices affect speed alone
// (journal/decisions/replication/follower-reads.md).
#pragma once

#include <bitset>
#include <vector>

#include "client/core/call.h"
#include "client/core/hedge_policy.h"
#include "client/core/node_cover.h"
#include "client/core/node_link.h"
#include "protocol/routing_table.h"

namespace slotkv::client {

// The parts of the core that a ReadRouter uses.
struct RouterContext {
  NodeLink* FindLink(NodeId node) const { return node < links.size() ? links[node] : nullptr; }

  const std::vector<NodeId>& leaders;     // By slot.
  const std::vector<NodeLink*>& links;    // By node; possibly null.
  std::vector<NodeLink*>& links_to_send;  // Receives each link at which a request starts.
  RandomSource& random;
};

class ReadRouter {
 public:
  // A refusal lasts to the end of its period, and a hot slot to the end of the next one.
  static constexpr Duration kPeriod = std::chrono::seconds(1);
  // By then, every unanswered item of a call is sent to its leader, whatever the hedges cost.
  static constexpr Duration kLeaderFallbackDelay = std::chrono::milliseconds(50);
  // With fewer keys or nodes, FollowerReads::kAuto saves too few messages to pay for slower writes.
  static constexpr size_t kMinAutoFanout = 24;

  ReadRouter(FollowerReads mode, size_t min_auto_fanout, const RouterContext& context)
      : mode_(mode), min_auto_fanout_(min_auto_fanout), context_(context) {}

  // `followers` is empty or indexed by slot.
  void SetFollowers(std::vector<protocol::Followers> followers, size_t node_count);
  bool HasFollowers() const { return !followers_.empty(); }
  // Returns whether a redirect has made one of the routing table's followers the leader of `slot`.
  bool IsLedByFollower(SlotId slot) const {
    return HasFollowers() && std::ranges::count(followers_[slot], context_.leaders[slot]) > 0;
  }
  // Returns the leader and the followers of `slot`, with kNoNode for a missing one.
  NodeCover::Candidates GetReplicas(SlotId slot) const;

  // Queues those unrouted items of a new call for which followers are an option, and sets its
  // hedge time. The caller sends the remaining items to their leaders.
  void RouteCall(Call& call, Instant now);
  // Queues the unanswered items of `call` at other replicas. Requires: its hedge time has passed.
  void HedgeCall(Call& call, Instant now);
  void OnCallFinished(const Call& call);
  // A node has flagged a result of `slot` as hot.
  void OnHotSlot(SlotId slot) { has_hot_slots_ = is_hot_[slot] = stays_hot_[slot] = true; }
  // A follower has redirected a get of `slot`.
  void OnFollowerRefused(SlotId slot) { is_refused_[slot] = true; }

  // Returns true once per period while followers are in use. No redirect tells a client that a
  // replica has moved or come back, so the caller then refreshes the routing table.
  bool TakeRefreshRequest() { return std::exchange(needs_refresh_, false); }

 private:
  void BeginPeriod(Instant now);
  bool ShouldUseFewestNodes(size_t item_count) const;
  // Returns the mask of the leader, and of the followers that are ready for reads.
  uint8_t GetReadyMask(const NodeCover::Candidates& replicas) const;
  // Returns the `replicas` in `mask` whose links are responsive, with kNoNode for the others.
  NodeCover::Candidates SelectCandidates(NodeCover::Candidates replicas, uint8_t mask) const;
  void AddItem(ItemIndex index, const NodeCover::Candidates& candidates);
  // Chooses a node for each added item, and queues the item there.
  void QueueItems(Call& call);

  const FollowerReads mode_;
  const size_t min_auto_fanout_;
  const RouterContext context_;
  std::vector<protocol::Followers> followers_;
  size_t node_count_ = 0;

  Instant period_end_ = Instant::min();
  bool has_used_followers_ = false;  // In this period.
  bool needs_refresh_ = false;
  std::bitset<kSlotCount> is_refused_;  // In this period.
  bool has_hot_slots_ = false;
  std::bitset<kSlotCount> is_hot_;
  std::bitset<kSlotCount> stays_hot_;  // In the next period.
  HedgePolicy hedge_policy_;

  // Scratch space. The vectors are parallel.
  NodeCover cover_;
  std::vector<ItemIndex> items_;
  std::vector<NodeCover::Candidates> candidates_;
  std::vector<uint8_t> choices_;
};

}  // namespace slotkv::client
