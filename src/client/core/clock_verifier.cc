#include "client/core/clock_verifier.h"

#include <algorithm>
#include <ranges>

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

// Each call lowers the delay allowance by this fraction, and a late witness doubles it. So about
// 0.3% of the calls are repeated, unless the allowance is at its minimum.
constexpr int kAllowanceDecayDivisor = 512;
// No node uses an older anchor of a busy connection.
constexpr Duration kSufficientAnchorAge = std::chrono::seconds(2);
// Connections that were opened for one call have their first samples within this time.
constexpr Duration kAnchorTimeTolerance = std::chrono::milliseconds(100);

auto ListItemIndexes(const Call& call) {
  return std::views::iota(ItemIndex{0}, static_cast<ItemIndex>(call.GetItemCount()));
}

bool HasClockSample(const NodeLink* link) {
  return link != nullptr && link->GetClock().HasSample();
}

}  // namespace

void ClockVerifier::UpdateReplicaNodes() {
  replica_nodes_ = {};
  bool has_single_replica = false;
  for (const auto& [leader, replicas] : cluster_.slots) {
    has_single_replica |= std::ranges::count(replicas, kNoNode) > 1;
    for (const NodeId node : replicas) {
      if (node != kNoNode) replica_nodes_.Insert(node);
    }
  }
  // A node without replicas can have the address of the node that has replaced it.
  for (const bool has_replicas : {false, true}) {
    for (size_t node = 0; node < cluster_.links.size(); ++node) {
      NodeLink* const link = cluster_.links[node];
      if (link != nullptr && replica_nodes_.Contains(node) == has_replicas) link->SetNode(node);
    }
  }
  if (has_single_replica) replica_nodes_.size = SIZE_MAX;
}

void ClockVerifier::BeginCheck(Call& call, Instant now) {
  if (std::ranges::none_of(context_.links_to_send, &NodeLink::UsesClockClaims)) return;
  predictions_.clear();
  NodeSet nodes;
  for (const NodeLink* const link : context_.links_to_send) {
    if (!HasClockSample(link) || ranking_.GetLeaderRank(link->GetNode()) >= Rank::kSilent) {
      continue;
    }
    nodes.Insert(link->GetNode());
    AddPrediction(*link, now);
  }
  const size_t asked_count = predictions_.size();
  if (!HasAllReplicaNodes(nodes)) {
    if (!AddWitnesses(call, nodes, now)) return;
    ProbeIdleReplicas(call, nodes, now);
  }
  ClockCheck& check = call.clock_check;
  const auto added_witnesses = std::span(predictions_).subspan(asked_count);
  if (added_witnesses.empty()) {
    check.plan = ClockCheck::Plan::kReplies;
  } else if (probing_call_count_ >= kMaxProbingCallCount && AsksOnlyLeaders(call)) {
    check.plan = ClockCheck::Plan::kConfirmations;
  } else {
    check.plan = ClockCheck::Plan::kProbes;
    ++probing_call_count_;
    for (const Evidence& witness : added_witnesses) QueueProbe(call, *cluster_.links[witness.node]);
  }
  if (const Duration timeout = call.deadline - now; timeout < 2 * kMinWithdrawalDelay) {
    check.early_probe_time = now + std::min(timeout, delay_allowance_) / 2;
  }
  check.offset = offset_;
  check.delay_allowance = delay_allowance_;
  check.answering_nodes.assign(call.GetItemCount(), kNoNode);
  StartBound& claim = check.claim.emplace(ChooseClaim(call, now));
  AdvanceSendClock(claim, now);
  claim.max_start_time += delay_allowance_;
  delay_allowance_ =
      std::max(delay_allowance_ - delay_allowance_ / kAllowanceDecayDivisor, kMinDelayAllowance);
}

