// The durable logs and the committed contents of the slots of one partition.
//
// Each slot has a log of entries with consecutive sequences. A committed prefix has been applied to
// the index; the uncommitted suffix is held in memory. After a crash, a slot's log contains at
// least every entry that was durable, and its contents are exactly those of a prefix of that log.
//
// Threads: the owner core only, except for GetStats(). No method calls the listener or a callback
// before it returns.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <bitset>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/counter.h"
#include "base/types.h"
#include "protocol/mutation.h"
#include "storage/index/index.h"
#include "storage/read/scan_query.h"
#include "storage/reservation.h"
#include "storage/space_usage.h"
#include "storage/stored_clock.h"

namespace slotkv::storage {

// All zero for a slot that the partition does not hold.
struct SlotLogState {
  LogPosition last;  // Durable or not.
  LogPosition committed;
  Sequence durable_sequence = 0;  // Between committed.sequence and last.sequence.
};

// The limits at which WriteOrigin::kLeader is refused.
struct Pressure {
  bool is_disk_full = false;
  bool is_index_full = false;
  // The disk is full only until damaged segments have been freed, so puts should wait.
  bool is_repairing = false;

  bool operator==(const Pressure&) const = default;
};

// GetLogState() and Append() need the first stage, and CommitNextEntry() all.
enum class PrefetchStage : uint8_t { kLogState, kEntry, kIndex };

// A live record that is unreadable. Its key stays in the index, so that it never reads as absent.
struct CorruptRecord {
  IndexKey key;
  Sequence sequence = 0;  // No committed entry after this one has changed the key.
};

// A position in the partition's log, for Partition::ReadLog(). The default is its beginning.
// From any other address, a read continues at the next group commit.
struct LogCursor {
  uint64_t address = 0;
  uint32_t batch_bytes = 0;  // The size of the group commit at `address`, or zero if unknown.
};

// A read for a client is paced like the copy of a slot.
enum class ReadPriority : uint8_t { kReplication, kClient };

struct SlotEntry {
  SlotId slot = 0;
  protocol::LogEntry entry;
};

struct LogReadResult {
  std::span<const SlotEntry> entries;  // Valid during the callback.
  LogCursor next_cursor;
  uint64_t byte_count = 0;  // The size of the read. Zero at the end of the log, or after an error.
};

class PartitionListener {
 public:
  virtual ~PartitionListener() = default;

  // One group commit has advanced the `durable_sequence` of `slots`, which may repeat.
  virtual void OnDurable(std::span<const SlotId> slots) = 0;
  // A write that got kBusy may now be admitted.
  virtual void OnWritable() = 0;
  // Partition::IsDamaged() has become true for `slot`. Each later detection repeats the call.
  virtual void OnDamage(SlotId slot) = 0;
  // A write or sync has failed. Nothing becomes durable any more.
  virtual void OnFailure(const absl::Status& status) = 0;
  // Recovery will soon skip the log segments below `min_ordinal`. Returns up to `max_bytes` of
  // encoded protocol::WriteOrigins that it must still report.
  virtual std::string CarryOrigins(size_t /*partition_index*/, uint32_t /*min_ordinal*/,
                                   size_t /*max_bytes*/) {
    return {};
  }
};

struct RecoveryReport {
  struct Request {
    SlotId slot;
    protocol::EntryType type;
    protocol::RequestId id;
  };

  std::vector<SlotId> slots;        // Those that the partition holds.
  std::vector<StoredClock> clocks;  // The last of each slot that has had one.
  // Those of `slots` whose log ends as in a file of format 1 or 2, which may be another cluster's.
  std::vector<SlotId> unbound_slots;
  uint32_t file_salt = 0;  // Drawn when the file was created, so only its copies share it.
  // The request IDs of recently committed entries, in each slot's log order.
  std::vector<Request> recent_requests;
  // At least the timestamp of every other request that was ever committed or installed.
  uint64_t forgotten_timestamp_ms = 0;
  // The encoded protocol::WriteOrigins of the log that protocol::OriginCollector selects.
  std::string unsettled_origins;
  // Not OK if damage may have hidden a record. The file was then set aside, and the partition is
  // empty.
  absl::Status damage;
};

struct PartitionStats {
  Counter live_bytes;
  Counter used_bytes;  // In segments that are not free.
  Counter capacity_bytes;
  Counter appended_bytes;
  Counter padding_bytes;
  Counter cleaner_written_bytes;
  Counter cleaned_segment_count;
  Counter group_commit_count;
  Counter tombstone_count;
  Counter scrubbed_bytes;
  Counter scrub_pass_count;
  Counter cleaner_debt_bytes;  // By how much the headroom is below its target.
  Counter cleaner_urgency_percent;
  Counter is_file_system_full;  // 1 while the file cannot grow for that reason.
  Counter is_cache_warm;        // 1 once Partition::WarmCache() has finished.
};

class Partition {
 public:
  virtual ~Partition() = default;

