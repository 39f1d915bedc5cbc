// A TCP connection on one event loop.
#pragma once

#include <absl/status/status.h>

#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "io/loop/work_class.h"

namespace slotkv::io {

// A connection that no loop serves. It may be passed between loops; destroying it closes it.
class DetachedSocket {
 public:
  virtual ~DetachedSocket() = default;
};
using Socket = std::unique_ptr<DetachedSocket>;

// How much of a connection's output has reached the peer's host.
struct DeliveryState {
  // The output so far is acknowledged once `acknowledged_bytes` has grown by `pending_bytes`, which
  // is an upper bound and is zero only if all of it is.
  uint64_t acknowledged_bytes = 0;
  uint64_t pending_bytes = 0;
  Duration input_idle_time{};    // Since the kernel last received input.
  Duration segment_idle_time{};  // The same for any segment, such as a FIN.
  // The peer's socket was still open this long ago. It then accepted new output, or the connection.
  std::optional<Duration> open_age;
  uint64_t unread_bytes = 0;  // In the kernel. A lower bound.
  bool has_unread_input = false;
  bool has_hung_up = false;  // The peer has closed its side. Unread input may remain.
  bool has_failed = false;
  bool has_timed_out = false;  // Output awaits a retransmission, although the peer has room for it.
};

// A handler may destroy its stream in OnReceive(), OnOutputDrained() and OnClose().
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Returns how many bytes the read of the socket that follows at once may take; at least 1.
  virtual size_t LimitNextReceive() { return SIZE_MAX; }
  // `input` is all received bytes that were not consumed yet, valid during the call. Returns how
  // many are consumed; the rest is delivered again when more arrives, or after ResumeInput().
  virtual size_t OnReceive(std::string_view input) = 0;
  // The kernel has taken the last byte of the output.
  virtual void OnOutputDrained() {}
  // Undelivered input is about to change GetMemoryBytes().
  virtual void OnBuffersChanged() {}
  // The queue of Stream::StartReadAhead() has grown.
  virtual void OnReadAhead() {}
  // The peer will send nothing more (`status` is OK, and output is still sent), or the connection
  // has failed. A failure can follow the end of input; nothing follows a failure.
  virtual void OnClose(const absl::Status& status) = 0;
};

// Destroying a stream closes the connection and discards unsent output. An idle stream holds no
// buffer. The stream does not limit its buffers: the handler does.
class Stream {
 public:
  // Below this size, a copy into a pooled buffer is faster
  // (journal/decisions/frontend/read-throughput.md).
  static constexpr size_t kMinDirectWriteBytes = 256 * kKiB;
  static constexpr size_t kMaxReceiveBytes = 128 * kKiB;  // Of one read of the socket.

  virtual ~Stream() = default;

  // Returns space for `size` more bytes of output, valid until the next call of any method.
  virtual char* ReserveOutput(size_t size) = 0;
  // Queues the first `size` reserved bytes. They are sent after the current events.
  virtual void CommitOutput(size_t size) = 0;
  // Sends up to 256 KiB of the queued output now, while it is in the CPU cache.
  virtual void Flush() = 0;
  // Like Write(), but first sends what the socket takes of the queued output and of `bytes`, so
  // that only the remainder is copied. It pays from kMinDirectWriteBytes on.
  virtual void WriteDirectly(std::string_view bytes) = 0;
  // Flushes, and returns about how many bytes the socket would take at once. Returns 0 if the peer
  // is behind: the socket has no room for `size` bytes and has yet to transmit what it took. Then
  // OnOutputDrained() follows when that may have changed.
  virtual size_t PollOutput(size_t size) = 0;
  // Tells the peer that no output follows. Input continues. Requires: GetOutputBytes() is 0.
  virtual void ShutDownOutput() = 0;
  // Returns the size of the output that the kernel has not taken yet.
  virtual size_t GetOutputBytes() const = 0;
  // Returns how much of the output that the kernel has taken the peer has not acknowledged yet.
  virtual size_t QueryUnacknowledgedBytes() const { return 0; }
  // Asks the kernel, and so also shows events that the handler has yet to be told about.
  virtual DeliveryState QueryDelivery() const = 0;
  // Returns whether the loop has noticed that the peer has closed its side. Makes no system call.
  virtual bool HasPeerHungUp() const = 0;
  // Optional. While it is set, each send takes at least two segments, which the peer acknowledges
  // as soon as it has read them. It may delay the acknowledgement of a single one by 40 ms or more.
  virtual void SetPromptAcknowledgement(bool /*is_prompt*/) {}
  // Returns the capacity of the input and output buffers that this stream holds.
  virtual size_t GetMemoryBytes() const = 0;
  // Returns whether the stream holds input that it has not delivered: the start of a TLS record.
  virtual bool HasUndeliveredInput() const { return false; }
  // Returns whether more input is known to follow what the stream has delivered.
  virtual bool HasPendingInput() const { return HasReadAheadInput(); }

  // Sets the class of the tasks that deliver input and send output. The default is kCommit.
  virtual void SetWorkClass(WorkClass work_class) = 0;

  // Optional. Selects CUBIC, which unlike BBR slows down when a queue of the path overflows.
  virtual void UseLossBasedCongestionControl() {}

  // Limits each read of the socket to `size` bytes, so that further input stays in the kernel.
  // Requires: `size` is from 1 to kMaxReceiveBytes, which is the default.
  virtual void SetReceiveLimit(size_t size) = 0;
  // Optional. Announces that the unconsumed input will grow to `size` bytes, so that its buffer is
  // allocated once.
  virtual void ExpectInput(size_t /*size*/) {}

  // Stops calls of OnReceive(), and reading from the socket, until ResumeInput().
  virtual void PauseInput() = 0;
  // The socket is read again only after the unconsumed input has been delivered. So OnReceive() can
  // split its work into short tasks by calling this and consuming only a part of its input.
  virtual void ResumeInput() = 0;
  // Reads the socket into a queue, with a call of OnReadAhead() after each read, until the
  // next PauseInput() or ResumeInput(). The latter delivers the queue in pieces of the size of a
  // read. Requires: the input is paused.
  virtual void StartReadAhead() = 0;
  virtual bool HasReadAheadInput() const = 0;

  // Stops serving the connection and passes it, with its unconsumed input and unsent output, to
  // `on_detached`. The handler gets no further call; the stream must live until `on_detached`.
  virtual void Detach(Callback<void(Socket)> on_detached) = 0;

  void Write(std::string_view bytes) {
    StoreBytes(ReserveOutput(bytes.size()), bytes);
    CommitOutput(bytes.size());
  }
};

}  // namespace slotkv::io
