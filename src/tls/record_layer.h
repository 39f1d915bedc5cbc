// The records of an established TLS connection, by SSL_read() and SSL_write(), without I/O.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"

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

// Threads: one at a time.
class RecordLayer {
 public:
  using Output = absl::FunctionRef<void(std::string_view)>;

  static constexpr size_t kMaxContentBytes = 16 * kKiB;
  static constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxContentBytes + 256;
  // What OpenSSL holds between calls, with the other side's certificate.
  static constexpr size_t kMemoryBytes = 23 * kKiB;

  // Takes ownership of `handle`, whose handshake is complete.
  explicit RecordLayer(SSL* handle);
  RecordLayer(const RecordLayer&) = delete;
  RecordLayer& operator=(const RecordLayer&) = delete;
  ~RecordLayer();

  // Returns the size of the records for `size` bytes, unless the other side asked for small
  // records.
  static constexpr size_t EstimateEncryptedSize(size_t size) {
    constexpr size_t kOverheadBytes = kRecordHeaderBytes + 17;     // The content type and the tag.
    return size + (size / kMaxContentBytes + 3) * kOverheadBytes;  // With a key update.
  }

  // Passes the records for `plaintext` to `output`. After an error there are none, and Decrypt()
  // returns it.
  void Encrypt(std::string_view plaintext, Output output);
  // Ends the output, with the reason if Decrypt() has failed.
  void EncryptFinalAlert(Output output);

  // Removes whole records from the start of `input`, stores their data at `destination`, which
  // has `input.size()` bytes, and returns its size. The work of one call is bounded, so whole
  // records can remain. An error is final: kUnauthenticated for an alert, otherwise kDataLoss.
  absl::StatusOr<size_t> Decrypt(std::string_view& input, char* destination);
  // Returns whether the other side has ended its output.
  bool HasInputEnded() const { return has_input_ended_; }

 private:
  BIO* CreateBio();
  static int ReadBio(BIO* bio, char* destination, size_t capacity, size_t* size);
  static int WriteBio(BIO* bio, const char* bytes, size_t size, size_t* written_size);

  absl::Status HandleRecordWithoutData();

  SSL* const handle_;
  std::string_view input_;          // What ReadBio() has yet to pass on, during Decrypt().
  const Output* output_ = nullptr;  // Where WriteBio() writes, or null for `deferred_output_`.
  std::string
      deferred_output_;  // Answers to key updates and alerts, which precede further records.
  uint64_t key_record_count_ = 0;  // Records sent with the current key.
  bool has_input_ended_ = false;
  absl::Status failure_;
};

// Returns an error if the calling thread's first OpenSSL error is an alert from the other side.
absl::Status GetReceivedAlert();

}  // namespace slotkv::tls
