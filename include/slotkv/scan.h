// Scans: the keys of one slot, page by page, or of the whole cluster. See docs/bulk-data.md.
//
// A scan returns every key that exists from its start to its end, and no key that is absent or
// expired throughout. Each value was current at some time during the call that returned it. A key
// is returned again only after a page with `has_restarted`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/client.h"

namespace slotkv {

struct ScanOptions {
  std::string key_prefix;
  // Longer keys are omitted. With 16 or less, the node need not read them from flash to tell.
  size_t max_key_size = 1024;
  bool includes_values = true;
  // `key_prefix` is from TableInfo::GetKeyPrefix(), and a page of a dropped table gets
  // kTableDropped.
  bool is_table_scan = false;
  // If false, the scan returns only keys whose values their leader has in its cache.
  bool includes_uncached_keys = true;
  // If not zero, the TableInfo::ComputeChecksum() of the table of `is_table_scan`. Another table
  // with its ID then gets kTableDropped too.
  uint64_t table_checksum = 0;
};

// A position in one slot. It never expires, and any client of the cluster can continue from it.
struct ScanCursor {
  static constexpr size_t kSlotCount = 16384;

  uint16_t slot = 0;
  // Opaque. Both are zero at the start of the slot.
  uint64_t order_id = 0;
  uint64_t position = 0;
};

struct ScanEntry {
  std::string_view key;
  std::string_view value;
  ExpiryTime expiry_time{};
};

// The request for one page of a slot, and its result. A page has up to 64 KiB, or one larger value.
// It may be empty without being the last.
struct ScanItem {
  ScanCursor cursor;  // kOk advances it.

  Status status = Status::kOk;
  bool is_last_page = false;
  // The slot has moved to a node with another key order, so this page is its first again. The pages
  // from here on are complete by themselves.
  bool has_restarted = false;
  std::vector<ScanEntry> entries;  // They refer to `buffer`, so move an item instead of copying it.
  std::vector<char> buffer;
};

// Where a Scanner continues.
struct ScanState {
  size_t started_slot_count = 0;
  std::vector<ScanCursor> cursors;  // Of the slots that are started and not finished.
  size_t late_cursor_count = 0;     // The first of those, whose pages missed the last timeout.
};

// Scans all slots, 128 at a time. The client must outlive it. Threads: one at a time.
//
//   for (Scanner scanner(client, {.key_prefix = "user:"}); !scanner.IsDone();) {
//     if (scanner.ReadPages() != Status::kOk) ...
//     for (const ScanItem& page : scanner.GetPages()) ...
//   }
class Scanner {
 public:
  // `state` is from a scanner of the same cluster with the same options.
  Scanner(Client& client, ScanOptions options, ScanState state = {});

  bool IsDone() const { return GetFinishedSlotCount() >= ScanCursor::kSlotCount; }
  size_t GetFinishedSlotCount() const { return state_.started_slot_count - state_.cursors.size(); }

  // Reads the next page of each slot in progress. At the timeout it returns the pages that have
  // arrived, if any, and leaves the others to the next call. After a failure there are no pages,
  // the scan has not advanced, and the call can be repeated.
  Status ReadPages(Client::Timeout timeout = {});
  // Valid until the next ReadPages().
  std::span<const ScanItem> GetPages() const { return pages_; }
  // Returns the state that follows those pages.
  const ScanState& GetState() const { return state_; }

 private:
  Client& client_;
  ScanOptions options_;
  ScanState state_;
  std::vector<ScanItem> pages_;
};

}  // namespace slotkv
