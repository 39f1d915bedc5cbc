#pragma once

#include <memory>
#include <optional>

#include "base/file_descriptor.h"
#include "io/loop/ring.h"
#include "io/loop/scheduler.h"
#include "io/net/buffered_stream.h"
#include "io/net/resolver.h"

namespace slotkv::io {

struct KernelSocket : BufferedSocket {
  explicit KernelSocket(FileDescriptor socket) : descriptor(std::move(socket)) {}

  FileDescriptor descriptor;
};

// Returns a non-blocking TCP socket with TCP_NODELAY, which the sockets that it accepts inherit.
FileDescriptor CreateTcpSocket(const SocketAddress& address);

// What the streams of one loop share.
struct StreamContext {
  // The start of `receive_buffer` is for the incomplete message of a stream's previous read.
  static constexpr size_t kPrefixBytes = 4 * kKiB;

  Scheduler& scheduler;
  Ring& ring;
  BufferPool pool;
  bool has_received_reads =
      false;  // Set by the streams of WorkClass::kRead, and reset by the loop.
  std::unique_ptr<char[]> receive_buffer =
      std::make_unique_for_overwrite<char[]>(kPrefixBytes + Stream::kMaxReceiveBytes);
};

// The ring reports readiness, and the stream calls recv() and send() itself. So all streams receive
// into one cache-warm buffer, and the kernel never holds a buffer of a stream.
// journal/decisions/frontend/socket-io.md compares this with receiving and sending through the
// ring.
class UringStream final : public BufferedStream, Job, CompletionHandler {
 public:
  // Until it is given a socket, the stream only buffers output.
  UringStream(StreamContext& context, StreamHandler& handler);
  ~UringStream() override { CancelPoll(); }

  bool HasPendingInput() const override { return is_readable_ || HasReadAheadInput(); }
  void ShutDownOutput() override;
  size_t QueryUnacknowledgedBytes() const override;
  bool HasPeerHungUp() const override { return has_hung_up_; }
  void SetPromptAcknowledgement(bool is_prompt) override { splits_output_ = is_prompt; }
  void UseLossBasedCongestionControl() override;

  void Adopt(KernelSocket& socket);
  // Unless `max_segment_bytes` is 0, it limits the TCP segments of both directions.
  void Connect(const absl::StatusOr<SocketAddress>& address, int max_segment_bytes);
  // Returns a reference for calling Connect() later. It expires when the stream is destroyed.
  std::weak_ptr<UringStream*> GetWeakReference();

 private:
  struct ReceiveJob final : Job {
    explicit ReceiveJob(UringStream& owner) : stream(owner) {}
    void Run() override { stream.Receive(); }

    UringStream& stream;
  };

  void Run() override { RunService(); }
  void ScheduleService() override { context_.scheduler.Enqueue(*this, GetWorkClass()); }
  size_t SendToSocket(std::span<iovec> pieces, size_t total_bytes) override;
  size_t PollSendBuffer(size_t size) override;
  DeliveryState QuerySocketDelivery() const override;
  void ResumeReceiving() override;
  std::unique_ptr<BufferedSocket> ReleaseSocket() override;
  void OnCompletion(int result, bool is_last) override;

  size_t SendPieces(std::span<iovec> pieces, int flags);
  void StartPoll();
  void CancelPoll();
  // While this is set, the socket is writable only once it has transmitted everything.
  void SetAwaitingTransmission(bool is_awaiting);
  void QueueReceive();
  void Receive();  // May destroy the stream.
  void FailWithError(int error);

  StreamContext& context_;
  FileDescriptor descriptor_;
  std::optional<Ring::OperationId> poll_operation_;
  ReceiveJob receive_job_{*this};
  std::shared_ptr<UringStream*> self_;
  bool is_send_blocked_ = false;
  bool is_awaiting_transmission_ = false;
  bool is_readable_ = false;
  bool has_hung_up_ = false;  // A short read no longer means that recv() would block.
  bool has_error_ = false;
  bool has_shut_down_ = false;
  bool splits_output_ = false;
};

}  // namespace slotkv::io
