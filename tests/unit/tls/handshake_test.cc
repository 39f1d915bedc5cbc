#include "tls/handshake.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "tests/unit/tls/test_certificates.h"
#include "tools/common/files.h"

namespace slotkv::tls {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

std::string GetMessage(const absl::Status& status) { return std::string(status.message()); }

class HandshakeTest : public testing::Test {
 protected:
  absl::Status LoadServerContext(const std::string& certificate_name, const std::string& key_name) {
    return Context::Create(Side::kServer, {"", certificates_.GetPath(certificate_name),
                                           certificates_.GetPath(key_name)})
        .status();
  }

  TestCertificates certificates_;
};

TEST_F(HandshakeTest, VerifiesTheCaAndTheNameOfBothSides) {
  struct TestCase {
    const char* name;
    const char* client_ca;
    const char* client_certificate;
    const char* server_ca;
    const char* host;
    const char* expected_error;
  };
  const TestCase test_cases[] = {
      {"IP address", "ca.pem", "", "", "127.0.0.1", ""},
      {"host name", "ca.pem", "", "", "localhost", ""},
      {"mutual", "ca.pem", "other", "other-ca.pem", "localhost", ""},
      {"wrong IP address", "ca.pem", "", "", "127.0.0.2", "is not valid for \"127.0.0.2\""},
      {"wrong host name", "ca.pem", "", "", "node7", "is not valid for \"node7\""},
      {"empty host name", "ca.pem", "", "", "", "is not valid for \"\""},
      {"wrong CA", "other-ca.pem", "", "", "localhost", "server's TLS certificate fails"},
      {"system CAs", "", "", "", "localhost", "against the system's CAs"},
      {"no client certificate", "ca.pem", "", "ca.pem", "localhost", "did not return a cert"},
      {"wrong client CA", "ca.pem", "other", "ca.pem", "localhost", "client's TLS certificate"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const absl::Status status = CheckContextsConnect(
        certificates_.CreateContext(Side::kClient, test_case.client_ca,
                                    test_case.client_certificate),
        certificates_.CreateContext(Side::kServer, test_case.server_ca, "node"), test_case.host);
    EXPECT_EQ(status.ok(), *test_case.expected_error == '\0');
    EXPECT_THAT(GetMessage(status), HasSubstr(test_case.expected_error));
  }
}

TEST_F(HandshakeTest, ServerRefusesAClientHelloThatNeedsMuchMemory) {
  for (const auto& [record, expected_error] :
       {std::pair{"\x16\3\1\0\4\1\2\0\0"sv, "exceeds the limit of 4096 bytes"},
        {"\x16\3\1\0\1\1\x16\3\1\0\3\2\0\0"sv, "exceeds the limit of 4096 bytes"},
        {"\x16\3\1\0\x08\1\0\0\0\1\2\0\0"sv, "data follows the ClientHello"},
        {"\x16\3\1\0\1\1\x17\3\3\0\1"sv, "interrupts the ClientHello"},
        {"\x16\3\1\x10\0"sv, "exceeds the limit of 4096 bytes"}}) {
    Handshake server(certificates_.CreateContext(Side::kServer, "", "node"), "");
    std::string_view input = record;
    std::string output;
    EXPECT_THAT(GetMessage(server.Advance(input, output).status()), HasSubstr(expected_error));
  }
}

TEST_F(HandshakeTest, ServerAcceptsAFragmentedClientHello) {
  for (const size_t fragment_bytes : {1, 3, 4, 100}) {
    SCOPED_TRACE(fragment_bytes);
    Handshake client(certificates_.CreateContext(Side::kClient, "ca.pem", ""), "localhost");
    Handshake server(certificates_.CreateContext(Side::kServer, "", "node"), "");
    std::string_view input;
    std::string hello;
    ASSERT_TRUE(client.Advance(input, hello).ok());
    std::string records;
    for (size_t offset = kRecordHeaderBytes; offset < hello.size(); offset += fragment_bytes) {
      const std::string fragment = hello.substr(offset, fragment_bytes);
      records.append(hello, 0, 3).append({'\0', static_cast<char>(fragment.size())}) += fragment;
    }

    std::string server_flight;
    for (size_t size = 1; size <= records.size(); ++size) {
      input = std::string_view(records).substr(0, size);
      ASSERT_EQ(server.Advance(input, server_flight).status(), absl::OkStatus());
      ASSERT_EQ(input.size(), size % records.size());
    }
    std::string client_flight;
    input = server_flight;
    EXPECT_NE(client.Advance(input, client_flight).value(), nullptr);
    input = client_flight;
    EXPECT_NE(server.Advance(input, server_flight).value(), nullptr);
  }
}

TEST_F(HandshakeTest, NamesTheFileThatCannotBeLoaded) {
  EXPECT_THAT(GetMessage(LoadServerContext("node.pem", "other.key")),
              HasSubstr("other.key does not belong to the first certificate"));
  EXPECT_THAT(GetMessage(LoadServerContext("absent.pem", "node.key")),
              HasSubstr("absent.pem: No such file"));
  EXPECT_THAT(GetMessage(LoadServerContext("node.pem", "")), HasSubstr("a private key in PEM"));
  EXPECT_THAT(GetMessage(LoadServerContext("node.key", "")), HasSubstr("a certificate in PEM"));
}

TEST_F(HandshakeTest, LoadsOneFileWithAByteOrderMarkAndWindowsLineEndings) {
  const std::string text = tools::ReadFile(certificates_.GetPath("node.pem")) +
                           tools::ReadFile(certificates_.GetPath("node.key"));
  tools::WriteFile(certificates_.GetPath("both.pem"),
                   "\xEF\xBB\xBF" + absl::StrReplaceAll(text, {{"\n", "\r\n"}}));
  EXPECT_EQ(LoadServerContext("both.pem", ""), absl::OkStatus());
}

}  // namespace
}  // namespace slotkv::tls
