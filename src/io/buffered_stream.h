#pragma once

#include <sys/uio.h>

#include <span>
#include <string>

#include "io/buffer_pool.h"
#include "io/stream.h"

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
  size_t GetMemoryBytes() const override { return memory_bytes_; }
  void SetUrgent(bool is_urgent) override { is_urgent_ = is_urgent; }
  void SetReceiveLimit(size_t size) override { receive_limit_ = size; }
  void PauseInput() override { is_paused_ = true; }
  void ResumeInput() override;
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
  // Arranges to read the socket's pending input, if IsInputNeeded() holds then.
  virtual void ResumeReceiving() = 0;
  // Releases the socket. Returns null if it is still in use; the subclass then calls
  // RequestService() once it is not.
  virtual std::unique_ptr<BufferedSocket> ReleaseSocket() = 0;

  // Takes over the state of a detached stream.
  void RestoreState(const BufferedSocket& socket);
  bool IsInputNeeded() const;
  bool IsUrgent() const { return is_urgent_; }
  bool IsOutputPolled() const { return is_output_polled_; }
  size_t GetReceiveLimit() const { return receive_limit_; }
  void RequestService();

  // Moves the unconsumed input to the bytes before `end`, and returns its size, unless that exceeds
  // `max_bytes`. The subclass must then pass it to DeliverInput() with the new bytes, which spares
  // copying those.
  size_t MoveInputBefore(char* end, size_t max_bytes);
  // Passes received bytes to the handler. May destroy the stream. Requires: IsInputNeeded().
  void DeliverInput(std::string_view bytes);
  // These report the socket's state and never call the handler. A new stream is not writable.
  void SetEndOfInput();
  void SetWritable();
  void SetFailure(absl::Status failure);

 private:
  Buffer* AcquireBuffer(size_t size);
  void ReleaseBuffer(Buffer* buffer);
  void AppendInput(std::string_view bytes);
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
  bool is_urgent_ = false;
  bool is_paused_ = false;
  bool is_detaching_ = false;
  bool must_offer_input_ = false;
  bool must_report_drain_ = false;
  bool has_input_ended_ = false;
  bool is_end_reported_ = false;
  bool is_failure_reported_ = false;
};

}  // namespace slotkv::io
