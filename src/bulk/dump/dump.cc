#include "bulk/dump/dump.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/throw_error.h"
#include "bulk/dump/dump_plan.h"
#include "bulk/dump/part_capture.h"
#include "bulk/dump/status_board.h"
#include "client/core/batch_access.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

using client::BatchAccess;
using enum PartStatus::Stage;

constexpr std::chrono::milliseconds kPollInterval(2);
constexpr std::chrono::milliseconds kInterruptCheckInterval(50);
constexpr std::chrono::milliseconds kCatalogCheckInterval(500);
constexpr int kMaxCutCount = 100;

void CountRecords(const SlotSummary& summary, bool is_increment, DumpResult& result) {
  if (!summary.chain) return;
  result.record_count += summary.chain->change_count + summary.chain->base_count.value_or(0);
  if (summary.chain->base_count && is_increment) ++result.new_base_count;
}

// Returns the result of the dump, if an earlier run of this part 0 has published it and was then
// interrupted.
std::optional<DumpResult> ResolvePublishedDump(Client& client, const DumpOptions& options,
                                               const DumpPlan& plan) {
  const std::optional<StoredDump> dump = plan.FindPublishedOutput();
  if (!dump) return std::nullopt;
  StatusBoard board(client, options, plan.GetSourceId());
  // With --overwrite, the run begins the next dump, unless the other parts still wait for this one.
  if (options.should_overwrite &&
      (options.part.count == 1 || board.ReadLastStatus(1).stage != kFinishing)) {
    return std::nullopt;
  }
  const File lock = File::OpenLocked(options.path);  // That run may only be slow.
  SyncParentDirectory(options.path);
  DumpResult result;
  for (SlotId slot = 0; slot < dump->GetManifest().slot_count; ++slot) {
    CountRecords(dump->GetSummary(slot), options.previous_path.has_value(), result);
  }
  for (uint32_t index = 0; index < dump->GetPartCount(); ++index) {
    result.byte_count += file_size(dump->GetPartPath(index));
  }
  options.reporter.on_notice("The dump is complete, with the cut of the interrupted run.");
  board.RemoveFiles();
  PartOutput::RemoveTemporaryFiles(options.path);
  return result;
}

// If an earlier run of this part has published its file, waits for part 0. Returns the part's
// result if the dump is then complete. If part 0 has abandoned that cut, the file becomes partial
// again.
//
// Part 0 removes the checkpoint of every part before it publishes the manifest. So no manifest
// names a file that still has its checkpoint while part 0 is before a cut.
std::optional<DumpResult> ResolvePublishedFile(Client& client, const DumpOptions& options,
                                               const DumpPlan& plan) {
  if (options.part.index == 0) return std::nullopt;
  const std::filesystem::path stem = plan.GetStem(options.part.index);
  const std::optional<uint64_t> accepted_id = plan.FindAcceptedFileId();
  const std::optional<uint64_t> file_id = accepted_id ? accepted_id : PartOutput::ReadFileId(stem);
  // With --overwrite, a run after a complete dump is a part of a new one if part 0 runs too.
  const bool may_replace = accepted_id && options.should_overwrite;
  if (may_replace && !options.should_resume) return std::nullopt;
  const Instant completion_time =
      BatchAccess::GetTime(client) +
      (may_replace ? BatchAccess::GetDefaultTimeout(client) : Duration{});
  if (!file_id) return std::nullopt;
  const std::filesystem::path path = MakePartPath(options.path, options.part.index, *file_id);
  if (!exists(path)) return std::nullopt;
  File file = File::OpenLocked(path);
  StatusBoard board(client, options, plan.GetSourceId());
  const DumpResult result = board.GetOwnStatus().result =
      board.ReadLastStatus(options.part.index).result;
  const PartStatus& first = board.GetWatchedStatuses().front();
  while (first.heartbeat == 0 || first.stage == kFinishing) {
    if (BatchAccess::GetTime(client) >= completion_time && board.HasFirstPartEnded() &&
        plan.IsPartOfOutput(*file_id)) {
      options.reporter.on_notice(
          "The dump is complete, with this part's file of the interrupted run.");
      PartOutput::RemoveTemporaryFiles(stem);
      board.RemoveFiles();
      return result;
    }
    if (client.IsInterrupted()) ThrowError("the dump was interrupted");
    BatchAccess::SleepUntil(client, BatchAccess::GetTime(client) + kInterruptCheckInterval);
    board.ExchangeStatuses();
  }
  if (!accepted_id && PartOutput::ReadFileId(stem) == file_id) {
    SLOTKV_PROBE("dump.part_file_is_withdrawn");
    PartOutput::WithdrawFile(stem, file);
  }
  return std::nullopt;
}

