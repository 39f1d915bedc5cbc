#include "tls/handshake.h"

#include <absl/strings/escaping.h>
#include <endian.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "tls/openssl.h"

namespace slotkv::tls {
namespace {

constexpr size_t kMaxQuotedBytes = 100;

template <typename... Arguments>
absl::Status MakeError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::UnauthenticatedError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// GetUnitSize() for a ClientHello. OpenSSL allocates whatever size a message declares, up to
// 128 KiB, so it gets the message only once that is complete.
absl::StatusOr<size_t> GetClientHelloSize(std::string_view input) {
  constexpr size_t kMessageHeaderBytes = 4;  // The type, and a big-endian size of 24 bits.
  std::string header;
  size_t received_bytes = 0;  // Of the message.
  size_t message_bytes = kMessageHeaderBytes;
  size_t offset = 0;
  const auto make_size_error = [] {
    return MakeError("the ClientHello exceeds the limit of {} bytes",
                     Handshake::kMaxClientHelloBytes);
  };
  while (received_bytes < message_bytes) {
    if (offset + kRecordHeaderBytes + message_bytes - received_bytes >
        Handshake::kMaxClientHelloBytes) {
      return make_size_error();
    }
    const std::string_view rest = input.substr(offset);
    if (rest.size() < kRecordHeaderBytes) return SIZE_MAX;
    if (!StartsHandshake(rest.front())) return MakeError("a TLS record interrupts the ClientHello");
    const size_t record_bytes = GetRecordSize(rest);
    offset += record_bytes;
    if (offset > Handshake::kMaxClientHelloBytes) return make_size_error();
    if (offset > input.size()) return SIZE_MAX;
    const std::string_view fragment = rest.substr(0, record_bytes).substr(kRecordHeaderBytes);
    received_bytes += fragment.size();
    header += fragment.substr(0, kMessageHeaderBytes - header.size());
    if (header.size() == kMessageHeaderBytes) {
      message_bytes =
          kMessageHeaderBytes + (be32toh(LoadFixed<uint32_t>(header.data())) & 0xffffff);
    }
  }
  if (received_bytes > message_bytes)
    return MakeError("data follows the ClientHello in its record");
  return offset;
}

}  // namespace

Handshake::Handshake(std::shared_ptr<const Context> context, const std::string& host)
    : context_(std::move(context)),
      expected_name_(
          context_->GetOptions().server_name.empty() ? host : context_->GetOptions().server_name),
      handle_(SSL_new(context_->GetHandle())) {
  SLOTKV_CHECK(handle_ != nullptr, "{}", TakeOpenSslError());
  SSL_set_bio(handle_, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (context_->GetSide() == Side::kServer) {
    SSL_set_accept_state(handle_);
    return;
  }
  SSL_set_connect_state(handle_);
  // OpenSSL verifies no name if it is given an empty one.
  const char* const name = *expected_name_.c_str() == '\0' ? "invalid" : expected_name_.c_str();
  X509_VERIFY_PARAM* const parameters = SSL_get0_param(handle_);
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, name) != 1) {
    SLOTKV_CHECK(X509_VERIFY_PARAM_set1_host(parameters, name, 0) == 1);
    X509_VERIFY_PARAM_set_hostflags(parameters, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
    SSL_set_tlsext_host_name(handle_, name);
  }
}

Handshake::~Handshake() { SSL_free(handle_); }

// OpenSSL gets one unit at a time, so that it never takes a record that follows the handshake.
absl::StatusOr<std::unique_ptr<RecordLayer>> Handshake::Advance(std::string_view& input,
                                                                std::string& output) {
  if (context_->GetSide() == Side::kClient && SSL_in_before(handle_) == 1) {
    SLOTKV_RETURN_IF_ERROR(RunOpenSsl({}, output));
  }
  while (!input.empty()) {
    const absl::StatusOr<size_t> size = GetUnitSize(context_->GetSide(), input);
    SLOTKV_RETURN_IF_ERROR(size.status());
    if (*size > input.size()) break;
    const std::string_view unit = input.substr(0, *size);
    input.remove_prefix(*size);
    SLOTKV_RETURN_IF_ERROR(RunOpenSsl(unit, output));
    if (SSL_is_init_finished(handle_) == 1)
      return std::make_unique<RecordLayer>(std::exchange(handle_, nullptr));
  }
  return nullptr;
}

absl::StatusOr<size_t> Handshake::GetUnitSize(Side side, std::string_view input) {
  const auto type = static_cast<RecordType>(input.front());
  if (type < RecordType::kChangeCipherSpec || type > RecordType::kApplicationData) {
    // What a client sends in plaintext can be a password, so only a server's bytes are quoted.
    if (side == Side::kServer) return MakeError("the client does not use TLS");
    return MakeError("the port does not use TLS; it sent \"{}\"",
                     absl::CHexEscape({input.data(), std::min(input.size(), kMaxQuotedBytes)}));
  }
  if (side == Side::kServer && type == RecordType::kHandshake) return GetClientHelloSize(input);
  const size_t size = GetRecordSize(input);
  if (input.size() < kRecordHeaderBytes || size <= RecordLayer::kMaxRecordBytes) return size;
  return MakeError("a TLS handshake record of {} bytes exceeds the limit of {} bytes", size,
                   RecordLayer::kMaxRecordBytes);
}

absl::Status Handshake::RunOpenSsl(std::string_view unit, std::string& output) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(handle_), unit.data(), static_cast<int>(unit.size()));
  const int error = SSL_get_error(handle_, SSL_do_handshake(handle_));
  char* bytes = nullptr;
  const auto size = BIO_get_mem_data(SSL_get_wbio(handle_), &bytes);
  if (size > 0) output.append(bytes, size);
  BIO_reset(SSL_get_wbio(handle_));
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return absl::OkStatus();
  return DescribeFailure();
}

absl::Status Handshake::DescribeFailure() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  absl::Status alert = GetReceivedAlert();
  const std::string description = TakeOpenSslError();
  const char* const other_side = context_->GetSide() == Side::kServer ? "client" : "server";
  const std::string& ca_file = context_->GetOptions().ca_file;
  switch (const auto result = SSL_get_verify_result(handle_); result) {
    case X509_V_OK:
      break;
    case X509_V_ERR_HOSTNAME_MISMATCH:
    case X509_V_ERR_IP_ADDRESS_MISMATCH:
      return MakeError("the server's TLS certificate is not valid for {:?}", expected_name_);
    default:
      return MakeError("the {}'s TLS certificate fails verification against {}: {}", other_side,
                       ca_file.empty() ? "the system's CAs" : "the CAs in " + ca_file,
                       X509_verify_cert_error_string(result));
  }
  if (absl::IsUnauthenticated(alert)) return alert;
  if (reason == SSL_R_UNSUPPORTED_PROTOCOL) {
    return MakeError("the {} does not support TLS 1.3", other_side);
  }
  return MakeError("the TLS handshake failed: {}", description);
}

absl::Status CheckContextsConnect(const std::shared_ptr<const Context>& client_context,
                                  const std::shared_ptr<const Context>& server_context,
                                  const std::string& host) {
  Handshake client(client_context, host);
  Handshake server(server_context, /*host=*/"");
  std::string flight;
  for (Handshake* side = &client;; side = side == &client ? &server : &client) {
    const std::string received = std::exchange(flight, {});
    std::string_view input = received;
    const auto records = side->Advance(input, flight);
    if (!records.ok() || flight.empty()) return records.status();
  }
}

}  // namespace slotkv::tls
