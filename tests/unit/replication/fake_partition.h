#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "storage/partition.h"

namespace slotkv::replication {

// What a FakePartition keeps across a restart.
struct FakeDisk {
  struct Entry {
    Epoch epoch = 0;
    protocol::RequestId request;
    std::string mutations;
    protocol::EntryType type{};
    std::string absorbed_requests;
  };

  std::map<Sequence, Entry> entries;  // The retained and the uncommitted ones.
  storage::SlotLogState log;
  std::map<std::string, std::string> contents;
  std::vector<storage::CorruptRecord> corrupt_records;  // Those that have been detected.
  std::vector<storage::StoredClock> clocks;             // At most one.
  bool has_corrupt_footer = false;
  bool is_unbound = false;  // Until the next recovery. See RecoveryReport::unbound_slots.
  uint32_t file_salt = 0;
};

// Holds one slot in memory. Nothing becomes durable, and no callback runs, until the test asks.
class FakePartition final : public storage::Partition {
 public:
  // Starts from the durable part of `disk`.
  FakePartition(SlotId slot, FakeDisk disk);

  const FakeDisk& GetDisk() const { return disk_; }
  const std::map<std::string, std::string>& GetImportedValues() const { return imported_values_; }
  void Sync();
  void RunCallbacks();
  // Drops the committed entries from the retained log, as the cleaner would.
  void ForgetRetainedEntries();
  // Leaves the committed entries to ReadLog(), as when the retained log has wrapped around.
  void WrapRetainedLog() { first_retained_sequence_ = disk_.log.committed.sequence + 1; }
  // Refuses mutations while the contents and the copy together have `limit` keys.
  void SetKeyLimit(size_t limit) { key_limit_ = limit; }
  // Leaves `count` keys of that limit to WriteOrigin::kPendingVoter.
  void ReserveKeys(size_t count) { reserved_key_count_ = count; }
  void SetRepairing(bool is_repairing) { pressure_.is_repairing = is_repairing; }
  // Returns kBacklog to followers while the log has `limit` uncommitted entries.
  void SetUncommittedLimit(size_t limit) { uncommitted_limit_ = limit; }
  void SetThrottled(bool is_throttled) { is_throttled_ = is_throttled; }
  void SetIndexFull(bool is_full) { pressure_.is_index_full = is_full; }
  void SetFollowerMemory(size_t bytes) { follower_credit_ = bytes; }
  size_t GetFollowerCredit() const override { return follower_credit_; }
  void SetCacheWarm(bool is_warm) { stats_.is_cache_warm.Set(is_warm ? 1 : 0); }
  void SetDiskFull(bool is_full) { pressure_.is_disk_full = is_full; }
  // Makes the record of `key` unreadable for scans.
  void CorruptRecord(const std::string& key) { corrupt_key_ = key; }
  // Each reports the damage. That of a footer also affects a copy in progress.
  void DetectCorruptRecord(std::string_view key);
  void DetectCorruptFooter();

