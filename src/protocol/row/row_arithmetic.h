// The initial values and the updates of rows. No buffer needs any alignment.
//
// A row's *stored value* is its elements, followed by its optimizer's accumulators unless those
// still have their initial value. Each function requires that CheckTableDefinition() accepts
// `table`.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "protocol/batch_format.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/row/row_update.h"

namespace slotkv::protocol {

// Returns the element type of the deltas and gradients for rows of `dtype`.
ElementType GetOperandType(ElementType dtype);

// Fills `row`. The result does not depend on the table ID in `key`, which a restore may change.
void StoreInitialRow(const Initializer& initializer, ElementType dtype, std::string_view key,
                     std::span<char> row);

struct RowUpdateInput {
  RowUpdate update;
  std::string_view key;
  std::string_view operand;
  std::optional<std::string_view> stored_value;  // nullopt for an absent row.
  uint64_t rounding_seed = 0;                    // Should differ between the updates of a row.
};

// Stores the next stored value, of GetStoredBytes() bytes, at `destination`, which may be the
// address of `input.stored_value`. Returns kInvalidUpdate, kRowSizeMismatch or kResultOutOfRange,
// and stores nothing, if the update fails.
KeyStatus ApplyRowUpdate(const TableDefinition& table, const RowUpdateInput& input,
                         char* destination);

// Adds the elements of `addend` to those at `sum`. Returns false, and stores nothing, if a result
// overflows or is not finite. Requires: `dtype` is an operand type.
bool AddOperand(ElementType dtype, std::string_view addend, char* sum);
// Stores the total of `operands`, whose partial sums may overflow. Returns false if the total does.
// Requires: `dtype` is an operand type, and `operands` are finite, equally long and at least one.
bool SumOperands(ElementType dtype, std::span<const std::string_view> operands, char* sum);
bool AreElementsFinite(ElementType dtype, std::string_view elements);

}  // namespace slotkv::protocol
