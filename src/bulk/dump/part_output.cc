#include "bulk/dump/part_output.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "bulk/format/record_file.h"
#include "bulk/format/reserved_keys.h"
#include "bulk/format/slot_merger.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

constexpr std::string_view kPartialSuffix = ".partial";
constexpr std::string_view kSpoolSuffix = ".spool";
constexpr std::string_view kNewSpoolSuffix = ".spool.tmp";
constexpr std::string_view kCheckpointSuffix = ".checkpoint";
constexpr std::string_view kNewCheckpointSuffix = ".checkpoint.tmp";
constexpr size_t kLocatorPayloadOffset = kLocatorOffset + kBlockHeaderBytes;
constexpr size_t kPrefixBytes = kLocatorPayloadOffset + sizeof(uint64_t);

bool MayBeSpool(const std::filesystem::path& path) {
  return MayBeginWithBlock(ReadFilePrefix(path, kPrefixBytes), BlockType::kSpooledChunk);
}

// Throws unless a dump has written each temporary file that exists. Returns `stem`.
const std::filesystem::path& CheckTemporaryFiles(const std::filesystem::path& stem) {
  CheckRecordFile(AppendSuffix(stem, kCheckpointSuffix));
  CheckRecordFile(AppendSuffix(stem, kNewCheckpointSuffix));
  const std::filesystem::path spool_path = AppendSuffix(stem, kSpoolSuffix);
  const std::string spool = ReadFilePrefix(spool_path, kPrefixBytes);
  if (!MayBeginWithBlock(spool, BlockType::kSpooledChunk)) ThrowForeignFile(spool_path);
  const std::filesystem::path new_spool_path = AppendSuffix(stem, kNewSpoolSuffix);
  if (!MayBeSpool(new_spool_path)) ThrowForeignFile(new_spool_path);

  const std::filesystem::path partial_path = AppendSuffix(stem, kPartialSuffix);
  const std::string partial = ReadFilePrefix(partial_path, kPrefixBytes);
  if (!MayBeginWithBlock(partial, BlockType::kLocator)) ThrowForeignFile(partial_path);
  if (partial.size() < kPrefixBytes) return stem;
  // A finished file may be a dump of that name, unless the spool has the same file ID.
  const bool is_finished = LoadFixed<uint64_t>(&partial[kLocatorPayloadOffset]) != 0;
  if (is_finished && !spool.starts_with(partial.substr(0, kFileHeaderBytes))) {
    ThrowForeignFile(partial_path);
  }
  return stem;
}

void RestartBase(SlotCapture& capture) {
  capture.scanned_prefix_count = 0;
  capture.scan_cursor = {capture.GetSlot()};
  capture.base.base_count = 0;
}

}  // namespace

PartOutput::PartOutput(const std::filesystem::path& stem, std::span<const SlotId> slots,
                       uint64_t source_id, const StoredDump* previous, const DumpOptions& options,
                       uint64_t new_file_id)
    : stem_(CheckTemporaryFiles(stem)),
      checkpoint_path_(AppendSuffix(stem, kCheckpointSuffix)),
      is_increment_(previous != nullptr),
      part_file_(AppendSuffix(stem, kPartialSuffix)),
      spool_(std::make_unique<SpoolFile>(AppendSuffix(stem, kSpoolSuffix))),
      min_compacted_bytes_(options.min_compacted_spool_bytes),
      reporter_(options.reporter) {
  if (exists(checkpoint_path_)) {
    const std::optional<std::string> problem =
        options.should_resume ? LoadCheckpoint(slots, source_id)
                              : "is of an interrupted run, and --resume was not passed";
    if (!problem) {
      options.reporter.on_notice(fmt::format("Resuming after {} records.", CountRecords()));
      return;
    }
    options.reporter.on_notice(
        fmt::format("Starting from the beginning: {} {}.", checkpoint_path_.string(), *problem));
    remove(checkpoint_path_);
  }
  BeginPartFile(part_file_, new_file_id);
  spool_->blocks.Restart(new_file_id);
  state_.source_id = source_id;
  for (const SlotId slot : slots) {
    SlotCapture& capture = state_.slots.emplace_back(SlotCapture{.scan_cursor = {slot}});
    if (previous != nullptr) {
      capture.position = previous->GetSummary(slot).cut_position;
    } else {
      RestartBase(capture);
    }
  }
  if (previous == nullptr || previous->GetManifest().table_references.empty()) return;
  state_.table_ids = ListTableIds(previous->GetManifest().tables);
}

std::optional<uint64_t> PartOutput::ReadFileId(const std::filesystem::path& stem) {
  const auto state = ReadRecordFile<State>(AppendSuffix(stem, kCheckpointSuffix));
  return state ? std::optional(state->part_file.file_id) : std::nullopt;
}

