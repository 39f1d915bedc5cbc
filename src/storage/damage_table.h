#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "storage/log/log_writer.h"
#include "storage/read/slot_reader.h"

namespace slotkv::storage {

// Tracks the known damage of a partition's slots until each corrupt record is overwritten or its
// replica generation is gone. A slot's marks persist only that it has corrupt records; after a
// restart, a scan of the slot lists them again.
class DamageTable {
 public:
  DamageTable(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
              LogWriter& writer, SlotReader& reader)
      : context_(context),
        segments_(segments),
        slots_(slots),
        writer_(writer),
        reader_(reader),
        hasher_(context.hash_secret) {}

  // Requires: the partition has recovered.
  void Start();
  void Poll();

  // See the methods of Partition with these names.
  bool IsDamaged(SlotId slot) const;
  std::span<const CorruptRecord> ListCorruptRecords(SlotId slot) const;
  const CorruptRecord* FindCorruptRecord(SlotId slot, std::string_view key) const;

  // Returns the ordinal of the newest segment of the replay window with corrupt bytes, or zero.
  // Recovery discards the whole partition until that segment has left the window.
  SegmentOrdinal GetCorruptReplayOrdinal() const { return corrupt_replay_ordinal_; }

  // Requires: `table` has `key`.
  void AddCorruptRecord(TableId table, const IndexKey& key);
  // Has the replay window move past the segment of the file offset `offset`.
  void AddCorruptBytes(uint64_t offset);
  // Removes the records that the commit of `mutations` overwrites or deletes.
  void RemoveOverwrittenRecords(SlotState& state, std::string_view mutations);
  // Call it after either generation of `state` has ended.
  void RemoveEndedGenerations(SlotState& state);

 private:
  struct Damage {
    std::vector<CorruptRecord> records;
    bool needs_scan = false;  // `records` may be incomplete.
  };

  // Requires: no scan is in progress.
  void StartNextScan();
  void ContinueScan(SlotId slot, ScanCursor cursor);
  // Erases the entries of `state` that are obsolete, and updates its mark.
  void Prune(SlotState& state);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  LogWriter& writer_;
  SlotReader& reader_;
  const KeyHasher hasher_;

  std::map<std::pair<SlotId, ReplicaGeneration>, Damage> damages_;
  ReplicaGeneration scanned_generation_ = 0;  // Zero unless a scan is in progress.
  bool may_need_scan_ = false;
  SegmentOrdinal corrupt_replay_ordinal_ = 0;
};

}  // namespace slotkv::storage
