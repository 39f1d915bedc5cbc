#include "storage/log/segment_table.h"

#include <algorithm>

namespace slotkv::storage {

SegmentTable::SegmentTable(PartitionContext& context)
    : context_(context),
      entry_charge_(context.geometry.page_bytes / GetEntriesPerPage(context.geometry) + 1),
      generations_(context.geometry.segment_count),
      live_bytes_(context.geometry.segment_count),
      liveness_map_(context.geometry.GetFileBytes(), context.budget.liveness_bytes,
                    context.write_memory.GetResource()),
      manifest_buffer_(GetManifestTransferBytes(context.geometry)) {
  segments_.reserve(context.geometry.segment_count);
}

void SegmentTable::Load(const Manifest& manifest, uint32_t first_copy) {
  header = manifest.header;
  first_copy_ = first_copy;
  nonce_ = static_cast<uint32_t>(context_.loop.GetRandom());
  segments_.clear();
  std::ranges::fill(live_bytes_, 0);
  free_.clear();
  sealed_log.clear();
  unsealed_log.clear();
  spare_log.clear();
  context_.stats.tombstone_count.Set(0);
  for (const ManifestEntry& entry : manifest.entries) {
    const SegmentIndex index = segments_.size();
    segments_.push_back({.entry = entry.kind == SegmentKind::kFree ? ManifestEntry{} : entry});
    StoreGeneration(index);
    if (entry.kind == SegmentKind::kFree) {
      free_.push_back(index);
    } else if (entry.kind == SegmentKind::kUnsealedLog) {
      unsealed_log.push_back(index);
      segments_[index].entry.footer_nonce += 1 + (nonce_ >> 24);
    } else if (entry.kind == SegmentKind::kSealedLog && entry.ordinal >= header.replay_ordinal) {
      sealed_log.push_back(index);
    }
  }
  const auto get_ordinal = [this](SegmentIndex index) { return GetOrdinal(index); };
  std::ranges::sort(sealed_log, {}, get_ordinal);
  std::ranges::sort(unsealed_log, {}, get_ordinal);
  UpdateUsedBytes();
}

std::vector<SegmentIndex> SegmentTable::ListReplayWindow() const {
  std::vector<SegmentIndex> indexes(sealed_log.begin(), sealed_log.end());
  indexes.insert(indexes.end(), unsealed_log.begin(), unsealed_log.end());
  return indexes;
}

void SegmentTable::Commit(Callback<void()> on_done) {
  waiting_callbacks_.push_back(std::move(on_done));
  if (committing_callbacks_.empty()) StartCommit();
}

void SegmentTable::StartCommit() {
  if (context_.has_failed) return;
  committing_callbacks_.swap(waiting_callbacks_);
  ++header.version;
  header.segment_count = segments_.size();
  Manifest manifest{.header = header};
  manifest.entries.reserve(segments_.size());
  for (const Segment& segment : segments_) manifest.entries.push_back(segment.entry);
  StoreManifest(manifest_buffer_.GetSpan(), manifest, context_.geometry,
                context_.geometry.GetPartitionId(context_.partition_index));
  WriteCopy(0);
}

void SegmentTable::WriteCopy(uint32_t written_count) {
  if (written_count == 2) {
    auto callbacks = std::exchange(committing_callbacks_, {});
    if (!waiting_callbacks_.empty()) StartCommit();
    for (auto& callback : callbacks) callback();
    return;
  }
  // A file without segments is the same as one without a manifest, so it does not wait for space.
  const auto write = header.segment_count == 0 ? &IoScheduler::Write : &IoScheduler::Overwrite;
  (context_.scheduler.*write)(
      IoClass::kCommit, context_.file,
      (first_copy_ ^ written_count) * context_.geometry.manifest_region_bytes,
      manifest_buffer_.GetSpan(), io::WriteMode::kDurable,
      [this, written_count](const absl::Status& status) {
        if (header.segment_count == 0 && absl::IsResourceExhausted(status)) {
          return WriteCopy(2);
        }
        if (context_.CheckWriteStatus(status)) WriteCopy(written_count + 1);
      });
}

void SegmentTable::CountFooterEntry(SegmentIndex index, const FooterEntry& entry) {
  Segment& segment = segments_[index];
  segment.written_bytes += GetCharge(entry.IsExpiryTime() ? 0 : entry.record_bytes);
  if (!entry.IsTombstone()) return;
  ++segment.tombstone_count;
  segment.max_tombstone_origin = std::max(segment.max_tombstone_origin, entry.offset_or_origin);
  context_.stats.tombstone_count.Add();
}

void SegmentTable::AddLogFooterEntry(SegmentIndex index, const FooterEntry& entry) {
  Segment& segment = segments_[index];
  if (!segment.footer) {
    // Not paced: the space of the whole log is reclaimed only after its footers are durable.
    segment.footer = std::make_unique<FooterWriter>(context_, IoClass::kCommit, index,
                                                    GetFooterGeneration(index), 0);
  }
  segment.footer->Add(entry, segment.entry.ordinal);
  CountFooterEntry(index, entry);
}

void SegmentTable::AddSegment() {
  free_.push_back(segments_.size());
  segments_.emplace_back();
}

SegmentIndex SegmentTable::Allocate() {
  const SegmentIndex index = free_.front();
  free_.pop_front();
  segments_[index].entry.ordinal = ++header.last_ordinal;
  RenewNonce(index);
  UpdateUsedBytes();
  return index;
}

void SegmentTable::RenewNonce(SegmentIndex index) {
  segments_[index].entry.nonce = nonce_;
  StoreGeneration(index);
}

void SegmentTable::Release(SegmentIndex index) {
  context_.stats.tombstone_count.Subtract(segments_[index].tombstone_count);
  segments_[index] = {};
  std::erase(damaged_segments, index);
  StoreGeneration(index);
  free_.push_back(index);
  UpdateUsedBytes();
}

void SegmentTable::StoreGeneration(SegmentIndex index) {
  const ManifestEntry& entry = segments_[index].entry;
  generations_[index].store(uint64_t{header.salt ^ entry.nonce} << 32 | entry.ordinal,
                            std::memory_order_release);
}

void SegmentTable::UpdateUsedBytes() {
  context_.stats.used_bytes.Set((segments_.size() - free_.size()) *
                                context_.geometry.segment_bytes);
}

}  // namespace slotkv::storage
