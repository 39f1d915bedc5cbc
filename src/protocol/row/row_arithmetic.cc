#include "protocol/row/row_arithmetic.h"

#include <absl/container/fixed_array.h>
#include <absl/numeric/int128.h>

#define EIGEN_FAST_MATH 0  // Otherwise its square root is an approximation.
#define EIGEN_MPL2_ONLY
#include <Eigen/Core>
#include <bit>
#include <numbers>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/split_mix.h"

namespace slotkv::protocol {
namespace {

template <typename Element>
constexpr bool kIsHalfFloat = !std::is_arithmetic_v<Element>;

// The type in which rows of `Element` are computed.
template <typename Element>
using Operand = std::conditional_t<kIsHalfFloat<Element>, float, Element>;

// An aligned array, which is on the stack for the usual dimensions.
template <typename Number>
class Vector {
 public:
  explicit Vector(size_t size) : numbers_(size) {}
  explicit Vector(std::string_view bytes) : numbers_(bytes.size() / sizeof(Number)) {
    Load<Number>(bytes.data());
  }

  auto GetArray() {
    return Eigen::Map<Eigen::ArrayX<Number>>(numbers_.data(), std::ssize(numbers_));
  }
  std::span<Number> GetNumbers() { return numbers_; }
  // Only a finite number times zero is zero. Unlike Eigen's allFinite(), this is vectorized.
  bool IsFinite() { return (GetArray() * Number{0}).sum() == 0; }

  template <typename Element>
  void Load(const char* source) {
    if constexpr (std::is_same_v<Element, Number>) {
      std::memcpy(numbers_.data(), source, numbers_.memsize());
    } else {
      GetArray() = Vector<Element>({source, numbers_.size() * sizeof(Element)})
                       .GetArray()
                       .template cast<Number>();
    }
  }
  void Store(char* destination) const {
    std::memcpy(destination, numbers_.data(), numbers_.memsize());
  }

