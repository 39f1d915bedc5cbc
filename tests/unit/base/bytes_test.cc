#include "base/bytes.h"

#include <gtest/gtest.h>

#include "base/checksum.h"

namespace slotkv {
namespace {

TEST(BytesTest, VarintsRoundTripAtEveryWidth) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value : {uint64_t{1} << shift, UINT64_MAX >> shift, uint64_t{0}}) {
      std::string encoded;
      AppendVarint(encoded, value);
      ByteReader reader(encoded);
      EXPECT_EQ(reader.ReadVarint(), value);
      EXPECT_TRUE(reader.IsValid() && reader.IsAtEnd());
    }
  }
}

TEST(BytesTest, EveryTruncationInvalidatesTheReader) {
  std::string encoded;
  AppendFixed(encoded, uint32_t{0x04030201});
  AppendVarint(encoded, 300);
  AppendString(encoded, "key");
  ASSERT_EQ(encoded, "\x01\x02\x03\x04\xAC\x02\x03key");
  for (size_t size = 0; size <= encoded.size(); ++size) {
    ByteReader reader(std::string_view(encoded).substr(0, size));
    EXPECT_EQ(reader.ReadFixed<uint32_t>(), size >= 4 ? 0x04030201 : 0);
    EXPECT_EQ(reader.ReadVarint(), size >= 6 ? 300 : 0);
    EXPECT_EQ(reader.ReadString(), size == encoded.size() ? "key" : "");
    EXPECT_EQ(reader.IsValid(), size == encoded.size());
  }
}

TEST(BytesTest, RefusesAVarintThatIsTooLargeOrTooLong) {
  ByteReader large_reader("\xAC\x02");
  EXPECT_EQ(large_reader.ReadVarint(299), 0);
  EXPECT_FALSE(large_reader.IsValid());
  const std::string unterminated(11, '\x80');
  ByteReader long_reader(unterminated);
  EXPECT_EQ(long_reader.ReadVarint(), 0);
  EXPECT_FALSE(long_reader.IsValid());
}

// Stored data depends on this function never changing.
TEST(ChecksumTest, IsSeededXxh3) {
  EXPECT_EQ(ComputeChecksum(""), 0x2D06800538D394C2);
  EXPECT_NE(ComputeChecksum("value", 1), ComputeChecksum("value", 2));
}

}  // namespace
}  // namespace slotkv