// One part of a dump. Once every part is ready, part 0 takes a cut. If a part cannot cover it, they
// all continue and part 0 takes another. Otherwise the other parts publish their files, and then
// part 0 publishes its own, which has the manifest.
class DumpRun {
 public:
  DumpRun(Client& client, const DumpOptions& options, const DumpPlan& plan)
      : client_(client),
        options_(options),
        plan_(plan),
        board_(client, options, plan_.GetSourceId()),
        output_(plan_.GetStem(options.part.index),
                ListSlots(options.part, BatchAccess::GetSlotCount(client)), plan_.GetSourceId(),
                plan_.GetPreviousDump(), options, client.CreateWriteId().nonce),
        capture_(client, output_, options) {}

  // Returns nullopt if another part was restarted after the cut. A new run must then resume from
  // the checkpoint, for a later cut.
  std::optional<DumpResult> Execute() {
    try {
      if (!(options_.part.index == 0 ? RunFirstPart() : RunOtherPart())) return std::nullopt;
    } catch (const std::exception& error) {
      board_.PublishFailure(error.what());
      throw;
    }
    board_.RemoveFiles();
    PartOutput::RemoveTemporaryFiles(plan_.GetStem(options_.part.index));
    return status_.result;
  }

 private:
  // This, FinishDump() and RunOtherPart() return whether the dump is complete.
  bool RunFirstPart() {
    for (int cut_count = 1;; ++cut_count) {
      status_.stage = kCapturing;
      SharedCut cut{.cut_id = client_.CreateWriteId().nonce};
      do {
        AdvanceCapture();
        cut.ready_ids = ListReadyIds();
      } while (!IsCutDue(/*is_ready=*/std::ranges::count(cut.ready_ids, 0) == 0));
      const CatalogCut catalog_cut = plan_.TakeCatalogCut();
      if (options_.on_cut) options_.on_cut(catalog_cut.cut);
      if (plan_.HasSelection()) cut.table_ids = ListTableIds(catalog_cut.tables);
      std::ranges::transform(catalog_cut.cut.slots, std::back_inserter(cut.positions),
                             StreamPosition::FromCursor);
      board_.WriteCut(cut);
      status_.cut_id = cut.cut_id;
      status_.stage = kAtCut;
      if (CoverCut(cut) && WaitUntilCutIsCovered()) return FinishDump(cut, catalog_cut.tables);
      SLOTKV_PROBE("dump.cut_is_not_covered");
      if (options_.is_cut_due || cut_count == kMaxCutCount) {
        ThrowError(
            "the changes up to the cut are no longer available, or a table got another version "
            "just before it. To take a later cut, repeat the command with --resume.");
      }
    }
  }

  std::vector<uint64_t> ListReadyIds() const {
    std::vector<uint64_t> ready_ids = {capture_.GetReadyId()};
    for (const PartStatus& status : board_.GetWatchedStatuses()) {
      // A part that has not answered the last cut may be about to report a reset.
      const bool is_current = status_.cut_id == 0 || status.cut_id == status_.cut_id;
      ready_ids.push_back(is_current ? status.ready_id : 0);
    }
    return ready_ids;
  }

  bool IsCutDue(bool is_ready) const {
    return (!options_.is_cut_due || options_.is_cut_due(is_ready)) && is_ready;
  }

  bool WaitUntilCutIsCovered() {
    const std::vector<PartStatus>& statuses = board_.GetWatchedStatuses();
    const auto has_answered = [&](const PartStatus& other) {
      return other.cut_id == status_.cut_id;
    };
    while (!std::ranges::all_of(statuses, has_answered)) WaitForOtherParts();
    return std::ranges::count(statuses, kCapturing, &PartStatus::stage) == 0;
  }

