#pragma once

#include <sys/uio.h>

#include <span>
#include <string>

#include "base/fifo_queue.h"
#include "io/net/buffer_pool.h"
#include "io/net/stream.h"

namespace slotkv::io {

// The state that a detached stream passes to the stream that adopts its socket.
struct BufferedSocket : DetachedSocket {
  std::string input;
  std::string output;
  absl::Status failure;
};

// The part of a Stream that is independent of the kernel: its buffers, flow control and the order
// of the handler's calls. A subclass moves the bytes.
class BufferedStream : public Stream {
 public:
  BufferedStream(const BufferedStream&) = delete;
  BufferedStream& operator=(const BufferedStream&) = delete;
  ~BufferedStream() override;

  char* ReserveOutput(size_t size) final;
  void CommitOutput(size_t size) final;
  void Flush() final;
  void WriteDirectly(std::string_view bytes) final;
  size_t PollOutput(size_t size) final;
  size_t GetOutputBytes() const final { return output_bytes_; }
  DeliveryState QueryDelivery() const final;
  bool HasPeerHungUp() const override { return has_input_ended_; }
  size_t GetMemoryBytes() const override { return memory_bytes_; }
  void SetWorkClass(WorkClass work_class) override { work_class_ = work_class; }
  void SetReceiveLimit(size_t size) override { receive_limit_ = size; }
  void ExpectInput(size_t size) final { expected_input_bytes_ = size; }
  void PauseInput() override;
  void ResumeInput() override;
  void StartReadAhead() final;
  bool HasReadAheadInput() const final { return !read_ahead_buffers_.IsEmpty(); }
  void Detach(Callback<void(Socket)> on_detached) final;

  // Sends output and makes the deferred calls of the handler. May destroy the stream.
  void RunService();

 protected:
  BufferedStream(BufferPool& pool, StreamHandler& handler) : pool_(pool), handler_(handler) {}

  // Arranges one call of RunService().
  virtual void ScheduleService() = 0;
  // Returns how many bytes of `pieces` the socket took. If they are fewer than `total_bytes`, the
  // subclass must call SetWritable() or SetFailure() later.
  virtual size_t SendToSocket(std::span<iovec> pieces, size_t total_bytes) = 0;
  // Like PollOutput(), for a stream without output. If it returns 0, IsOutputPolled() holds, and
  // the subclass must call SetWritable() or SetFailure() later.
  virtual size_t PollSendBuffer(size_t size) = 0;
  // Like QueryDelivery(), without the output that the socket has not taken.
  virtual DeliveryState QuerySocketDelivery() const = 0;
  // Arranges to read the socket's pending input, if IsInputNeeded() holds then.
  virtual void ResumeReceiving() = 0;
  // Releases the socket. Returns null if it is still in use; the subclass then calls
  // RequestService() once it is not.
  virtual std::unique_ptr<BufferedSocket> ReleaseSocket() = 0;

  // Takes over the state of a detached stream.
  void RestoreState(const BufferedSocket& socket);
  bool IsInputNeeded() const;
  WorkClass GetWorkClass() const { return work_class_; }
  bool IsOutputPolled() const { return is_output_polled_; }
  size_t GetReceiveLimit() const { return std::min(receive_limit_, handler_.LimitNextReceive()); }
  void RequestService();
  // Returns whether the scheduled service has no input to deliver and no output to send.
  bool IsServiceShort() const {
    return is_service_scheduled_ && !must_offer_input_ && output_bytes_ == 0;
  }

  // Moves the unconsumed input to the bytes before `end`, and returns its size, unless that exceeds
  // `max_bytes`. The subclass must then pass it to DeliverInput() with the new bytes, which spares
  // copying those.
  size_t MoveInputBefore(char* end, size_t max_bytes);
  // Passes received bytes to the handler, and returns whether the stream still exists. Requires:
  // IsInputNeeded().
  bool DeliverInput(std::string_view bytes);
  // These report the socket's state and never call the handler. A new stream is not writable.
  void SetEndOfInput();
  void SetWritable();
  void SetFailure(absl::Status failure);

 private:
  Buffer* AcquireBuffer(size_t size);
  void ReleaseBuffer(Buffer* buffer);
  void AppendInput(std::string_view bytes);
  void AppendReadAheadInput(std::string_view bytes);
  // Moves the first read-ahead buffer to the unconsumed input.
  void TakeReadAheadBuffer();
  void ConsumeInput(size_t size);
  void ConsumeOutput(size_t size);
  void FinishDetaching();
  // Runs `call`, and returns whether the stream still exists.
  template <typename Function>
  bool CallHandler(Function call);
  bool OfferBufferedInput();  // Returns whether the stream still exists.
  bool CanCallHandler() const { return !is_detaching_ && !is_failure_reported_; }

  BufferPool& pool_;
  StreamHandler& handler_;
  Buffer* input_ = nullptr;
  size_t expected_input_bytes_ = 0;  // For the next growth of `input_`.
  // They follow `input_`. While there are any, `is_paused_` or `must_offer_input_` is set.
  IntrusiveQueue<Buffer, &Buffer::next> read_ahead_buffers_;
  // The output is a list of buffers, so that a growing backlog is never copied.
  Buffer* first_output_ = nullptr;
  Buffer* last_output_ = nullptr;
  size_t output_bytes_ = 0;
  size_t memory_bytes_ = 0;
  size_t receive_limit_ = kMaxReceiveBytes;
  bool* is_destroyed_ = nullptr;  // Non-null during a call of the handler.
  absl::Status failure_;
  Callback<void(Socket)> on_detached_;
  bool is_service_scheduled_ = false;
  bool is_writable_ = false;
  bool is_output_polled_ = false;
  WorkClass work_class_ = WorkClass::kCommit;
  bool is_paused_ = false;
  bool is_reading_ahead_ = false;
  bool is_detaching_ = false;
  bool must_offer_input_ = false;
  bool must_report_drain_ = false;
  bool has_input_ended_ = false;
  bool has_discarded_output_ = false;
  bool is_end_reported_ = false;
  bool is_failure_reported_ = false;
};

}  // namespace slotkv::io