  void Recover(storage::PartitionListener& listener,
               Callback<void(absl::StatusOr<storage::RecoveryReport>)> on_done) override;
  storage::SlotLogState GetLogState(SlotId slot) const override;
  storage::Reservation ReserveSpace(SlotId slot, std::string_view mutations,
                                    storage::WriteOrigin origin) override {
    return {.admission = CheckAdmission(slot, mutations, origin),
            .counts = storage::CountMutations(mutations)};
  }
  storage::Pressure GetPressure() const override { return pressure_; }
  // Counts one byte for each key.
  storage::SpaceUsage GetSpaceUsage(SlotId /*slot*/) const override {
    const storage::Space used{.disk_bytes = disk_.contents.size()};
    return {used, used, {.disk_bytes = key_limit_}};
  }
  bool AddsKeys(SlotId /*slot*/, std::string_view mutations) const override {
    ByteReader reader(mutations);
    const protocol::Mutation first = protocol::ReadMutation(reader);
    return reader.IsValid() && first.type == protocol::MutationType::kPut &&
           !disk_.contents.contains(std::string(first.key));
  }
  void Append(SlotId slot, const protocol::LogEntry& entry,
              const storage::Reservation& reservation) override;
  void SyncDelayedEntries() override { delayed_entry_count_ = 0; }
  void StoreClock(const storage::StoredClock& clock) override { disk_.clocks = {clock}; }
  protocol::LogEntry GetUncommittedEntry(SlotId slot, Sequence sequence) const override;
  void Prefetch(SlotId /*slot*/, storage::PrefetchStage /*stage*/) const override {}
  uint32_t CommitNextEntry(SlotId slot, storage::CachePriority priority,
                           uint64_t expired_by_ms) override;
  void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                           Callback<void(std::span<const protocol::LogEntry>)> on_done,
                           storage::ReadPriority priority) override;
  // The address of a cursor is a sequence, and each read returns one entry.
  std::optional<storage::LogCursor> FindLogCursor(SlotId /*slot*/,
                                                  Sequence sequence) const override {
    if (sequence < first_retained_sequence_) return std::nullopt;
    return storage::LogCursor{sequence};
  }
  storage::LogCursor GetRetainedLogCursor() const override { return {first_retained_sequence_}; }
  uint64_t CountLogBytes(storage::LogCursor /*cursor*/) const override {
    return disk_.entries.size();
  }
  void ReadLog(storage::LogCursor cursor, LogCallback on_done,
               storage::ReadPriority priority) override;
  // Returns one key per call, with its value as of the call.
  void ScanSlot(SlotId slot, storage::ScanCursor cursor, storage::ScanSource source,
                ScanCallback on_done) override;
  void QuerySlot(SlotId slot, storage::ScanCursor cursor, const storage::ScanQuery& query,
                 Callback<void(const storage::ScanResult&)> on_done) override {
    ScanSlot(slot, cursor, query.source,
             [on_done = std::move(on_done)](const absl::Status& status, std::string_view puts,
                                            storage::ScanCursor next_cursor) mutable {
               on_done({status, puts, next_cursor});
             });
  }
  uint64_t GetScanOrderId() const override { return 1; }
  // Treats every key as cached, and exports one per call.
  void WarmCache(const std::bitset<kSlotCount>& /*serving_slots*/) override {}
  void ExportCachedValues(SlotId slot, storage::ScanCursor& cursor, size_t max_bytes,
                          std::string& puts) const override;
  void ImportCachedValues(SlotId slot, std::string_view puts) override;
  bool IsDamaged(SlotId /*slot*/) const override {
    return disk_.has_corrupt_footer || !disk_.corrupt_records.empty();
  }
  std::span<const storage::CorruptRecord> ListCorruptRecords(SlotId /*slot*/) const override {
    return disk_.corrupt_records;
  }
  const storage::CorruptRecord* FindCorruptRecord(SlotId slot, std::string_view key) const override;
  void ReadCurrentPut(SlotId slot, std::string_view key,
                      Callback<void(std::string_view)> on_done) override;
  void BeginCopy(SlotId /*slot*/) override {
    copy_.clear();
    is_copy_damaged_ = false;
  }
  void AppendToCopy(SlotId slot, std::string_view mutations,
                    const storage::Reservation& reservation) override;
  void AbortCopy(SlotId /*slot*/) override { copy_.clear(); }
  void InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                   Callback<void()> on_done) override;
  void DropSlot(SlotId /*slot*/) override { disk_ = {.clocks = disk_.clocks}; }
  const storage::PartitionStats& GetStats() const override { return stats_; }

 private:
  storage::Admission CheckAdmission(SlotId slot, std::string_view mutations,
                                    storage::WriteOrigin origin) const;
  static void CheckReservation(std::string_view mutations, const storage::Reservation& reservation);
  protocol::LogEntry GetEntry(Sequence sequence) const;

  SlotId slot_;
  FakeDisk disk_;
  Sequence delayed_entry_count_ = 0;  // At the end of the log.
  Sequence first_retained_sequence_ = 0;
  std::map<std::string, std::string> copy_;
  std::map<std::string, std::string> imported_values_;
  std::vector<std::string> scan_keys_;  // As of the start of the latest scan.
  std::string corrupt_key_;
  bool is_copy_damaged_ = false;
  std::vector<Callback<void()>> callbacks_;
  storage::PartitionListener* listener_ = nullptr;
  storage::Pressure pressure_;
  size_t uncommitted_limit_ = SIZE_MAX;
  bool is_throttled_ = false;
  size_t follower_credit_ = SIZE_MAX;
  size_t key_limit_ = SIZE_MAX;
  size_t reserved_key_count_ = 0;
  storage::PartitionStats stats_;
};

}  // namespace slotkv::replication
