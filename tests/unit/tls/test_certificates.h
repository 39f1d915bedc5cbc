#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <memory>
#include <string>

#include "tls/context.h"
#include "tools/common/certificate_authority.h"

namespace slotkv::tls {

// A temporary directory with two CAs, "ca.pem" and "other-ca.pem". Each has issued one certificate
// for 127.0.0.1 and localhost: "node.pem" with "node.key", and "other.pem" with "other.key".
class TestCertificates {
 public:
  TestCertificates() : directory_(testing::TempDir() + "slotkv-certificates-XXXXXX") {
    EXPECT_NE(mkdtemp(directory_.data()), nullptr);
    for (const auto& [ca_name, stem] : {std::pair{"ca.pem", "node"}, {"other-ca.pem", "other"}}) {
      const tools::CertificateAuthority authority;
      authority.WriteCertificate(GetPath(ca_name));
      authority.IssueCertificate(GetPath(stem), "IP:127.0.0.1,DNS:localhost");
    }
  }
  TestCertificates(const TestCertificates&) = delete;
  TestCertificates& operator=(const TestCertificates&) = delete;
  ~TestCertificates() { std::filesystem::remove_all(directory_); }

  std::string GetPath(const std::string& name) const {
    return name.empty() ? "" : directory_ + "/" + name;
  }

  // `ca_name` and `stem` may be empty.
  std::shared_ptr<const Context> CreateContext(Side side, const std::string& ca_name,
                                               const std::string& stem) const {
    if (stem.empty()) return Context::Create(side, {GetPath(ca_name)}).value();
    return Context::Create(side, {GetPath(ca_name), GetPath(stem + ".pem"), GetPath(stem + ".key")})
        .value();
  }

 private:
  std::string directory_;
};

}  // namespace slotkv::tls
