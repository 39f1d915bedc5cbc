#include "replication/replica_prefetch.h"

#include <array>

#include "base/prefetch.h"

namespace slotkv::replication {

void PrefetchReplicas(const Context& context, std::span<const SlotId> slots, bool may_commit) {
  using Stage = storage::PrefetchStage;
  if (slots.size() < 2) return;
  std::array<const Replica*, kPrefetchBatchSize> found;
  size_t count = 0;
  for (const SlotId slot : slots) {
    found[count] = context.FindReplica(slot);
    PrefetchObject(found[count]);
    count += static_cast<size_t>(found[count] != nullptr);
  }
  const auto replicas = std::span(found).first(count);
  for (const Replica* const replica : replicas) {
    PrefetchObject(replica->leadership.get());
    replica->partition.Prefetch(replica->slot, Stage::kLogState);
  }
  for (const Replica* const replica : replicas) {
    if (may_commit && !replica->appended_writes.IsEmpty()) {
      PrefetchObject(&replica->appended_writes.GetFront());
    }
    replica->partition.Prefetch(replica->slot, Stage::kEntries);
  }
  if (!may_commit) return;
  for (const Stage stage : {Stage::kMutations, Stage::kIndex}) {
    for (const Replica* const replica : replicas) replica->partition.Prefetch(replica->slot, stage);
  }
}

}  // namespace slotkv::replication
