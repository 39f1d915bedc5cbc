#include "tls/record_layer.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"

namespace slotkv::tls {
namespace {

using namespace std::string_view_literals;

// AES-GCM may protect 2^24.5 records with one key.
constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;
// Keeps one call of Decrypt() short if the records are tiny.
constexpr size_t kMaxRecordsPerCall = 64;

constexpr size_t kMessageHeaderBytes = 4;
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\1\1"sv;

unsigned char* AsUnsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

const unsigned char* AsUnsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

size_t LoadBigEndian(std::string_view bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::array<OSSL_PARAM, 2> MakeTagParameters(const char* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<char*>(tag),
                                   TrafficKey::kTagBytes),
           OSSL_PARAM_END}};
}

}  // namespace

size_t GetRecordSize(std::string_view input) {
  if (input.size() < kRecordHeaderBytes) return SIZE_MAX;
  return kRecordHeaderBytes + LoadBigEndian(input.substr(3, 2));
}

absl::Status MakeAlertError(int alert) {
  const char* description = SSL_alert_desc_string_long(alert);
  if (alert == SSL_AD_CERTIFICATE_REQUIRED) description = "it requires a client certificate";
  if (alert == SSL_AD_UNKNOWN_CA)
    description = "it does not trust the CA of this side's certificate";
  return absl::UnauthenticatedError(
      fmt::format("the other side refused the TLS connection: {} (alert {})", description, alert));
}

TrafficKey::TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret,
                       bool is_sender)
    : cipher_(EVP_CIPHER_CTX_new()), digest_(digest) {
  SLOTKV_CHECK(std::cmp_equal(secret.size(), EVP_MD_get_size(digest)) &&
               secret.size() <= secret_.size());
  std::ranges::copy(secret, secret_.begin());
  SLOTKV_CHECK(EVP_CipherInit_ex2(cipher_, cipher, nullptr, nullptr, is_sender, nullptr) == 1);
  DeriveKey();
}