  bool FinishDump(const SharedCut& cut, std::vector<protocol::TableRecord> tables) {
    status_.stage = kFinishing;
    PartSummary summary{ReduceChanges(cut), plan_.MakeManifest(std::move(tables))};
    Manifest& manifest = *summary.manifest;
    manifest.last_row_table_id = output_.GetLastRowTableId();
    DumpResult& result = status_.result;
    for (const PartStatus& other : board_.GetWatchedStatuses()) {
      const auto index = static_cast<uint32_t>(manifest.other_parts.size() + 1);
      while (other.stage == kAtCut) WaitForOtherParts();
      if (other.stage != kFinishing) {
        if (!options_.is_cut_due) return false;
        ThrowError(
            "part {} of the dump was restarted after the cut. To take a later cut, repeat the "
            "command with --resume.",
            index);
      }
      manifest.other_parts.push_back(
          {MakePartPath(options_.path, index, other.file_id).filename(), other.file_id});
      manifest.last_row_table_id = std::max(manifest.last_row_table_id, other.last_row_table_id);
      result.record_count += other.result.record_count;
      result.byte_count += other.result.byte_count;
      result.new_base_count += other.result.new_base_count;
    }
    result.byte_count += output_.FinishFile(summary);
    plan_.PrepareReplacement(output_.GetFileId());
    if (client_.IsInterrupted()) ThrowError("the dump was interrupted");
    // See ResolvePublishedFile().
    for (uint32_t index = 1; index < options_.part.count; ++index) {
      PartOutput::RemoveCheckpoint(plan_.GetStem(index));
    }
    if (options_.part.count > 1) SyncParentDirectory(options_.path);
    output_.Publish(options_.path);
    plan_.RemoveReplacedParts();
    ReportOutcome(manifest);
    return true;
  }

  void ReportOutcome(const Manifest& manifest) const {
    for (const protocol::TableRecord& table : manifest.tables) {
      if (table.state != protocol::TableState::kImporting) continue;
      options_.reporter.on_notice(fmt::format("Omitting table {}: its import is unfinished.",
                                              client::FormatReference(table)));
    }
    if (status_.result.new_base_count == 0) return;
    options_.reporter.on_notice(fmt::format(
        "Took a new base of {} slots: their logs no longer reach back to {}{}.",
        status_.result.new_base_count, options_.previous_path->string(),
        manifest.table_references.empty() ? "" : ", or it lacks a selected table's version"));
  }

  bool RunOtherPart() {
    const PartStatus& first = board_.GetWatchedStatuses().front();
    const auto is_first_part_at = [&](PartStatus::Stage stage) {
      return first.cut_id == status_.cut_id && first.stage == stage;
    };
    std::optional<SharedCut> cut;
    while (status_.stage != kAtCut || !is_first_part_at(kFinishing)) {
      status_.stage = kCapturing;
      AdvanceCapture();
      if (first.cut_id == status_.cut_id) continue;
      cut = board_.ReadCut();
      if (cut && cut->cut_id == first.cut_id && CoverCut(*cut)) status_.stage = kAtCut;
      status_.cut_id = first.cut_id;
      status_.ready_id = capture_.GetReadyId();
      while (status_.stage == kAtCut && is_first_part_at(kAtCut)) WaitForOtherParts();
    }
    status_.file_id = output_.GetFileId();
    status_.last_row_table_id = output_.GetLastRowTableId();
    status_.ready_id = 0;
    status_.result.byte_count = output_.FinishFile({ReduceChanges(*cut)});
    output_.Publish(MakePartPath(options_.path, options_.part.index, status_.file_id));
    status_.stage = kFinishing;
    while (!board_.HasFirstPartEnded()) {
      // Part 0 may have finished, and begun another dump to the same path.
      if (!is_first_part_at(kFinishing)) return plan_.IsPartOfOutput(status_.file_id);
      WaitForOtherParts();
    }
    return true;
  }

  void AdvanceCapture() {
    if (plan_.HasSelection() && GetTime() >= catalog_check_time_) {
      capture_.SelectTables(plan_.ReadCatalog().tables);
      catalog_check_time_ = GetTime() + kCatalogCheckInterval;
    }
    if (!RunCaptureStep([this] { return capture_.Advance(); }) && !CompactSpool()) {
      BatchAccess::SleepUntil(client_, GetTime() + kPollInterval);
    }
    status_.ready_id = capture_.GetReadyId();
    SendHeartbeat();
    board_.ExchangeStatuses();
  }

