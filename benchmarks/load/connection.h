#pragma once

#include <poll.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/byte_queue.h"
#include "benchmarks/load/workload.h"

namespace slotkv::bench {

// The server is unreachable, closed the connection or violated its protocol.
class ConnectionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Waits at most `max_wait` for one of the `events` of `descriptors`.
void WaitForEvents(std::span<pollfd> descriptors, Clock::duration max_wait);

// A buffered TCP connection. Methods throw ConnectionError, and block only where stated.
class Connection {
 public:
  // Connects to HOST:PORT, blocking for at most one second. Uses TLS if `access` does.
  explicit Connection(const std::string& address, const tools::ClientAccess& access = {});
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  std::string& GetOutput() { return output_; }
  // Sends as much of the output as the socket accepts.
  void Flush();

  // Returns whether the input has grown. Invalidates the result of GetInput().
  bool Receive();
  std::string_view GetInput() const { return input_.GetContents(); }
  void Consume(size_t byte_count) { input_.Consume(byte_count); }

  // Flushes and blocks until bytes arrive, or throws after `deadline`.
  void AwaitInput(Clock::time_point deadline);

  pollfd GetPollRequest() const;

 private:
  size_t SendToSocket(std::string_view bytes) const;
  bool DecryptInput();

  int descriptor_;
  std::string output_;
  size_t sent_size_ = 0;
  ByteQueue input_;
  size_t receive_bytes_;
  std::unique_ptr<tls::ClientSession> tls_;  // Null for plaintext.
};

}  // namespace slotkv::bench
