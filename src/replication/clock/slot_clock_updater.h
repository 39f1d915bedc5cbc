#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/core_services.h"
#include "replication/replica.h"

namespace slotkv::replication {

// By how much the clock of a replica with a shorter log is ahead of a pending leader's.
struct ClockLead {
  Duration duration{};
  // Encoded mutations that overwrite each put that this replica lacks, with an expiry time that is
  // later by `duration`. Once they are in the log, the higher clock expires no key early.
  std::vector<std::string> postponed_puts;
};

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
  // Returns the lead of a clock that it cannot adopt yet, if a reboot may have set its own back.
  ClockLead AdoptClock(const Replica& replica);
  // Requires: every voter has stored the `postponed_puts` of that lead.
  void AdvanceClock(const Replica& replica, Duration lead);

  // Each of these two precedes the change of the log that it describes. Only entries with
  // LogEntry::NeedsTimeStamp() need a call.
  void StampOwnEntry(const Replica& replica, Sequence sequence);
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
