#pragma once

#include <bitset>
#include <span>

#include "replication/replica.h"
#include "replication/replicator_options.h"
#include "replication/slot_queue.h"

namespace slotkv::replication {

// The two work lists that every component can add a replica to. The Replicator drains them.
class ReplicaSweeps {
 public:
  explicit ReplicaSweeps(PollTimer& timer) : commit_sweep_(timer), retry_sweep_(timer) {}

  // The retry sweep ticks the replicas that await anything.
  void ScheduleRetry(const Replica& replica) {
    retry_sweep_.ScheduleSlot(replica.slot, kRetryTickInterval);
  }
  void ScheduleRetrySweep() { retry_sweep_.ScheduleStart(kRetryTickInterval); }
  // Requires: the retry sweep is about to start.
  void AddToRetrySweep(SlotId slot) { retry_sweep_.Push(slot); }

  // The commit sweep visits the replicas that can commit, apply or acknowledge entries.
  void AddToCommitSweep(SlotId slot) { commit_sweep_.Push(slot); }
  bool IsInCommitSweep(SlotId slot) const { return commit_sweep_.Contains(slot); }
  bool HasPendingCommits() const { return !commit_sweep_.IsEmpty(); }
  bool IsCommitSweepInProgress() const { return commit_sweep_.IsInProgress(); }
  void StartCommitSweep() { commit_sweep_.StartEarly(); }

  // Adds `replica` to the commit sweep when more of its log becomes durable.
  void AwaitDurability(const Replica& replica) { awaits_durability_[replica.slot] = true; }
  void OnDurable(std::span<const SlotId> slots) {
    for (const SlotId slot : slots) {
      if (!awaits_durability_[slot]) continue;
      awaits_durability_[slot] = false;
      AddToCommitSweep(slot);
    }
    StartCommitSweep();
  }

 private:
  friend class Replicator;

  std::bitset<kSlotCount> awaits_durability_;
  SlotSweep commit_sweep_;
  SlotSweep retry_sweep_;
};

}  // namespace slotkv::replication
