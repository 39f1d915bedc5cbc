// The client's side of a TLS connection, for callers that move the bytes themselves and can spend
// the time of a handshake on their own thread.
#pragma once

#include <absl/status/status.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/byte_queue.h"
#include "tls/handshake.h"

namespace slotkv::tls {

// Threads: one at a time.
class ClientSession {
 public:
  // Queues the first message of the handshake. `host` is as for Handshake.
  ClientSession(std::shared_ptr<const Context> context, const std::string& host);

  // The bytes that the caller has received from the socket, and those that it must send.
  ByteQueue& GetSocketInput() { return socket_input_; }
  ByteQueue& GetSocketOutput() { return socket_output_; }

  // Adds `plaintext` to the socket output, once the handshake is complete.
  void Write(std::string_view plaintext);
  // Handles the socket input, and appends its data to `plaintext`. It can add socket output. An
  // error is final. It is kUnauthenticated if either side has refused the other.
  absl::Status Read(ByteQueue& plaintext);

 private:
  absl::Status AdvanceHandshake(std::string_view& input);

  std::unique_ptr<Handshake> handshake_;
  std::unique_ptr<RecordLayer> records_;  // Null during the handshake.
  absl::Status failure_;
  std::string early_plaintext_;  // Written during the handshake.
  ByteQueue socket_input_;
  ByteQueue socket_output_;
};

}  // namespace slotkv::tls
