#include "replication/replica_prefetch.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"

namespace slotkv::replication {

void PrefetchReplicas(const Context& context, std::span<const SlotId> slots,
                      Committers committers) {
  using Stage = storage::PrefetchStage;
  if (slots.size() < 2) return;
  std::array<const Replica*, kPrefetchBatchSize> found;
  size_t count = 0;
  for (const SlotId slot : slots) {
    found[count] = context.FindReplica(slot);
    PrefetchObject(found[count]);
    count += static_cast<size_t>(found[count] != nullptr);
  }
  std::span<const Replica*> replicas = std::span(found).first(count);
  for (const Replica* const replica : replicas) {
    PrefetchObject(replica->leadership.get());
    replica->partition.Prefetch(replica->slot, Stage::kLogState);
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kEntries);
  }
  if (committers == Committers::kNone) return;
  if (committers == Committers::kLeaders) {
    const auto is_follower = [](const Replica* replica) { return replica->leadership == nullptr; };
    replicas = {replicas.begin(), std::ranges::remove_if(replicas, is_follower).begin()};
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kMutations);
    if (!replica->appended_writes.IsEmpty()) PrefetchObject(&replica->appended_writes.GetFirst());
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kIndex);
    if (replica->leadership != nullptr) replica->partition.Prefetch(replica->slot, Stage::kValues);
  }
}

}  // namespace slotkv::replication