std::optional<uint64_t> PartOutput::ReadSpooledFileId(const std::filesystem::path& stem) {
  const std::filesystem::path path = AppendSuffix(CheckTemporaryFiles(stem), kSpoolSuffix);
  if (ReadFilePrefix(path, kFileHeaderBytes).size() < kFileHeaderBytes) return std::nullopt;
  return BlockReader(path).GetFileId();
}

std::filesystem::path PartOutput::GetPartialPath(const std::filesystem::path& stem) {
  return AppendSuffix(stem, kPartialSuffix);
}

void PartOutput::WithdrawFile(const std::filesystem::path& stem, File& file) {
  file.Rename(AppendSuffix(CheckTemporaryFiles(stem), kPartialSuffix));
}

void PartOutput::RemoveCheckpoint(const std::filesystem::path& stem) {
  RemoveRecordFile(AppendSuffix(stem, kCheckpointSuffix));
}

// The lock of the spool keeps another run from creating the others anew, so it is the last.
void PartOutput::RemoveTemporaryFiles(const std::filesystem::path& stem) {
  RemoveCheckpoint(stem);
  RemoveRecordFile(AppendSuffix(stem, kNewCheckpointSuffix));
  for (const std::string_view suffix : {kNewSpoolSuffix, kSpoolSuffix}) {
    if (MayBeSpool(AppendSuffix(stem, suffix))) remove(AppendSuffix(stem, suffix));
  }
}

uint64_t PartOutput::CountRecords() const {
  uint64_t record_count = 0;
  for (const SlotCapture& capture : state_.slots) {
    record_count += capture.base.base_count.value_or(0) + capture.spool.change_count;
  }
  return record_count;
}

bool PartOutput::SelectTables(std::vector<protocol::TableId> table_ids) {
  if (table_ids == state_.table_ids) return false;
  // `scanned_prefix_count` indexes the old list.
  const auto has_base = [](const SlotCapture& slot) { return slot.base.base_count.has_value(); };
  const bool has_rows =
      (state_.table_ids.empty() || std::ranges::includes(state_.table_ids, table_ids)) &&
      std::ranges::none_of(state_.slots, has_base);
  state_.table_ids = std::move(table_ids);
  if (has_rows || SLOTKV_PLANTED_BUG("new_version_keeps_base")) return false;
  for (SlotCapture& capture : state_.slots) ResetSlot(capture);
  return true;
}

bool PartOutput::NeedsScan(const SlotCapture& capture) const {
  return capture.base.base_count &&
         capture.scanned_prefix_count < std::max<size_t>(state_.table_ids.size(), 1);
}

uint64_t PartOutput::AppendPage(SlotCapture& capture, const ScanItem& page) {
  if (page.has_restarted) {
    SLOTKV_PROBE("dump.scan_restarts");
    const bool is_first_prefix = capture.scanned_prefix_count == 0;
    RestartBase(capture);
    if (!is_first_prefix) return 0;
  }
  uint64_t record_count = 0;
  for (const ScanEntry& entry : page.entries) {
    if (!AdmitKey(entry.key, /*is_put=*/true)) continue;
    part_chunks_.AppendRecord({0, entry.key, entry.value, entry.expiry_time}, capture.base);
    ++record_count;
  }
  part_chunks_.FinishChunk(capture.base);
  *capture.base.base_count += record_count;
  capture.scan_cursor = page.is_last_page ? ScanCursor{capture.GetSlot()} : page.cursor;
  if (page.is_last_page) ++capture.scanned_prefix_count;
  return record_count;
}

uint64_t PartOutput::AppendChanges(SlotCapture& capture, const ChangeItem& item) {
  std::vector<Record> changes;
  for (const Change& change : item.changes) {
    if (AdmitKey(change.key, change.value.has_value())) changes.push_back(change);
  }
  spool_->AppendChanges(changes, capture.spool);
  if (compaction_ && !SLOTKV_PLANTED_BUG("compaction_omits_later_changes")) {
    compaction_->AppendChanges(&capture - state_.slots.data(), changes);
  }
  capture.position = StreamPosition::FromCursor(item.cursor);
  return changes.size();
}

void PartOutput::ResetSlot(SlotCapture& capture) {
  AbandonCompaction();
  capture.position.reset();
  capture.min_cut_sequence = 0;
  if (!SLOTKV_PLANTED_BUG("new_base_keeps_old_changes")) capture.spool = {};
  RestartBase(capture);
}

bool PartOutput::AdvanceCompaction(absl::FunctionRef<void()> on_chunk) {
  if (IsCompactionComplete()) return false;
  if (!compaction_) {
    if (spool_->blocks.GetState().size < std::max(min_compacted_bytes_, 2 * compacted_bytes_)) {
      return false;
    }
    spool_->blocks.Flush();
    compaction_.emplace(spool_->blocks, AppendSuffix(CheckTemporaryFiles(stem_), kNewSpoolSuffix));
  }
  compaction_->AddSlot(state_.slots[compaction_->GetSlots().size()].spool, on_chunk);
  return true;
}

