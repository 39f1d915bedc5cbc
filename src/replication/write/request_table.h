#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/mutation.h"
#include "replication/write/nonce_index.h"

namespace slotkv::replication {

// Refers to the committed requests of one slot, as the head of a list in a RequestTable.
struct RequestHistory {
  uint64_t newest_index = 0;  // Zero if no request is remembered.
  // The highest timestamp of all these requests, including those that were forgotten.
  uint64_t max_timestamp_ms = 0;
};

// Release 0.2.0 could store a timestamp that no request can exceed. Returns an upper bound of the
// timestamps that it accepted by `unix_time_ms` in place of such a one, and otherwise
// `timestamp_ms`.
uint64_t RepairTimestamp(uint64_t timestamp_ms, uint64_t unix_time_ms);

// Remembers the most recently committed request IDs of one core's slots, in a ring that overwrites
// its oldest entry. Recording is a sequential store. A search walks one slot's list backwards until
// all remaining requests are older than the requested one, so only retries pay for it.
class RequestTable {
 public:
  struct SearchResult {
    std::optional<protocol::EntryType> outcome;  // nullopt if the request was not found.
    bool may_be_forgotten = false;
  };

  // Covers the requests of one history after `older`, through `newest_index`.
  struct SearchIndex {
    NonceIndex nonces;
    uint64_t newest_index = 0;
    RequestHistory older;
  };

  explicit RequestTable(size_t memory_bytes);

  // Returns a history that has forgotten all its requests, whose highest timestamp is given.
  RequestHistory CreateHistory(uint64_t forgotten_timestamp_ms);
  // Returns the highest timestamp of all histories.
  uint64_t GetMaxTimestampMs() const { return max_timestamp_ms_; }

  // Adds `request` to `history`, unless its nonce is zero.
  void Record(RequestHistory& history, protocol::RequestId request, protocol::EntryType type);

  // Returns nullopt if the walk would exceed kMaxLinearSearchLength.
  std::optional<SearchResult> Search(RequestHistory history, protocol::RequestId request) const;
  // Extends `index` as far as the search needs. Requires: `index` is new, or `history` has only
  // grown since the previous call with it.
  SearchResult Search(RequestHistory history, protocol::RequestId request,
                      SearchIndex& index) const;

  // Encodes the newest requests of `history` for another replica: the highest timestamp of the
  // omitted ones, then RequestIds from oldest to newest. One with a zero nonce has the EntryType of
  // the next as its timestamp; without it, the type is kWrite. The requests take about `max_bytes`
  // at most.
  std::string Export(RequestHistory history, size_t max_bytes) const;

  static bool IsValidExport(std::string_view bytes);
  // Requires: IsValidExport(bytes). `unix_time_ms` is for RepairTimestamp().
  RequestHistory Import(std::string_view bytes, uint64_t unix_time_ms);

 private:
  struct Entry {
    RequestHistory GetPrevious() const { return {previous_index, previous_max_timestamp_ms}; }

    uint64_t nonce = 0;
    protocol::EntryType type : 8 {};
    uint64_t previous_index : 56 = 0;
    uint64_t previous_max_timestamp_ms = 0;
  };

  // Returns the newest entry of `history`, or null if it has none or the ring overwrote it.
  const Entry* FindNewestEntry(RequestHistory history) const;

  std::vector<Entry> entries_;
  uint64_t next_index_ = 1;
  uint64_t max_timestamp_ms_ = 0;
};

}  // namespace slotkv::replication
