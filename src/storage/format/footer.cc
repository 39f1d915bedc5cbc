#include "storage/format/footer.h"

#include "base/prefetch.h"

namespace slotkv::storage {
namespace {

uint64_t ComputePageChecksum(std::string_view page, Salt salt) {
  return ComputeRecordChecksum(page.substr(sizeof(uint64_t)), salt.generation, salt.offset);
}

bool IsValid(const FooterEntry& entry, const Geometry& geometry) {
  if (entry.slot >= kSlotCount || entry.key_size_code > IndexKey::kDigestSizeCode) return false;
  if (entry.IsTombstone()) return true;
  if (entry.IsExpiryTime()) return entry.GetExpiryTime() <= 2 * protocol::kMaxExpiryMs;
  return entry.kind <= FooterEntry::Kind::kExpiringPut && entry.record_bytes > 0 &&
         entry.record_bytes <= (entry.kind == FooterEntry::Kind::kPlain
                                    ? geometry.max_record_bytes
                                    : geometry.GetRecordLimit()) &&
         (entry.offset_or_origin | entry.record_bytes) % kRecordAlignment == 0 &&
         uint64_t{entry.offset_or_origin} + entry.record_bytes <= geometry.segment_bytes;
}

}  // namespace

std::optional<SegmentOrdinal> ParseFooterPage(std::string_view page, const Geometry& geometry,
                                              Salt salt, std::vector<FooterEntry>& entries) {
  ByteReader reader(page);
  const auto header = reader.ReadFixed<FooterPageHeader>();
  if (page.size() != geometry.page_bytes || header.checksum != ComputePageChecksum(page, salt) ||
      header.entry_count > GetEntriesPerPage(geometry)) {
    return std::nullopt;
  }
  for (uint32_t i = 0; i < header.entry_count; ++i) {
    if (!IsValid(entries.emplace_back(reader.ReadFixed<FooterEntry>()), geometry)) {
      return std::nullopt;
    }
  }
  return header.stamp;
}

void StoreFooterPageHeader(std::span<char> page, FooterPageHeader header, Salt salt) {
  std::ranges::fill(page.subspan(sizeof(header) + header.entry_count * sizeof(FooterEntry)), 0);
  StoreFixed(page.data(), header);
  StoreFixed(page.data(), ComputePageChecksum({page.data(), page.size()}, salt));
}

FooterWriter::FooterWriter(PartitionContext& context, IoClass io_class, SegmentIndex segment,
                           SegmentGeneration generation, uint32_t page_count)
    : context_(context),
      io_class_(io_class),
      segment_(segment),
      generation_(generation),
      entries_per_page_(GetEntriesPerPage(context.geometry)),
      page_count_(page_count) {}

void FooterWriter::Add(const FooterEntry& entry, SegmentOrdinal stamp) {
  const Geometry& geometry = context_.geometry;
  if (buffer_.size() == 0) {
    const size_t size = context_.budget.footer_write_bytes;
    buffer_ =
        size < context_.budget.transfer_bytes ? DirectBuffer(size) : context_.buffers.Acquire(size);
  }
  header_.stamp = stamp;
  const char* const end = StoreFixed(
      GetCurrentPage().data() + sizeof(header_) + header_.entry_count * sizeof(entry), entry);
  PrefetchLine<Access::kWrite>(end + 2 * kCacheLineBytes);
  if (++header_.entry_count < entries_per_page_) return;
  EndPage();
  if (buffered_page_count_ * geometry.page_bytes == buffer_.size()) WritePages();
}

void FooterWriter::Flush() {
  if (header_.entry_count > 0) EndPage();
  if (buffered_page_count_ > 0) WritePages();
}

std::span<char> FooterWriter::GetCurrentPage() const {
  const uint32_t page_bytes = context_.geometry.page_bytes;
  return buffer_.GetSpan().last((buffered_page_count_ + 1) * page_bytes).first(page_bytes);
}

void FooterWriter::EndPage() {
  StoreFooterPageHeader(GetCurrentPage(), header_,
                        {generation_, context_.geometry.GetPageOffset(segment_, page_count_)});
  header_.entry_count = 0;
  ++page_count_;
  ++buffered_page_count_;
}

void FooterWriter::WritePages() {
  const Geometry& geometry = context_.geometry;
  const auto pages = buffer_.GetSpan().last(buffered_page_count_ * geometry.page_bytes);
  buffered_page_count_ = 0;
  ++write_count_;
  context_.scheduler.Overwrite(
      io_class_, context_.file, geometry.GetPageOffset(segment_, page_count_ - 1), pages,
      io_class_ == IoClass::kCommit ? io::WriteMode::kDurable : io::WriteMode::kVolatile,
      [this, buffer = std::move(buffer_)](const absl::Status& status) {
        if (!context_.CheckWriteStatus(status)) return;
        --write_count_;
        context_.SchedulePoll();
      });
}

}  // namespace slotkv::storage
