#include "client/core/read_router.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

using Candidates = NodeCover::Candidates;
using protocol::kReplicaCount;

// Bit `i` of a mask stands for replica `i` of a slot. The leader is the first.
constexpr uint8_t kLeaderMask = 1;
constexpr uint8_t kAllReplicasMask = (1 << kReplicaCount) - 1;
constexpr Candidates kNoCandidates{kNoNode, kNoNode, kNoNode};
// With more items per node, messages cost little, and a batch is faster if all nodes work on it.
constexpr size_t kMaxCoveredItemsPerNode = 128;
// A message costs as much as about this many keys.
constexpr size_t kMaxAutoItemsPerNode = 20;

}  // namespace

void ReadRouter::SetFollowers(std::vector<protocol::Followers> followers, size_t node_count) {
  if (mode_ != FollowerReads::kOff) followers_ = std::move(followers);
  node_count_ = node_count;
}

void ReadRouter::RouteCall(Call& call, Instant now) {
  Hedge& hedge = call.hedge;
  hedge.time = Instant::max();
  hedge.round_count = 0;
  if (mode_ == FollowerReads::kOff || followers_.empty() || !call.IsGet()) return;
  if (now >= period_end_) BeginPeriod(now);
  hedge.uses_fewest_nodes = ShouldUseFewestNodes(call.unrouted_items.size());
  const bool uses_all_replicas = mode_ == FollowerReads::kAllSlots;
  if (!uses_all_replicas && !hedge.uses_fewest_nodes && !has_hot_slots_) return;
  hedge.attempts.assign(call.GetItemCount(), {});
  std::erase_if(call.unrouted_items, [&](ItemIndex index) {
    const SlotId slot = call.GetSlot(index);
    const Candidates replicas = GetReplicas(slot);
    uint8_t mask = kAllReplicasMask;
    if (!uses_all_replicas && !is_hot_[slot]) {
      mask = hedge.uses_fewest_nodes ? GetReadyMask(replicas) : kLeaderMask;
      if (mask == kLeaderMask) return false;
    }
    Candidates candidates = SelectCandidates(replicas, mask);
    if (candidates == kNoCandidates) return false;
    if (is_refused_[slot] && candidates.front() != kNoNode) {
      candidates = SelectCandidates(replicas, kLeaderMask);
    }
    hedge.attempts[index].untried_mask = mask;
    AddItem(index, candidates);
    return true;
  });
  if (items_.empty()) return;
  has_used_followers_ = true;
  hedge.delay = hedge_policy_.RecordBatch(call.GetItemCount());
  hedge.time = now + hedge.delay;
  hedge.slow_nodes.clear();
  QueueItems(call);
}

void ReadRouter::HedgeCall(Call& call, Instant now) {
  Hedge& hedge = call.hedge;
  const Instant fallback_time = call.start_time + kLeaderFallbackDelay;
  const bool is_fallback = now >= fallback_time;
  const bool is_first = hedge.round_count++ == 0;
  hedge.time = is_fallback ? Instant::max() : fallback_time;
  // One claim covers both rounds.
  if (!is_fallback && is_first) {
    if (!hedge_policy_.ClaimHedge()) return;
    hedge.time = std::min(hedge.time, now + 2 * hedge.delay);
  }
  for (ItemIndex index = 0; index < hedge.attempts.size(); ++index) {
    const NodeId node = hedge.attempts[index].node;
    NodeLink* const link = context_.FindLink(node);
    if (link == nullptr || !call.IsUnfinished(index)) continue;
    link->MarkSlow();
    if (std::ranges::count(hedge.slow_nodes, node) == 0) hedge.slow_nodes.push_back(node);
  }
  for (ItemIndex index = 0; index < hedge.attempts.size(); ++index) {
    const uint8_t mask = hedge.attempts[index].untried_mask;
    if (mask == 0 || !call.IsUnfinished(index)) continue;
    if (is_fallback) {
      if ((mask & kLeaderMask) != 0) call.unrouted_items.push_back(index);
      continue;
    }
    const Candidates replicas = GetReplicas(call.GetSlot(index));
    // A follower may be waiting for a commit, which only the leader need not do.
    Candidates candidates = SelectCandidates(replicas, mask & kLeaderMask);
    if (candidates == kNoCandidates) candidates = SelectCandidates(replicas, mask);
    if (candidates != kNoCandidates) AddItem(index, candidates);
  }
  if (!items_.empty()) SLOTKV_PROBE("client.read_hedged");
  QueueItems(call);
}

