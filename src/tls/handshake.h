// One TLS handshake by OpenSSL, without I/O.
#pragma once

#include <absl/status/status.h>
#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "tls/context.h"
#include "tls/record_layer.h"

namespace slotkv::tls {

// Threads: one at a time. A step takes up to a few milliseconds.
class Handshake {
 public:
  // A server refuses a ClientHello whose records are larger in total.
  static constexpr size_t kMaxClientHelloBytes = 4 * kKiB;
  // What one handshake allocates at most.
  static constexpr size_t kMemoryBytes = 128 * kKiB;

  // A client verifies that the server's certificate is for `host`, a name or an IP address.
  Handshake(std::shared_ptr<const Context> context, const std::string& host);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;
  ~Handshake();

  // Removes the handshake's whole units from the start of `input`, and appends the answer to
  // `output`, also after an error. A client's first call needs no input. Returns the record layer
  // once the handshake is complete, and null before. An error is final, and is kUnauthenticated.
  absl::StatusOr<std::unique_ptr<RecordLayer>> Advance(std::string_view& input,
                                                       std::string& output);

  // Returns the size of the unit at the start of `input`, which is not empty, or more than
  // input.size() if the unit is incomplete. A unit is all records of a ClientHello, or one other
  // record. Fails if `side` cannot accept the unit. Takes no time, unlike Advance().
  static absl::StatusOr<size_t> GetUnitSize(Side side, std::string_view input);

 private:
  absl::Status RunOpenSsl(std::string_view unit, std::string& output);
  absl::Status DescribeFailure() const;

  const std::shared_ptr<const Context> context_;
  const std::string expected_name_;
  SSL* handle_;  // Null once a RecordLayer owns it.
};

// Runs a handshake between two contexts in memory, and returns the error of the side that fails.
absl::Status CheckContextsConnect(const std::shared_ptr<const Context>& client_context,
                                  const std::shared_ptr<const Context>& server_context,
                                  const std::string& host);

}  // namespace slotkv::tls
