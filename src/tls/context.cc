#include "tls/context.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/types.h"
#include "tls/openssl.h"

namespace slotkv::tls {
namespace {

// The server's order decides. The first is the fastest on processors with AES instructions.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
constexpr size_t kMaxCertificateChainBytes = 24 * kKiB;

absl::Status MakeFileError(std::string_view contents, const std::string& path) {
  return absl::InvalidArgumentError(
      fmt::format("cannot load {} in PEM format from {}: {}", contents, path, TakeOpenSslError()));
}

std::tm ConvertTime(const ASN1_TIME* time) {
  std::tm result{};
  ASN1_TIME_to_tm(time, &result);
  return result;
}

int64_t GetNotAfterTime(const X509* certificate) {
  std::tm end = ConvertTime(X509_get0_notAfter(certificate));
  return timegm(&end);
}

std::vector<X509*> ListCertificates(const STACK_OF(X509) * stack) {
  std::vector<X509*> certificates(std::max(sk_X509_num(stack), 0));
  int index = 0;
  for (X509*& certificate : certificates) certificate = sk_X509_value(stack, index++);
  return certificates;
}

// Returns the expiry time of the longest-lived path from `certificate` through `sent` to a CA.
int64_t FindPathExpiryTime(X509* certificate, std::vector<X509*> sent,
                           const std::vector<X509*>& trusted) {
  const auto is_issuer = [&](X509* other) {
    return X509_check_issued(other, certificate) == X509_V_OK;
  };
  std::vector<X509*> issuers;
  std::ranges::copy_if(sent, std::back_inserter(issuers), is_issuer);
  std::erase_if(sent, is_issuer);
  std::optional<int64_t> issuer_time;
  for (X509* const issuer : issuers) {
    issuer_time = std::max(issuer_time.value_or(0), FindPathExpiryTime(issuer, sent, trusted));
  }
  for (X509* const authority : trusted) {
    // A client that trusts only the root depends on the intermediate CA that is sent.
    if (is_issuer(authority) && (issuers.empty() || X509_self_signed(authority, 0) == 1)) {
      issuer_time = std::max(issuer_time.value_or(0), GetNotAfterTime(authority));
    }
  }
  return std::min(GetNotAfterTime(certificate), issuer_time.value_or(INT64_MAX));
}

int64_t FindChainExpiryTime(SSL_CTX* handle) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(handle, &intermediates);
  STACK_OF(X509)* const authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(handle));
  const int64_t expiry_time =
      FindPathExpiryTime(SSL_CTX_get0_certificate(handle), ListCertificates(intermediates),
                         ListCertificates(authorities));
  sk_X509_pop_free(authorities, X509_free);
  return expiry_time;
}

// Replaces OpenSSL's prompt on the terminal.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* is_key_encrypted) {
  if (is_key_encrypted != nullptr) *static_cast<bool*>(is_key_encrypted) = true;
  return -1;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Context>> Context::Create(Side side,
                                                               const ContextOptions& options) {
  ERR_clear_error();
  auto context = std::make_shared<Context>(side, options);
  SLOTKV_RETURN_IF_ERROR(context->LoadAuthorities());
  if (!options.certificate_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(context->LoadCertificate());
  } else if (side == Side::kServer || !options.key_file.empty()) {
    return absl::InvalidArgumentError("the TLS certificate file is not set");
  }
  return context;
}

Context::Context(Side side, ContextOptions options)
    : side_(side),
      options_(std::move(options)),
      handle_(SSL_CTX_new(side == Side::kServer ? TLS_server_method() : TLS_client_method())) {
  SLOTKV_CHECK(handle_ != nullptr, "{}", TakeOpenSslError());
  SSL_CTX_set_min_proto_version(handle_, TLS1_3_VERSION);
  SSL_CTX_set_max_proto_version(handle_, TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(handle_, 0);
  SSL_CTX_set_session_cache_mode(handle_, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_ciphersuites(handle_, kCipherSuites);
  SSL_CTX_set_options(handle_, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(handle_, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_max_cert_list(handle_, kMaxCertificateChainBytes);
  SSL_CTX_set_default_passwd_cb(handle_, RefusePassphrase);
}

Context::~Context() { SSL_CTX_free(handle_); }

bool Context::NamesHost(const std::string& host) const {
  constexpr int kNotAnIpAddress = -2;
  X509* const certificate = SSL_CTX_get0_certificate(handle_);
  const int result = X509_check_ip_asc(certificate, host.c_str(), 0);
  if (result != kNotAnIpAddress) return result == 1;
  return X509_check_host(certificate, host.data(), host.size(),
                         X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS, nullptr) == 1;
}

absl::Status Context::LoadAuthorities() {
  if (options_.ca_file.empty()) {
    if (side_ == Side::kServer) return absl::OkStatus();
    SSL_CTX_set_default_verify_paths(handle_);
  } else if (SSL_CTX_load_verify_file(handle_, options_.ca_file.c_str()) != 1) {
    return MakeFileError("CA certificates", options_.ca_file);
  }
  // An intermediate CA in the file is trusted without its root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle_), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_verify(handle_, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return absl::OkStatus();
}

absl::Status Context::LoadCertificate() {
  const std::string& path = options_.certificate_file;
  const std::string& key_path = options_.key_file.empty() ? path : options_.key_file;
  // In this order a key that does not match is dropped, and is not reported as a bad file.
  bool is_key_encrypted = false;
  SSL_CTX_set_default_passwd_cb_userdata(handle_, &is_key_encrypted);
  const int key_result = SSL_CTX_use_PrivateKey_file(handle_, key_path.c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set_default_passwd_cb_userdata(handle_, nullptr);
  if (key_result != 1) {
    absl::Status error = MakeFileError("a private key", key_path);
    if (!is_key_encrypted) return error;
    return absl::InvalidArgumentError(
        fmt::format("the private key in {} has a passphrase; `openssl pkey` removes it", key_path));
  }
  if (SSL_CTX_use_certificate_chain_file(handle_, path.c_str()) != 1) {
    return MakeFileError("a certificate", path);
  }
  if (SSL_CTX_check_private_key(handle_) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError(fmt::format(
        "the private key in {} does not belong to the first certificate in {}", key_path, path));
  }
  const X509* const certificate = SSL_CTX_get0_certificate(handle_);
  std::tm start = ConvertTime(X509_get0_notBefore(certificate));
  std::tm end = ConvertTime(X509_get0_notAfter(certificate));
  expiry_time_ = FindChainExpiryTime(handle_);
  const std::time_t now = std::time(nullptr);
  if (now >= timegm(&start) && now <= timegm(&end)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the certificate in {} {}: it is valid from {:%F %T} to {:%F %T} UTC", path,
                  now > timegm(&end) ? "has expired" : "is not yet valid", start, end));
}

}  // namespace slotkv::tls
