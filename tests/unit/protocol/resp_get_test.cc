#include "protocol/resp_get.h"

#include <gtest/gtest.h>

#include "protocol/resp_request.h"

namespace slotkv::protocol {
namespace {

std::string EncodeGet(const std::string& name, size_t key_size) {
  return "*2\r\n$3\r\n" + name + "\r\n$" + std::to_string(key_size) + "\r\n" +
         std::string(key_size, 'k') + "\r\n";
}

TEST(RespGetTest, AcceptsOnlyTheWholeCommand) {
  for (const size_t key_size : {0, 1, 9, 10, 16, 100, 999}) {
    for (const char* const name : {"GET", "get"}) {
      const std::string command = EncodeGet(name, key_size);
      const std::string input = command + "*1\r\n";
      const RespGet get = ParseRespGet(input).value_or(RespGet{"none", 0});
      EXPECT_EQ(get.key, std::string(key_size, 'k'));
      EXPECT_EQ(get.size, command.size());
      for (size_t size = 0; size < command.size(); ++size) {
        EXPECT_FALSE(ParseRespGet({command.data(), size}).has_value()) << size;
      }
    }
  }
  EXPECT_FALSE(ParseRespGet(EncodeGet("GET", kMaxKeyBytes + 1)).has_value());
}

TEST(RespGetTest, AgreesWithTheParserAfterAnyChangeOfOneByte) {
  const std::string original = EncodeGet("GET", 12) + EncodeGet("GET", 3);
  for (size_t index = 0; index < original.size(); ++index) {
    for (int byte = 0; byte < 256; ++byte) {
      std::string input = original;
      input[index] = static_cast<char>(byte);
      const std::optional<RespGet> get = ParseRespGet(input);
      if (!get) continue;
      RespRequestParser parser([](std::string_view) { return KeyLayout(); });
      RespCommand command;
      ASSERT_EQ(parser.Parse(input, command), RespRequestParser::Result::kComplete);
      EXPECT_EQ(command.arguments, std::vector<std::string_view>({"GET", get->key}));
      EXPECT_EQ(command.size, get->size);
    }
  }
}

}  // namespace
}  // namespace slotkv::protocol
