#include "bulk/row_comparison.h"

#include <algorithm>
#include <numeric>

#include "base/throw_error.h"
#include "bulk/write_interrupt.h"
#include "slotkv/scan.h"

namespace slotkv::bulk {
namespace {

enum class RowState : uint8_t { kAbsent, kDifferent, kEqual };

std::pair<uint64_t, uint64_t> GetId(const Rows& rows, size_t index) {
  return {rows.GetIds(index).front(), rows.GetIds(index).back()};
}

// Returns the state of the row of each of `indexes`. It reads plain keys, whose values include the
// optimizer's state.
std::vector<RowState> ReadRowStates(const Table& table, const Rows& rows,
                                    std::span<const size_t> indexes) {
  const TableInfo& info = table.GetInfo();
  const size_t row_bytes = info.schema.GetRowBytes();
  std::vector<protocol::RowKeyBuffer> keys(indexes.size());
  std::vector<char> stored_bytes(indexes.size() * row_bytes);
  std::vector<GetItem> items;
  items.reserve(indexes.size());
  for (size_t item = 0; item < indexes.size(); ++item) {
    items.push_back(
        {.key = protocol::EncodeRowKey(info.table_id, rows.GetIds(indexes[item]), keys[item]),
         .buffer = std::span(stored_bytes).subspan(item * row_bytes, row_bytes)});
  }
  std::vector<ExpiryTime> expiry_times(items.size());
  if (!items.empty()) table.GetClient().GetBatchWithExpiry(items, expiry_times);
  std::vector<RowState> states;
  states.reserve(items.size());
  for (size_t item = 0; item < items.size(); ++item) {
    const Status status = items[item].status;
    if (status != Status::kOk && status != Status::kNotFound && status != Status::kBufferTooSmall) {
      ThrowError("a read failed: {} Repeat the command to resume.", DescribeStatus(status));
    }
    const std::string_view value(&rows.bytes[indexes[item] * row_bytes], row_bytes);
    const bool is_equal =
        status == Status::kOk && items[item].GetValue() == value &&
        (expiry_times[item] == ExpiryTime{}) == (info.schema.time_to_live.count() == 0);
    const bool is_absent = status == Status::kNotFound;
    states.push_back(is_equal ? RowState::kEqual
                              : (is_absent ? RowState::kAbsent : RowState::kDifferent));
  }
  return states;
}

std::vector<RowState> ReadRowStates(const Table& table, const Rows& rows) {
  std::vector<size_t> indexes(rows.GetRowCount());
  std::iota(indexes.begin(), indexes.end(), 0);
  return ReadRowStates(table, rows, indexes);
}

}  // namespace

void RowComparison::CompareRows(const Rows& rows) {
  can_match_ &= !IsFull();
  if (!can_match_) return;
  const std::vector<RowState> states = ReadRowStates(table_, rows);
  for (size_t index = 0; index < states.size(); ++index) {
    can_match_ &= states[index] != RowState::kAbsent;
    if (states[index] == RowState::kEqual) {
      differing_ids_.erase(GetId(rows, index));
    } else {
      differing_ids_.insert(GetId(rows, index));
    }
  }
}

void RowComparison::AcceptReplacements(const Rows& rows) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < rows.GetRowCount(); ++index) {
    if (differing_ids_.contains(GetId(rows, index))) indexes.push_back(index);
  }
  const std::vector<RowState> states = ReadRowStates(table_, rows, indexes);
  for (size_t item = 0; item < states.size(); ++item) {
    if (states[item] == RowState::kEqual) differing_ids_.erase(GetId(rows, indexes[item]));
  }
}

bool AreRowsStored(const Table& table, RowReader read_rows, uint64_t row_count,
                   uint64_t sent_count) {
  InterruptPoller interrupt_poller(table.GetClient());
  const auto read_next_rows = [&](uint64_t& row, uint64_t end_row) {
    interrupt_poller.PollInterrupt();
    Rows rows = read_rows(row, end_row);
    row += rows.GetRowCount();
    return rows;
  };
  for (uint64_t row = 0; row < row_count;) {
    RowComparison comparison(table);
    while (row < row_count && comparison.CanMatch() && !comparison.IsFull()) {
      comparison.CompareRows(read_next_rows(row, row_count));
    }
    if (!comparison.CanMatch()) return false;
    for (uint64_t later_row = row; !comparison.AreRowsStored();) {
      if (later_row >= sent_count) return false;
      comparison.AcceptReplacements(read_next_rows(later_row, sent_count));
    }
  }
  return true;
}

bool AreRowsAbsent(const Table& table, RowReader read_rows, uint64_t row_count) {
  InterruptPoller interrupt_poller(table.GetClient());
  for (uint64_t row = 0; row < row_count;) {
    interrupt_poller.PollInterrupt();
    const std::vector<RowState> states = ReadRowStates(table, read_rows(row, row_count));
    if (std::ranges::count(states, RowState::kAbsent) < std::ssize(states)) return false;
    row += states.size();
  }
  return true;
}

bool IsTableEmpty(const Table& table) {
  InterruptPoller interrupt_poller(table.GetClient());
  const ScanOptions options{.key_prefix = table.GetInfo().GetKeyPrefix(),
                            .max_key_size = protocol::kMaxRowKeyBytes,
                            .includes_values = false,
                            .is_table_scan = true};
  for (Scanner scanner(table.GetClient(), options); !scanner.IsDone();) {
    interrupt_poller.PollInterrupt();
    if (const Status status = scanner.ReadPages(); status != Status::kOk) {
      ThrowError("a scan failed: {} Repeat the command to resume.", DescribeStatus(status));
    }
    const auto has_row = [](const ScanItem& page) { return !page.entries.empty(); };
    if (std::ranges::any_of(scanner.GetPages(), has_row)) return false;
  }
  return true;
}

}  // namespace slotkv::bulk
