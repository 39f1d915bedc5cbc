#include "client/core/read_router.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

using protocol::kReplicaCount;

// With more items per node, messages cost little, and a batch is faster if all nodes work on it.
constexpr size_t kMaxCoveredItemsPerNode = 128;
constexpr Duration kSilentLeaderRefreshInterval = std::chrono::milliseconds(50);
constexpr int kFallbackDelayFactor = 8;
// The links of fewer nodes cause too few cache misses to pay for a prefetch.
constexpr size_t kMinPrefetchedNodeCount = 16;

}  // namespace

template <typename NodeGetter>
void ReadRouter::PrefetchLinks(size_t count, NodeGetter get_node) {
  if (std::min(count, cluster_.node_count) < kMinPrefetchedNodeCount) return;
  std::bitset<kMaxNodeCount> is_listed;
  prefetched_links_.resize(count);
  size_t link_count = 0;
  for (size_t index = 0; index < count; ++index) {
    const NodeId node = get_node(index);
    if (node == kNoNode) continue;
    prefetched_links_[link_count] = cluster_.links[node];
    link_count += is_listed[node] ? 0 : 1;
    is_listed[node] = true;
  }
  NodeLink::PrefetchLinks(std::span(prefetched_links_).first(link_count));
}

void ReadRouter::RouteGets(Call& call, Instant now) {
  const size_t key_count = call.unrouted_items.size();
  const auto get_slot = [&](size_t position) {
    return &cluster_.slots[call.GetSlot(call.unrouted_items[position])];
  };
  for (size_t position = 0; position < key_count; ++position) PrefetchLine(get_slot(position));
  if (now >= period_end_) BeginPeriod(now);
  ranking_.UpdateRanks(context_.environment.GetPollTime(), context_.random.DrawFraction());
  RestartHedgeDelay(call, now);
  call.hedge.uses_fewest_nodes = ShouldUseFewestNodes(key_count);
  if (!call.hedge.uses_fewest_nodes) {
    PrefetchLinks(key_count, [&](size_t position) { return get_slot(position)->leader; });
  }
  const size_t first_link_count = context_.links_to_send.size();
  std::erase_if(call.unrouted_items, [&](ItemIndex index) { return RouteGet(call, index); });
  QueueChosenItems(call);
  const size_t message_count = context_.links_to_send.size() - first_link_count;
  policy_.RecordFirstAttempts(message_count, key_count);
  call.hedge.initial_delay = call.hedge.delay;
  call.hedge.replies_until_median = static_cast<int>(message_count + 1) / 2;
}

void ReadRouter::HedgeGets(Call& call, Instant now) {
  Hedge& hedge = call.hedge;
  // A reply that waits in its socket while this thread is delayed is not late.
  const Instant poll_time = context_.environment.GetPollTime();
  if (poll_time < hedge.time) return;
  hedge.delay = policy_.GetDelay(call.GetItemCount());
  hedge.time = call.GetSendTime(now) + hedge.delay;
  if (poll_time < hedge.time) return;
  // The backlog of calls grows with their age, so this delay bounds the rate of the rounds.
  const Duration age = now - call.start_time;
  hedge.time = now + std::max(hedge.delay, age / 4);

  RecordLateNodes(call, poll_time - hedge.delay);
  ranking_.UpdateRanks(poll_time, /*tolerance=*/0);
  const bool needs_leader =
      age >= std::max(kLeaderFallbackDelay, kFallbackDelayFactor * hedge.delay);
  for (ItemIndex index = 0; index < call.GetItemCount(); ++index) {
    if (call.IsUnfinished(index)) HedgeGet(call, index, needs_leader);
  }
  if (items_.empty()) return;
  SLOTKV_PROBE("client.read_hedged");
  const size_t key_count = items_.size();
  const size_t first_link_count = context_.links_to_send.size();
  QueueChosenItems(call);
  policy_.RecordHedges(context_.links_to_send.size() - first_link_count, key_count);
}

