#include "benchmarks/fleet/frame_socket.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <system_error>

namespace slotkv::bench::fleet {
namespace {

constexpr size_t kReceiveBytes = 32 * kKiB;

// Calls `consume` with `remainder` followed by `input`, and keeps what that leaves in `remainder`.
// Input is copied only around an incomplete unit, so all sockets of a thread share cached buffers.
void ConsumeInput(std::string& remainder, std::string_view input,
                  absl::FunctionRef<void(std::string_view&)> consume) {
  if (!remainder.empty()) input = remainder.append(input);
  consume(input);
  remainder = std::string(input);
}

}  // namespace

int CheckSystemCall(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

FileDescriptor OpenTcpSocket() {
  FileDescriptor descriptor(CheckSystemCall(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  const int enabled = 1;
  setsockopt(descriptor.Get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(descriptor.Get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return descriptor;
}

void WatchInput(const FileDescriptor& epoll, int descriptor, uint64_t index) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = index}};
  CheckSystemCall(epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

std::shared_ptr<const tls::Context> CreateTlsContext(const Topology& topology, tls::Side side) {
  if (topology.certificate_file.empty()) return nullptr;
  const tls::ContextOptions server_options{.certificate_file = topology.certificate_file,
                                           .key_file = topology.key_file};
  const tls::ContextOptions client_options{.ca_file = topology.certificate_file};
  auto context =
      tls::Context::Create(side, side == tls::Side::kServer ? server_options : client_options);
  if (!context.ok()) throw std::invalid_argument(context.status().ToString());
  return *std::move(context);
}

FrameSocket::FrameSocket(FileDescriptor descriptor,
                         const std::shared_ptr<const tls::Context>& tls_context)
    : descriptor_(std::move(descriptor)) {
  if (tls_context == nullptr) return;
  handshake_ = std::make_unique<tls::Handshake>(tls_context, kServerName);
  std::string_view input;
  if (tls_context->GetSide() == tls::Side::kClient) AdvanceHandshake(input);
}

void FrameSocket::SendFrames(std::string_view frames) {
  if (records_ == nullptr) return SendBytes(frames);
  records_->Encrypt(frames, [this](std::string_view bytes) { SendBytes(bytes); });
}

bool FrameSocket::ReceiveFrames(FrameHandler handle_frame) {
  thread_local std::array<char, kReceiveBytes> buffer;
  const ssize_t size = recv(descriptor_.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  std::string_view input(buffer.data(), size);
  if (handshake_ != nullptr || records_ != nullptr) input = DecryptInput(input);
  ConsumeInput(partial_frame_, input, [&](std::string_view& rest) {
    while (rest.size() >= sizeof(protocol::FrameHeader)) {
      const auto header = LoadFixed<protocol::FrameHeader>(rest.data());
      if (rest.size() < sizeof(header) + header.body_size) return;
      handle_frame(header, rest.substr(sizeof(header), header.body_size));
      rest.remove_prefix(sizeof(header) + header.body_size);
    }
  });
  return !has_failed_;
}

void FrameSocket::SendBytes(std::string_view bytes) const {
  send(descriptor_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void FrameSocket::AdvanceHandshake(std::string_view& input) {
  std::string output;
  auto records = handshake_->Advance(input, output);
  SendBytes(output);
  has_failed_ = !records.ok();
  if (has_failed_ || *records == nullptr) return;
  records_ = *std::move(records);
  handshake_.reset();
}

std::string_view FrameSocket::DecryptInput(std::string_view input) {
  thread_local std::array<char, kReceiveBytes + tls::RecordLayer::kMaxRecordBytes> plaintext;
  size_t size = 0;
  ConsumeInput(partial_record_, input, [&](std::string_view& rest) {
    if (handshake_ != nullptr) AdvanceHandshake(rest);
    while (records_ != nullptr && !has_failed_ && tls::GetRecordSize(rest) <= rest.size()) {
      const absl::StatusOr<size_t> data_size = records_->Decrypt(rest, plaintext.data() + size);
      has_failed_ = !data_size.ok();
      size += data_size.value_or(0);
    }
  });
  return {plaintext.data(), size};
}

}  // namespace slotkv::bench::fleet
