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
  };

  std::map<Sequence, Entry> entries;  // The retained and the uncommitted ones.
  storage::SlotLogState log;
  std::map<std::string, std::string> contents;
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
  // Refuses mutations while the contents and the copy together have `limit` keys.
  void SetKeyLimit(size_t limit) { key_limit_ = limit; }
  // Leaves `count` keys of that limit to WriteOrigin::kPendingVoter.
  void ReserveKeys(size_t count) { reserved_key_count_ = count; }
  void SetRepairing(bool is_repairing) { pressure_.is_repairing = is_repairing; }
  void SetDiskFull(bool is_full) { pressure_.is_disk_full = is_full; }
  // Makes the record of `key` unreadable for scans.
  void CorruptRecord(const std::string& key) { corrupt_key_ = key; }

  void Recover(storage::PartitionListener& listener,
               Callback<void(absl::StatusOr<storage::RecoveryReport>)> on_done) override;
  storage::SlotLogState GetLogState(SlotId slot) const override;
  storage::Admission CheckAdmission(SlotId slot, std::string_view mutations,
                                    storage::WriteOrigin origin) override;
  storage::Pressure GetPressure() const override { return pressure_; }
  bool AddsKeys(SlotId /*slot*/, std::string_view /*mutations*/) const override { return true; }
  void Append(SlotId slot, const protocol::LogEntry& entry) override;
  protocol::LogEntry GetUncommittedEntry(SlotId slot, Sequence sequence) const override;
  void Prefetch(SlotId /*slot*/, storage::PrefetchStage /*stage*/) const override {}
  uint32_t CommitNextEntry(SlotId slot, bool should_cache, Instant write_time) override;
  void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                           Callback<void(std::span<const protocol::LogEntry>)> on_done) override;
  // Returns one key per call, with its value as of the call.
  void ScanSlot(SlotId slot, storage::ScanCursor cursor, storage::ScanSource source,
                ScanCallback on_done) override;
  void QuerySlot(SlotId /*slot*/, storage::ScanCursor /*cursor*/,
                 const storage::ScanQuery& /*query*/,
                 Callback<void(const storage::ScanResult&)> /*on_done*/) override {
    SLOTKV_CHECK(false, "replication does not query slots");
  }
  uint64_t GetScanOrderId() const override { return 1; }
  // Treats every key as cached, and exports one per call.
  void ExportCachedValues(SlotId slot, storage::ScanCursor& cursor, size_t max_bytes,
                          std::string& puts) const override;
  void ImportCachedValues(SlotId slot, std::string_view puts) override;
  void BeginCopy(SlotId /*slot*/) override { copy_.clear(); }
  void AppendToCopy(SlotId slot, std::string_view mutations) override;
  void AbortCopy(SlotId /*slot*/) override { copy_.clear(); }
  void InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                   Callback<void()> on_done) override;
  void DropSlot(SlotId /*slot*/) override { disk_ = {}; }
  const storage::PartitionStats& GetStats() const override { return stats_; }

 private:
  protocol::LogEntry GetEntry(Sequence sequence) const;

  SlotId slot_;
  FakeDisk disk_;
  std::map<std::string, std::string> copy_;
  std::map<std::string, std::string> imported_values_;
  std::vector<std::string> scan_keys_;  // As of the start of the latest scan.
  std::string corrupt_key_;
  std::vector<Callback<void()>> callbacks_;
  storage::PartitionListener* listener_ = nullptr;
  storage::Pressure pressure_;
  size_t key_limit_ = SIZE_MAX;
  size_t reserved_key_count_ = 0;
  storage::PartitionStats stats_;
};

}  // namespace slotkv::replication
