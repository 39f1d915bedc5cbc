#include "tls/record_layer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

#include "base/check.h"
#include "tls/openssl.h"

namespace slotkv::tls {
namespace {

// AES-GCM may protect 2^24.5 records with one key, and OpenSSL 3.0 does not count them.
constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;
// Keeps one call of Decrypt() short if the records are tiny.
constexpr size_t kMaxRecordsPerCall = 64;
// The answers to about 150 key updates, between two calls of Encrypt().
constexpr size_t kMaxDeferredBytes = 4 * kKiB;

absl::Status MakeRecordError(std::string_view cause) {
  return absl::DataLossError(fmt::format("a TLS record is invalid: {}", cause));
}

absl::Status MakeAlertError(int alert) {
  const char* description = SSL_alert_desc_string_long(alert);
  if (alert == SSL_AD_CERTIFICATE_REQUIRED) description = "it requires a client certificate";
  if (alert == SSL_AD_UNKNOWN_CA) {
    description = "it does not trust the CA of this side's certificate";
  }
  if (alert == SSL_AD_BAD_RECORD_MAC) return MakeRecordError(description);  // This is no refusal.
  return absl::UnauthenticatedError(
      fmt::format("the other side refused the TLS connection: {} (alert {})", description, alert));
}

}  // namespace

size_t GetRecordSize(std::string_view input) {
  if (input.size() < kRecordHeaderBytes) return SIZE_MAX;
  return kRecordHeaderBytes + size_t{static_cast<uint8_t>(input[3])} * 256 +
         static_cast<uint8_t>(input[4]);
}

absl::Status GetReceivedAlert() {
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  return alert > 0 && alert <= UINT8_MAX ? MakeAlertError(alert) : absl::OkStatus();
}

RecordLayer::RecordLayer(SSL* handle) : handle_(handle) {
  BIO* const bio = CreateBio();
  SSL_set_bio(handle_, bio, bio);
  SSL_free_buffers(handle_);
}

RecordLayer::~RecordLayer() { SSL_free(handle_); }

void RecordLayer::Encrypt(std::string_view plaintext, Output output) {
  if (plaintext.empty() || !failure_.ok()) return;
  if (key_record_count_ >= kMaxRecordsPerKey &&
      SSL_key_update(handle_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    key_record_count_ = 0;
  }
  if (!deferred_output_.empty()) output(std::exchange(deferred_output_, {}));
  output_ = &output;
  size_t size = 0;
  if (SSL_write_ex(handle_, plaintext.data(), plaintext.size(), &size) != 1) {
    failure_ = MakeRecordError(TakeOpenSslError());
  }
  output_ = nullptr;
}

void RecordLayer::EncryptFinalAlert(Output output) {
  if (failure_.ok()) SSL_shutdown(handle_);
  output(std::exchange(deferred_output_, {}));
}

// OpenSSL gets whole records only, so that it holds no buffer between calls.
absl::StatusOr<size_t> RecordLayer::Decrypt(std::string_view& input, char* destination) {
  SLOTKV_RETURN_IF_ERROR(failure_);
  ERR_clear_error();
  size_t data_size = 0;
  for (size_t count = 0; count < kMaxRecordsPerCall && input.size() >= kRecordHeaderBytes;
       ++count) {
    const size_t record_size = GetRecordSize(input);
    if (record_size > kMaxRecordBytes) return failure_ = MakeRecordError("record overflow");
    if (record_size > input.size() || has_input_ended_) break;
    input_ = input.substr(0, record_size);
    input.remove_prefix(record_size);
    size_t size = 0;
    if (SSL_read_ex(handle_, destination + data_size, record_size, &size) != 1) {
      failure_ = HandleRecordWithoutData();
      SLOTKV_RETURN_IF_ERROR(failure_);
      break;  // A key update costs as much as many records.
    }
    data_size += size;
  }
  if (has_input_ended_) input = {};
  return data_size;
}

absl::Status RecordLayer::HandleRecordWithoutData() {
  if (SSL_want_read(handle_)) {
    if (deferred_output_.size() > kMaxDeferredBytes) return MakeRecordError("too many key updates");
    // OpenSSL would buffer the message, and SSL_write() would wait for the rest of it.
    return SSL_in_init(handle_) == 1 ? MakeRecordError("a handshake message spans records")
                                     : absl::OkStatus();
  }
  has_input_ended_ = SSL_get_error(handle_, 0) == SSL_ERROR_ZERO_RETURN;
  if (has_input_ended_) return absl::OkStatus();
  const absl::Status alert = GetReceivedAlert();
  const std::string cause = TakeOpenSslError();
  return alert.ok() ? MakeRecordError(cause) : alert;
}

BIO* RecordLayer::CreateBio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "slotkv");
    BIO_meth_set_read_ex(method, ReadBio);
    BIO_meth_set_write_ex(method, WriteBio);
    BIO_meth_set_ctrl(method, [](BIO*, int command, auto number, void*) {
      return static_cast<decltype(number)>(command == BIO_CTRL_FLUSH);
    });
    return method;
  }();
  BIO* const bio = BIO_new(kMethod);
  BIO_set_data(bio, this);
  return bio;
}

int RecordLayer::ReadBio(BIO* bio, char* destination, size_t capacity, size_t* size) {
  std::string_view& input = static_cast<RecordLayer*>(BIO_get_data(bio))->input_;
  *size = input.copy(destination, capacity);
  input.remove_prefix(*size);
  BIO_clear_retry_flags(bio);
  if (*size == 0) BIO_set_retry_read(bio);
  return static_cast<int>(*size > 0);
}

int RecordLayer::WriteBio(BIO* bio, const char* bytes, size_t size, size_t* written_size) {
  RecordLayer& layer = *static_cast<RecordLayer*>(BIO_get_data(bio));
  if (layer.output_ == nullptr) {
    layer.deferred_output_.append(bytes, size);
  } else {
    (*layer.output_)({bytes, size});
  }
  ++layer.key_record_count_;
  *written_size = size;
  return 1;
}

}  // namespace slotkv::tls