void ReadRouter::OnCallFinished(const Call& call) {
  const Hedge& hedge = call.hedge;
  if (hedge.round_count == 0) return;
  // A hedge often overtakes a node that is merely busy, but it then only adds to the load.
  if (std::ranges::any_of(hedge.slow_nodes, [this](NodeId node) {
        const NodeLink* const link = context_.FindLink(node);
        return link != nullptr && !link->IsResponsive();
      })) {
    hedge_policy_.RecordUsefulHedge();
  } else {
    hedge_policy_.RecordLateBatch(hedge.attempts.size(), hedge.delay);
  }
}

void ReadRouter::BeginPeriod(Instant now) {
  period_end_ = now + kPeriod;
  needs_refresh_ = std::exchange(has_used_followers_, false);
  is_refused_.reset();
  is_hot_ = std::exchange(stays_hot_, {});
  has_hot_slots_ = is_hot_.any();
}

bool ReadRouter::ShouldUseFewestNodes(size_t item_count) const {
  if (mode_ == FollowerReads::kAllSlots) return item_count <= kMaxCoveredItemsPerNode * node_count_;
  return mode_ == FollowerReads::kAuto && std::min(item_count, node_count_) >= min_auto_fanout_ &&
         item_count <= kMaxAutoItemsPerNode * node_count_;
}

Candidates ReadRouter::GetReplicas(SlotId slot) const {
  Candidates replicas{context_.leaders[slot], kNoNode, kNoNode};
  if (followers_.empty()) return replicas;
  // A redirect may have made one of the followers the leader.
  std::ranges::replace_copy(followers_[slot], replicas.begin() + 1, replicas.front(), kNoNode);
  return replicas;
}

uint8_t ReadRouter::GetReadyMask(const Candidates& replicas) const {
  uint8_t mask = kLeaderMask;
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const NodeLink* const link = context_.FindLink(replicas[index]);
    if (link != nullptr && link->IsFollowerReady()) mask |= 1 << index;
  }
  return mask;
}

Candidates ReadRouter::SelectCandidates(Candidates replicas, uint8_t mask) const {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const NodeLink* const link = context_.FindLink(replicas[index]);
    if ((mask >> index & 1) == 0 || link == nullptr || !link->IsResponsive() ||
        (index > 0 && !link->MayServeFollowerReads())) {
      replicas[index] = kNoNode;
    }
  }
  return replicas;
}

void ReadRouter::AddItem(ItemIndex index, const Candidates& candidates) {
  items_.push_back(index);
  candidates_.push_back(candidates);
}

void ReadRouter::QueueItems(Call& call) {
  const uint64_t random = context_.random.DrawNonZero();
  if (call.hedge.uses_fewest_nodes) {
    cover_.ChooseNodes(candidates_, context_.links.size(), random, choices_);
  } else {
    choices_.clear();
    for (size_t index = 0; index < items_.size(); ++index) {
      uint8_t choice = (random / 2 + call.GetSlot(items_[index])) % kReplicaCount;
      while (candidates_[index][choice] == kNoNode) choice = (choice + 1) % kReplicaCount;
      choices_.push_back(choice);
    }
  }
  for (size_t index = 0; index < items_.size(); ++index) {
    const uint8_t choice = choices_[index];
    Hedge::Attempts& attempts = call.hedge.attempts[items_[index]];
    attempts.node = candidates_[index][choice];
    attempts.untried_mask &= ~(1 << choice);
    NodeLink* const link = context_.links[attempts.node];
    if (link->GetRequests().AddItem(call, items_[index],
                                    choice > 0 ? ReadTarget::kFollower : ReadTarget::kLeader)) {
      context_.links_to_send.push_back(link);
    }
  }
  items_.clear();
  candidates_.clear();
}

}  // namespace slotkv::client
