#include "storage/cleaner/survivor_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"

namespace slotkv::storage {

void SurvivorWriter::Resume() {
  std::optional<SegmentIndex> newest;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    if (segments_[index].entry.kind == SegmentKind::kSurvivor &&
        (!newest || segments_.GetOrdinal(index) > segments_.GetOrdinal(*newest))) {
      newest = index;
    }
  }
  if (!newest) return;
  // Only a corrupt footer leaves no free segment. The cleaner then needs this one to make progress.
  if (segments_.GetFreeCount() == 0) return Open(*newest);
  // The unused middle may have valid records and pages of an interrupted pass, which a lost write
  // would expose. It counts as garbage from now on.
  ManifestEntry& entry = segments_[*newest].entry;
  entry.body_bytes =
      context_.geometry.segment_bytes - entry.page_count * context_.geometry.page_bytes;
}

bool SurvivorWriter::HasSpace(SegmentIndex victim, uint64_t kept_bytes) const {
  if (kept_bytes == 0 || segments_.GetFreeCount() > 0) return true;
  if (outputs_.empty() || IsOpen(victim)) return false;
  const Output& output = outputs_.back();
  return output.body_bytes + output.footer->GetBytesAfterAdd() +
             context_.geometry.write_block_bytes + kept_bytes <=
         context_.geometry.segment_bytes;
}

void SurvivorWriter::BeginPass() {
  // Every change after a record is judged live lies in a segment that is still unsealed now.
  stamp_ = segments_.GetOrdinal(segments_.unsealed_log.front());
}

void SurvivorWriter::Open(SegmentIndex index) {
  const ManifestEntry& entry = segments_[index].entry;
  // A body of format version 1 or 2 can end inside a physical sector.
  const uint32_t body_bytes = RoundUp(entry.body_bytes, context_.geometry.write_block_bytes);
  outputs_.push_back(
      {index, body_bytes,
       std::make_unique<FooterWriter>(context_, IoClass::kCleaning, index,
                                      segments_.GetFooterGeneration(index), entry.page_count)});
}

void SurvivorWriter::Add(const SegmentWalker::Item& item) {
  const Geometry& geometry = context_.geometry;
  const uint32_t size = item.entry.record_bytes;
  const bool has_expiry = item.entry.kind == FooterEntry::Kind::kExpiringPut;
  // Bodies and footers end at block boundaries, so the padding of Flush() needs no allowance.
  if (outputs_.empty() || outputs_.back().body_bytes + size +
                                  outputs_.back().footer->GetBytesAfterAdd(has_expiry ? 2 : 1) >
                              geometry.segment_bytes) {
    SLOTKV_CHECK(segments_.GetFreeCount() > 0, "no free segment for the survivors of {}",
                 item.segment);
    Flush();
    Open(segments_.Allocate());
  }
  Output& output = outputs_.back();
  FooterEntry entry = item.entry;
  if (!entry.IsTombstone()) {
    entry.offset_or_origin = output.body_bytes;
    const uint64_t offset = geometry.GetSegmentOffset(output.index) + output.body_bytes;
    char* const destination = ExtendBody(size);
    if (item.mutation) {
      StoreRecord(destination, *item.mutation, segments_.GetGeneration(output.index), offset);
    } else {
      std::memset(destination, 0, size);
    }
    relocations_.Push({item.entry, geometry.GetSegmentOffset(item.segment), offset, item.handle});
    ++buffered_relocation_count_;
  }
  const auto add_to_footer = [&](const FooterEntry& added) {
    output.footer->Add(added, stamp_);
    segments_.CountFooterEntry(output.index, added);
  };
  add_to_footer(entry);
  if (has_expiry && !SLOTKV_PLANTED_BUG("cleaner_drops_expiry")) {
    SLOTKV_PROBE("cleaner.expiry_kept");
    add_to_footer(entry.MakeExpiryEntry(
        item.mutation
            ? item.mutation->expiry_time_ms  // Only the index knows that of a corrupt one.
            : context_.index.FindExpiry(slots_.FindTable(entry).value_or(TableId{entry.slot}),
                                        entry.GetKey())));
  }
  context_.stats.cleaner_written_bytes.Add(segments_.GetCharge(entry.GetLocation(0)));
}

