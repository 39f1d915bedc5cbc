#include "protocol/batch_request.h"

#include <gtest/gtest.h>

namespace slotkv::protocol {
namespace {

std::string EncodeMutation(const Mutation& mutation) {
  std::string bytes;
  AppendMutation(bytes, mutation);
  return bytes;
}

TEST(MutationTest, BothEncodersRoundTrip) {
  const Mutation mutation{MutationType::kPut, "key", std::string_view("a\0b", 3)};
  std::string stored(mutation.GetEncodedSize(), '\0');
  EXPECT_EQ(StoreMutation(stored.data(), mutation), stored.data() + stored.size());
  EXPECT_EQ(stored, EncodeMutation(mutation));
  ByteReader reader(stored);
  const Mutation decoded = ReadMutation(reader);
  EXPECT_TRUE(reader.IsValid() && reader.IsAtEnd());
  EXPECT_EQ(decoded.key, mutation.key);
  EXPECT_EQ(decoded.value, mutation.value);
}

TEST(MutationTest, ValidatesFormatAndLimits) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(kMaxValueBytes, 'v');
  const std::string put = EncodeMutation({MutationType::kPut, key, value});
  EXPECT_TRUE(AreMutationsValid(put + EncodeMutation({MutationType::kDelete, ""})));
  EXPECT_FALSE(AreMutationsValid(put.substr(0, put.size() - 1)));
  EXPECT_FALSE(AreMutationsValid(EncodeMutation({MutationType::kPut, key + "k", ""})));
  EXPECT_FALSE(AreMutationsValid(EncodeMutation({MutationType::kPut, "", value + "v"})));
  EXPECT_FALSE(AreMutationsValid(EncodeMutation({MutationType::kDelete, "k", "v"})));
  EXPECT_FALSE(AreMutationsValid(EncodeMutation({MutationType{3}, "k", ""})));
}

TEST(BatchRequestTest, AcceptsHeadersExactlyUpToTheLimits) {
  const FrameHeader maximal{.type = FrameType::kGet,
                            .body_size = kMaxRequestBytes - sizeof(FrameHeader),
                            .item_count = kMaxBatchKeys};
  EXPECT_FALSE(CheckRequestHeader(maximal).has_value());
  for (uint32_t FrameHeader::*const field : {&FrameHeader::body_size, &FrameHeader::item_count}) {
    FrameHeader header = maximal;
    ++(header.*field);
    EXPECT_EQ(CheckRequestHeader(header).value().code, ErrorCode::kLimitExceeded);
  }
}

TEST(BatchRequestTest, OnlyMagicAndVersionErrorsAreFatal) {
  EXPECT_TRUE(CheckRequestHeader({.magic = '*', .type = FrameType::kGet}).value().is_fatal);
  EXPECT_TRUE(CheckRequestHeader({.version = 1, .type = FrameType::kGet}).value().is_fatal);
  EXPECT_FALSE(CheckRequestHeader({.type = FrameType::kError}).value().is_fatal);
  EXPECT_FALSE(CheckRequestHeader({.type = FrameType::kGetRoutes, .flags = 128}).value().is_fatal);
  EXPECT_FALSE(CheckRequestHeader({.type = FrameType::kWrite, .flags = 1}).value().is_fatal);
  EXPECT_FALSE(CheckRequestHeader({.type = FrameType::kGet, .flags = kFollowerReadsFlag}));
}

TEST(BatchRequestTest, BodyMustHoldExactlyItsItems) {
  const auto encode_item = [](uint64_t flags) {
    return std::string(AsBytes(WriteItemHeader{{1, 2}, flags})) +
           EncodeMutation({MutationType::kPut, "k", "v"});
  };
  const FrameHeader header{.type = FrameType::kWrite, .item_count = 2};
  const std::string body = encode_item(0) + encode_item(kRetryFlag);
  EXPECT_FALSE(CheckRequestBody(header, body).has_value());
  EXPECT_TRUE(CheckRequestBody(header, body + "x").has_value());
  EXPECT_TRUE(CheckRequestBody(header, encode_item(0) + encode_item(2)).has_value());
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_TRUE(CheckRequestBody(header, body.substr(0, size)).has_value()) << size;
  }
}

}  // namespace
}  // namespace slotkv::protocol
