#pragma once

#include <chrono>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/byte_queue.h"
#include "base/file_descriptor.h"
#include "tls/client_session.h"
#include "tools/common/client_access.h"

namespace slotkv::tools {

// The server answered a command with a RESP error. what() begins with the error's code, as in
// "ERR".
class ReplyError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A blocking connection to the client port of one node. A network failure or a timeout throws
// std::system_error, after which the connection is unusable.
class RespConnection {
 public:
  // Authenticates if `access` has a password. `timeout` applies to each system call.
  RespConnection(std::string address, const ClientAccess& access, std::chrono::seconds timeout);

  // Returns the reply, which must be a string. Throws ReplyError for an error reply.
  std::string Execute(std::initializer_list<std::string_view> arguments);

 private:
  void Connect(std::chrono::seconds timeout);
  void Send(std::string_view bytes);
  void SendTlsOutput();
  void Receive(ByteQueue& input);
  [[noreturn]] void ThrowSocketError(std::string_view operation) const;

  std::string address_;
  FileDescriptor socket_;
  std::unique_ptr<tls::ClientSession> tls_;  // Null for plaintext.
};

// Returns the value of the field `name` in a reply to INFO. Throws if the node has no such field.
std::string GetInfoField(const std::string& info, std::string_view name);

}  // namespace slotkv::tools