char* SurvivorWriter::ExtendBody(uint32_t size) {
  if (buffered_bytes_ + size > buffer_.size()) {
    const uint32_t block_bytes = context_.geometry.write_block_bytes;
    WriteBlocks(RoundUp(std::max<size_t>(context_.budget.survivor_write_bytes, size) + block_bytes,
                        block_bytes));
  }
  outputs_.back().body_bytes += size;
  PrefetchForAppend(buffer_.GetSpan().subspan(buffered_bytes_), size);
  return buffer_.data() + std::exchange(buffered_bytes_, buffered_bytes_ + size);
}

void SurvivorWriter::WriteBlocks(size_t new_size) {
  const Output& output = outputs_.back();
  const uint64_t offset =
      context_.geometry.GetSegmentOffset(output.index) + output.body_bytes - buffered_bytes_;
  const size_t remaining_bytes = buffered_bytes_ % context_.geometry.write_block_bytes;
  const size_t size = buffered_bytes_ - remaining_bytes;
  DirectBuffer buffer =
      std::exchange(buffer_, new_size > 0 ? context_.buffers.Acquire(new_size) : DirectBuffer());
  StoreBytes(buffer_.data(), buffer.GetView().substr(size, remaining_bytes));
  buffered_bytes_ = remaining_bytes;
  if (size == 0) return;

  // The records that end in the remaining bytes belong to the next write.
  size_t remaining_count = 0;
  for (; remaining_count < buffered_relocation_count_; ++remaining_count) {
    const Relocation& relocation = relocations_[relocations_.GetSize() - 1 - remaining_count];
    if (relocation.new_offset + relocation.record_bytes <= offset + size) break;
  }
  writes_.push_back({std::exchange(buffered_relocation_count_, remaining_count) - remaining_count});
  writing_bytes_ += size;
  const auto blocks = buffer.GetSpan().first(size);
  context_.scheduler.Overwrite(IoClass::kCleaning, context_.file, offset, blocks,
                               io::WriteMode::kVolatile,
                               [this, write = &writes_.back(), size,
                                buffer = std::move(buffer)](const absl::Status& status) {
                                 if (!context_.CheckWriteStatus(status)) return;
                                 write->is_done = true;
                                 writing_bytes_ -= size;
                                 context_.SchedulePoll();
                               });
}

void SurvivorWriter::Flush() {
  if (outputs_.empty()) return;
  const size_t padding_bytes =
      RoundUp(buffered_bytes_, context_.geometry.write_block_bytes) - buffered_bytes_;
  std::fill_n(ExtendBody(padding_bytes), padding_bytes, 0);
  WriteBlocks(0);
  outputs_.back().footer->Flush();
}

bool SurvivorWriter::IsWriting() const {
  return writing_bytes_ > 0 || std::ranges::any_of(outputs_, [](const Output& output) {
           return output.footer->IsWriting();
         });
}

bool SurvivorWriter::RelocateKeys() {
  if (writes_.empty() || !writes_.front().is_done) return false;
  size_t& remaining_count = writes_.front().relocation_count;
  const size_t count = std::min(remaining_count, kPrefetchGroupSize);
  for (size_t i = 0; i < count; ++i) {
    if (relocations_[i].handle.block == nullptr) continue;
    PrefetchLine(relocations_[i].handle.slot_header);
    PrefetchLine<Access::kWrite>(relocations_[i].handle.block);
  }
  absl::InlinedVector<Relocation, kPrefetchGroupSize> searches;
  for (size_t i = 0; i < count; ++i) {
    const Relocation entry = relocations_.Pop();
    if (!contents_.RelocateValue(entry.handle, entry.GetSource(), entry.GetDestination())) {
      searches.push_back(entry);
    }
  }
  slots_.PrefetchKeys(searches, 0);
  for (const Relocation& entry : searches) {
    if (const auto table = slots_.FindTable(entry)) {
      if (table->kind == TableKind::kStaging) SLOTKV_PROBE("cleaner.copy_record_relocated");
      contents_.Relocate(*table, entry.GetKey(), entry.GetSource(), entry.GetDestination());
    }
  }
  remaining_count -= count;
  if (remaining_count == 0) writes_.pop_front();
  return true;
}

void SurvivorWriter::Publish() {
  for (const Output& output : outputs_) {
    ManifestEntry& entry = segments_[output.index].entry;
    if (entry.kind != SegmentKind::kSurvivor) entry.min_ordinal = stamp_;
    entry.kind = SegmentKind::kSurvivor;
    entry.body_bytes = output.body_bytes;
    entry.page_count = output.footer->GetPageCount();
  }
  if (outputs_.size() > 1) outputs_.erase(outputs_.begin(), outputs_.end() - 1);
}

}  // namespace slotkv::storage
