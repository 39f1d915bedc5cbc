#include <fmt/core.h>

#include <utility>

#include "client/core/batch_access.h"
#include "protocol/catalog/row_key.h"
#include "slotkv/changes.h"
#include "slotkv/table.h"

namespace slotkv {
namespace {

void CheckCursor(Client& client, const StreamCursor& cursor, std::string_view parameter) {
  if (cursor.cluster_id != client.GetClusterId()) {
    throw std::invalid_argument(
        fmt::format("{} is a cursor of another cluster than {}", parameter, client.GetClusterId()));
  }
  bool is_complete = cursor.slots.size() == client::BatchAccess::GetSlotCount(client);
  for (size_t slot = 0; slot < cursor.slots.size(); ++slot) {
    is_complete &= cursor.slots[slot].slot == slot;
  }
  if (!is_complete) {
    throw std::invalid_argument(fmt::format("{} does not list every slot in order", parameter));
  }
}

}  // namespace

ChangeOptions ChangeOptions::ForTable(const TableInfo& table) {
  return {.key_prefix = table.GetKeyPrefix(),
          .is_table_stream = true,
          .table_checksum = table.ComputeChecksum()};
}

ChangeStream::ChangeStream(Client& client, ChangeOptions options, StreamCursor since,
                           const std::optional<StreamCursor>& until)
    : client_(client), options_(std::move(options)), cursor_(std::move(since)) {
  CheckCursor(client, cursor_, "since");
  if (until) CheckCursor(client, *until, "until");
  const uint64_t table_id =
      options_.is_table_stream ? protocol::DecodeRowKeyPrefix(options_.key_prefix) : 0;
  has_foreign_cursor_ = cursor_.table_id != 0 && cursor_.table_id != table_id;
  if (has_foreign_cursor_) return;
  cursor_.table_id = table_id;
  items_.reserve(cursor_.slots.size());
  for (const ChangeCursor& cursor : cursor_.slots) {
    items_.push_back({cursor, until ? until->slots[cursor.slot].sequence : UINT64_MAX});
    if (items_.back().end_sequence < cursor.sequence) {
      throw std::invalid_argument(fmt::format("until precedes since in slot {}", cursor.slot));
    }
  }
}

Status ChangeStream::ReadPages(Client::Timeout timeout) {
  if (has_foreign_cursor_) return Status::kCursorExpired;
  std::erase_if(items_, [](const ChangeItem& item) { return item.is_at_end; });
  for (ChangeItem& item : items_) item.changes.clear();
  if (failure_ != Status::kOk) return std::exchange(failure_, Status::kOk);
  ReadChanges(client_, options_, items_, timeout);
  bool has_advanced = false;
  is_done_ = true;
  for (const ChangeItem& item : items_) {
    has_advanced |= std::exchange(cursor_.slots[item.cursor.slot], item.cursor) != item.cursor;
    is_done_ &= item.is_at_end;
    if (item.status != Status::kOk && failure_ != Status::kCursorExpired) failure_ = item.status;
  }
  // A late slot has had only a part of the timeout, and gets all of it once it is read alone.
  const auto is_in_progress = [](const ChangeItem& item) {
    return item.status == Status::kOk && !item.is_at_end;
  };
  if (failure_ == Status::kTimeout &&
      (has_advanced || std::ranges::any_of(items_, is_in_progress))) {
    failure_ = Status::kOk;
  }
  return has_advanced ? Status::kOk : std::exchange(failure_, Status::kOk);
}

}  // namespace slotkv
