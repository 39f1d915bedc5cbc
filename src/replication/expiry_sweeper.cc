#include "replication/expiry_sweeper.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/slot_hash.h"
#include "replication/write_admission.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxDeleteEntryBytes = 16 * kKiB;
constexpr size_t kMaxSlotsPerStep = 2048;
constexpr Duration kRoundInterval = 250ms;
// The time between the starts of steps: after a full one without a delete, and otherwise for the
// step and for each delete.
constexpr Duration kIdleStepDelay = 250us;
constexpr Duration kStepDelay = 20us;
constexpr Duration kDeleteDelay = 4us;

Replica* FindWritableReplica(const Context& context, SlotId slot) {
  const SlotRoute route = context.read_gate.GetRoute(slot);
  return route.kind == SlotRoute::Kind::kServe && !route.HoldsWrites() ? context.FindReplica(slot)
                                                                       : nullptr;
}

}  // namespace

void DeleteExpiredKeys(Context& context, SlotId slot, std::span<const std::string_view> keys) {
  Replica* const replica = FindWritableReplica(context, slot);
  if (replica == nullptr) return;
  const uint64_t time_ms = context.host.GetUnixTimeMs();
  std::string& deletes = context.expiry_deletes;
  deletes.clear();
  size_t key_count = 0;
  for (const std::string_view key : keys) {
    if (deletes.size() >= kMaxDeleteEntryBytes) break;
    storage::Lookup lookup{.key = key, .slot = slot};
    context.options.index->LookUp({&lookup, 1});
    if (!lookup.IsExpired(time_ms)) continue;
    if (replica->leadership->uncommitted_keys.FindLastMutation(replica->partition, slot, key) &&
        !SLOTKV_PLANTED_BUG("expiry_ignores_uncommitted")) {
      continue;
    }
    protocol::AppendMutation(deletes, {protocol::MutationType::kDelete, key});
    ++key_count;
  }
  if (key_count > 0 && AppendIfAdmitted(context, *replica, deletes)) {
    context.stats.expired_key_count.Add(key_count);
  }
}

ExpirySweeper::ExpirySweeper(Context& context) : context_(context) {
  const ReplicatorOptions& options = context.options;
  for (size_t index = 0; options.index != nullptr && index < options.partitions.size(); ++index) {
    if (options.partitions[index] == nullptr) continue;
    index_stats_.push_back(&options.index->GetPartition(index).GetStats());
  }
}

void ExpirySweeper::Poll(Instant now) {
  if (is_reading_ || !HasExpiringKeys()) return;
  if (now < next_step_time_) return context_.RequestPoll(next_step_time_);
  const uint64_t time_ms = context_.host.GetUnixTimeMs();
  if (!FindDueSlot(time_ms)) {
    next_step_time_ = now + (slot_ == kSlotCount ? kRoundInterval : kStepDelay);
    slot_ %= kSlotCount;
    return context_.RequestPoll(next_step_time_);
  }
  is_reading_ = true;
  next_step_time_ = now;
  context_.FindReplica(slot_)->partition.QuerySlot(
      slot_, cursor_, {.includes_values = false, .expired_by_ms = time_ms},
      [this](const storage::ScanResult& result) { FinishStep(result); });
}

bool ExpirySweeper::HasExpiringKeys() const {
  return std::ranges::any_of(index_stats_, [](const storage::IndexStats* stats) {
    return stats->expiring_key_count.Get() > 0;
  });
}

bool ExpirySweeper::FindDueSlot(uint64_t time_ms) {
  const ReplicatorOptions& options = context_.options;
  for (const size_t end = std::min(slot_ + kMaxSlotsPerStep, kSlotCount); slot_ < end; ++slot_) {
    if (context_.FindReplica(slot_) != nullptr && FindWritableReplica(context_, slot_) != nullptr &&
        options.index->GetPartition(protocol::GetPartitionIndex(slot_, options.partitions.size()))
                .GetEarliestExpiry(slot_) <= time_ms) {
      return true;
    }
    cursor_ = {};
  }
  return false;
}

// A key that is not deleted now keeps the earliest time of its slot low, for the next round.
void ExpirySweeper::FinishStep(const storage::ScanResult& result) {
  is_reading_ = false;
  keys_.clear();
  for (ByteReader reader(result.puts); !reader.IsAtEnd();) {
    keys_.push_back(protocol::ReadMutation(reader).key);
  }
  if (!keys_.empty()) SLOTKV_PROBE("replication.expired_keys_swept");
  DeleteExpiredKeys(context_, slot_, keys_);
  cursor_ = result.next_cursor;
  const bool is_idle = keys_.empty() && !cursor_.is_done;
  if (!result.status.ok() || cursor_.is_done) {
    cursor_ = {};
    ++slot_;
  }
  next_step_time_ += is_idle ? kIdleStepDelay : kStepDelay + std::ssize(keys_) * kDeleteDelay;
  context_.RequestPoll(next_step_time_);
}

}  // namespace slotkv::replication