bool PartOutput::IsCompactionComplete() const {
  return compaction_ && compaction_->GetSlots().size() == state_.slots.size();
}

void PartOutput::CommitCompaction() {
  SLOTKV_PROBE("dump.spool_is_compacted");
  // Both spools have one file ID, so the checkpoint's offsets would pass for those of the new one.
  RemoveCheckpoint(CheckTemporaryFiles(stem_));
  SyncParentDirectory(checkpoint_path_);
  std::unique_ptr<SpoolFile> new_spool = compaction_->ReplaceSpool();
  for (size_t index = 0; index < state_.slots.size(); ++index) {
    state_.slots[index].spool = compaction_->GetSlots()[index].chain;
    state_.slots[index].min_cut_sequence = compaction_->GetSlots()[index].min_cut_sequence;
  }
  compaction_.reset();
  spool_ = std::move(new_spool);
  compacted_bytes_ = spool_->blocks.GetState().size;
  SaveCheckpoint();
}

// After a power loss, the checkpoint may be an earlier one or damaged, and both are safe.
void PartOutput::SaveCheckpoint() {
  for (auto [file, synced_state] : {std::pair(&part_file_, &state_.part_file),
                                    std::pair(&spool_->blocks, &state_.spool_file)}) {
    if (std::exchange(*synced_state, file->GetState()).size != file->GetState().size) file->Sync();
  }
  const std::filesystem::path temporary_path = AppendSuffix(checkpoint_path_, ".tmp");
  WriteRecordFile(temporary_path, state_);
  CheckRecordFile(checkpoint_path_);
  rename(temporary_path, checkpoint_path_);
}

std::vector<SlotSummary> PartOutput::ReduceChanges(std::span<const StreamPosition> cut,
                                                   absl::FunctionRef<void()> on_chunk) {
  spool_->blocks.Flush();
  const auto spool = std::make_shared<BlockReader>(spool_->blocks.GetFile().GetPath());
  std::vector<SlotSummary> summaries;
  for (const SlotCapture& capture : state_.slots) {
    SlotSummary& summary = summaries.emplace_back(SlotSummary{cut[capture.GetSlot()]});
    ChunkChain chain = capture.base;
    const auto append_change = [&](const Record& record) {
      part_chunks_.AppendRecord(record, chain);
      ++chain.change_count;
    };
    SlotMerger merger({{spool, capture.spool, BlockType::kSpooledChunk}},
                      {.max_sequence = SLOTKV_PLANTED_BUG("dump_changes_after_cut")
                                           ? UINT64_MAX
                                           : summary.cut_position.sequence});
    while (merger.ReadChunk(append_change)) on_chunk();
    part_chunks_.FinishChunk(chain);
    if (chain.last_offset != 0 || (is_increment_ && chain.base_count)) summary.chain = chain;
  }
  return summaries;
}

uint64_t PartOutput::FinishFile(const PartSummary& summary) {
  FinishPartFile(part_file_, summary);
  return part_file_.GetState().size;
}

std::optional<std::string> PartOutput::LoadCheckpoint(std::span<const SlotId> slots,
                                                      uint64_t source_id) {
  std::optional<State> state = ReadRecordFile<State>(checkpoint_path_);
  if (!state) return "is damaged or has another format version";
  if (state->source_id != source_id ||
      !std::ranges::equal(state->slots, slots, {}, &SlotCapture::GetSlot)) {
    return "is of another cluster, or of a dump with other flags";
  }
  if (!part_file_.CanResume(state->part_file) || !spool_->blocks.CanResume(state->spool_file)) {
    return "does not describe the partial files";
  }
  state_ = *std::move(state);
  part_file_.Resume(state_.part_file);
  spool_->blocks.Resume(state_.spool_file);
  return std::nullopt;
}

bool PartOutput::AdmitKey(std::string_view key, bool is_put) {
  const protocol::TableId table_id = protocol::DecodeRowKeyPrefix(key);
  if (!state_.table_ids.empty()) return std::ranges::binary_search(state_.table_ids, table_id);
  if (IsReservedKey(key)) {
    if (is_put && !std::exchange(has_reported_reserved_key_, true)) {
      reporter_.on_notice(
          fmt::format("Omitting the checkpoints of imports and restores, such as {:?}.", key));
    }
    return false;
  }
  if (table_id > state_.last_row_table_id && table_id <= protocol::kMaxTableId &&
      client::DecodeTableId(key)) {
    state_.last_row_table_id = table_id;
  }
  return true;
}

}  // namespace slotkv::bulk
