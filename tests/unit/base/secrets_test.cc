#include "base/secrets.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace slotkv {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

absl::StatusOr<Secrets> ReadSecretText(const std::string& text) {
  const std::string path = testing::TempDir() + "slotkv-secret-" + std::to_string(getpid());
  std::ofstream(path, std::ios::binary) << text;
  absl::StatusOr<Secrets> secrets = ReadSecretFile(path);
  std::filesystem::remove(path);
  return secrets;
}

TEST(SecretsTest, ReadsFilesAsEditorsSaveThem) {
  for (const char* const text :
       {"a b", "a b\n", "a b\r\n", "a b\r", "\na b\n\n \n", "\uFEFFa b\r\n"}) {
    EXPECT_EQ(ReadSecretText(text).value(), Secrets{"a b"});
  }
  EXPECT_EQ(ReadSecretText("#one\n").value(), Secrets{"#one"});
  EXPECT_EQ(ReadSecretText("new\r\nold\r\n").value(), (Secrets{"new", "old"}));
}

TEST(SecretsTest, NamesTheProblemButNoSecret) {
  for (const auto& [text, expected_problem] : {std::pair{"\n"s, "is empty"},
                                               {"hidden\nb\nc", "has 3 lines"},
                                               {"# The password\nhidden", "like a comment"},
                                               {"hidden\0"s, "UTF-16"},
                                               {"hidden" + std::string(2043, 'x'), "2048 bytes"}}) {
    const std::string message(ReadSecretText(text).status().message());
    EXPECT_THAT(message, HasSubstr(expected_problem));
    EXPECT_THAT(message, testing::Not(HasSubstr("hidden")));
  }
  EXPECT_THAT(std::string(ReadSecretFile("/absent/secret").status().message()),
              HasSubstr("/absent/secret: No such file"));
}

}  // namespace
}  // namespace slotkv