bool ClockVerifier::VerifyResults(Call& call) {
  ClockCheck& check = call.clock_check;
  if (!check.claim || ProvesClaim(call, *check.claim)) return true;
  if (check.time == Instant::max()) {
    check.time = call.GetSendTime(context_.environment.GetPollTime()) + call.hedge.delay;
  } else if (check.timeout_time) {
    check.time = call.start_time;  // The new evidence may prove a weaker claim.
  }
  return false;
}

bool ClockVerifier::ContinueCheck(Call& call, Instant now) {
  ClockCheck& check = call.clock_check;
  // The evidence stays valid, so a second attempt under a claim that it proves needs no more.
  std::ranges::sort(check.evidence, {},
                    [](const Evidence& evidence) { return evidence.bound.max_start_time; });
  StartBound claim = check.claim.value();
  const NodeSet witnesses = SelectWitnesses(check.evidence, claim);
  for (const Evidence& evidence : check.evidence) {
    if (evidence.bound.Implies(claim)) continue;
    claim.WeakenTo(evidence.bound);
    if (!ProvesClaim(call, claim)) continue;
    SLOTKV_PROBE("client.clock_claim_weakened");
    if (!SLOTKV_PLANTED_BUG("weaken_claim_of_earlier_results")) RevokeUnverifiedResults(call);
    if (claim.min_anchor_time == check.claim->min_anchor_time) {
      delay_allowance_ =
          std::clamp(2 * check.delay_allowance, delay_allowance_, kMaxDelayAllowance);
    }
    claim.max_start_time += check.delay_allowance;
    check.claim = claim;
    return true;
  }

  const std::vector<NodeLink*> links = ListOtherReplicas(call, witnesses);
  if (!check.timeout_time) {
    for (NodeLink* const link : links) {
      ranking_.RecordLateNode(link->GetNode(), call.start_time, call.hedge.delay);
      QueueProbe(call, *link);
    }
  }
  if (!check.timeout_time) check.timeout_time = now + kWitnessTimeout;
  check.time = *check.timeout_time;
  if (!links.empty() && now < check.time) return false;
  SLOTKV_PROBE("client.clock_claim_withdrawn");
  RevokeUnverifiedResults(call);
  check.claim.reset();
  return true;
}

std::vector<NodeLink*> ClockVerifier::ListOtherReplicas(const Call& call,
                                                        const NodeSet& witnesses) const {
  std::vector<NodeLink*> links;
  NodeSet nodes;
  for (const ItemIndex index : ListItemIndexes(call)) {
    if (!LacksWitness(call, index, witnesses)) continue;
    for (const NodeId node : GetReplicas(call.GetSlot(index))) {
      NodeLink* const link = cluster_.FindLink(node);
      if (!HasClockSample(link) || node == call.clock_check.answering_nodes[index] ||
          nodes.Contains(node)) {
        continue;
      }
      nodes.Insert(node);
      links.push_back(link);
    }
  }
  return links;
}

void ClockVerifier::ProbeBeforeTimeout(Call& call) const {
  ClockCheck& check = call.clock_check;
  check.early_probe_time = Instant::max();
  if (!check.claim || call.IsFinished() || ProvesClaim(call, *check.claim)) return;
  const NodeSet witnesses = SelectWitnesses(check.evidence, *check.claim);
  for (NodeLink* const link : ListOtherReplicas(call, witnesses)) {
    if (!link->IsSilentSince(Instant::max())) QueueProbe(call, *link);
  }
}

bool ClockVerifier::WithdrawUnprovenClaim(Call& call) const {
  std::optional<StartBound>& claim = call.clock_check.claim;
  if (!claim || call.IsFinished() || ProvesClaim(call, *claim)) return false;
  SLOTKV_PROBE("client.clock_claim_of_stalled_call_withdrawn");
  RevokeUnverifiedResults(call);
  claim.reset();
  call.unrouted_items.clear();
  for (const ItemIndex index : ListItemIndexes(call)) {
    if (call.IsUnfinished(index)) call.unrouted_items.push_back(index);
  }
  return true;
}

