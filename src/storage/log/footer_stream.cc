#include "storage/log/footer_stream.h"

#include <fmt/core.h>

#include <algorithm>

namespace slotkv::storage {
namespace {

constexpr size_t kMaxChunkCount = 4;

}  // namespace

FooterStream::FooterStream(PartitionContext& context, const SegmentTable& segments,
                           SegmentKind kind, Callback<void()> on_read)
    : context_(context), segments_(segments), on_read_(std::move(on_read)) {
  for (SegmentIndex index = 0; index < segments.GetCount(); ++index) {
    const ManifestEntry& entry = segments[index].entry;
    if (entry.kind == kind && entry.page_count > 0) unread_segments_.push_back(index);
  }
  std::ranges::sort(unread_segments_, {},
                    [&](SegmentIndex index) { return segments.GetOrdinal(index); });
  ReadAhead();
}

FooterStream::Page* FooterStream::PeekPage() {
  if (has_page_) return &page_;
  if (!status_.ok() || chunks_.empty() || !chunks_.front().is_read) return nullptr;
  const Geometry& geometry = context_.geometry;
  Chunk& chunk = chunks_.front();
  const uint64_t offset = geometry.GetPageOffset(chunk.segment, chunk.next_page++);
  const std::string_view bytes = chunk.buffer.GetView().substr(
      (chunk.end_page - chunk.next_page) * geometry.page_bytes, geometry.page_bytes);
  page_.entries.clear();
  const auto stamp = ParseFooterPage(
      bytes, geometry, {segments_.GetFooterGeneration(chunk.segment), offset}, page_.entries);
  if (!stamp) {
    status_ = absl::DataLossError(fmt::format("the footer page at offset {} is corrupt", offset));
    return nullptr;
  }
  page_.segment = chunk.segment;
  page_.stamp = *stamp;
  has_page_ = true;
  if (chunk.next_page == chunk.end_page) {
    chunks_.pop_front();
    ReadAhead();
  }
  return &page_;
}

void FooterStream::ReadAhead() {
  const Geometry& geometry = context_.geometry;
  const auto max_page_count =
      std::max<uint32_t>(1, context_.budget.transfer_bytes / geometry.page_bytes);
  while (chunks_.size() < kMaxChunkCount && !unread_segments_.empty()) {
    const SegmentIndex index = unread_segments_.front();
    const uint32_t page_count = segments_[index].entry.page_count;
    const uint32_t end_page = std::min(page_count, next_unread_page_ + max_page_count);
    chunks_.push_back(
        {index, next_unread_page_, end_page,
         context_.buffers.Acquire((end_page - next_unread_page_) * geometry.page_bytes)});
    next_unread_page_ = end_page % page_count;
    if (next_unread_page_ == 0) unread_segments_.pop_front();
    ++read_count_;
    context_.Read(IoClass::kCommit, geometry.GetPageOffset(index, end_page - 1),
                  chunks_.back().buffer.GetSpan(),
                  [this, chunk = &chunks_.back()](const absl::Status& status) {
                    status_.Update(status);
                    chunk->is_read = true;
                    --read_count_;
                    on_read_();
                  });
  }
}

}  // namespace slotkv::storage
