#include "replication/replica_prefetch.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/prefetch.h"

namespace slotkv::replication {
namespace {

bool IsAwaitingDurability(const Replica* replica) {
  const Sequence committed_sequence = replica->GetLogState().committed.sequence;
  if (replica->leadership == nullptr) return replica->commit_sequence > committed_sequence;
  return std::ranges::any_of(replica->leadership->followers, [&](const Progress& progress) {
    return progress.durable_sequence > committed_sequence;
  });
}

}  // namespace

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
  if (committers == Committers::kNone) return;
  if (committers == Committers::kAwaitingDurability) {
    const auto others = std::ranges::remove_if(replicas, std::not_fn(IsAwaitingDurability));
    replicas = {replicas.begin(), others.begin()};
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kEntry);
    if (!replica->appended_writes.IsEmpty()) PrefetchObject(&replica->appended_writes.GetFirst());
  }
  for (const Replica* const replica : replicas) {
    replica->partition.Prefetch(replica->slot, Stage::kIndex);
    if (replica->leadership != nullptr) replica->partition.Prefetch(replica->slot, Stage::kValues);
  }
}

}  // namespace slotkv::replication
