#include "base/address.h"

#include <gmock/gmock.h>

namespace slotkv {
namespace {

TEST(AddressTest, ParsesAndFormats) {
  const struct {
    std::string_view text;
    Address expected_address;
    bool is_loopback;
  } test_cases[] = {
      {"127.0.0.1:7000", {"127.0.0.1", 7000}, true},
      {"127.9.8.7:1", {"127.9.8.7", 1}, true},
      {"localhost:65535", {"localhost", 65535}, true},
      {"[::1]:80", {"::1", 80}, true},
      {"[::]:80", {"::", 80}, false},
      {"[fe80::1%eth0]:80", {"fe80::1%eth0", 80}, false},
      {"0.0.0.0:80", {"0.0.0.0", 80}, false},
      {"127.0.0.1.example.com:80", {"127.0.0.1.example.com", 80}, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.text);
    const Address address = ParseAddress(test_case.text).value();
    EXPECT_EQ(address, test_case.expected_address);
    EXPECT_EQ(FormatAddress(address), test_case.text);
    EXPECT_EQ(IsLoopback(address), test_case.is_loopback);
  }
}

TEST(AddressTest, RefusesMalformedText) {
  for (const std::string_view text :
       {"", "host", "host:", ":80", "[]:80", "[::1]", "::1:80", "[a:80", "host:0", "host:65536",
        "host:-1", "host:80x", "a b:80"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseAddress(text).status())) << text;
  }
  EXPECT_THAT(std::string(ParseAddress("a\nb:80").status().message()),
              testing::HasSubstr(R"("a\nb:80")"));
}

}  // namespace
}  // namespace slotkv