  // Bounds the spool while the cut is awaited. Returns false if no step is due.
  bool CompactSpool() {
    if (capture_.GetReadyId() == 0) return false;
    if (output_.AdvanceCompaction([this] { SendHeartbeat(); })) {
      first_part_heartbeats_.clear();
      return true;
    }
    if (!output_.IsCompactionComplete()) return false;
    // Part 0 publishes nothing while it takes a cut. The first two heartbeats may precede the end
    // of the compaction. The third does not, and so neither does the next cut.
    if (options_.part.index != 0) {
      first_part_heartbeats_.insert(board_.GetWatchedStatuses().front().heartbeat);
      if (first_part_heartbeats_.size() < 3) return false;
    }
    output_.CommitCompaction();
    return true;
  }

  bool CoverCut(const SharedCut& cut) {
    output_.AbandonCompaction();
    SendHeartbeat();
    catalog_check_time_ = Instant::min();
    if (output_.GetTableIds() != cut.table_ids) return false;
    // Otherwise a base may have a write that follows the cut.
    const bool has_earlier_bases =
        capture_.GetReadyId() == cut.ready_ids[options_.part.index] ||
        (SLOTKV_PLANTED_BUG("cut_precedes_base") && capture_.GetReadyId() != 0);
    return has_earlier_bases && RunCaptureStep([&] {
             return capture_.CoverCut(cut.positions, [this] { SendHeartbeat(); });
           });
  }

  // Returns the result of `step`, or false if it has read a table that is no longer selected.
  bool RunCaptureStep(absl::FunctionRef<bool()> step) {
    try {
      return step();
    } catch (const ReadDeniedError&) {
      if (!plan_.HasSelection()) throw;
      const std::vector<protocol::TableRecord> tables = plan_.ReadCatalog().tables;
      if (ListTableIds(tables) == output_.GetTableIds()) throw;
      capture_.SelectTables(tables);
      capture_.RestartReads();
      return false;
    }
  }

  std::vector<SlotSummary> ReduceChanges(const SharedCut& cut) {
    SendHeartbeat();
    if (options_.part.count > 1) output_.SaveCheckpoint();
    auto summaries = output_.ReduceChanges(cut.positions, [this] { SendHeartbeat(); });
    for (const SlotSummary& summary : summaries) {
      CountRecords(summary, options_.previous_path.has_value(), status_.result);
    }
    return summaries;
  }

  void WaitForOtherParts() {
    SendHeartbeat();
    BatchAccess::SleepUntil(client_, GetTime() + kPollInterval);
    board_.ExchangeStatuses();
  }

  void SendHeartbeat() {
    board_.PublishStatus();
    if (GetTime() < interrupt_check_time_) return;
    if (client_.IsInterrupted()) ThrowError("the dump was interrupted");
    interrupt_check_time_ = GetTime() + kInterruptCheckInterval;
  }

  Instant GetTime() const { return BatchAccess::GetTime(client_); }

  Client& client_;
  const DumpOptions& options_;
  const DumpPlan& plan_;
  StatusBoard board_;
  PartOutput output_;
  PartCapture capture_;
  PartStatus& status_ = board_.GetOwnStatus();
  std::set<uint64_t> first_part_heartbeats_;  // Seen since the last step of the compaction.
  Instant catalog_check_time_ = Instant::min();
  Instant interrupt_check_time_ = Instant::min();
};

}  // namespace

DumpResult ExecuteDump(Client& client, const DumpOptions& options) {
  const DumpPlan plan(client, options);
  plan.RemoveReplacedParts();
  if (const auto result = ResolvePublishedDump(client, options, plan)) return *result;
  plan.RemoveUnpublishedParts();
  for (DumpOptions run_options = options;; run_options.should_resume = true) {
    std::optional<DumpResult> result = ResolvePublishedFile(client, run_options, plan);
    if (!result) result = DumpRun(client, run_options, plan).Execute();
    if (result) return *result;
    options.reporter.on_notice("Another part was restarted after the cut; taking a later one.");
  }
}

}  // namespace slotkv::bulk