void ClockVerifier::RevokeUnverifiedResults(Call& call) const {
  ClockCheck& check = call.clock_check;
  if (!check.claim) return;
  const NodeSet witnesses = SelectWitnesses(check.evidence, *check.claim);
  if (HasAllReplicaNodes(witnesses)) return;
  // An outstanding request has the present claim, which the caller is about to change.
  call.AbandonAttempts();
  for (const ItemIndex index : ListItemIndexes(call)) {
    if (LacksWitness(call, index, witnesses)) call.RevokeResult(index);
    check.answering_nodes[index] = kNoNode;
  }
  check.time = Instant::max();
  check.timeout_time.reset();
  check.has_revoked_results = true;
}

void ClockVerifier::EndCheck(Call& call) {
  if (call.clock_check.plan == ClockCheck::Plan::kProbes) --probing_call_count_;
  call.clock_check.Reset();
}

ClockVerifier::NodeSet ClockVerifier::SelectWitnesses(std::span<const Evidence> evidence,
                                                      const StartBound& claim) {
  NodeSet witnesses;
  for (const auto& [node, bound] : evidence) {
    if (bound.Implies(claim) || SLOTKV_PLANTED_BUG("ignore_witness_clock")) witnesses.Insert(node);
  }
  return witnesses;
}

bool ClockVerifier::HasReplicaPair(SlotId slot, const NodeSet& nodes, NodeId answering_node) const {
  const auto count = std::ranges::count_if(GetReplicas(slot), [&](NodeId node) {
    return node != kNoNode && (nodes.Contains(node) || node == answering_node);
  });
  return count >= (SLOTKV_PLANTED_BUG("answering_node_is_witness") ? 1 : 2);
}

bool ClockVerifier::HasAllReplicaNodes(const NodeSet& nodes) const {
  return nodes.size >= replica_nodes_.size && (replica_nodes_.bits & ~nodes.bits).none();
}

bool ClockVerifier::LacksWitness(const Call& call, ItemIndex index, const NodeSet& nodes) const {
  const NodeId answering_node = call.clock_check.answering_nodes[index];
  return answering_node != kNoNode && !HasReplicaPair(call.GetSlot(index), nodes, answering_node);
}

bool ClockVerifier::ProvesClaim(const Call& call, const StartBound& claim) const {
  const NodeSet witnesses = SelectWitnesses(call.clock_check.evidence, claim);
  return HasAllReplicaNodes(witnesses) ||
         std::ranges::none_of(ListItemIndexes(call), [&](ItemIndex index) {
           return LacksWitness(call, index, witnesses);
         });
}

// A follower's confirmation needs one particular node, the leader.
bool ClockVerifier::AsksOnlyLeaders(const Call& call) const {
  return std::ranges::all_of(ListItemIndexes(call), [&](ItemIndex index) {
    return !call.IsUnfinished(index) ||
           call.GetAwaitedNodes(index).front() == cluster_.slots[call.GetSlot(index)].leader;
  });
}

bool ClockVerifier::AddWitnesses(Call& call, NodeSet& nodes, Instant now) {
  // Probes alternate between the followers, so that each stays a witness and has anchors.
  const bool is_reversed = (context_.random.DrawNonZero() & 2) != 0;
  const auto get_rank = [&](NodeId node) {
    if (!HasClockSample(cluster_.FindLink(node))) return std::tuple(Rank::kUnusable, true, +node);
    const Rank rank = nodes.Contains(node) ? Rank::kPrompt : ranking_.GetLeaderRank(node);
    return std::tuple(std::min(rank, Rank::kSilent), !nodes.Contains(node),
                      is_reversed ? -node : +node);
  };
  bool has_pair = false;
  for (const ItemIndex index : ListItemIndexes(call)) {
    if (!call.IsUnfinished(index)) continue;
    if (HasReplicaPair(call.GetSlot(index), nodes)) {
      has_pair = true;
      continue;
    }
    Replicas replicas = GetReplicas(call.GetSlot(index));
    std::ranges::sort(replicas, {}, get_rank);
    const bool can_have_pair = HasClockSample(cluster_.FindLink(replicas[1]));
    has_pair |= can_have_pair;
    for (const NodeId node : std::span(replicas).first(can_have_pair ? 2 : replicas.size())) {
      NodeLink* const link = cluster_.FindLink(node);
      if (link == nullptr || nodes.Contains(node)) continue;
      if (can_have_pair) {
        nodes.Insert(node);
        AddPrediction(*link, now);
      } else if (!HasClockSample(link)) {
        link->RequestProbe();  // The handshake provides a sample for later calls.
        context_.links_to_send.push_back(link);
      }
    }
  }
  return has_pair;
}

