#pragma once

#include <memory>

#include "storage/cleaner/scrubber.h"
#include "storage/damage_table.h"
#include "storage/log/admission_control.h"
#include "storage/read/cache_warmer.h"
#include "storage/read/log_reader.h"
#include "storage/read/put_reader.h"
#include "storage/read/record_source.h"
#include "storage/read/slot_reader.h"
#include "storage/recovery/recovery.h"

namespace slotkv::storage {

// Implements Partition by connecting the components that share its file.
class LogPartition final : public Partition, public RecordSource {
 public:
  LogPartition(const PartitionEnvironment& environment, io::FileSystem& file_system,
               Duration scrub_period);

  void Recover(PartitionListener& listener,
               Callback<void(absl::StatusOr<RecoveryReport>)> on_done) override;
  SlotLogState GetLogState(SlotId slot) const override;

  Reservation ReserveSpace(SlotId slot, std::string_view mutations, WriteOrigin origin) override {
    return admission_.ReserveSpace(slot, mutations, origin);
  }
  size_t GetFollowerCredit() const override { return admission_.GetFollowerCredit(); }
  Pressure GetPressure() const override { return admission_.GetPressure(); }
  SpaceUsage GetSpaceUsage(SlotId slot) const override { return contents_.GetSpaceUsage(slot); }
  bool AddsKeys(SlotId slot, std::string_view mutations) const override {
    return admission_.AddsKeys(slot, mutations);
  }

  void Append(SlotId slot, const protocol::LogEntry& entry,
              const Reservation& reservation) override;
  void SyncDelayedEntries() override { writer_.SyncDelayedEntries(); }
  void StoreClock(const StoredClock& clock) override;
  protocol::LogEntry GetUncommittedEntry(SlotId slot, Sequence sequence) const override;
  void Prefetch(SlotId slot, PrefetchStage stage) const override;
  void PrefetchEntries(SlotId slot, size_t entry_count) const override;
  uint32_t CommitNextEntry(SlotId slot, CachePriority priority, uint64_t expired_by_ms) override;

  void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                           Callback<void(std::span<const protocol::LogEntry>)> on_done,
                           ReadPriority priority) override {
    slot_reader_.ReadRetainedEntries(slot, first_sequence, max_bytes, GetIoClass(priority),
                                     std::move(on_done));
  }
  std::optional<LogCursor> FindLogCursor(SlotId slot, Sequence sequence) const override {
    return log_reader_.FindLogCursor(slot, sequence);
  }
  LogCursor GetRetainedLogCursor() const override { return log_reader_.GetRetainedLogCursor(); }
  uint64_t CountLogBytes(LogCursor cursor) const override {
    return log_reader_.CountLogBytes(cursor);
  }
  void ReadLog(LogCursor cursor, LogCallback on_done, ReadPriority priority) override {
    log_reader_.ReadLog(cursor, GetIoClass(priority), std::move(on_done));
  }
  void ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source, ScanCallback on_done) override {
    slot_reader_.ScanSlot(slot, cursor, source, std::move(on_done));
  }
  void QuerySlot(SlotId slot, ScanCursor cursor, const ScanQuery& query,
                 Callback<void(const ScanResult&)> on_done) override {
    slot_reader_.QuerySlot(slot, cursor, query, std::move(on_done));
  }
  uint64_t GetScanOrderId() const override { return slot_reader_.GetScanOrderId(); }
  void WarmCache(const std::bitset<kSlotCount>& serving_slots) override;
  void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                          std::string& puts) const override {
    context_.index.ExportCachedValues(slot, cursor, max_bytes, puts);
  }
  void ImportCachedValues(SlotId slot, std::string_view puts) override {
    context_.index.ImportCachedValues(slot, puts);
  }

  bool IsDamaged(SlotId slot) const override { return damage_.IsDamaged(slot); }
  std::span<const CorruptRecord> ListCorruptRecords(SlotId slot) const override {
    return damage_.ListCorruptRecords(slot);
  }
  const CorruptRecord* FindCorruptRecord(SlotId slot, std::string_view key) const override {
    return damage_.FindCorruptRecord(slot, key);
  }
  void ReadCurrentPut(SlotId slot, std::string_view key,
                      Callback<void(std::string_view)> on_done) override {
    storage::ReadCurrentPut(context_, segments_, reader_, slot, key, std::move(on_done));
  }

  void BeginCopy(SlotId slot) override;
  void AppendToCopy(SlotId slot, std::string_view mutations,
                    const Reservation& reservation) override;
  void AbortCopy(SlotId slot) override;
  void AppendOrigins(std::string_view origins) override { writer_.QueueOrigins(origins); }
  uint32_t GetLogOrdinal() const override {
    return segments_.unsealed_log.empty() ? 0 : segments_.GetOrdinal(segments_.unsealed_log.back());
  }
  void InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                   Callback<void()> on_done) override;
  void DropSlot(SlotId slot) override;

  const PartitionStats& GetStats() const override { return context_.stats; }

  io::FileHandle GetFile() const override { return context_.file; }
  SegmentGeneration GetGeneration(uint64_t offset) const override {
    return segments_.GetSalt(offset).generation;
  }
  void ReportDamage(SlotId slot, const IndexKey& key, Location location) override {
    context_.ReportDamage({slot}, key, location);
  }

 private:
  // Unlike a scan, a change stream must keep up with the writers, or the cleaner overtakes it.
  static IoClass GetIoClass(ReadPriority priority) {
    return priority == ReadPriority::kClient ? IoClass::kCatchUp : IoClass::kRejoin;
  }
  void Poll();
  // Ends the log's current segment early if it is due for scrubbing or has corrupt bytes.
  void SwitchSegmentIfRequested();
  SlotState& GetStateWithCopy(SlotId slot);

  PartitionContext context_;
  io::FileSystem& file_system_;
  SegmentTable segments_{context_};
  SlotTable slots_{context_, segments_};
  Contents contents_{context_, segments_};
  RetainedLog retained_{context_.budget.retained_entry_count, context_.geometry};
  SegmentPreparer preparer_{context_, segments_};
  SpaceBudget space_{context_, segments_, slots_, preparer_};
  LogWriter writer_{context_, segments_, slots_, contents_};
  LogSealer sealer_{context_, segments_, slots_, writer_, space_};
  ExtentReader reader_{context_, segments_};
  SlotReader slot_reader_{context_, segments_, slots_, retained_, reader_};
  LogReader log_reader_{context_, segments_, slots_, retained_, reader_};
  DamageTable damage_{context_, segments_, slots_, writer_, slot_reader_};
  Cleaner cleaner_{context_, segments_, slots_, contents_, writer_, reader_, space_};
  AdmissionControl admission_{context_, slots_, contents_, writer_, sealer_, cleaner_, space_};
  Scrubber scrubber_;
  CacheWarmer warmer_{context_, segments_, slots_, reader_};
  std::unique_ptr<Recovery> recovery_;
};

}  // namespace slotkv::storage
