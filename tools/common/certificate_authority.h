// Issues the certificates of local clusters and tests. Every method throws on an error.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <filesystem>
#include <string>

#include "tls/openssl.h"

namespace slotkv::tools {

// A CA whose key exists only in memory. Keys are P-256, and certificates last ten years.
class CertificateAuthority {
 public:
  CertificateAuthority();

  void WriteCertificate(const std::filesystem::path& path) const;
  // Writes a certificate for servers and clients to `stem`.pem, and its key, which only the user
  // may read, to `stem`.key. `names` is a subjectAltName such as "IP:127.0.0.1,DNS:localhost".
  void IssueCertificate(const std::filesystem::path& stem, const std::string& names) const;

 private:
  tls::OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key_;
  tls::OpenSslPointer<X509, X509_free> certificate_;
};

}  // namespace slotkv::tools
