// Keeps gets linearizable if the client's clock stops together with that of the answering node.
//
// A get carries a *claim*, a StartBound on which the node bases its leases. Each reply has its
// node's clock, and the node is a *witness* of the call if that clock proves the claim. The client
// returns a result that rests on the claim only if two replicas of its slot are each a witness or
// the answering node. If both have paused, the slot has committed nothing meanwhile.
#pragma once

#include <bitset>
#include <vector>

#include "client/core/read_router.h"

namespace slotkv::client {

class ClockVerifier {
 public:
  // The limits of the time that a claim allows for its requests to reach the witnesses.
  static constexpr Duration kMinDelayAllowance = std::chrono::milliseconds(2);
  static constexpr Duration kMaxDelayAllowance = std::chrono::milliseconds(256);
  // Further concurrent calls to leaders get confirmations, which a node shares among them.
  static constexpr size_t kMaxProbingCallCount = 4;
  // If no other replica replies for this long, the get is repeated without a claim.
  static constexpr Duration kWitnessTimeout = std::chrono::milliseconds(50);
  // An earlier WithdrawUnprovenClaim() would repeat the calls of a client that is merely slow.
  static constexpr Duration kMinWithdrawalDelay = std::chrono::milliseconds(5);

  // Only this object changes LinkContext::send_clock_offset.
  ClockVerifier(const ClusterView& cluster, NodeRanking& ranking, LinkContext& context)
      : cluster_(cluster),
        ranking_(ranking),
        context_(context),
        offset_(context.send_clock_offset) {}

  // Call it for each new routing table. It also tells each link its node.
  void UpdateReplicaNodes();

  // Sets the claim of a new get call, whose requests are queued at `links_to_send`. If those nodes
  // are too few, it queues *clock probes*, gets without a key, at further replicas.
  void BeginCheck(Call& call, Instant now);
  // Returns whether the results of `call` may be returned. Otherwise sets the time of its next
  // ContinueCheck(). Requires: every item has a result.
  bool VerifyResults(Call& call);
  // Queues more probes, or else revokes the unverified results and returns true. The caller then
  // routes those items again. Requires: VerifyResults() has failed under this routing table.
  bool ContinueCheck(Call& call, Instant now);
  // For a call whose timeout is too short for a repetition. Probes the idle replicas of the
  // unverified results, in case their planned witnesses never reply.
  void ProbeBeforeTimeout(Call& call) const;
  // For a call whose other items may never finish. If it has unverified results, ends its claim and
  // returns true. The caller then routes all unfinished items again.
  bool WithdrawUnprovenClaim(Call& call) const;
  // Makes each item with an unverified result unfinished.
  void RevokeUnverifiedResults(Call& call) const;
  // Call it for every call that is released.
  void EndCheck(Call& call);

 private:
  struct NodeSet {
    bool Contains(NodeId node) const { return bits[node]; }
    void Insert(NodeId node) {
      size += Contains(node) ? 0 : 1;
      bits[node] = true;
    }

    size_t size = 0;
    std::bitset<kMaxNodeCount> bits;
  };
  using Evidence = ClockCheck::Evidence;

  // It ignores redirects: a later leader may share a host with the replica that it replaces.
  const Replicas& GetReplicas(SlotId slot) const { return cluster_.slots[slot].replicas; }
  static NodeSet SelectWitnesses(std::span<const Evidence> evidence, const StartBound& claim);
  // Returns whether two replicas of `slot` are each in `nodes` or equal to `answering_node`.
  bool HasReplicaPair(SlotId slot, const NodeSet& nodes, NodeId answering_node = kNoNode) const;
  // Returns whether `nodes` include every node with a replica, which saves examining each item.
  bool HasAllReplicaNodes(const NodeSet& nodes) const;
  // Returns whether the result of item `index` needs witnesses besides `nodes`.
  bool LacksWitness(const Call& call, ItemIndex index, const NodeSet& nodes) const;
  // Returns whether the evidence of `call` would verify all of its results under `claim`.
  bool ProvesClaim(const Call& call, const StartBound& claim) const;

  // Returns the links to the replicas that could be witnesses of the results that lack one.
  std::vector<NodeLink*> ListOtherReplicas(const Call& call, const NodeSet& witnesses) const;

  bool AsksOnlyLeaders(const Call& call) const;
  // Adds the replicas to be probed to `nodes`. Returns false if no item can get a witness.
  bool AddWitnesses(Call& call, NodeSet& nodes, Instant now);
  // Probes the replicas besides `nodes` that would soon count as silent. A hedged read needs
  // both followers, also one that is ranked too low to be chosen as a witness.
  void ProbeIdleReplicas(Call& call, NodeSet nodes, Instant now) const;
  void AddPrediction(const NodeLink& link, Instant now);
  void QueueProbe(Call& call, NodeLink& link) const;
  // Returns a claim that enough of `predictions_` imply.
  StartBound ChooseClaim(const Call& call, Instant now);
  // Returns the highest `min_anchor_time` of the predictions that the claim is to allow for.
  Instant FindMaxAnchorTime(const Call& call, Instant now) const;
  // Moves time that may have been lost earlier from the claims into the send clock, where it
  // affects only the anchors before `now`.
  void AdvanceSendClock(const StartBound& claim, Instant now);

  const ClusterView& cluster_;
  NodeRanking& ranking_;
  LinkContext& context_;
  Duration& offset_;
  NodeSet replica_nodes_;  // Its size is SIZE_MAX if a slot has fewer than two replicas.
  Duration delay_allowance_ = kMinDelayAllowance;
  size_t probing_call_count_ = 0;
  std::vector<Evidence> predictions_;  // Scratch space.
};

}  // namespace slotkv::client
