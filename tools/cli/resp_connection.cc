#include "tools/cli/resp_connection.h"

#include <sys/socket.h>

#include <memory>

#include "base/host_lookup.h"
#include "base/types.h"
#include "protocol/resp_reply.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

RespConnection::RespConnection(std::string address, const ClientAccess& access,
                               std::chrono::seconds timeout)
    : address_(std::move(address)), tls_(access.StartTlsSession(address_)) {
  Connect(timeout);
  const std::string password = access.GetRespPassword();
  if (!password.empty()) Execute({"AUTH", "default", password});
}

std::string RespConnection::Execute(std::initializer_list<std::string_view> arguments) {
  using Result = protocol::RespReplyParser::Result;
  std::string request;
  protocol::AppendRespCommand(request, arguments);
  if (tls_ == nullptr) {
    Send(request);
  } else {
    tls_->Write(request);
    SendTlsOutput();
  }

  protocol::RespReplyParser parser;
  ByteQueue input;
  Result result = Result::kIncomplete;
  while (result == Result::kIncomplete) {
    Receive(input);
    result = parser.Parse(input.GetContents());
  }
  if (result == Result::kMalformed) ThrowError("{} is not the client port of a node", address_);
  const protocol::RespValue& reply = parser.GetValues().front();
  if (reply.type != protocol::RespValue::Type::kError) return std::string(reply.text);
  if (reply.text.starts_with("NOAUTH")) {
    ThrowError("{} needs a password; use --password-file or ${}", address_, kPasswordVariable);
  }
  if (reply.text.starts_with("LOADING")) {
    throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again),
                            fmt::format("{}: {}", address_, reply.text));
  }
  throw ReplyError(std::string(reply.text));
}

void RespConnection::Connect(std::chrono::seconds timeout) {
  const Address address = GetValueOrThrow(ParseAddress(address_));
  const SocketAddressList entries = GetValueOrThrow(LookUpHost(address));

  const timeval socket_timeout{.tv_sec = timeout.count()};
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    socket_ = FileDescriptor(socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
      setsockopt(socket_.Get(), SOL_SOCKET, option, &socket_timeout, sizeof(socket_timeout));
    }
    if (connect(socket_.Get(), entry->ai_addr, entry->ai_addrlen) == 0) return;
  }
  ThrowSocketError("connect to");
}

void RespConnection::Send(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0) ThrowSocketError("send to");
    bytes.remove_prefix(size);
  }
}

void RespConnection::SendTlsOutput() {
  ByteQueue& output = tls_->GetSocketOutput();
  Send(output.GetContents());
  output.Consume(output.GetContents().size());
}

void RespConnection::Receive(ByteQueue& input) {
  constexpr size_t kMaxReplyBytes = 256 * kMiB;
  ByteQueue& queue = tls_ == nullptr ? input : tls_->GetSocketInput();
  const std::span<char> space = queue.Reserve(16 * kKiB);
  const ssize_t size = recv(socket_.Get(), space.data(), space.size(), 0);
  if (size == 0) errno = ECONNRESET;
  if (size <= 0) ThrowSocketError("receive from");
  queue.Commit(size);
  if (tls_ != nullptr) {
    const absl::Status status = tls_->Read(input);
    SendTlsOutput();
    if (!status.ok()) ThrowError("{}: {}", address_, std::string(status.message()));
  }
  if (input.GetContents().size() > kMaxReplyBytes) {
    ThrowError("the reply of {} exceeds {} bytes", address_, kMaxReplyBytes);
  }
}

void RespConnection::ThrowSocketError(std::string_view operation) const {
  if (errno == EAGAIN || errno == EINPROGRESS) errno = ETIMEDOUT;
  ThrowSystemError("cannot {} {}", operation, address_);
}

std::string GetInfoField(const std::string& info, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t offset = info.find(prefix);
  if (offset == std::string::npos) ThrowError("INFO lacks the field {}", name);
  return info.substr(offset + prefix.size(), info.find('\r', offset) - offset - prefix.size());
}

}  // namespace slotkv::tools
