// The depth limits of the JSON and TOML parsers.
#include <gmock/gmock.h>

#include "base/json.h"
#include "tools/common/toml_file.h"

namespace slotkv::tools {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string MakeDottedKey(size_t dot_count) {
  std::string key = "a";
  for (size_t index = 0; index < dot_count; ++index) key += ".a";
  return key;
}

TEST(NestedTextTest, JsonDepthIsLimitedOutsideOfStrings) {
  const auto make_array = [](size_t depth) {
    return std::string(depth, '[') + R"("\"[[\\")" + std::string(depth, ']');
  };
  EXPECT_TRUE(ParseJson(make_array(kMaxJsonDepth)).is_array());
  EXPECT_THAT([&] { ParseJson(R"(["\\", "]]",)" + make_array(kMaxJsonDepth) + "]"); },
              ThrowsMessage<nlohmann::json::exception>(HasSubstr("nested 65 levels deep")));
}

TEST(NestedTextTest, TomlKeyDepthIsLimited) {
  const std::string key = MakeDottedKey(100'000);
  std::string nested_keys = "a = ";
  for (int index = 0; index < 100; ++index) nested_keys += "{" + MakeDottedKey(200) + " = [\n";
  for (const std::string& text :
       {key + " = 1", "[" + key + "]", "[[" + key + "]]", nested_keys, "# \"\n" + key + " = 1",
        "b = ['\\', \"\\\"\", \"\"\"\"\"\"\", '''c'''', \"\"]\n" + key + " = 1"}) {
    EXPECT_THAT([&] { ParseToml(text, "file"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("more than 256 dots")));
  }
}

TEST(NestedTextTest, TomlDotsOfStringsCommentsAndOtherEntriesDoNotCount) {
  std::string text =
      fmt::format("b = [\"{0}\", '{0}', \"\"\"\n{0}\"\"\"]  # {0}\n", MakeDottedKey(1000));
  for (int index = 0; index < 1000; ++index) text += fmt::format("c.key{} = 1\n", index);
  EXPECT_EQ(ParseToml(text + MakeDottedKey(kMaxTomlDotCount) + " = 1", "file").size(), 3);
}

}  // namespace
}  // namespace slotkv::tools
