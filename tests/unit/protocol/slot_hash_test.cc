#include "protocol/slot_hash.h"

#include <gtest/gtest.h>

#include <string>

namespace slotkv::protocol {
namespace {

SlotId ComputeSlotBitwise(std::string_view bytes) {
  uint16_t crc = 0;
  for (const char byte : bytes) {
    crc ^= static_cast<uint8_t>(byte) << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
  }
  return crc % kSlotCount;
}

TEST(SlotHashTest, MatchesRedis) {
  EXPECT_EQ(ComputeSlot(""), 0);
  EXPECT_EQ(ComputeSlot("123456789"), 0x31C3);
  EXPECT_EQ(ComputeSlot("foo"), 12182);
  EXPECT_EQ(ComputeSlot("bar"), 5061);
  EXPECT_EQ(ComputeSlot("somekey"), 11058);
  EXPECT_EQ(ComputeSlot("foo{hash_tag}"), 2515);
}

TEST(SlotHashTest, HashesOnlyTheFirstNonEmptyTag) {
  for (const auto& [key, hashed_part] :
       {std::pair("{user}.following", "user"), std::pair("a-long-prefix{tag}{other}", "tag"),
        std::pair("foo{}{bar}", "foo{}{bar}"), std::pair("foo{{bar}}", "{bar"),
        std::pair("}unclosed{tag", "}unclosed{tag")}) {
    EXPECT_EQ(ComputeSlot(key), ComputeSlotBitwise(hashed_part)) << key;
  }
}

TEST(SlotHashTest, MatchesTheBitwiseCrcAtEveryLength) {
  std::string key;
  for (int length = 0; length < 300; ++length) {
    EXPECT_EQ(ComputeSlot(key), ComputeSlotBitwise(key)) << length;
    const auto byte = static_cast<char>(length * 37);
    key.push_back(byte == '}' ? '\0' : byte);
  }
}

}  // namespace
}  // namespace slotkv::protocol