void ReadRouter::RecordLateNodes(const Call& call, Instant send_time) {
  for (ItemIndex index = 0; index < call.GetItemCount(); ++index) {
    if (!call.IsUnfinished(index)) continue;
    for (const NodeId node : call.GetAwaitedNodes(index)) {
      ranking_.RecordLateNode(node, send_time, call.hedge.delay);
    }
  }
}

void ReadRouter::RestartHedgeDelay(Call& call, Instant now) const {
  call.hedge.delay = policy_.GetDelay(call.GetItemCount());
  if (mode_ != FollowerReads::kOff) call.hedge.time = now + call.hedge.delay;
}

void ReadRouter::RecordReply(Call& call) {
  if (--call.hedge.replies_until_median != 0) return;
  const Instant poll_time = context_.environment.GetPollTime();
  policy_.RecordWait(call.GetItemCount(), poll_time - call.GetSendTime(poll_time),
                     call.hedge.initial_delay);
}

void ReadRouter::RecordRefusal(Call& call, SlotId slot, NodeId follower, Instant now) {
  ranking_.RecordRefusal(follower, now);
  Duration delay = call.hedge.delay;
  // The followers of a silent leader soon answer together, or else not before the failover. Late in
  // the silence they can also refuse briefly, so the age of the call limits the delay too.
  if (const NodeId leader = cluster_.slots[slot].leader;
      ranking_.GetLeaderRank(leader) == Rank::kSilent) {
    delay = std::max(kMinRetryDelay,
                     std::min((now - ranking_.GetSilenceTime(leader)) / 4, now - call.start_time));
  }
  call.hedge.time = std::max(call.hedge.time, now + std::min(delay, kLeaderFallbackDelay));
}

bool ReadRouter::TakeRefreshRequest(Instant now) {
  if (now - refresh_time_ < refresh_interval_) return false;
  refresh_time_ = now;
  refresh_interval_ = Duration::max();
  return true;
}

void ReadRouter::BeginPeriod(Instant now) {
  period_end_ = now + kPeriod;
  if (!has_hot_slots_) return;
  is_hot_ = std::exchange(stays_hot_, {});
  has_hot_slots_ = is_hot_.any();
}

bool ReadRouter::ShouldUseFewestNodes(size_t item_count) const {
  const size_t node_count = cluster_.node_count;
  if (mode_ == FollowerReads::kAllSlots) return item_count <= kMaxCoveredItemsPerNode * node_count;
  return mode_ == FollowerReads::kAuto && std::min(item_count, node_count) >= min_auto_fanout_ &&
         item_count <= protocol::kKeysPerMessageCost * node_count;
}

Replicas ReadRouter::GetReplicas(SlotId slot) const {
  const auto& [leader, replicas] = cluster_.slots[slot];
  // A redirect may have made one of the followers the leader.
  return {leader, replicas[1] != leader ? replicas[1] : kNoNode,
          replicas[2] != leader ? replicas[2] : kNoNode};
}

Rank ReadRouter::GetRank(SlotId slot, NodeId node) const {
  return node == cluster_.slots[slot].leader ? ranking_.GetLeaderRank(node)
                                             : ranking_.GetFollowerRank(node, IsSpread(slot));
}

ReadRouter::Choice ReadRouter::ChooseBest(SlotId slot, Replicas replicas) const {
  const bool is_spread = IsSpread(slot);
  const std::array ranks{ranking_.GetLeaderRank(replicas[0]),
                         ranking_.GetFollowerRank(replicas[1], is_spread),
                         ranking_.GetFollowerRank(replicas[2], is_spread)};
  const Rank best_rank = std::ranges::min(ranks);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (ranks[index] != best_rank) replicas[index] = kNoNode;
  }
  return {replicas, best_rank};
}

