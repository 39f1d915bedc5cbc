// Expiry is a delete that the leader appends. No replica removes a key on its own, and no client
// learns that a key has expired before that delete has committed, so no clock can bring it back.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/counter.h"
#include "replication/core_services.h"
#include "replication/write/write_admission.h"

namespace slotkv::replication {

// Deletes the expired keys that nobody reads. It visits the slots that this core leads in rounds,
// and scans the expiry times, which are in memory, of those whose earliest time has passed. It has
// no timer while no key has an expiry time (journal/decisions/clocks/expiry.md).
// Threads: that core.
class ExpirySweeper {
 public:
  ExpirySweeper(const CoreServices& core, const ReadGate& read_gate,
                WriteAdmission& write_admission);

  // Appends deletes for those of `keys` that have expired and that no uncommitted entry changes.
  // Does nothing unless this node can append to `slot` at once, and stops at a few KiB of keys.
  void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys);
  // Repeats a call that congestion has defeated. Call it before held writes take the freed room.
  void RetryRefusedDeletes();
  // Threads: any.
  uint64_t GetExpiredKeyCount() const { return expired_key_count_.Get(); }

  // Takes a step if one is due, and requests the poll for the next.
  void Poll(Instant now);

 private:
  Replica* FindWritableReplica(SlotId slot) const;
  // Calls DeleteExpiredKeys() with `keys_`, which it sets to the keys of `mutations`.
  void DeleteKeysOf(SlotId slot, std::string_view mutations);
  bool HasExpiringKeys() const;
  // Advances `slot_` to a slot that needs a scan, by a bounded distance. Returns whether it did.
  bool FindDueSlot(Instant now);
  void FinishStep(const storage::ScanResult& result);

  const CoreServices core_;
  const ReadGate& read_gate_;
  WriteAdmission& write_admission_;
  Counter expired_key_count_;
  std::string deletes_;                                  // Scratch space.
  std::vector<const storage::IndexStats*> index_stats_;  // Of this core's partitions.
  SlotId refused_slot_ = 0;
  std::string refused_deletes_;
  size_t slot_ = 0;
  storage::ScanCursor cursor_;
  bool is_reading_ = false;
  Instant next_step_time_ = Instant::min();
  std::vector<std::string_view> keys_;
};

}  // namespace slotkv::replication
