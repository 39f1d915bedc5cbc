#include "replication/write/request_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"

namespace slotkv::replication {

uint64_t RepairTimestamp(uint64_t timestamp_ms, uint64_t unix_time_ms) {
  constexpr uint64_t kSecondReleaseLeadMs = 3'600'000;
  return timestamp_ms > INT64_MAX ? unix_time_ms + kSecondReleaseLeadMs : timestamp_ms;
}

RequestTable::RequestTable(size_t memory_bytes)
    : entries_(std::max<size_t>(memory_bytes / sizeof(Entry), 1)) {}

RequestHistory RequestTable::CreateHistory(uint64_t forgotten_timestamp_ms) {
  max_timestamp_ms_ = std::max(max_timestamp_ms_, forgotten_timestamp_ms);
  return {.max_timestamp_ms = forgotten_timestamp_ms};
}

void RequestTable::Record(RequestHistory& history, protocol::RequestId request,
                          protocol::EntryType type) {
  if (request.nonce == 0) return;
  const size_t position = next_index_ % entries_.size();
  PrefetchNextElements(std::span(entries_), position);
  entries_[position] = {request.nonce, type, history.newest_index, history.max_timestamp_ms};
  history = {next_index_++, std::max(history.max_timestamp_ms, request.timestamp_ms)};
  max_timestamp_ms_ = std::max(max_timestamp_ms_, request.timestamp_ms);
}

std::optional<RequestTable::SearchResult> RequestTable::Search(RequestHistory history,
                                                               protocol::RequestId request) const {
  for (size_t length = 0; request.timestamp_ms <= history.max_timestamp_ms; ++length) {
    if (length == kMaxLinearSearchLength) return std::nullopt;
    const Entry* const entry = FindNewestEntry(history);
    if (entry == nullptr) return SearchResult{.may_be_forgotten = true};
    if (entry->nonce == request.nonce) return SearchResult{entry->type};
    history = entry->GetPrevious();
  }
  return SearchResult{};
}

RequestTable::SearchResult RequestTable::Search(RequestHistory history, protocol::RequestId request,
                                                SearchIndex& index) const {
  const auto add_newest_entry = [&](RequestHistory& rest) {
    const Entry* const entry = FindNewestEntry(rest);
    if (entry == nullptr) return false;
    index.nonces.Add(entry->nonce, {rest.newest_index, entry->type});
    rest = entry->GetPrevious();
    return true;
  };
  const uint64_t indexed_end = std::exchange(index.newest_index, history.newest_index);
  while (indexed_end != 0 && history.newest_index > indexed_end && add_newest_entry(history)) {
  }
  // The index is new, or the ring has overwritten requests that it lacks.
  if (indexed_end == 0 || history.newest_index > indexed_end) index.older = history;
  while (request.timestamp_ms <= index.older.max_timestamp_ms && add_newest_entry(index.older)) {
  }
  if (const auto outcome = index.nonces.Find(request.nonce)) return {outcome->type};
  return {.may_be_forgotten = request.timestamp_ms <= index.older.max_timestamp_ms};
}

std::string RequestTable::Export(RequestHistory history, size_t max_bytes) const {
  std::vector<protocol::RequestId> requests;
  while (requests.size() < max_bytes / sizeof(protocol::RequestId)) {
    const Entry* const entry = FindNewestEntry(history);
    if (entry == nullptr) break;
    requests.push_back({entry->nonce, history.max_timestamp_ms});
    if (entry->type != protocol::EntryType::kWrite &&
        !SLOTKV_PLANTED_BUG("copy_omits_entry_types")) {
      requests.push_back({.timestamp_ms = static_cast<uint64_t>(entry->type)});
    }
    history = entry->GetPrevious();
  }
  std::string bytes(AsBytes(history.max_timestamp_ms));
  for (const auto& request : std::views::reverse(requests)) AppendFixed(bytes, request);
  return bytes;
}

bool RequestTable::IsValidExport(std::string_view bytes) {
  return bytes.size() % sizeof(protocol::RequestId) == sizeof(uint64_t);
}

RequestHistory RequestTable::Import(std::string_view bytes, uint64_t unix_time_ms) {
  ByteReader reader(bytes);
  RequestHistory history =
      CreateHistory(RepairTimestamp(reader.ReadFixed<uint64_t>(), unix_time_ms));
  for (uint64_t type = 0; !reader.IsAtEnd();) {
    const auto request = reader.ReadFixed<protocol::RequestId>();
    Record(history, {request.nonce, RepairTimestamp(request.timestamp_ms, unix_time_ms)},
           static_cast<protocol::EntryType>(type % protocol::kEntryTypeCount));
    type = request.nonce == 0 ? request.timestamp_ms : 0;
  }
  return history;
}

const RequestTable::Entry* RequestTable::FindNewestEntry(RequestHistory history) const {
  const uint64_t index = history.newest_index;
  if (index == 0 || index + entries_.size() < next_index_) return nullptr;
  return &entries_[index % entries_.size()];
}

}  // namespace slotkv::replication
