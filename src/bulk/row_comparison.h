// Compares the rows of an import's input with those of a table. Every function that reads the table
// throws if the cluster fails.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "bulk/import.h"

namespace slotkv::bulk {

// Determines whether a table has the last row of each ID of an input, as an import writes it:
// without optimizer state, and with an expiry time exactly if the table has a time to live. Add the
// rows in input order.
class RowComparison {
 public:
  explicit RowComparison(Table table) : table_(std::move(table)) {}

  void CompareRows(const Rows& rows);
  // Accepts each of `rows` in place of an earlier row of its ID, and ignores those that differ.
  void AcceptReplacements(const Rows& rows);

  // Returns whether CompareRows() may make CanMatch() false only to bound the memory.
  bool IsFull() const { return differing_ids_.size() >= kMaxDifferingIdCount; }
  // Returns false once AreRowsStored() is false regardless of later rows.
  bool CanMatch() const { return can_match_; }
  bool AreRowsStored() const { return can_match_ && differing_ids_.empty(); }

 private:
  static constexpr size_t kMaxDifferingIdCount = 200'000;

  Table table_;
  // The IDs whose latest row differs. A later row of the input may still match.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> differing_ids_;
  bool can_match_ = true;
};

// Returns at least one of the rows from `first_row` up to `end_row`, beginning with the first.
using RowReader = absl::FunctionRef<Rows(uint64_t first_row, uint64_t end_row)>;

// Returns the result of a RowComparison of the first `row_count` rows, however many IDs they
// repeat. The rows from there up to `sent_count` may or may not have been written.
bool AreRowsStored(const Table& table, RowReader read_rows, uint64_t row_count,
                   uint64_t sent_count);
// Returns whether `table` has no ID of the first `row_count` rows.
bool AreRowsAbsent(const Table& table, RowReader read_rows, uint64_t row_count);
bool IsTableEmpty(const Table& table);

}  // namespace slotkv::bulk
