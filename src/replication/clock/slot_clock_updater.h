#pragma once

#include <optional>
#include <vector>

#include "replication/core_services.h"
#include "replication/replica.h"

namespace slotkv::replication {

// Keeps the clocks of one core's slots in step with their logs and their disks. See
// slot_clock_table.h for the rules. Threads: that core.
class SlotClockUpdater {
 public:
  explicit SlotClockUpdater(const CoreServices& core)
      : core_(core), checkpoint_slots_(core.options.partitions.size()) {}

  // Restarts the clocks of one recovered partition. The time between two boots does not count,
  // because only a wall clock can measure it. Requires: its replicas exist.
  void RestoreClocks(std::span<const storage::StoredClock> clocks);

  // Returns the time from which a leader computes a new expiry time. If the slot has none yet, it
  // first sets the clock to the Unix time.
  SlotTimeStamp PrepareClock(const Replica& replica, Instant now);
  // Sets the clock of a pending leader that holds the adopted log, from the answers to its seal.
  void AdoptClock(const Replica& replica);

  // Each of these two precedes the change of the log that it describes. Only entries with
  // LogEntry::NeedsTimeStamp() need a call.
  void StampOwnEntry(const Replica& replica, Sequence sequence, Instant now);
  // If `replaces_log`, the change discards entries, and StoreClock() must follow it.
  void AcceptStamp(const Replica& replica, Sequence sequence, SlotTimeStamp stamp, Member sender,
                   bool replaces_log);
  // See SlotClockTable::UpdateStoredStamp().
  void StoreClock(const Replica& replica, bool may_advance = true);

  // Records in each partition with expiry times for how long this boot has lasted, if that is due.
  void Poll(Instant now);

 private:
  size_t GetPartitionIndex(SlotId slot) const;
  // Returns whether the contents or the uncommitted entries of `replica` have one.
  bool HasExpiryTime(const Replica& replica) const;
  void WriteStamp(SlotId slot, SlotTimeStamp stamp);

  const CoreServices core_;
  // By partition index: a slot whose clock this process has stored.
  std::vector<std::optional<SlotId>> checkpoint_slots_;
  Instant checkpoint_time_ = Instant::max();
};

}  // namespace slotkv::replication
