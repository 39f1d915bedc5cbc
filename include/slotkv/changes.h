// Change streams and cuts. See docs/bulk-data.md.
//
// The *stream* of a slot is its committed puts and deletes, in order and without gaps. Nodes keep
// no state for a consumer, so one that falls too far behind gets kCursorExpired. It then needs a
// new *base*: ReadEndCursors(), followed by a scan. That scan, with the changes from those cursors
// applied after it, equals the contents at any later cut.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/client.h"

namespace slotkv {

struct TableInfo;  // See table.h.

// A position in the stream of one slot. Any client of the cluster can continue from it.
struct ChangeCursor {
  uint16_t slot = 0;
  uint64_t epoch = 0;     // Opaque.
  uint64_t sequence = 0;  // The changes with a higher one follow the cursor.

  bool operator==(const ChangeCursor&) const = default;
};

struct Change {
  uint64_t sequence = 0;  // Shared by the changes of one atomic write, such as an MSET.
  std::string_view key;
  std::optional<std::string_view> value;  // nullopt for a delete. A row has its optimizer state.
  ExpiryTime expiry_time{};
};

struct ChangeOptions {
  static ChangeOptions ForTable(const TableInfo& table);

  std::string key_prefix;
  // `key_prefix` is from TableInfo::GetKeyPrefix(), and a dropped table gets kTableDropped.
  bool is_table_stream = false;
  // Instead, `key_prefix` concatenates 1 to 170 such prefixes, and a key may have any of them. A
  // dropped table is not reported.
  bool is_table_list = false;
  uint64_t table_checksum = 0;  // As in ScanOptions, for `is_table_stream`.
};

// The request for the next changes of one slot, and its result.
struct ChangeItem {
  // Opaque. A long search of the replicas' logs continues from it in the next call.
  struct LogSearch {
    uint16_t node = UINT16_MAX;
    bool has_found_start = false;
    uint64_t address = 0;
  };

  ChangeCursor cursor;                 // kOk advances it.
  uint64_t end_sequence = UINT64_MAX;  // `cursor` does not advance beyond it.
  LogSearch log_search;

  Status status = Status::kOk;
  // `cursor` has reached `end_sequence`, or follows every write that was visible before the call.
  // Otherwise more changes may follow, even if `changes` is empty.
  bool is_at_end = false;
  std::vector<Change> changes;  // They refer to `buffer`, so move an item instead of copying it.
  std::vector<char> buffer;
};

// Reads the next changes of the items: whole writes, and about 16 MiB in total. Many slots in one
// call cost the nodes far less than a few. An item gets kCursorExpired once no voter of its slot
// has its next change, or after a forced recovery.
void ReadChanges(Client& client, const ChangeOptions& options, std::span<ChangeItem> items,
                 Client::Timeout timeout = {});

// Moves each of `cursors` to the present end of its slot's stream. Returns the first failure, and
// leaves only the cursors that have failed unchanged.
Status ReadEndCursors(Client& client, std::span<ChangeCursor> cursors,
                      Client::Timeout timeout = {});

// A position in the stream of every slot.
struct StreamCursor {
  std::string cluster_id;
  std::vector<ChangeCursor> slots;  // Indexed by slot.
  uint64_t table_id = 0;  // The version whose stream has returned it. Zero: any stream accepts it.

  // The encoding has a checksum, and later releases decode it.
  std::string Encode() const;
  static std::optional<StreamCursor> Decode(std::string_view bytes);

  bool operator==(const StreamCursor&) const = default;
};

struct CutResult {
  Status status = Status::kOk;
  std::string message;  // Unless kOk: the cause, which names the slot or the node.
  StreamCursor cut;
  size_t attempt_count = 0;
};

// Returns one point in time of the whole cluster, within the call: no write after the cut was
// visible before a write up to the cut began. It repeats failed attempts until the timeout. Each
// delays writes by at most 20 ms, and no lookup. The read-only password suffices.
CutResult TakeCut(Client& client, Client::Timeout timeout = {});

// Reads the changes of all slots from a stored cursor on. Those of one key arrive in order. The
// client must outlive it. Threads: one at a time.
//
//   ChangeStream stream(client, ChangeOptions::ForTable(table.GetInfo()), cursor);
//   while (!stream.IsDone()) {
//     if (stream.ReadPages() != Status::kOk) ...
//     for (const ChangeItem& page : stream.GetPages()) ...
//     cursor = stream.GetCursor();
//   }
class ChangeStream {
 public:
  // Without `until`, it includes at least the writes that are visible now. Throws
  // std::invalid_argument if a cursor is not of the client's cluster, or `until` precedes `since`.
  // If `since` is from the stream of another table or version, ReadPages() returns kCursorExpired.
  ChangeStream(Client& client, ChangeOptions options, StreamCursor since,
               const std::optional<StreamCursor>& until = std::nullopt);

  bool IsDone() const { return is_done_; }
  // After a failure there are no changes, the cursor has not advanced, and the call can be
  // repeated.
  Status ReadPages(Client::Timeout timeout = {});
  // Valid until the next ReadPages().
  std::span<const ChangeItem> GetPages() const { return items_; }
  // Returns the cursor that follows those pages.
  const StreamCursor& GetCursor() const { return cursor_; }

 private:
  Client& client_;
  ChangeOptions options_;
  StreamCursor cursor_;
  std::vector<ChangeItem> items_;
  Status failure_ = Status::kOk;  // It came with changes, so the next call returns it.
  bool is_done_ = false;
  bool has_foreign_cursor_ = false;
};

}  // namespace slotkv
