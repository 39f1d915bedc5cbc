#include "client/table/merged_operands.h"

#include <fmt/core.h>

#include "protocol/catalog/row_key.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv::client {

void MergedOperands::Reserve(size_t row_count) {
  rows_.reserve(row_count);
  first_indexes_.reserve(row_count);
}

void MergedOperands::AddRow(const TableInfo& table, std::span<const uint64_t> id,
                            std::string_view operand, Status& status) {
  const auto dtype = static_cast<protocol::ElementType>(table.schema.GetOperandType());
  if (!protocol::AreElementsFinite(dtype, operand)) {
    throw TableError(TableError::Code::kInvalidArgument,
                     fmt::format("table \"{}\": the delta or gradient of ID {} is not finite",
                                 table.schema.name, protocol::FormatRowId(id)));
  }
  const auto [entry, is_first] =
      first_indexes_.try_emplace({table.table_id, id.front(), id.back()}, rows_.size());
  rows_.push_back({operand, &status, entry->second});
  if (is_first) return;
  Row& first = rows_[entry->second];
  if (first.sum_offset == kNoSum) {
    first.sum_offset = sums_.size();
    sums_.insert(sums_.end(), first.operand.begin(), first.operand.end());
  }
  // The tables of other clusters share the ID 0, and every row of theirs fails.
  if (operand.size() == first.operand.size() &&
      !protocol::AddOperand(dtype, operand, &sums_[first.sum_offset])) {
    overflows_.emplace(entry->second, dtype);
  }
}

// A later operand may bring a partial sum that has overflowed back into range.
void MergedOperands::FinishSums() {
  if (overflows_.empty()) return;
  absl::flat_hash_map<size_t, std::vector<std::string_view>> operands;
  for (const Row& row : rows_) {
    if (overflows_.contains(row.first_index) &&
        row.operand.size() == rows_[row.first_index].operand.size()) {
      operands[row.first_index].push_back(row.operand);
    }
  }
  for (const auto& [index, terms] : operands) {
    if (protocol::SumOperands(overflows_.at(index), terms, &sums_[rows_[index].sum_offset])) {
      overflows_.erase(index);
    }
  }
}

std::string_view MergedOperands::GetOperand(size_t row_index) const {
  const Row& row = rows_[row_index];
  if (row.sum_offset == kNoSum) return row.operand;
  return {&sums_[row.sum_offset], row.operand.size()};
}

void MergedOperands::CopyStatuses() const {
  for (const auto& [index, dtype] : overflows_) *rows_[index].status = Status::kResultOutOfRange;
  for (const Row& row : rows_) *row.status = *rows_[row.first_index].status;
}

}  // namespace slotkv::client
