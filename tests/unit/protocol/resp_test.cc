#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/limits.h"
#include "protocol/resp_writer.h"
#include "tests/unit/protocol/resp_transcript.h"

namespace slotkv::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kFragmentSizes[] = {1, 2, 7, 4096, kGiB};

struct TestCase {
  std::string name;
  std::string input;
  Transcript expected_transcript;
};

TEST(RespRequestParserTest, ResultsDoNotDependOnFragmentation) {
  const std::string error = "ERR Protocol error: ";
  const std::string long_key(1025, 'k');
  const std::string key_error = "ERR a key of 1025 bytes exceeds the limit of 1024 bytes";
  const TestCase test_cases[] = {
      {"arrays", "*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n*1\r\n$0\r\n\r\n", {"GET|a\r\nb", ""}},
      {"empty commands", "*0\r\n\r\n  \n", {"", "", ""}},
      {"inline", " SET  a\tb\r\nPING\n", {"SET|a|b", "PING"}},
      {"quotes",
       R"(a "b \x41\n\"\xZ" 'c\'\n' "" d"e f")"
       "\n",
       {"a|b A\n\"xZ|c'\\n||de f"}},
      {"open quote", "a \"b\n", {error + "unbalanced quotes in request"}},
      {"text after a quote", "'a'b\n", {error + "unbalanced quotes in request"}},
      {"wrong marker", "*1\r\n:1\r\n", {error + "expected '$', got ':'"}},
      {"negative count", "*-1\r\n", {error + "invalid multibulk length"}},
      {"overflowing length", "*1\r\n$99999999999999999999\r\n", {error + "invalid bulk length"}},
      {"long payload", "*1\r\n$1\r\nab\r\n", {error + "a bulk string is not followed by CRLF"}},
      {"long key",
       "*3\r\n$3\r\nDEL\r\n$1025\r\n" + long_key + "\r\n$1\r\na\r\nPING\n",
       {key_error, "PING"}},
      {"long inline key", "DEL " + long_key + "\nPING\n", {key_error, "PING"}},
      {"long argument that is no key", "ECHO " + long_key + "\n", {"ECHO|" + long_key}},
      {"long inline command",
       std::string(70000, 'x') + "\nPING\n",
       {"ERR an inline command exceeds the limit of 65536 bytes", "PING"}},
      {"too many arguments",
       "*131074\r\n",
       {"ERR a command of 131074 arguments exceeds the limit of 65536 keys"}},
  };
  for (const auto& [name, input, expected_transcript] : test_cases) {
    for (const size_t fragment_size : kFragmentSizes) {
      EXPECT_EQ(ParseRequests(input, fragment_size), expected_transcript)
          << name << " in fragments of " << fragment_size;
    }
  }
}

// Parsing this from its start for each byte would take hours.
TEST(RespRequestParserTest, ParsesAMaximalCommandByteByByte) {
  std::vector<std::string_view> arguments(1 + kMaxBatchKeys, "0123456789abcdef");
  arguments[0] = "DEL";
  std::string input;
  AppendRespCommand(input, arguments);
  EXPECT_THAT(ParseRequests(input, 1), ElementsAre(testing::SizeIs(3 + 17 * kMaxBatchKeys)));
  arguments.emplace_back("one more");
  input.clear();
  AppendRespCommand(input, arguments);
  EXPECT_THAT(ParseRequests(input + "PING\n", 1), ElementsAre(HasSubstr("65537 keys"), "PING"));
}

TEST(RespReplyParserTest, ResultsDoNotDependOnFragmentation) {
  const TestCase test_cases[] = {
      {"scalars", "+OK\r\n-ERR x\r\n:-5\r\n$4\r\na\r\nb\r\n", {"+OK", "-ERR x", ":-5", "$a\r\nb"}},
      {"nulls", "$-1\r\n*-1\r\n_\r\n", {"_", "_", "_"}},
      {"nested", "*2\r\n%1\r\n+k\r\n~1\r\n#t\r\n*0\r\n", {"*2", "%2", "+k", "*1", "+t", "*"}},
      {"RESP3 strings", "=6\r\ntxt:ab\r\n!1\r\nE\r\n", {"$ab", "-E"}},
      {"incomplete", "+OK\r\n*2\r\n:1\r\n", {"+OK"}},
      {"unknown marker", "?1\r\n", {"malformed"}},
      {"negative length", "$-2\r\n", {"malformed"}},
      {"long payload", "$1\r\nab\r\n", {"malformed"}},
  };
  for (const auto& [name, input, expected_transcript] : test_cases) {
    for (const size_t fragment_size : kFragmentSizes) {
      EXPECT_EQ(ParseReplies(input, fragment_size), expected_transcript)
          << name << " in fragments of " << fragment_size;
    }
  }
}

TEST(RespWriterTest, EncodesEachVersion) {
  const auto encode = [](RespVersion version) {
    std::string output;
    RespWriter writer(output, version);
    writer.BeginMap(1);
    writer.AddText("a");
    writer.BeginSet(2);
    writer.AddNull();
    writer.AddError("ERR a\nb");
    return output;
  };
  EXPECT_EQ(encode(RespVersion::kResp2), "*2\r\n$1\r\na\r\n*2\r\n$-1\r\n-ERR a b\r\n");
  EXPECT_EQ(encode(RespVersion::kResp3), "%1\r\n=5\r\ntxt:a\r\n~2\r\n_\r\n-ERR a b\r\n");
}

}  // namespace
}  // namespace slotkv::protocol