 private:
  absl::FixedArray<Number, 512> numbers_;
};

// Returns `visit(Element{})`.
auto VisitElementType(ElementType dtype, auto visit) {
  switch (dtype) {
    case ElementType::kFloat16:
      return visit(Eigen::half{});
    case ElementType::kBfloat16:
      return visit(Eigen::bfloat16{});
    case ElementType::kFloat32:
      break;
    case ElementType::kFloat64:
      return visit(double{});
    case ElementType::kInt8:
      return visit(int8_t{});
    case ElementType::kInt16:
      return visit(int16_t{});
    case ElementType::kInt32:
      return visit(int32_t{});
    case ElementType::kInt64:
      return visit(int64_t{});
    case ElementType::kUint8:
      return visit(uint8_t{});
    case ElementType::kUint16:
      return visit(uint16_t{});
    case ElementType::kUint32:
      return visit(uint32_t{});
    case ElementType::kUint64:
      return visit(uint64_t{});
  }
  return visit(float{});
}

// Returns a number that is at least 0 and below 1.
double DrawFraction(uint64_t& random_state) {
  return static_cast<double>(DrawSplitMix(random_state) >> 11) * 0x1p-53;
}

template <typename Element>
void StoreRandomRow(const Initializer& initializer, std::string_view key, std::span<char> row) {
  uint64_t random_state = ComputeChecksum(key.substr(kRowKeyPrefixBytes), initializer.seed);
  for (size_t offset = 0; offset < row.size(); offset += sizeof(Element)) {
    double number = 2 * DrawFraction(random_state) - 1;
    if (initializer.type == Initializer::Type::kNormal) {  // The Box-Muller transform.
      number = std::cos(std::numbers::pi * number) *
               std::sqrt(-2 * std::log(1 - DrawFraction(random_state)));
    }
    const Element element(static_cast<Operand<Element>>(number * initializer.scale));
    std::memcpy(&row[offset], &element, sizeof(element));
  }
}

// Rounds each number to one of the two nearest values of `Element`, so that its expected value
// stays the same. Rounding to the nearest would discard every step below half of their spacing.
// Requires: `numbers` are finite.
template <typename Element>
void RoundStochastically(std::span<float> numbers, uint64_t random_state) {
  constexpr uint32_t kExponentMask = 0x7F800000;
  constexpr double kRelativeSpacing = std::is_same_v<Element, Eigen::half> ? 0x1p-10 : 0x1p-7;
  const auto min_normal = static_cast<float>(std::numeric_limits<Element>::min());
  for (float& number : numbers) {
    const auto power_of_two = std::bit_cast<float>(std::bit_cast<uint32_t>(number) & kExponentMask);
    const double spacing = std::max(power_of_two, min_normal) * kRelativeSpacing;
    const auto multiple = static_cast<int>(std::abs(number) / spacing + DrawFraction(random_state));
    number = std::copysign(static_cast<float>(multiple) * static_cast<float>(spacing), number);
  }
}

// Returns false if a sum overflows or is not finite.
template <typename Number>
bool AddVector(Vector<Number>& sum, Vector<Number>& addend) {
  if constexpr (std::is_integral_v<Number>) {
    const Number* term = addend.GetNumbers().data();
    return std::ranges::none_of(sum.GetNumbers(), [&](Number& number) {
      return __builtin_add_overflow(number, *term++, &number);
    });
  } else {
    sum.GetArray() += addend.GetArray();
    return sum.IsFinite();
  }
}

// Returns false if a result is not finite.
bool ApplyGradient(const Optimizer& optimizer, float learning_rate, Vector<float>& gradient_vector,
                   Vector<float>& row, Vector<float>& accumulators) {
  const auto gradient = gradient_vector.GetArray();
  const auto epsilon = static_cast<float>(optimizer.epsilon);
  auto squares = accumulators.GetArray();
  if (optimizer.type == Optimizer::Type::kAdagrad) {
    squares += gradient.square();
    row.GetArray() -= learning_rate * (gradient / (squares.sqrt() + epsilon));
  } else if (optimizer.type == Optimizer::Type::kRowwiseAdagrad) {
    squares += gradient.square().mean();
    row.GetArray() -= learning_rate * (gradient * (1 / (std::sqrt(squares[0]) + epsilon)));
  } else {
    row.GetArray() -= learning_rate * gradient;
  }
  return row.IsFinite() && accumulators.IsFinite();
}

// Returns false, and stores nothing, if a number exceeds the range of `Element`.
template <typename Element>
bool StoreElements(Vector<Operand<Element>>& row, char* destination) {
  if constexpr (kIsHalfFloat<Element>) {
    Vector<Element> elements(row.GetNumbers().size());
    elements.GetArray() = row.GetArray().template cast<Element>();
    if (elements.GetArray().isInf().any()) return false;
    elements.Store(destination);
  } else {
    row.Store(destination);
  }
  return true;
}

// Requires: the sizes in `input` are valid.
template <typename Element>
bool UpdateRow(const TableDefinition& table, const RowUpdateInput& input,
               std::string_view stored_value, char* destination) {
  using Number = Operand<Element>;
  const size_t row_bytes = GetRowBytes(table);
  Vector<Number> operand(input.operand);
  Vector<Number> row(table.dimension);
  row.template Load<Element>(stored_value.data());
  Vector<float> accumulators(table.optimizer.CountAccumulators(table.dimension));
  if (stored_value.size() > row_bytes && !SLOTKV_PLANTED_BUG("update_resets_accumulators")) {
    accumulators.Load<float>(&stored_value[row_bytes]);
  } else {
    accumulators.GetArray() = static_cast<float>(table.optimizer.initial_accumulator);
  }
  if (input.update.row_operator == RowOperator::kAdd) {
    if (!AddVector(row, operand)) return false;
  } else if constexpr (std::is_same_v<Number, float>) {
    if (!ApplyGradient(table.optimizer, input.update.GetLearningRate(), operand, row,
                       accumulators)) {
      return false;
    }
    if constexpr (kIsHalfFloat<Element>) {
      RoundStochastically<Element>(row.GetNumbers(), input.rounding_seed);
    }
  }
  if (!StoreElements<Element>(row, destination)) return false;
  accumulators.Store(destination + row_bytes);
  return true;
}

}  // namespace

ElementType GetOperandType(ElementType dtype) {
  const bool is_half_float = dtype == ElementType::kFloat16 || dtype == ElementType::kBfloat16;
  return is_half_float ? ElementType::kFloat32 : dtype;
}

void StoreInitialRow(const Initializer& initializer, ElementType dtype, std::string_view key,
                     std::span<char> row) {
  if (initializer.type == Initializer::Type::kZeros) {
    std::ranges::fill(row, 0);
    return;
  }
  VisitElementType(dtype, [&]<typename Element>(Element) {
    if constexpr (!std::is_integral_v<Element>) StoreRandomRow<Element>(initializer, key, row);
  });
}

KeyStatus ApplyRowUpdate(const TableDefinition& table, const RowUpdateInput& input,
                         char* destination) {
  if (input.operand.size() != table.dimension * GetElementBytes(GetOperandType(table.dtype)) ||
      (input.update.row_operator == RowOperator::kApplyGradient &&
       table.optimizer.type == Optimizer::Type::kNone)) {
    return KeyStatus::kInvalidUpdate;
  }
  absl::FixedArray<char, 2 * kKiB> initial_row(input.stored_value ? 0 : GetRowBytes(table));
  if (!input.stored_value) StoreInitialRow(table.initializer, table.dtype, input.key, initial_row);
  const std::string_view stored_value =
      input.stored_value.value_or(std::string_view(initial_row.data(), initial_row.size()));
  if (stored_value.size() != GetRowBytes(table) && stored_value.size() != GetStoredBytes(table)) {
    return KeyStatus::kRowSizeMismatch;
  }
  const bool is_in_range = VisitElementType(table.dtype, [&]<typename Element>(Element) {
    return UpdateRow<Element>(table, input, stored_value, destination);
  });
  return is_in_range ? KeyStatus::kOk : KeyStatus::kResultOutOfRange;
}

bool AddOperand(ElementType dtype, std::string_view addend, char* sum) {
  return VisitElementType(dtype, [&]<typename Element>(Element) {
    Vector<Operand<Element>> sum_vector({sum, addend.size()});
    Vector<Operand<Element>> addend_vector(addend);
    if (!AddVector(sum_vector, addend_vector)) return false;
    sum_vector.Store(sum);
    return true;
  });
}

bool SumOperands(ElementType dtype, std::span<const std::string_view> operands, char* sum) {
  return VisitElementType(dtype, [&]<typename Element>(Element) {
    using Number = Operand<Element>;
    using Limits = std::numeric_limits<Number>;
    using Total = std::conditional_t<std::is_integral_v<Number>, absl::int128, long double>;
    for (size_t offset = 0; offset < operands.front().size(); offset += sizeof(Number)) {
      Total total = 0;
      for (const std::string_view operand : operands) {
        Number term{};
        std::memcpy(&term, operand.data() + offset, sizeof(term));
        total += Total{term};
      }
      if (total < Total{Limits::lowest()} || total > Total{Limits::max()}) return false;
      const auto result = static_cast<Number>(total);
      std::memcpy(sum + offset, &result, sizeof(result));
    }
    return true;
  });
}

bool AreElementsFinite(ElementType dtype, std::string_view elements) {
  return VisitElementType(dtype, [&]<typename Element>(Element) {
    return std::is_integral_v<Element> || Vector<Operand<Element>>(elements).IsFinite();
  });
}

}  // namespace slotkv::protocol
