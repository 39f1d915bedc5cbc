#include "client/stream/entry_fetch.h"

#include <ranges>

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

using protocol::StreamItemType;

constexpr size_t kMinSlotPageBytes = 8 * kKiB;
constexpr size_t kMaxSlotPageBytes = 64 * kKiB;
constexpr size_t kLogPageBytes = 256 * kKiB;
// A random read costs a node as much as this many bytes of a sequential one.
constexpr uint64_t kRandomReadBytes = 16 * kKiB;
constexpr uint64_t kSegmentDistance = uint64_t{1} << 32;  // In log addresses.

}  // namespace

EntryFetch::EntryFetch(std::span<SlotRead* const> reads, size_t page_bytes)
    : page_bytes_(page_bytes) {
  for (SlotRead* const read : reads) {
    if (!reads_.emplace(read->GetSlot(), read).second) read->Defer();
  }
}

uint64_t EntryFetch::CountMissingEntries() const {
  uint64_t count = 0;
  for (const SlotRead* const read : reads_ | std::views::values)
    count += read->CountMissingEntries();
  return count;
}

size_t EntryFetch::HandleResult(const StreamRequest& request) {
  const std::optional<StreamPage> page = DecodeStreamPage(request.result);
  if (request.status != Status::kOk || !page) {
    RecordFailure(request.status != Status::kOk ? request.status : Status::kProtocolError);
  } else if (page->header.required_page_bytes != 0) {
    page_bytes_ =
        std::min<size_t>(page->header.required_page_bytes * 5 / 4, protocol::kMaxStreamPageBytes);
  } else {
    HandlePage(*page);
  }
  return std::exchange(added_bytes_, 0);
}

void EntryFetch::RecordFailure(Status status) {
  for (SlotRead* const read : reads_ | std::views::values) read->RecordFailure(status);
  reads_.clear();
}

void EntryFetch::AddEntries(const StreamPage& page) {
  for (const StreamEntry& entry : page.entries) {
    const auto element = reads_.find(entry.header.slot);
    if (element == reads_.end()) continue;
    SlotRead& read = *element->second;
    const size_t byte_count = read.GetByteCount();
    const bool has_gap = !read.AddEntry(entry);
    added_bytes_ += read.GetByteCount() - byte_count;
    if (has_gap && read.source.log_address == 0) read.GetLogSearch() = {read.source.node};
    if (has_gap || !read.NeedsEntries()) reads_.erase(element);
  }
}

SlotFetch::SlotFetch(SlotRead* read)
    : EntryFetch({&read, 1}, std::clamp<size_t>(read->CountMissingEntries() * kKiB,
                                                kMinSlotPageBytes, kMaxSlotPageBytes)) {}

StreamRequest SlotFetch::MakeRequest(const StreamCaller& caller) const {
  const SlotRead& read = GetFirstRead();
  return caller.MakeRequest(read.source.node, {.type = StreamItemType::kSlotEntries,
                                               .slot = read.GetSlot(),
                                               .argument = read.GetNextSequence(),
                                               .max_page_bytes = page_bytes_});
}

void SlotFetch::HandlePage(const StreamPage& page) {
  if (page.entries.empty()) reads_.clear();
  AddEntries(page);
  page_bytes_ = std::max(page_bytes_, kMaxSlotPageBytes);
}

LogFetch::LogFetch(std::span<SlotRead* const> reads)
    : EntryFetch(reads, kLogPageBytes), is_retained_(GetFirstRead().source.log_address != 0) {
  if (is_retained_) {
    SkipToRetainedEntry();
    return;
  }
  address_ = std::ranges::min(
      reads | std::views::transform([](SlotRead* read) { return read->GetLogSearch().address; }));
  if (!GetFirstRead().GetLogSearch().has_found_start) search_distance_ = kSegmentDistance;
}

StreamRequest LogFetch::MakeRequest(const StreamCaller& caller) const {
  std::string bitmap(protocol::kSlotBitmapBytes, '\0');
  for (const SlotId slot : reads_ | std::views::keys) protocol::AddSlotToBitmap(bitmap, slot);
  return caller.MakeRequest(GetFirstRead().source.node,
                            {.type = StreamItemType::kLogEntries,
                             .slot = GetFirstRead().GetSlot(),
                             .argument = address_ + search_distance_,
                             .max_page_bytes = page_bytes_},
                            bitmap);
}

void LogFetch::HandlePage(const StreamPage& page) {
  const bool is_at_log_end = search_distance_ == 0 && page.header.next_log_address == 0;
  if (search_distance_ != 0) {
    ContinueSearch(page);
  } else {
    AddEntries(page);
    address_ = page.header.next_log_address;
  }
  if (is_retained_) {
    SLOTKV_PROBE("client.retained_log_fetched");
    if (IsSparse(page.header.remaining_log_bytes)) reads_.clear();
    SkipToRetainedEntry();
  } else {
    SLOTKV_PROBE("client.old_log_fetched");
    for (SlotRead* const read : reads_ | std::views::values) {
      read->GetLogSearch() = {read->source.node, search_distance_ == 0 && !is_at_log_end, address_};
    }
  }
  if (is_at_log_end) reads_.clear();
}

void LogFetch::ContinueSearch(const StreamPage& page) {
  const auto precedes_cursor = [&](const StreamEntry& entry) {
    const auto element = reads_.find(entry.header.slot);
    return element != reads_.end() &&
           entry.header.position.sequence < element->second->GetNextSequence();
  };
  if (!page.entries.empty() && std::ranges::all_of(page.entries, precedes_cursor)) {
    address_ += search_distance_;
  } else {
    is_search_narrowing_ = true;
  }
  search_distance_ = is_search_narrowing_ ? search_distance_ / 2 : search_distance_ * 2;
  if (search_distance_ < kSegmentDistance) search_distance_ = 0;
}

bool LogFetch::IsSparse(uint64_t remaining_log_bytes) const {
  uint64_t entry_count = 0;  // Also those after ChangeItem::end_sequence.
  for (const SlotRead* const read : reads_ | std::views::values) {
    entry_count += read->GetLeaderPosition().committed.sequence + 1 - read->GetNextSequence();
  }
  return entry_count * kRandomReadBytes < remaining_log_bytes;
}

void LogFetch::SkipToRetainedEntry() {
  uint64_t min_address = UINT64_MAX;
  for (const SlotRead* const read : reads_ | std::views::values) {
    if (read->source.log_address <= address_) return;
    min_address = std::min(min_address, read->source.log_address);
  }
  address_ = min_address;
}

}  // namespace slotkv::client
