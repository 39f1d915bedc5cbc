#include "replication/write/expiry_sweeper.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/slot_hash.h"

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

}  // namespace

ExpirySweeper::ExpirySweeper(const CoreServices& core, const ReadGate& read_gate,
                             WriteAdmission& write_admission)
    : core_(core), read_gate_(read_gate), write_admission_(write_admission) {
  const ReplicatorOptions& options = core_.options;
  for (size_t index = 0; options.index != nullptr && index < options.partitions.size(); ++index) {
    if (options.partitions[index] == nullptr) continue;
    index_stats_.push_back(&options.index->GetPartition(index).GetStats());
  }
}

void ExpirySweeper::Poll(Instant now) {
  if (is_reading_ || !HasExpiringKeys()) return;
  if (now < next_step_time_) return core_.poll_timer.RequestPoll(next_step_time_);
  if (!FindDueSlot(now)) {
    next_step_time_ = now + (slot_ == kSlotCount ? kRoundInterval : kStepDelay);
    slot_ %= kSlotCount;
    return core_.poll_timer.RequestPoll(next_step_time_);
  }
  is_reading_ = true;
  next_step_time_ = now;
  const uint64_t time_ms = core_.clocks.ReadClock(slot_, now).GetExpiredByMs();
  core_.replicas.FindReplica(slot_)->partition.QuerySlot(
      slot_, cursor_, {.includes_values = false, .expired_by_ms = time_ms},
      [this](const storage::ScanResult& result) { FinishStep(result); });
}

void ExpirySweeper::DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) {
  Replica* const replica = FindWritableReplica(slot);
  if (replica == nullptr) return;
  // Without a quorum, the deletes would fill the memory that all slots share for uncommitted
  // entries.
  const Instant now = core_.host.GetTime();
  const ReadTime time = ReadTime::FromNodeClock(now);
  if (!read_gate_.Validate(slot, read_gate_.GetRoute(slot), time)) return;
  const uint64_t time_ms = core_.clocks.ReadClock(slot, now).GetExpiredByMs();
  deletes_.clear();
  size_t key_count = 0;
  for (const std::string_view key : keys) {
    if (deletes_.size() >= kMaxDeleteEntryBytes) break;
    storage::Lookup lookup{.key = key, .slot = slot};
    core_.options.index->LookUp({&lookup, 1});
    if (!lookup.IsExpired(time_ms)) continue;
    if (replica->GetLeadership()->uncommitted_keys.FindLastMutation(replica->partition, slot,
                                                                    key) &&
        !SLOTKV_PLANTED_BUG("expiry_ignores_uncommitted")) {
      continue;
    }
    protocol::AppendMutation(deletes_, {protocol::MutationType::kDelete, key});
    ++key_count;
  }
  if (key_count == 0) return;
  if (write_admission_.AppendIfAdmitted(*replica, deletes_)) {
    expired_key_count_.Add(key_count);
  } else if (refused_deletes_.empty()) {
    refused_slot_ = slot;
    refused_deletes_ = deletes_;
  }
}

void ExpirySweeper::RetryRefusedDeletes() {
  if (!refused_deletes_.empty()) DeleteKeysOf(refused_slot_, std::exchange(refused_deletes_, {}));
}

void ExpirySweeper::DeleteKeysOf(SlotId slot, std::string_view mutations) {
  keys_.clear();
  for (ByteReader reader(mutations); !reader.IsAtEnd();) {
    keys_.push_back(protocol::ReadMutation(reader).key);
  }
  DeleteExpiredKeys(slot, keys_);
}

Replica* ExpirySweeper::FindWritableReplica(SlotId slot) const {
  const SlotRoute route = read_gate_.GetRoute(slot);
  return route.kind == SlotRoute::Kind::kServe && !route.HoldsWrites()
             ? core_.replicas.FindReplica(slot)
             : nullptr;
}

bool ExpirySweeper::HasExpiringKeys() const {
  return std::ranges::any_of(index_stats_, [](const storage::IndexStats* stats) {
    return stats->expiring_key_count.Get() > 0;
  });
}

bool ExpirySweeper::FindDueSlot(Instant now) {
  const ReplicatorOptions& options = core_.options;
  for (const size_t end = std::min(slot_ + kMaxSlotsPerStep, kSlotCount); slot_ < end; ++slot_) {
    if (core_.replicas.FindReplica(slot_) != nullptr && FindWritableReplica(slot_) != nullptr &&
        options.index->GetPartition(protocol::GetPartitionIndex(slot_, options.partitions.size()))
                .GetEarliestExpiry(slot_) <= core_.clocks.ReadClock(slot_, now).GetExpiredByMs()) {
      return true;
    }
    cursor_ = {};
  }
  return false;
}

// A key that is not deleted now keeps the earliest time of its slot low, for the next round.
void ExpirySweeper::FinishStep(const storage::ScanResult& result) {
  is_reading_ = false;
  DeleteKeysOf(slot_, result.puts);
  if (!keys_.empty()) SLOTKV_PROBE("replication.expired_keys_swept");
  cursor_ = result.next_cursor;
  const bool is_idle = keys_.empty() && !cursor_.is_done;
  if (!result.status.ok() || cursor_.is_done) {
    cursor_ = {};
    ++slot_;
  }
  next_step_time_ += is_idle ? kIdleStepDelay : kStepDelay + std::ssize(keys_) * kDeleteDelay;
  core_.poll_timer.RequestPoll(next_step_time_);
}

}  // namespace slotkv::replication
