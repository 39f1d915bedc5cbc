#include "protocol/glob_pattern.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv::protocol {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

TEST(GlobPatternTest, MatchesAsRedisDoes) {
  struct TestCase {
    std::string pattern;
    std::vector<std::string> matching_keys;
    std::vector<std::string> other_keys;
  };
  const TestCase test_cases[] = {
      {"", {""}, {"a"}},
      {"*", {"", "a\0b"s}, {}},
      {"user:*", {"user:", "user:1"}, {"user", "User:1"}},
      {"h?llo", {"hello", "h\xFFllo"}, {"hllo", "helloo"}},
      {"*a*b", {"ab", "xaab", "abab"}, {"ba", "aba"}},
      {"h[ae]llo", {"hallo", "hello"}, {"hillo", "haello"}},
      {"[^a-c]", {"d", "^"}, {"b", ""}},
      {"[c-a]", {"b"}, {"d", "-"}},
      {"[\\]\\-]", {"]", "-"}, {"\\"}},
      {"[]a", {}, {"a", "]a", "]"}},
      {"[^]", {"x"}, {""}},
      {"[ab", {"a", "b"}, {"[ab", "["}},
      {"[a-]", {"]", "_", "a"}, {"-"}},
      {"\\*\\?\\[", {"*?["}, {"ab["}},
      {"*\\", {"a\\"}, {"a"}},
      {"[\x80-\xFF]\0"s, {"\x90\0"s}, {"a\0"s, "\x90"}},
      {std::string(1024, 'k') + "*", {std::string(1024, 'k')}, {std::string(1023, 'k')}},
      {std::string(255, '?'),
       {std::string(255, 'k')},
       {std::string(254, 'k'), std::string(256, 'k')}},
      {std::string(64, '?') + "*z", {std::string(100, 'z')}, {std::string(64, 'z')}},
  };
  for (const auto& [pattern, matching_keys, other_keys] : test_cases) {
    SCOPED_TRACE(pattern);
    const GlobPattern glob = GlobPattern::Compile(pattern).value();
    for (const std::string& key : matching_keys) EXPECT_TRUE(glob.Matches(key)) << key;
    for (const std::string& key : other_keys) EXPECT_FALSE(glob.Matches(key)) << key;
  }
}

TEST(GlobPatternTest, MatchesWithoutBacktracking) {
  std::string pattern;
  for (int count = 0; count < 254; ++count) pattern += "*a";
  const GlobPattern glob = GlobPattern::Compile(pattern + "*b").value();
  EXPECT_FALSE(glob.Matches(std::string(1024, 'a')));
  EXPECT_TRUE(glob.Matches(std::string(1023, 'a') + "b"));
}

TEST(GlobPatternTest, ExtractsTheLiteralPrefix) {
  EXPECT_EQ(GlobPattern::Compile("a\\*b?c")->GetLiteralPrefix(), "a*b");
}

TEST(GlobPatternTest, RefusesPatternsBeyondTheLimits) {
  EXPECT_THAT(GlobPattern::Compile(std::string(256, '?')).status().ToString(),
              HasSubstr("limit of 255 elements"));
  EXPECT_THAT(GlobPattern::Compile(std::string(2049, '*')).status().ToString(),
              HasSubstr("2049 bytes exceeds the limit of 2048"));
}

}  // namespace
}  // namespace slotkv::protocol