void ClockVerifier::ProbeIdleReplicas(Call& call, NodeSet nodes, Instant now) const {
  for (const ItemIndex index : ListItemIndexes(call)) {
    for (const NodeId node : GetReplicas(call.GetSlot(index))) {
      NodeLink* const link = cluster_.FindLink(node);
      if (HasClockSample(link) && !nodes.Contains(node) && link->GetClock().IsSilenceNear(now) &&
          !link->IsSilentSince(Instant::max())) {
        nodes.Insert(node);
        QueueProbe(call, *link);
      }
    }
  }
}

void ClockVerifier::AddPrediction(const NodeLink& link, Instant now) {
  predictions_.push_back({link.GetNode(), link.GetClock().PredictBound(now, offset_)});
}

void ClockVerifier::QueueProbe(Call& call, NodeLink& link) const {
  SLOTKV_PROBE("client.clock_probe");
  link.GetRequests().AddClockProbe(call);
  context_.links_to_send.push_back(&link);
}

StartBound ClockVerifier::ChooseClaim(const Call& call, Instant now) {
  StartBound claim{.min_anchor_time = now + offset_ - protocol::kMaxAnchorAge};
  // A node that was silent recently would exclude the anchors that a lease read of another
  // item needs. If an item needs that node as its witness, it is repeated under a weaker claim.
  const Instant max_anchor_time = FindMaxAnchorTime(call, now);
  for (const Evidence& prediction : predictions_) {
    if (prediction.bound.min_anchor_time <= max_anchor_time) claim.WeakenTo(prediction.bound);
  }
  return claim;
}

Instant ClockVerifier::FindMaxAnchorTime(const Call& call, Instant now) const {
  const Instant sufficient_time = now + offset_ - kSufficientAnchorAge;
  if (std::ranges::all_of(predictions_, [&](const Evidence& prediction) {
        return prediction.bound.min_anchor_time <= sufficient_time;
      })) {
    return sufficient_time;
  }
  Instant oldest_time = now + offset_;
  for (const ItemIndex index : ListItemIndexes(call)) {
    if (!call.IsUnfinished(index)) continue;
    for (const auto& [node, bound] : predictions_) {
      if (node != call.GetAwaitedNodes(index).front() &&
          std::ranges::count(GetReplicas(call.GetSlot(index)), node) > 0) {
        oldest_time = std::min(oldest_time, bound.min_anchor_time);
      }
    }
  }
  return std::max(sufficient_time, oldest_time + kAnchorTimeTolerance);
}

void ClockVerifier::AdvanceSendClock(const StartBound& claim, Instant now) {
  const Duration lost_time = claim.max_start_time - (now + offset_);
  if (lost_time <= kMinDelayAllowance) return;
  Duration drift_margin{};
  for (const auto& [node, bound] : predictions_) {
    if (!bound.Implies(claim)) continue;
    drift_margin = std::max(drift_margin, cluster_.links[node]->GetClock().PredictDriftMargin(now));
  }
  if (lost_time > drift_margin + kMinDelayAllowance) offset_ += lost_time - drift_margin;
}

}  // namespace slotkv::client