bool ReadRouter::RouteGet(Call& call, ItemIndex index) {
  const SlotId slot = call.GetSlot(index);
  const NodeId leader = cluster_.slots[slot].leader;
  const Rank leader_rank = ranking_.GetLeaderRank(leader);
  const bool prefers_leader = !call.hedge.uses_fewest_nodes && !IsSpread(slot);
  if (mode_ != FollowerReads::kOff && (!prefers_leader || leader_rank != Rank::kPrompt)) {
    const Choice choice = ChooseBest(slot, GetReplicas(slot));
    if (choice.rank < Rank::kSilent && (!prefers_leader || choice.rank < leader_rank)) {
      items_.push_back(index);
      candidates_.push_back(choice.candidates);
      return true;
    }
  }
  if (leader_rank == Rank::kUnusable) return false;
  cluster_.links[leader]->AddItem(call, index);
  return true;
}

void ReadRouter::HedgeGet(Call& call, ItemIndex index, bool needs_leader) {
  const Replicas& awaited_nodes = call.GetAwaitedNodes(index);
  if (awaited_nodes == kNoReplicas) return;  // It is unrouted.
  const SlotId slot = call.GetSlot(index);
  Rank awaited_rank = Rank::kUnusable;
  for (const NodeId node : awaited_nodes)
    awaited_rank = std::min(awaited_rank, GetRank(slot, node));
  Replicas replicas = GetReplicas(slot);
  for (NodeId& node : replicas) {
    const NodeLink* const link = cluster_.FindLink(node);
    if (link == nullptr || link->HoldsItem(call, index)) node = kNoNode;
  }
  Choice choice = ChooseBest(slot, replicas);
  const bool is_abandoned = awaited_rank >= Rank::kSilent;
  if (choice.rank >= std::min(awaited_rank, Rank::kSilent) ||
      !(is_abandoned || policy_.AllowsHedge(/*is_urgent=*/awaited_rank >= Rank::kSlow))) {
    if (replicas.front() == kNoNode || !(is_abandoned || needs_leader)) return;
    choice.candidates = replicas;
  }
  // Only the leader never waits for the commit of a key that is being written.
  if (choice.candidates.front() != kNoNode)
    choice.candidates = {replicas.front(), kNoNode, kNoNode};
  items_.push_back(index);
  candidates_.push_back(choice.candidates);
}

void ReadRouter::QueueAttempt(Call& call, ItemIndex index, NodeId node) {
  const NodeId leader = cluster_.slots[call.GetSlot(index)].leader;
  uint8_t flags = 0;
  if (node != leader) {
    const bool is_leaderless = ranking_.GetLeaderRank(leader) >= Rank::kSilent;
    flags = protocol::kFollowerReadsFlag | (is_leaderless ? protocol::kLeaderlessFlag : 0);
    refresh_interval_ =
        std::min(refresh_interval_, is_leaderless ? kSilentLeaderRefreshInterval : kPeriod);
  }
  cluster_.links[node]->AddItem(call, index, flags);
}

void ReadRouter::QueueChosenItems(Call& call) {
  if (items_.empty()) return;
  const uint64_t random = context_.random.DrawNonZero();
  if (call.hedge.uses_fewest_nodes) {
    cover_.ChooseNodes(candidates_, cluster_.links.size(), random, choices_);
  } else {
    choices_.clear();
    for (size_t index = 0; index < items_.size(); ++index) {
      // All clients replace the leader of a slot by the same follower, so only that one caches it.
      const SlotId slot = call.GetSlot(items_[index]);
      uint8_t choice =
          IsSpread(slot) ? (random / 2 + slot) % kReplicaCount : 1 + std::popcount(slot) % 2;
      while (candidates_[index][choice] == kNoNode) choice = (choice + 1) % kReplicaCount;
      choices_.push_back(choice);
    }
  }
  const auto get_node = [this](size_t index) { return candidates_[index][choices_[index]]; };
  PrefetchLinks(items_.size(), get_node);
  for (size_t index = 0; index < items_.size(); ++index) {
    QueueAttempt(call, items_[index], get_node(index));
  }
  items_.clear();
  candidates_.clear();
}

}  // namespace slotkv::client
