#pragma once

#include <absl/functional/function_ref.h>

#include "bulk/dump/dump.h"
#include "bulk/dump/spool_compaction.h"
#include "bulk/format/manifest.h"
#include "slotkv/scan.h"

namespace slotkv::bulk {

// What one part has stored of a slot.
//
// Invariant: the base began after the stream's first `position`, and `spool` has every change from
// there to `position`, except those overwritten by `min_cut_sequence`. So once the base is
// complete, the two give the slot's contents at any cut that is taken later and lies between those
// two. Without a base, the previous dump's cut is that first position.
struct SlotCapture {
  static auto GetFields(auto& self) {
    return std::tie(self.position, self.scanned_prefix_count, self.scan_cursor.slot,
                    self.scan_cursor.order_id, self.scan_cursor.position, self.base, self.spool);
  }
  SlotId GetSlot() const { return scan_cursor.slot; }

  std::optional<StreamPosition> position;  // nullopt until the base begins.
  uint32_t scanned_prefix_count = 0;       // A base is one scan per key prefix.
  ScanCursor scan_cursor;
  ChunkChain base;
  ChunkChain spool;
  uint64_t min_cut_sequence = 0;  // Not stored: a resumed run covers only later cuts.
};

// The files of one part of a dump while it is written: STEM.partial has the bases, STEM.spool the
// changes as they arrive, and STEM.checkpoint the state from which an interrupted run resumes.
// STEM.spool.tmp is the next spool during a compaction. Every method throws an error that names the
// cause.
class PartOutput {
 public:
  // Locks the files, and refuses any that no dump has written. It resumes only from a checkpoint of
  // the same `source_id`. `previous` may be null.
  PartOutput(const std::filesystem::path& stem, std::span<const SlotId> slots, uint64_t source_id,
             const StoredDump* previous, const DumpOptions& options, uint64_t new_file_id);

  // Returns the ID of the part's file by the checkpoint of `stem`, or nullopt without one.
  static std::optional<uint64_t> ReadFileId(const std::filesystem::path& stem);
  // The same by the spool, which outlasts the checkpoint.
  static std::optional<uint64_t> ReadSpooledFileId(const std::filesystem::path& stem);
  static std::filesystem::path GetPartialPath(const std::filesystem::path& stem);
  // Makes the published `file` the partial file of `stem` again.
  static void WithdrawFile(const std::filesystem::path& stem, File& file);
  static void RemoveCheckpoint(const std::filesystem::path& stem);
  static void RemoveTemporaryFiles(const std::filesystem::path& stem);  // Except the partial file.

  uint64_t GetFileId() const { return part_file_.GetState().file_id; }
  protocol::TableId GetLastRowTableId() const { return state_.last_row_table_id; }
  std::span<SlotCapture> GetSlots() { return state_.slots; }
  uint64_t CountRecords() const;

  // Limits the dump to the rows of the sorted `table_ids`, unless that is empty. Returns whether
  // the stored records lack some of those rows, so that every slot has been reset.
  bool SelectTables(std::vector<protocol::TableId> table_ids);
  const std::vector<protocol::TableId>& GetTableIds() const { return state_.table_ids; }
  bool NeedsScan(const SlotCapture& capture) const;

  // Each advances `capture`, and returns the count of the records that it has stored.
  uint64_t AppendPage(SlotCapture& capture, const ScanItem& page);
  uint64_t AppendChanges(SlotCapture& capture, const ChangeItem& item);
  void ResetSlot(SlotCapture& capture);  // It then needs a new base.

  // Compacts one more slot, once the spool has doubled since its last compaction. Returns false if
  // none is due.
  bool AdvanceCompaction(absl::FunctionRef<void()> on_chunk);
  bool IsCompactionComplete() const;
  // A cut that began before the compaction was complete may then be impossible to cover.
  // Requires: IsCompactionComplete().
  void CommitCompaction();
  void AbandonCompaction() { compaction_.reset(); }

  void SaveCheckpoint();
  // Appends each key's last change up to `cut`, which is by slot, and returns the slots' summaries.
  // Requires: every slot covers `cut`.
  std::vector<SlotSummary> ReduceChanges(std::span<const StreamPosition> cut,
                                         absl::FunctionRef<void()> on_chunk);
  uint64_t FinishFile(const PartSummary& summary);  // Returns its size.
  // Durably renames the finished file. The checkpoint and the spool remain.
  void Publish(const std::filesystem::path& path) { part_file_.GetFile().Rename(path); }

 private:
  struct State {
    static auto GetFields(auto& self) {
      return std::tie(self.source_id, self.part_file, self.spool_file, self.table_ids,
                      self.last_row_table_id, self.slots);
    }

    uint64_t source_id = 0;
    BlockWriter::State part_file;
    BlockWriter::State spool_file;
    std::vector<protocol::TableId> table_ids;
    protocol::TableId last_row_table_id = 0;
    std::vector<SlotCapture> slots;
  };

  // Returns why the checkpoint cannot be used, or else applies it.
  std::optional<std::string> LoadCheckpoint(std::span<const SlotId> slots, uint64_t source_id);
  // Returns whether the dump includes `key`. Reports the first reserved key that is put.
  bool AdmitKey(std::string_view key, bool is_put);

  const std::filesystem::path stem_;  // Its initializer checks all temporary files.
  const std::filesystem::path checkpoint_path_;
  const bool is_increment_;
  BlockWriter part_file_;
  std::unique_ptr<SpoolFile> spool_;
  ChunkWriter part_chunks_{part_file_, BlockType::kChunk};
  std::optional<SpoolCompaction> compaction_;
  const uint64_t min_compacted_bytes_;
  uint64_t compacted_bytes_ = 0;  // The size of the spool after its last compaction.
  State state_;
  const Reporter& reporter_;
  bool has_reported_reserved_key_ = false;
};

}  // namespace slotkv::bulk
