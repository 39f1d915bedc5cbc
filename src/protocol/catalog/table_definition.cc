#include "protocol/catalog/table_definition.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "protocol/limits.h"

namespace slotkv::protocol {
namespace {

// Returns false for NaN.
bool IsInRange(double value, double min_value, double max_value) {
  return value >= min_value && value <= max_value;
}

std::optional<std::string> CheckInitializer(const Initializer& initializer,
                                            const ElementTypeInfo& type) {
  if (initializer == Initializer{}) return std::nullopt;
  if (initializer.type == Initializer::Type::kZeros ||
      initializer.type > Initializer::Type::kMaxValue) {
    return "an initializer with a scale or a seed must be uniform or normal";
  }
  if (type.name.find("float") == std::string_view::npos) {
    return fmt::format("an initializer needs a floating-point dtype, not {}", type.name);
  }
  // A normal element is within 9 standard deviations, and so within the range of float16.
  constexpr double kMaxScale = 1000;
  if (IsInRange(initializer.scale, 0, kMaxScale)) return std::nullopt;
  return fmt::format("the initializer's scale is {}; it must be 0 to {}", initializer.scale,
                     kMaxScale);
}

std::optional<std::string> CheckOptimizer(const TableDefinition& table,
                                          const ElementTypeInfo& type) {
  using Limits = std::numeric_limits<float>;
  const Optimizer& optimizer = table.optimizer;
  if (optimizer == Optimizer{}) return std::nullopt;
  if (table.dtype != ElementType::kFloat32 && table.dtype != ElementType::kFloat16 &&
      table.dtype != ElementType::kBfloat16) {
    return fmt::format("an optimizer needs the dtype float32, float16 or bfloat16, not {}",
                       type.name);
  }
  if (optimizer == Optimizer{Optimizer::Type::kSgd}) return std::nullopt;
  if (optimizer.CountAccumulators(table.dimension) == 0) {
    return "an optimizer with an epsilon or an accumulator must be Adagrad or row-wise Adagrad";
  }
  if (!IsInRange(optimizer.epsilon, Limits::min(), Limits::max())) {
    return fmt::format("epsilon is {}; it must be a positive, normal float32", optimizer.epsilon);
  }
  if (!IsInRange(optimizer.initial_accumulator, 0, Limits::max())) {
    return fmt::format("initial_accumulator is {}; it must be a finite float32 of at least 0",
                       optimizer.initial_accumulator);
  }
  if (GetStoredBytes(table) <= kMaxValueBytes) return std::nullopt;
  return fmt::format("dimension is {}; a row with its optimizer's state must have at most {} bytes",
                     table.dimension, kMaxValueBytes);
}

std::string DescribeTrainingOptions(const TableDefinition& table) {
  constexpr std::array kInitializerNames = {"none", "Uniform", "Normal"};
  constexpr std::array kOptimizerNames = {"none", "Sgd", "Adagrad", "RowwiseAdagrad"};
  std::string initializer = kInitializerNames.at(static_cast<size_t>(table.initializer.type));
  if (table.initializer != Initializer{}) {
    initializer += fmt::format("({}, seed={})", table.initializer.scale, table.initializer.seed);
  }
  std::string optimizer = kOptimizerNames.at(static_cast<size_t>(table.optimizer.type));
  if (table.optimizer.epsilon != 0) {
    optimizer += fmt::format("(epsilon={}, initial_accumulator={})", table.optimizer.epsilon,
                             table.optimizer.initial_accumulator);
  }
  return fmt::format(
      "initializer {}, optimizer {} and time to live {}", initializer, optimizer,
      table.time_to_live_ms == 0 ? "none" : fmt::format("{} ms", table.time_to_live_ms));
}

}  // namespace

std::optional<ElementType> FindElementType(std::string_view name) {
  const auto* const entry = std::ranges::find(kElementTypes, name, &ElementTypeInfo::name);
  if (entry == kElementTypes.end()) return std::nullopt;
  return static_cast<ElementType>(entry - kElementTypes.begin());
}

uint64_t ComputeTableChecksum(const TableDefinition& table) {
  return ComputeChecksum(table.name, uint64_t{table.dimension} << 16 | table.id_bytes << 8 |
                                         static_cast<uint64_t>(table.dtype));
}

std::string QuoteText(std::string_view text) {
  return fmt::format("\"{}\"",
                     absl::CHexEscape(std::string(text.substr(0, 2 * kMaxTableNameBytes))));
}

TableReference ParseTableReference(std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) return {text};
  TableId table_id = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data() + separator + 1, end, table_id).ptr != end || table_id == 0) {
    return {text};
  }
  return {text.substr(0, separator), table_id};
}

std::optional<std::string> CheckTableName(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("_-.:/").find(byte) != std::string::npos;
  };
  if (!name.empty() && name.size() <= kMaxTableNameBytes && std::ranges::all_of(name, is_allowed)) {
    return std::nullopt;
  }
  return fmt::format("table name {} must be 1 to {} ASCII letters, digits and _-.:/",
                     QuoteText(name), kMaxTableNameBytes);
}

std::optional<std::string> CheckTableDefinition(const TableDefinition& definition) {
  if (auto error = CheckTableName(definition.name)) return error;
  const ElementTypeInfo& type = kElementTypes.at(static_cast<size_t>(definition.dtype));
  const size_t max_dimension = kMaxValueBytes / type.element_bytes;
  if (definition.dimension == 0 || definition.dimension > max_dimension) {
    return fmt::format("dimension is {}; for {} it must be 1 to {}", definition.dimension,
                       type.name, max_dimension);
  }
  if (definition.id_bytes != 8 && definition.id_bytes != 16) {
    return fmt::format("id_bytes is {}; it must be 8 or 16", definition.id_bytes);
  }
  if (definition.time_to_live_ms > kMaxExpiryMs) {
    return fmt::format("time_to_live must be 0 to {} ms", kMaxExpiryMs);
  }
  if (auto error = CheckInitializer(definition.initializer, type)) return error;
  return CheckOptimizer(definition, type);
}

std::optional<std::string> CompareTableDefinitions(const TableDefinition& actual,
                                                   const TableDefinition& expected) {
  if (actual.id_bytes != expected.id_bytes) {
    return fmt::format("table {} has IDs of {} bytes, not {}", QuoteText(actual.name),
                       actual.id_bytes, expected.id_bytes);
  }
  if (actual.dtype == expected.dtype && actual.dimension == expected.dimension) return std::nullopt;
  const auto describe_rows = [](const TableDefinition& definition) {
    return fmt::format("dtype {} and dimension {}",
                       kElementTypes.at(static_cast<size_t>(definition.dtype)).name,
                       definition.dimension);
  };
  return fmt::format("table {} has {}, not {}", QuoteText(actual.name), describe_rows(actual),
                     describe_rows(expected));
}

std::optional<std::string> CompareTrainingOptions(const TableDefinition& actual,
                                                  const TableDefinition& expected) {
  if (actual.initializer == expected.initializer && actual.optimizer == expected.optimizer &&
      actual.time_to_live_ms == expected.time_to_live_ms) {
    return std::nullopt;
  }
  return fmt::format("table {} has {}, not {}", QuoteText(actual.name),
                     DescribeTrainingOptions(actual), DescribeTrainingOptions(expected));
}

}  // namespace slotkv::protocol