  // Rebuilds the partition from its file. Whatever it reports is durable. Call it once, and no
  // other method until `on_done`.
  virtual void Recover(PartitionListener& listener,
                       Callback<void(absl::StatusOr<RecoveryReport>)> on_done) = 0;

  virtual SlotLogState GetLogState(SlotId slot) const = 0;

  // Decides whether Append() or AppendToCopy() may be called now with `mutations`.
  virtual Reservation ReserveSpace(SlotId slot, std::string_view mutations, WriteOrigin origin) = 0;
  // Returns the sum of EstimateCreditCost() over the uncommitted entries of other leaders, up to
  // which
  // the disk, the index and the memory of uncommitted entries all have room for them.
  virtual size_t GetFollowerCredit() const = 0;
  virtual Pressure GetPressure() const = 0;
  virtual SpaceUsage GetSpaceUsage(SlotId slot) const = 0;
  // Returns whether `mutations` put a key that the committed contents of `slot` lack.
  virtual bool AddsKeys(SlotId slot, std::string_view mutations) const = 0;

  // Copies `entry` to the log and schedules a group commit. If the log already has that sequence,
  // the entry there, which has another epoch, and all later ones are discarded.
  // Requires: committed.sequence < entry's sequence <= last.sequence + 1.
  virtual void Append(SlotId slot, const protocol::LogEntry& entry,
                      const Reservation& reservation) = 0;

  // Schedules the group commit that delayable entries await, unless a later entry has done so.
  virtual void SyncDelayedEntries() = 0;

  // Replaces the stored clock of its slot. It becomes durable in call order with the entries and
  // the installations, and outlives the slot's contents.
  virtual void StoreClock(const StoredClock& clock) = 0;

  // Logs encoded protocol::WriteOrigins within about 100 ms, and before any later installation of a
  // copy, unless the log has run out of segments. Requires: all or none of them are kSettled.
  virtual void AppendOrigins(std::string_view /*origins*/) {}
  // Returns a lower bound on the ordinal of the segment that will hold what is appended next.
  virtual uint32_t GetLogOrdinal() const { return 0; }

  // Returns an uncommitted entry, whose mutations are valid until the next non-const call. Takes
  // constant time. Requires: committed.sequence < `sequence` <= last.sequence.
  virtual protocol::LogEntry GetUncommittedEntry(SlotId slot, Sequence sequence) const = 0;

  // Optional. Starts loading memory that calls for `slot` need. Each stage reads what the previous
  // one loads, so call one stage for a batch of slots, then the next.
  virtual void Prefetch(SlotId slot, PrefetchStage stage) const = 0;
  // Those stages cover this many entries of a slot.
  static constexpr size_t kPrefetchedEntryCount = 4;
  // Optional. Runs all stages for the next `entry_count` calls of CommitNextEntry() for `slot`.
  virtual void PrefetchEntries(SlotId /*slot*/, size_t /*entry_count*/) const {}

  // Applies the first uncommitted entry to the index, atomically for readers, and returns how many
  // keys it deleted that had no expiry time up to `expired_by_ms`. The commit
  // becomes durable within about 100 ms.
  // Requires: committed.sequence < durable_sequence.
  virtual uint32_t CommitNextEntry(SlotId slot, CachePriority priority,
                                   uint64_t expired_by_ms = 0) = 0;

  // Reads consecutive committed entries from `first_sequence` on: at least one, and about
  // `max_bytes` at most. They are valid during `on_done`. It gets none if the first is no longer
  // retained, or if the slot was replaced or dropped meanwhile.
  virtual void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                                   Callback<void(std::span<const protocol::LogEntry>)> on_done,
                                   ReadPriority priority = ReadPriority::kReplication) = 0;

