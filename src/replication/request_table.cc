#include "replication/request_table.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"

namespace slotkv::replication {
namespace {

constexpr size_t kMaxExportedRequests = 4096;

}  // namespace

RequestTable::RequestTable(size_t memory_bytes)
    : entries_(std::max<size_t>(memory_bytes / sizeof(Entry), 1)) {}

void RequestTable::Record(RequestHistory& history, protocol::RequestId request) {
  if (request.nonce == 0) return;
  entries_[next_index_ % entries_.size()] = {request.nonce, history};
  history = {next_index_++, std::max(history.max_timestamp_ms, request.timestamp_ms)};
}

RequestTable::SearchResult RequestTable::Search(RequestHistory history,
                                                protocol::RequestId request) const {
  while (request.timestamp_ms <= history.max_timestamp_ms) {
    const Entry* const entry = FindNewestEntry(history);
    if (entry == nullptr) return SearchResult::kPossiblyForgotten;
    if (entry->nonce == request.nonce) return SearchResult::kFound;
    history = entry->previous;
  }
  return SearchResult::kAbsent;
}

std::string RequestTable::Export(RequestHistory history) const {
  std::vector<protocol::RequestId> requests;
  while (requests.size() < kMaxExportedRequests) {
    const Entry* const entry = FindNewestEntry(history);
    if (entry == nullptr) break;
    requests.push_back({entry->nonce, history.max_timestamp_ms});
    history = entry->previous;
  }
  std::string bytes(AsBytes(history.max_timestamp_ms));
  for (const auto& request : std::views::reverse(requests)) AppendFixed(bytes, request);
  return bytes;
}

bool RequestTable::IsValidExport(std::string_view bytes) {
  return bytes.size() % sizeof(protocol::RequestId) == sizeof(uint64_t);
}

RequestHistory RequestTable::Import(std::string_view bytes) {
  ByteReader reader(bytes);
  RequestHistory history{.max_timestamp_ms = reader.ReadFixed<uint64_t>()};
  while (!reader.IsAtEnd()) Record(history, reader.ReadFixed<protocol::RequestId>());
  return history;
}

const RequestTable::Entry* RequestTable::FindNewestEntry(RequestHistory history) const {
  const uint64_t index = history.newest_index;
  if (index == 0 || index + entries_.size() < next_index_) return nullptr;
  return &entries_[index % entries_.size()];
}

}  // namespace slotkv::replication
