#include "replication/stream/replica_prefetch.h"

#include <array>

namespace slotkv::replication {

void AnnounceReplicas(const ReplicaTable& table, std::span<const SlotId> slots,
                      PrefetchScope scope) {
  // TLB misses overlap only in a short loop.
  for (const SlotId slot : slots) table.PrefetchReplica(slot);
  if (scope == PrefetchScope::kReplica) return;
  for (const SlotId slot : slots) {
    if (table.FindReplica(slot) != nullptr) {
      table.GetPartition(slot).Prefetch(slot, storage::PrefetchStage::kLogState);
    }
  }
}

void PrefetchReplicas(const ReplicaTable& table, std::span<const SlotId> slots,
                      PrefetchScope scope) {
  if (slots.size() < 2) return;
  AnnounceReplicas(table, slots, scope);
  std::array<Replica*, kPrefetchBatchSize> found;
  size_t count = 0;
  for (const SlotId slot : slots) {
    found[count] = table.FindReplica(slot);
    if (found[count] != nullptr) ++count;
  }
  const std::span<Replica*> replicas = std::span(found).first(count);
  const auto needs_all_state = [scope](const Replica* replica) {
    return scope == PrefetchScope::kAllState || (replica->IsLeader() && !replica->IsCompact());
  };
  for (const Replica* const replica : replicas) {
    if (needs_all_state(replica)) PrefetchObject(replica);
  }
  for (const Replica* const replica : replicas) {
    if (needs_all_state(replica)) replica->PrefetchLeadership();
  }
  if (scope == PrefetchScope::kCommit) PrefetchNextCommits(replicas);
}

void PrefetchNextCommits(std::span<Replica* const> replicas) {
  using Stage = storage::PrefetchStage;
  if (replicas.size() < 2) return;
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kEntry);
    if (!replica->appended_writes->IsEmpty()) {
      PrefetchBytes<Access::kWrite>(&replica->appended_writes->GetLast(),
                                    sizeof(WriteOperation) + kObserverStateBytes);
    }
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kIndex);
  }
  for (const Replica* const replica : replicas) {
    if (replica->appended_writes->IsEmpty()) continue;
    const WriteOperation& write = replica->appended_writes->GetLast();
    write.observer->PrefetchWrite(write);
  }
}

}  // namespace slotkv::replication
