#include "storage/recovery/recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/instrumentation.h"
#include "storage/format/layout_file.h"

namespace slotkv::storage {
namespace {

constexpr Duration kWaitDelay = std::chrono::microseconds(200);

absl::Status CreateBatchError(const Geometry& geometry, const LogScanner::Batch& batch) {
  return absl::DataLossError(fmt::format("the batch at offset {} is malformed",
                                         geometry.GetSegmentOffset(batch.segment) + batch.offset));
}

bool IsBlank(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

// Tells the manifest of a file with another geometry from a torn first manifest, which lists none.
bool ListsSegments(std::string_view manifest_bytes) {
  const auto header = LoadFixed<ManifestHeader>(manifest_bytes.data() + sizeof(uint64_t));
  return header.segment_count > 0 && header.segment_count <= UINT32_MAX;
}

// The file offsets between the batches of an unsealed segment and its footer.
struct TailRange {
  uint64_t begin;
  uint64_t end;
};

TailRange GetTailRange(const Geometry& geometry, const SegmentTable& segments, SegmentIndex index) {
  const Segment& segment = segments[index];
  return {geometry.GetSegmentOffset(index) +
              RoundUp(segment.entry.body_bytes, geometry.write_block_bytes),
          geometry.GetSegmentOffset(index + 1) - GetFooterBytes(geometry, segment.record_count)};
}

}  // namespace

Recovery::Recovery(PartitionContext& context, io::FileSystem& file_system, SegmentTable& segments,
                   SlotTable& slots, Contents& contents, RetainedLog& retained)
    : context_(context),
      file_system_(file_system),
      segments_(segments),
      slots_(slots),
      contents_(contents),
      timer_(context.loop.CreateTimer([this] { Resume(); })),
      buffer_(GetManifestTransferBytes(context.geometry)),
      replay_(context, segments, slots, contents, retained),
      loader_(context, slots, contents) {}

void Recovery::Start(DoneCallback on_done) {
  on_done_ = std::move(on_done);
  context_.on_failure = [this](const absl::Status& status) { Finish(status); };
  // The previous process may have left writes that are visible but not durable.
  context_.scheduler.Sync(IoClass::kCommit, context_.file, [this](const absl::Status& status) {
    if (context_.CheckWriteStatus(status)) ReadManifest(0);
  });
}

void Recovery::Enter(Phase phase) {
  phase_ = phase;
  ScheduleResume();
}

void Recovery::ScheduleResume() { timer_->Start(Duration::zero()); }

void Recovery::Resume() {
  if (phase_ != nullptr) (this->*phase_)();
}

void Recovery::Wait() { timer_->Start(kWaitDelay); }

void Recovery::ReadManifest(uint32_t copy) {
  const auto on_read = [this, copy](const absl::Status& status) {
    const Geometry& geometry = context_.geometry;
    if (status.ok()) {
      manifests_[copy] = ParseManifest(buffer_.GetView(), geometry,
                                       geometry.GetPartitionId(context_.partition_index));
    }
    // The second copy is written only after the first is durable.
    may_be_new_ &=
        status.ok() && (copy == 0 ? !ListsSegments(buffer_.GetView()) : IsBlank(buffer_.GetView()));
    return copy == 0 ? ReadManifest(1) : LoadManifest();
  };
  context_.Read(IoClass::kCommit, copy * context_.geometry.manifest_region_bytes, buffer_.GetSpan(),
                on_read);
}

void Recovery::LoadManifest() {
  const auto& [first, second] = manifests_;
  if (!first && !second) return CreatePartitionIfBlank(0);
  if (!first || !second) SLOTKV_PROBE("recovery.manifest_copy_invalid");
  const uint32_t newest = !first || (second && second->header.version > first->header.version);
  segments_.Load(*manifests_[newest], /*first_copy=*/1 - newest);
  for (const SegmentIndex index : segments_.unsealed_log) segments_[index].entry.body_bytes = 0;
  AllocateSegments();
}

// A copy of the file can have holes in its prepared segments, and a later write to one must not run
// out of space. A failure is ignored: the space may not be needed, or the call not be supported.
void Recovery::AllocateSegments() {
  const Geometry& geometry = context_.geometry;
  const auto start_analysis = [this](const absl::Status&) {
    StartScanner(/*should_find_end=*/true);
    Enter(&Recovery::AnalyzeLog);
  };
  if (segments_.GetCount() == 0) return start_analysis(absl::OkStatus());
  context_.scheduler.Allocate(IoClass::kCommit, context_.file, geometry.GetSegmentOffset(0),
                              uint64_t{segments_.GetCount()} * geometry.segment_bytes,
                              start_analysis);
}

// Segments are first used in order. Doubling `segment` therefore finds data in a file whose first
// half has been zeroed, and takes only a few reads for a new one.
void Recovery::CreatePartitionIfBlank(uint64_t segment) {
  if (segment >= context_.geometry.segment_count) return CreatePartition();
  const std::span<char> block = buffer_.GetSpan().first(context_.geometry.write_block_bytes);
  const auto on_read = [this, segment, block](const absl::Status& status) {
    if (may_be_new_ && status.ok() && IsBlank({block.data(), block.size()})) {
      return CreatePartitionIfBlank(std::max<uint64_t>(2 * segment, 1));
    }
    HandleDamage(absl::DataLossError(
        "its manifests are corrupt, or belong to another partition or data directory"));
  };
  context_.Read(IoClass::kCommit, context_.geometry.GetSegmentOffset(segment), block, on_read);
}

void Recovery::StartScanner(bool should_find_end) {
  scanner_.emplace(
      context_, segments_,
      LogScanner::Options{
          .indexes = segments_.ListReplayWindow(),
          .should_find_end = should_find_end,
          .readable_offset = manifests_[0] ? 0 : context_.geometry.manifest_region_bytes},
      [this] { ScheduleResume(); });
}

void Recovery::AnalyzeLog() {
  while (const auto batch = scanner_->ReadNextBatch()) {
    if (!replay_.Analyze(*batch)) return HandleDamage(CreateBatchError(context_.geometry, *batch));
  }
  if (!scanner_->IsDone()) return;
  if (!scanner_->GetStatus().ok()) return HandleDamage(scanner_->GetStatus());
  LogAddress& durable_end = segments_.header.durable_end;
  if (scanner_->GetEnd() < durable_end) {
    return HandleDamage(absl::DataLossError(
        fmt::format("the log ends at address {:#x}, but was durable up to {:#x}",
                    scanner_->GetEnd(), durable_end)));
  }
  durable_end = scanner_->GetEnd();
  auto& unsealed = segments_.unsealed_log;
  for (; unsealed.size() > 1 && segments_[unsealed.back()].entry.body_bytes == 0;
       unsealed.pop_back()) {
    segments_.spare_log.push_front(unsealed.back());
    segments_.RenewNonce(unsealed.back());  // It may begin with a torn batch.
  }
  if (const absl::Status status = CheckUnreadableSectors(); !status.ok()) {
    return HandleDamage(status);
  }
  loader_.Start();
  StartRound();
}

// The next batch would be at the end of the log, or at the start of an empty segment. A sector that
// is not connected to those by unreadable ones can be from any earlier use of its segment.
absl::Status Recovery::CheckUnreadableSectors() const {
  if (segments_.unsealed_log.empty()) return absl::OkStatus();
  const Geometry& geometry = context_.geometry;
  std::set<uint64_t> sector_numbers;
  for (const uint64_t offset : scanner_->GetUnreadableOffsets()) {
    sector_numbers.insert(offset / geometry.write_block_bytes);
  }
  std::deque<SegmentIndex> indexes = segments_.spare_log;
  indexes.push_front(segments_.unsealed_log.back());
  uint64_t unreadable_bytes = 0;
  for (const SegmentIndex index : indexes) {
    const TailRange tail = GetTailRange(geometry, segments_, index);
    for (uint64_t offset = tail.begin;
         offset < tail.end && sector_numbers.contains(offset / geometry.write_block_bytes);
         offset += geometry.write_block_bytes) {
      unreadable_bytes += geometry.write_block_bytes;
      if (unreadable_bytes <= geometry.GetBatchBufferBytes()) continue;
      return absl::DataLossError(fmt::format(
          "the log is unreadable at offset {}, which no interrupted write explains", offset));
    }
  }
  return absl::OkStatus();
}

void Recovery::StartRound() {
  scanner_.reset();
  log_footers_.emplace(context_, segments_, SegmentKind::kSealedLog, [this] { ScheduleResume(); });
  survivor_footers_.emplace(context_, segments_, SegmentKind::kSurvivor,
                            [this] { ScheduleResume(); });
  Enter(&Recovery::ReplayFooters);
}

void Recovery::ReplayFooters() {
  while (IsLoaderDone(loader_.Load())) {
    FooterStream::Page* const log_page = log_footers_->PeekPage();
    FooterStream::Page* const survivor_page = survivor_footers_->PeekPage();
    for (const FooterStream* stream : {&*log_footers_, &*survivor_footers_}) {
      if (stream->GetStatus().ok()) continue;
      // A later round reads only what the first has verified.
      if (!loader_.IsFirstRound()) return Finish(stream->GetStatus());
      return HandleDamage(stream->GetStatus());
    }
    if ((!log_page && !log_footers_->IsDone()) ||
        (!survivor_page && !survivor_footers_->IsDone())) {
      return;
    }
    if (!log_page && !survivor_page) return StartLogReplay();
    const bool is_survivor_next =
        survivor_page && (!log_page || survivor_page->stamp <= log_page->stamp);
    FooterStream::Page& page = is_survivor_next ? *survivor_page : *log_page;
    if (loader_.IsFirstRound()) {
      for (const FooterEntry& entry : page.entries) segments_.CountFooterEntry(page.segment, entry);
    }
    loader_.SetEntries(page.segment, page.entries);
    (is_survivor_next ? survivor_footers_ : log_footers_)->PopPage();
  }
}

void Recovery::StartLogReplay() {
  StartScanner(/*should_find_end=*/false);
  Enter(&Recovery::ReplayLog);
}

void Recovery::ReplayLog() {
  while (IsLoaderDone(loader_.Load())) {
    const auto batch = scanner_->ReadNextBatch();
    if (!batch) {
      if (!scanner_->IsDone()) return;
      if (!scanner_->GetStatus().ok()) return Finish(scanner_->GetStatus());
      if (scanner_->GetEnd() != segments_.header.durable_end) {
        return Finish(absl::DataLossError("two reads of the log gave different results"));
      }
      return loader_.StartNextRound() ? StartRound() : Enter(&Recovery::ReserveIndexMemory);
    }
    changes_.clear();
    if ((!segments_[batch->segment].entry.HasFooter() &&
         !replay_.CollectChanges(*batch, changes_)) ||
        (loader_.IsFirstRound() && !replay_.RestoreLogs(*batch))) {
      return Finish(CreateBatchError(context_.geometry, *batch));
    }
    if (loader_.IsFirstRound()) {
      for (const FooterEntry& entry : changes_) segments_.AddLogFooterEntry(batch->segment, entry);
    }
    loader_.SetEntries(batch->segment, changes_);
  }
}

void Recovery::ReserveIndexMemory() {
  if (contents_.IsCollecting()) return Wait();
  const IndexLoader::Result result = loader_.ReserveUncommittedKeys();
  if (result == IndexLoader::Result::kOverflow && loader_.StartSelection()) return StartRound();
  if (!IsLoaderDone(result)) return;
  if (const absl::Status status = CheckEpochs(); !status.ok()) return Finish(status);
  CutTornTail();
}

absl::Status Recovery::CheckEpochs() const {
  const Geometry& geometry = context_.geometry;
  if (geometry.is_migrating == 0) return absl::OkStatus();
  for (const SlotState& state : slots_.GetStates()) {
    const Epoch epoch = state.GetLastPosition().epoch;
    if (epoch <= geometry.max_unbound_epoch) continue;
    return MakeDirectoryError(
        fmt::format("{} and the stored slot map come from different data directories or times: "
                    "slot {} has epoch {}, but the map has version {}",
                    GetPartitionFileName(context_.partition_index), state.slot, epoch,
                    geometry.max_unbound_epoch));
  }
  return absl::OkStatus();
}

bool Recovery::IsLoaderDone(IndexLoader::Result result) {
  if (result == IndexLoader::Result::kWaiting) Wait();
  if (result == IndexLoader::Result::kOverflow) {
    Finish(absl::ResourceExhaustedError(
        fmt::format("the index of partition {} is full at {} keys, before all are loaded; raise "
                    "the memory limit (`memory`), or undo a change of `cores` or of the TLS "
                    "settings, which take their memory from the index, or a raise of `disk` above "
                    "64 GiB per partition, which makes the index 11% larger",
                    context_.partition_index, context_.index.GetStats().key_count.Get())));
  }
  return result == IndexLoader::Result::kDone;
}

// Zeroes the rest of the last segment. A later write could complete a torn batch, be lost and
// expose its records, or end where a batch begins that this recovery has misread. A header of
// format version 1 or 2 stays if it shares a physical sector with acknowledged data. That sector is
// never written again, and the next one gets another header.
void Recovery::CutTornTail() {
  phase_ = nullptr;
  if (segments_.unsealed_log.empty()) return Commit();
  buffer_ = DirectBuffer::CreateZeroed(context_.geometry.GetBatchBufferBytes());
  const TailRange tail = GetTailRange(context_.geometry, segments_, segments_.unsealed_log.back());
  ZeroRange(tail.begin, tail.end);
}

// Goes backwards, one batch size at a time, so that an interruption leaves no gap before a batch.
void Recovery::ZeroRange(uint64_t begin, uint64_t end) {
  if (begin >= end) return Commit();
  const uint64_t size = (end - begin - 1) % buffer_.size() + 1;
  context_.scheduler.Overwrite(IoClass::kCommit, context_.file, end - size,
                               buffer_.GetSpan().first(size), io::WriteMode::kDurable,
                               [=, this](const absl::Status& status) {
                                 if (context_.CheckWriteStatus(status))
                                   ZeroRange(begin, end - size);
                               });
}

void Recovery::Commit() {
  segments_.Commit([this] {
    if (damage_.ok()) return Finish(replay_.CreateReport());
    Finish(RecoveryReport{.damage = damage_});
  });
}

void Recovery::HandleDamage(const absl::Status& damage) {
  SLOTKV_PROBE("recovery.damage");
  damage_ = absl::DataLossError(fmt::format(
      "{}: {}", GetPartitionFileName(context_.partition_index), std::string(damage.message())));
  for (SlotState& state : slots_.GetStates()) {
    state = {.slot = state.slot};
    contents_.DropTable({state.slot});
  }
  Enter(&Recovery::SetFileAside);
}

void Recovery::SetFileAside() {
  if (contents_.IsCollecting() ||
      (log_footers_ && (log_footers_->IsReading() || survivor_footers_->IsReading()))) {
    return Wait();
  }
  phase_ = nullptr;
  const std::string name = GetPartitionFileName(context_.partition_index);
  if (const auto status = file_system_.RenameFile(name, name + ".damaged"); !status.ok()) {
    return Finish(status);
  }
  const auto file = file_system_.OpenFile(name, context_.geometry.GetFileBytes());
  if (!file.ok()) return Finish(file.status());
  // An open file would keep its disk space after the operator has deleted it.
  file_system_.CloseFile(std::exchange(context_.file, *file));
  context_.read_alignment = file_system_.GetReadAlignment(*file);
  CreatePartition();
}

void Recovery::CreatePartition() {
  segments_.Load({.header = {.salt = static_cast<uint32_t>(context_.loop.GetRandom())}},
                 /*first_copy=*/0);
  Commit();
}

void Recovery::Finish(absl::StatusOr<RecoveryReport> result) {
  phase_ = nullptr;
  context_.has_failed = !result.ok();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace slotkv::storage
