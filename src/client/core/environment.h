// What the client's core needs from the outside. TCP sockets implement it in production, and the
// simulator in tests.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/types.h"

namespace slotkv::client {

// A handler may close any connection in any call.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // Starts to load what OnReceive() will touch.
  virtual void PrefetchReceive() const {}
  // `input` is all received bytes that were not consumed yet. Returns how many are consumed.
  virtual size_t OnReceive(std::string_view input) = 0;
  // The connection could not be established or has ended. No call follows.
  virtual void OnClose(std::string_view reason) = 0;
  // Like OnClose(), but TLS has failed for a reason that a retry does not resolve.
  virtual void OnRefusal(std::string_view reason) = 0;
};

// A byte stream. No method blocks or calls the handler.
class Connection {
 public:
  struct Closer {
    void operator()(Connection* connection) const { connection->Close(); }
  };

  virtual ~Connection() = default;

  // Starts to load what the next output will touch.
  virtual void PrefetchOutput() {}
  // Returns space for `size` more bytes of output, valid until the next call of any method.
  virtual char* ReserveOutput(size_t size) = 0;
  // Queues the first `size` reserved bytes.
  virtual void CommitOutput(size_t size) = 0;
  // Starts to send the queued output.
  virtual void Flush() = 0;

 private:
  // No call of the handler follows. The environment decides when the object is destroyed.
  virtual void Close() { delete this; }
};

// Resetting the handle closes the connection.
using ConnectionHandle = std::unique_ptr<Connection, Connection::Closer>;

class Environment {
 public:
  virtual ~Environment() = default;

  virtual Instant GetTime() const = 0;  // Monotonic.
  // Returns a recent time up to which all input has been passed to the handlers, or is being.
  virtual Instant GetPollTime() const { return GetTime(); }
  // Replaces `password` if it has been rotated.
  virtual void RefreshPassword(std::string& /*password*/) {}
  // Output is buffered until the connection is established. A failure is reported by OnClose().
  virtual ConnectionHandle Connect(const std::string& address, ConnectionHandler& handler) = 0;
};

}  // namespace slotkv::client
