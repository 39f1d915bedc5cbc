// The records of an established TLS 1.3 connection (RFC 8446, section 5), over OpenSSL's ciphers.
//
// Unlike SSL_read() and SSL_write(), it encrypts and decrypts between the caller's buffers, never
// allocates, and holds 3 KiB. journal/tls.md compares them.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"
#include "tls/context.h"

namespace slotkv::tls {

enum class RecordType : uint8_t {
  kChangeCipherSpec = 20,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23,
};

inline constexpr size_t kRecordHeaderBytes = 5;

// Returns whether a connection whose client sent `first_byte` first uses TLS.
constexpr bool StartsHandshake(char first_byte) {
  return static_cast<RecordType>(first_byte) == RecordType::kHandshake;
}

// Returns the size of the record at the start of `input`, with its header, or SIZE_MAX if the
// header is incomplete.
size_t GetRecordSize(std::string_view input);

// The key of one direction, and its record counter.
class TrafficKey {
 public:
  static constexpr size_t kTagBytes = 16;

  TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret,
             bool is_sender);
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  uint64_t GetRecordCount() const { return record_count_; }
  // Switches to the next generation of the key.
  void Update();
  // Stores one record at `destination`, and returns its end.
  char* Encrypt(RecordType type, std::string_view content, char* destination);
  // Stores the content, type and padding of `record`. Returns false if it is not authentic.
  // Requires: `record` is longer than a header and a tag.
  bool Decrypt(std::string_view record, char* destination);

 private:
  using Secret = std::array<unsigned char, 48>;

  Secret ExpandSecret(std::string_view label, size_t size) const;
  void DeriveKey();
  void StartRecord(const char* header);
  void Transform(std::string_view input, char* destination);

  EVP_CIPHER_CTX* const cipher_;
  uint64_t record_count_ = 0;
  std::array<unsigned char, 12> iv_{};
  const EVP_MD* const digest_;
  Secret secret_{};
};

// Threads: one at a time.
class RecordLayer {
 public:
  static constexpr size_t kMaxContentBytes = 16 * kKiB;
  static constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxContentBytes + 256;
  // The object and the state of its two ciphers.
  static constexpr size_t kMemoryBytes = 3 * kKiB;

  RecordLayer(Side side, const EVP_CIPHER* cipher, const EVP_MD* digest,
              std::string_view send_secret, std::string_view receive_secret)
      : send_key_(cipher, digest, send_secret, /*is_sender=*/true),
        receive_key_(cipher, digest, receive_secret, /*is_sender=*/false),
        side_(side) {}

  // Returns the space that encrypting `size` bytes needs at most.
  static constexpr size_t GetEncryptedSizeBound(size_t size) {
    constexpr size_t kOverheadBytes = kRecordHeaderBytes + 1 + TrafficKey::kTagBytes;
    return size + (size / kMaxContentBytes + 3) * kOverheadBytes;  // With a key update.
  }

  // These store records at `destination`, and return their end.
  char* Encrypt(std::string_view plaintext, char* destination);
  // Ends the output, with the reason if Decrypt() has failed. Needs GetEncryptedSizeBound(0) bytes.
  char* EncryptFinalAlert(char* destination);

  // Removes whole records from the start of `input`, stores their data at `destination`, which
  // has `input.size()` bytes, and returns its size. The work of one call is bounded, so whole
  // records can remain. An error is final: kUnauthenticated for an alert, otherwise kDataLoss.
  absl::StatusOr<size_t> Decrypt(std::string_view& input, char* destination);
  // Returns whether the other side has ended its output.
  bool HasInputEnded() const { return has_input_ended_; }

 private:
  enum class Alert : uint8_t {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
    kUserCanceled = 90,
  };

  absl::Status HandleAlert(std::string_view content);
  absl::Status HandleMessages(std::string_view content);
  absl::Status Fail(Alert alert);

  TrafficKey send_key_;
  TrafficKey receive_key_;
  const Side side_;
  bool is_key_update_requested_ = false;
  bool has_input_ended_ = false;
  Alert final_alert_ = Alert::kCloseNotify;
  // A handshake message can span records.
  std::string message_start_;
  size_t remaining_ticket_bytes_ = 0;
};

// Returns the error for a fatal alert from the other side.
absl::Status MakeAlertError(int alert);

}  // namespace slotkv::tls