  // Returns a cursor at or shortly before the entry `sequence` of `slot`, if that is retained.
  virtual std::optional<LogCursor> FindLogCursor(SlotId slot, Sequence sequence) const = 0;
  // Returns the same for the oldest retained entry of any slot.
  virtual LogCursor GetRetainedLogCursor() const = 0;
  // Returns the size of the log from `cursor` on.
  virtual uint64_t CountLogBytes(LogCursor cursor) const = 0;
  // Reads about 128 KiB of the log, retained or not. `on_done` gets committed entries of any slot.
  // A slot's sequences increase, but can have gaps: an entry is omitted if it has been cleaned,
  // precedes the recovery, spans group commits, or has the sequence of a discarded one.
  using LogCallback = Callback<void(const LogReadResult&)>;
  virtual void ReadLog(LogCursor cursor, LogCallback on_done,
                       ReadPriority priority = ReadPriority::kReplication) = 0;

  // Reads the next part of the committed contents of `slot`, as puts of at most kMaxEntryBytes in
  // total and typically 16 KiB. Each value was current at some time during the call. `on_done` gets
  // the puts, which may be none and are valid during the call, and the cursor to continue from.
  // Fails if the slot was replaced or dropped meanwhile, or if a record is corrupt and `source` is
  // not kIntactFlash.
  using ScanCallback =
      Callback<void(const absl::Status& status, std::string_view puts, ScanCursor next_cursor)>;
  virtual void ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source,
                        ScanCallback on_done) = 0;
  // Like ScanSlot(), with filters and limits. It neither fills the cache nor counts as a hit.
  virtual void QuerySlot(SlotId slot, ScanCursor cursor, const ScanQuery& query,
                         Callback<void(const ScanResult&)> on_done) = 0;
  // Identifies the order of the hashes in a ScanCursor, which all partitions of a process share.
  // Never zero. Threads: any.
  virtual uint64_t GetScanOrderId() const = 0;

  // Starts reading the recovered records into the cache, as far as it has room. Those of
  // `serving_slots` get CachePriority::kServing. Call it once.
  virtual void WarmCache(const std::bitset<kSlotCount>& serving_slots) = 0;
  // See the methods of PartitionIndex with these names.
  virtual void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                                  std::string& puts) const = 0;
  virtual void ImportCachedValues(SlotId slot, std::string_view puts) = 0;

  // Returns whether `slot`, or its unfinished copy, has a corrupt record or depends on a corrupt
  // footer. That lasts, also across a restart, until the records are overwritten or deleted, or the
  // slot is replaced by an intact copy or dropped.
  virtual bool IsDamaged(SlotId slot) const = 0;
  // Returns up to 16 corrupt records of `slot`. Any others follow once these are overwritten. Both
  // results are valid until the next non-const call.
  virtual std::span<const CorruptRecord> ListCorruptRecords(SlotId slot) const = 0;
  // Returns the one of these that has `key`, or null.
  virtual const CorruptRecord* FindCorruptRecord(SlotId slot, std::string_view key) const = 0;
  // Reads the encoded put that is the committed state of `key` when `on_done` is called. `on_done`
  // gets no bytes if the key is absent, has changed during the read, or has a corrupt record.
  virtual void ReadCurrentPut(SlotId slot, std::string_view key,
                              Callback<void(std::string_view put)> on_done) = 0;

  // A copy replaces a slot. Until it is installed it is invisible, also after a crash, and the
  // slot's log and contents are unchanged. BeginCopy() discards an unfinished copy.
  virtual void BeginCopy(SlotId slot) = 0;
  // Applies `mutations` to the copy, in call order.
  virtual void AppendToCopy(SlotId slot, std::string_view mutations,
                            const Reservation& reservation) = 0;
  virtual void AbortCopy(SlotId slot) = 0;
  // Atomically and durably replaces the slot by the copy, with an empty log that is committed
  // through `position`. The state changes just before `on_done`; until then the caller must not
  // modify the slot. `max_timestamp_ms` bounds the request IDs that the copy reflects.
  virtual void InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                           Callback<void()> on_done) = 0;

  // Deletes the log, the contents and any copy of `slot`. The deletion is durable before any later
  // write to the slot is; a crash before that restores the slot whole.
  virtual void DropSlot(SlotId slot) = 0;

  virtual const PartitionStats& GetStats() const = 0;
};

}  // namespace slotkv::storage