TrafficKey::~TrafficKey() {
  EVP_CIPHER_CTX_free(cipher_);
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TrafficKey::Update() {
  secret_ = ExpandSecret("traffic upd", EVP_MD_get_size(digest_));
  DeriveKey();
}

char* TrafficKey::Encrypt(RecordType type, std::string_view content, char* destination) {
  const auto size = static_cast<uint16_t>(content.size() + sizeof(type) + kTagBytes);
  char* const body = StoreFixed(StoreBytes(destination, "\x17\3\3"), __builtin_bswap16(size));
  char* const tag = body + size - kTagBytes;
  StartRecord(destination);
  Transform(content, body);
  Transform(AsBytes(type), body + content.size());
  int final_size = 0;
  SLOTKV_CHECK(EVP_EncryptFinal_ex(cipher_, AsUnsigned(tag), &final_size) == 1 &&
               EVP_CIPHER_CTX_get_params(cipher_, MakeTagParameters(tag).data()) == 1);
  return tag + kTagBytes;
}

bool TrafficKey::Decrypt(std::string_view record, char* destination) {
  const size_t size = record.size() - kRecordHeaderBytes - kTagBytes;
  StartRecord(record.data());
  Transform(record.substr(kRecordHeaderBytes, size), destination);
  const char* const tag = record.data() + record.size() - kTagBytes;
  int final_size = 0;
  return EVP_CIPHER_CTX_set_params(cipher_, MakeTagParameters(tag).data()) == 1 &&
         EVP_DecryptFinal_ex(cipher_, AsUnsigned(destination), &final_size) == 1;
}

// HKDF-Expand-Label with an empty context. One block of HKDF covers `size`.
TrafficKey::Secret TrafficKey::ExpandSecret(std::string_view label, size_t size) const {
  constexpr std::string_view kPrefix = "tls13 ";
  std::string input = {0, static_cast<char>(size),
                       static_cast<char>(kPrefix.size() + label.size())};
  input.append(kPrefix).append(label).append("\0\1"sv);
  Secret output{};
  SLOTKV_CHECK(HMAC(digest_, secret_.data(), EVP_MD_get_size(digest_), AsUnsigned(input.data()),
                    input.size(), output.data(), nullptr) != nullptr);
  return output;
}

void TrafficKey::DeriveKey() {
  Secret key = ExpandSecret("key", EVP_CIPHER_CTX_get_key_length(cipher_));
  SLOTKV_CHECK(EVP_CipherInit_ex2(cipher_, nullptr, key.data(), nullptr, -1, nullptr) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  std::copy_n(ExpandSecret("iv", iv_.size()).begin(), iv_.size(), iv_.begin());
  record_count_ = 0;
}

void TrafficKey::StartRecord(const char* header) {
  auto nonce = iv_;
  char* const counter = reinterpret_cast<char*>(nonce.data()) + nonce.size() - sizeof(uint64_t);
  StoreFixed(counter, LoadFixed<uint64_t>(counter) ^ __builtin_bswap64(record_count_++));
  SLOTKV_CHECK(EVP_CipherInit_ex2(cipher_, nullptr, nullptr, nonce.data(), -1, nullptr) == 1);
  Transform({header, kRecordHeaderBytes}, /*destination=*/nullptr);  // Only authenticated.
}

void TrafficKey::Transform(std::string_view input, char* destination) {
  int size = 0;
  SLOTKV_CHECK(EVP_CipherUpdate(cipher_, AsUnsigned(destination), &size, AsUnsigned(input.data()),
                                static_cast<int>(input.size())) == 1);
}

char* RecordLayer::Encrypt(std::string_view plaintext, char* destination) {
  if (std::exchange(is_key_update_requested_, false) ||
      send_key_.GetRecordCount() >= kMaxRecordsPerKey) {
    destination = send_key_.Encrypt(RecordType::kHandshake, kKeyUpdate, destination);
    send_key_.Update();
  }
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentBytes) {
    destination = send_key_.Encrypt(RecordType::kApplicationData,
                                    plaintext.substr(offset, kMaxContentBytes), destination);
  }
  return destination;
}

char* RecordLayer::EncryptFinalAlert(char* destination) {
  const char level = final_alert_ == Alert::kCloseNotify ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array content = {level, static_cast<char>(final_alert_)};
  return send_key_.Encrypt(RecordType::kAlert, AsBytes(content), destination);
}

absl::StatusOr<size_t> RecordLayer::Decrypt(std::string_view& input, char* destination) {
  size_t data_size = 0;
  for (size_t count = 0;
       count < kMaxRecordsPerCall && input.size() >= kRecordHeaderBytes && !has_input_ended_;
       ++count) {
    const size_t record_size = GetRecordSize(input);
    if (static_cast<RecordType>(input.front()) != RecordType::kApplicationData) {
      return Fail(Alert::kUnexpectedMessage);
    }
    if (record_size > kMaxRecordBytes) return Fail(Alert::kRecordOverflow);
    if (record_size > input.size()) break;
    constexpr size_t kFramingBytes = kRecordHeaderBytes + TrafficKey::kTagBytes;
    if (record_size <= kFramingBytes ||
        !receive_key_.Decrypt(input.substr(0, record_size), destination + data_size)) {
      return Fail(Alert::kBadRecordMac);
    }
    input.remove_prefix(record_size);
    const std::string_view body(destination + data_size, record_size - kFramingBytes);
    const size_t content_size = body.find_last_not_of('\0');
    if (content_size == std::string_view::npos) return Fail(Alert::kUnexpectedMessage);
    if (content_size > kMaxContentBytes) return Fail(Alert::kRecordOverflow);
    const auto type = static_cast<RecordType>(body[content_size]);
    if (type == RecordType::kHandshake) {
      SLOTKV_RETURN_IF_ERROR(HandleMessages(body.substr(0, content_size)));
      break;  // A key update costs as much as many records.
    }
    if (!message_start_.empty() || remaining_ticket_bytes_ > 0) {
      return Fail(Alert::kUnexpectedMessage);
    }
    if (type == RecordType::kApplicationData) {
      data_size += content_size;
    } else if (type == RecordType::kAlert) {
      SLOTKV_RETURN_IF_ERROR(HandleAlert(body.substr(0, content_size)));
    } else {
      return Fail(Alert::kUnexpectedMessage);
    }
  }
  if (has_input_ended_) input = {};
  return data_size;
}

absl::Status RecordLayer::HandleAlert(std::string_view content) {
  if (content.size() != 2) return Fail(Alert::kUnexpectedMessage);
  const auto alert = static_cast<Alert>(content[1]);
  has_input_ended_ = alert == Alert::kCloseNotify;
  if (has_input_ended_ || alert == Alert::kUserCanceled) return absl::OkStatus();
  if (alert == Alert::kBadRecordMac) return Fail(alert);  // Damage in transit is no refusal.
  return MakeAlertError(static_cast<uint8_t>(alert));
}

// Applies key updates, and skips the session tickets of other servers.
absl::Status RecordLayer::HandleMessages(std::string_view content) {
  if (content.empty()) return Fail(Alert::kUnexpectedMessage);
  while (!content.empty()) {
    if (remaining_ticket_bytes_ > 0) {
      const size_t size = std::min(remaining_ticket_bytes_, content.size());
      remaining_ticket_bytes_ -= size;
      content.remove_prefix(size);
      continue;
    }
    message_start_.push_back(content.front());
    content.remove_prefix(1);
    if (side_ == Side::kClient && message_start_.size() == kMessageHeaderBytes &&
        message_start_.front() == SSL3_MT_NEWSESSION_TICKET) {
      remaining_ticket_bytes_ = LoadBigEndian(std::string_view(message_start_).substr(1));
      message_start_.clear();
    } else if (message_start_.size() == kKeyUpdate.size()) {
      const bool has_request = message_start_ == kKeyUpdateWithRequest;
      if ((!has_request && message_start_ != kKeyUpdate) || !content.empty()) {
        return Fail(Alert::kUnexpectedMessage);
      }
      is_key_update_requested_ |= has_request;
      receive_key_.Update();
      message_start_.clear();
    }
  }
  return absl::OkStatus();
}

absl::Status RecordLayer::Fail(Alert alert) {
  ERR_clear_error();
  final_alert_ = alert;
  return absl::DataLossError(fmt::format("a TLS record is invalid: {}",
                                         SSL_alert_desc_string_long(static_cast<int>(alert))));
}

}  // namespace slotkv::tls
