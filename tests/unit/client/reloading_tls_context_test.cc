#include "client/core/reloading_tls_context.h"

#include "tests/unit/tls/test_certificates.h"
#include "tls/handshake.h"

namespace slotkv::client {
namespace {

TEST(ReloadingTlsContextTest, FollowsARenewalAndSkipsItsInvalidMiddle) {
  const tls::TestCertificates certificates;
  const auto replace_file = [&](const char* name, const char* new_name) {
    const std::string path = certificates.GetPath(name);
    const auto time = std::filesystem::last_write_time(path);
    std::filesystem::rename(certificates.GetPath(new_name), path);
    std::filesystem::last_write_time(path, time + std::chrono::seconds(1));
  };
  const auto server = certificates.CreateContext(tls::Side::kServer, "other-ca.pem", "node");
  ReloadingTlsContext client({certificates.GetPath("ca.pem"), certificates.GetPath("node.pem"),
                              certificates.GetPath("node.key")});
  const auto first_context = client.GetContext();
  EXPECT_FALSE(tls::CheckContextsConnect(first_context, server, "localhost").ok());
  replace_file("node.pem", "other.pem");
  EXPECT_EQ(client.GetContext(), first_context);
  replace_file("node.key", "other.key");
  EXPECT_EQ(tls::CheckContextsConnect(client.GetContext(), server, "localhost"), absl::OkStatus());
}

}  // namespace
}  // namespace slotkv::client
