#include "protocol/row/row_arithmetic.h"

#include <gtest/gtest.h>

namespace slotkv::protocol {
namespace {

constexpr uint16_t kBfloat16One = 0x3F80;
const TableDefinition kTable{.name = "t",
                             .dtype = ElementType::kBfloat16,
                             .dimension = 1,
                             .optimizer = {Optimizer::Type::kSgd}};

KeyStatus UpdateElement(uint16_t& element, RowUpdate update, float operand, uint64_t seed = 0) {
  const auto operand_bits = std::bit_cast<uint32_t>(operand);
  return ApplyRowUpdate(kTable,
                        {update, "0123456789abcdef", AsBytes(operand_bits), AsBytes(element), seed},
                        reinterpret_cast<char*>(&element));
}

TEST(RowArithmeticTest, AdditionRoundsBfloat16ToTheNearest) {
  uint16_t element = kBfloat16One;
  EXPECT_EQ(UpdateElement(element, {RowOperator::kAdd}, 0.005F), KeyStatus::kOk);
  EXPECT_EQ(UpdateElement(element, {RowOperator::kAdd}, 0.003F), KeyStatus::kOk);
  EXPECT_EQ(element, kBfloat16One + 1);
}

TEST(RowArithmeticTest, GradientStepRoundsBfloat16WithoutBias) {
  int raised_count = 0;
  for (uint64_t seed = 0; seed < 8000; ++seed) {
    uint16_t element = kBfloat16One;
    ASSERT_EQ(UpdateElement(element, RowUpdate::MakeGradientStep(1), -0x1p-10F, seed),
              KeyStatus::kOk);
    ASSERT_TRUE(element == kBfloat16One || element == kBfloat16One + 1);
    raised_count += element - kBfloat16One;
  }
  EXPECT_NEAR(raised_count, 1000, 120);
}

TEST(RowArithmeticTest, RefusesAResultThatIsNotFinite) {
  using Limits = std::numeric_limits<float>;
  for (const RowUpdate update : {RowUpdate{RowOperator::kAdd}, RowUpdate::MakeGradientStep(1)}) {
    for (const float operand : {Limits::quiet_NaN(), Limits::infinity(), Limits::max()}) {
      uint16_t element = kBfloat16One;
      EXPECT_EQ(UpdateElement(element, update, operand), KeyStatus::kResultOutOfRange) << operand;
      EXPECT_EQ(element, kBfloat16One);
    }
  }
}

TEST(RowArithmeticTest, RefusesAnUpdateThatDoesNotFitTheTable) {
  const TableDefinition table{"t", ElementType::kInt8, 2};
  std::string row = "ab";
  EXPECT_EQ(ApplyRowUpdate(table, {{RowOperator::kAdd}, "", "123", row}, row.data()),
            KeyStatus::kInvalidUpdate);
  EXPECT_EQ(ApplyRowUpdate(table, {RowUpdate::MakeGradientStep(1), "", "12", row}, row.data()),
            KeyStatus::kInvalidUpdate);
  EXPECT_EQ(ApplyRowUpdate(table, {{RowOperator::kAdd}, "", "12", ""}, row.data()),
            KeyStatus::kRowSizeMismatch);
  EXPECT_EQ(row, "ab");
}

}  // namespace
}  // namespace slotkv::protocol
