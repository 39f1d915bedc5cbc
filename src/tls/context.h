// The certificates and settings of one side of TLS 1.3 connections.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <string>

namespace slotkv::tls {

enum class Side : uint8_t { kClient, kServer };

// All files are in PEM format.
struct ContextOptions {
  // The CAs that issue the other side's certificate. If it is empty, a client uses the system's,
  // and a server asks for no certificate.
  std::string ca_file;
  std::string certificate_file;  // The certificate, then any intermediate CAs.
  std::string key_file;          // Empty: the key is in `certificate_file`.
  std::string server_name;       // For a client: the name to verify instead of the host.
};

// Immutable. Threads: all.
class Context {
 public:
  // Fails, naming the file, if one is unreadable or invalid, if the key is not the certificate's,
  // or if the certificate is outside its validity period. A server needs a certificate.
  static absl::StatusOr<std::shared_ptr<const Context>> Create(Side side,
                                                               const ContextOptions& options);
  Context(Side side, ContextOptions options);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  ~Context();

  Side GetSide() const { return side_; }
  const ContextOptions& GetOptions() const { return options_; }
  SSL_CTX* GetHandle() const { return handle_; }
  // Returns the Unix time in seconds at which the certificate or one of its known issuers expires,
  // or 0 if there is no certificate.
  int64_t GetExpiryTime() const { return expiry_time_; }
  // Returns whether clients accept the certificate for `host`, a name or an IP address.
  // Requires: the context has a certificate.
  bool NamesHost(const std::string& host) const;

 private:
  absl::Status LoadAuthorities();
  absl::Status LoadCertificate();

  const Side side_;
  const ContextOptions options_;
  SSL_CTX* const handle_;
  int64_t expiry_time_ = 0;
};

}  // namespace slotkv::tls
