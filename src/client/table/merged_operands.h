#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/catalog/catalog_records.h"
#include "slotkv/table.h"

namespace slotkv::client {

// Sums the deltas or gradients that one call has for the same row, so that the row gets one update.
// The first occurrence of a row carries the sum, and the others are *repetitions*. A row index
// counts the rows of all requests.
class MergedOperands {
 public:
  void Reserve(size_t row_count);
  // Adds the next row. `operand` and `status` must outlive this object. Throws TableError if the
  // operand is not finite.
  void AddRow(const TableInfo& table, std::span<const uint64_t> id, std::string_view operand,
              Status& status);
  // Call it after the last AddRow().
  void FinishSums();

  // Returns whether the row gets no update of its own: it is a repetition, or its sum overflows.
  bool IsOmitted(size_t row_index) const {
    return rows_[row_index].first_index != row_index || overflows_.contains(row_index);
  }
  // Requires: not IsOmitted().
  std::string_view GetOperand(size_t row_index) const;
  // Sets the status of each omitted row.
  void CopyStatuses() const;

 private:
  static constexpr size_t kNoSum = SIZE_MAX;

  struct Row {
    std::string_view operand;
    Status* status;
    size_t first_index;
    size_t sum_offset = kNoSum;  // In `sums_`.
  };

  std::vector<Row> rows_;
  absl::flat_hash_map<std::array<uint64_t, 3>, size_t> first_indexes_;  // By table and ID.
  std::vector<char> sums_;
  absl::flat_hash_map<size_t, protocol::ElementType> overflows_;  // Operand types, by first index.
};

}  // namespace slotkv::client
