#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "benchmarks/fleet/fleet_model.h"
#include "protocol/batch_format.h"
#include "tls/handshake.h"

namespace slotkv::bench::fleet {

// Returns `result`, or throws std::system_error with errno if it is negative.
int CheckSystemCall(int result, const char* name);
FileDescriptor OpenTcpSocket();
// Adds `descriptor` to `epoll`, with `index` as the data of its events.
void WatchInput(const FileDescriptor& epoll, int descriptor, uint64_t index);
// Returns null if `topology` has no certificate.
std::shared_ptr<const tls::Context> CreateTlsContext(const Topology& topology, tls::Side side);

// Either end of a connection of the batch protocol, with the least work per frame.
class FrameSocket {
 public:
  using FrameHandler = absl::FunctionRef<void(const protocol::FrameHeader&, std::string_view body)>;

  // `tls_context` is null for plaintext.
  FrameSocket(FileDescriptor descriptor, const std::shared_ptr<const tls::Context>& tls_context);

  int GetDescriptor() const { return descriptor_.Get(); }
  bool IsEstablished() const { return handshake_ == nullptr; }
  // Requires: IsEstablished().
  void SendFrames(std::string_view frames);
  // Reads the socket once, without blocking. Returns false if the connection has ended.
  bool ReceiveFrames(FrameHandler handle_frame);

 private:
  void SendBytes(std::string_view bytes) const;
  void AdvanceHandshake(std::string_view& input);
  // Returns the plaintext of the complete records. It is valid until the thread's next call.
  std::string_view DecryptInput(std::string_view input);

  FileDescriptor descriptor_;
  std::unique_ptr<tls::Handshake> handshake_;
  std::unique_ptr<tls::RecordLayer> records_;
  bool has_failed_ = false;
  std::string partial_record_;
  std::string partial_frame_;
};

}  // namespace slotkv::bench::fleet
