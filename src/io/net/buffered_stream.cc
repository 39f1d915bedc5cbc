#include "io/net/buffered_stream.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

namespace slotkv::io {
namespace {

// Successive output buffers grow by this factor, up to this size.
constexpr size_t kOutputGrowthFactor = 4;
constexpr size_t kMaxOutputGrowthBytes = 64 * kKiB;
constexpr size_t kInputShrinkFactor = 8;
constexpr size_t kMaxPausedCopyBytes = 16 * kKiB;
constexpr size_t kMaxPiecesPerSend = 16;
// Keeps one call of SendToSocket() near 50 us.
constexpr size_t kMaxBytesPerSend = 256 * kKiB;

}  // namespace

BufferedStream::~BufferedStream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  if (input_ != nullptr) ReleaseBuffer(input_);
  while (HasReadAheadInput()) ReleaseBuffer(&read_ahead_buffers_.Pop());
  ConsumeOutput(output_bytes_);
}

char* BufferedStream::ReserveOutput(size_t size) {
  if (last_output_ == nullptr) {
    first_output_ = last_output_ = AcquireBuffer(size);
    RequestService();  // Releases the buffer even if nothing is committed.
  } else if (last_output_->GetFreeBytes() < size) {
    const size_t grown_size =
        std::min(kOutputGrowthFactor * last_output_->capacity, kMaxOutputGrowthBytes);
    last_output_ = last_output_->next = AcquireBuffer(std::max(size, grown_size));
  }
  return last_output_->GetData() + last_output_->end;
}

void BufferedStream::CommitOutput(size_t size) {
  if (size == 0) return;
  SLOTKV_CHECK(last_output_ != nullptr && size <= last_output_->GetFreeBytes());
  last_output_->end += size;
  output_bytes_ += size;
  if (is_writable_ || !failure_.ok()) RequestService();
}

void BufferedStream::Flush() {
  size_t sent_bytes = 0;
  if (output_bytes_ > 0 && is_writable_ && failure_.ok()) {
    std::array<iovec, kMaxPiecesPerSend> pieces;
    size_t piece_count = 0;
    size_t total_bytes = 0;
    for (Buffer* buffer = first_output_; buffer != nullptr && piece_count < pieces.size();
         buffer = buffer->next) {
      const size_t size = std::min(buffer->end - buffer->begin, kMaxBytesPerSend - total_bytes);
      if (size > 0) pieces[piece_count++] = {buffer->GetData() + buffer->begin, size};
      total_bytes += size;
    }
    sent_bytes = SendToSocket({pieces.data(), piece_count}, total_bytes);
    is_writable_ = sent_bytes == total_bytes;
    // Outside RunService(), a service is due: whatever makes output sendable requests one.
    must_report_drain_ = sent_bytes == output_bytes_;
    if (is_writable_ && sent_bytes < output_bytes_) RequestService();
  }
  has_discarded_output_ |= !failure_.ok() && output_bytes_ > 0;
  ConsumeOutput(failure_.ok() ? sent_bytes : output_bytes_);
}

void BufferedStream::WriteDirectly(std::string_view bytes) {
  Flush();
  if (output_bytes_ == 0 && is_writable_ && failure_.ok() && !bytes.empty()) {
    iovec piece{const_cast<char*>(bytes.data()), bytes.size()};
    bytes.remove_prefix(SendToSocket({&piece, 1}, bytes.size()));
    is_writable_ = must_report_drain_ = bytes.empty();
    RequestService();
  }
  if (!bytes.empty()) Write(bytes);
}

size_t BufferedStream::PollOutput(size_t size) {
  Flush();
  if (output_bytes_ > 0 || !failure_.ok()) return 0;
  const size_t free_bytes = PollSendBuffer(size);
  is_output_polled_ |= free_bytes == 0;
  return free_bytes;
}

DeliveryState BufferedStream::QueryDelivery() const {
  DeliveryState state = QuerySocketDelivery();
  state.pending_bytes += output_bytes_ + (has_discarded_output_ ? 1 : 0);
  state.has_hung_up |= has_input_ended_;
  state.has_failed |= !failure_.ok();
  return state;
}

void BufferedStream::PauseInput() {
  is_paused_ = true;
  is_reading_ahead_ = false;
}

void BufferedStream::StartReadAhead() {
  SLOTKV_CHECK(is_paused_);
  is_reading_ahead_ = true;
  ResumeReceiving();
}

void BufferedStream::ResumeInput() {
  is_paused_ = is_reading_ahead_ = false;
  must_offer_input_ = true;
  RequestService();
}

void BufferedStream::Detach(Callback<void(Socket)> on_detached) {
  SLOTKV_CHECK(!is_detaching_);
  is_detaching_ = true;
  on_detached_ = std::move(on_detached);
  RequestService();
}

template <typename Function>
bool BufferedStream::CallHandler(Function call) {
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  call();
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;
  return true;
}

void BufferedStream::RunService() {
  is_service_scheduled_ = false;
  if (is_detaching_) {
    FinishDetaching();
    return;
  }
  if (must_offer_input_ && !is_paused_) {
    must_offer_input_ = false;
    if (!OfferBufferedInput()) return;
    if (HasReadAheadInput() && !is_paused_ && !std::exchange(must_offer_input_, true)) {
      TakeReadAheadBuffer();
      RequestService();
    }
    ResumeReceiving();
  }
  Flush();
  if (std::exchange(must_report_drain_, false) && output_bytes_ == 0 && failure_.ok() &&
      CanCallHandler() && !CallHandler([this] { handler_.OnOutputDrained(); })) {
    return;
  }
  if (!CanCallHandler()) return;
  if (!failure_.ok()) {
    is_failure_reported_ = true;
    handler_.OnClose(absl::Status(failure_));  // The copy outlives the stream.
  } else if (has_input_ended_ && !is_paused_ && !must_offer_input_ &&
             !std::exchange(is_end_reported_, true)) {
    handler_.OnClose(absl::OkStatus());
  }
}

void BufferedStream::RestoreState(const BufferedSocket& socket) {
  AppendInput(socket.input);
  if (!socket.output.empty()) Write(socket.output);
  failure_ = socket.failure;
  is_writable_ = true;
  ResumeInput();
}

bool BufferedStream::IsInputNeeded() const {
  return (is_reading_ahead_ || (!is_paused_ && !must_offer_input_)) && !is_detaching_ &&
         !has_input_ended_ && failure_.ok();
}

void BufferedStream::RequestService() {
  if (!std::exchange(is_service_scheduled_, true)) ScheduleService();
}

size_t BufferedStream::MoveInputBefore(char* end, size_t max_bytes) {
  const std::string_view contents = input_ == nullptr ? std::string_view() : input_->GetContents();
  if (contents.empty() || contents.size() > max_bytes || is_reading_ahead_) return 0;
  StoreBytes(end - contents.size(), contents);
  ReleaseBuffer(std::exchange(input_, nullptr));
  return contents.size();
}

bool BufferedStream::DeliverInput(std::string_view bytes) {
  if (is_reading_ahead_) {
    AppendReadAheadInput(bytes);
    return CallHandler([this] { handler_.OnReadAhead(); });
  }
  if (input_ != nullptr) {
    AppendInput(bytes);
    return OfferBufferedInput();
  }
  // Whole messages are handled in the caller's buffer, without a copy.
  size_t consumed_bytes = 0;
  if (!CallHandler([&] { consumed_bytes = handler_.OnReceive(bytes); })) return false;
  AppendInput(bytes.substr(consumed_bytes));
  return true;
}

void BufferedStream::SetEndOfInput() {
  has_input_ended_ = true;
  RequestService();
}

void BufferedStream::SetWritable() {
  must_report_drain_ |= std::exchange(is_output_polled_, false);
  is_writable_ = true;
  RequestService();
}

void BufferedStream::SetFailure(absl::Status failure) {
  failure_.Update(std::move(failure));
  RequestService();
}

Buffer* BufferedStream::AcquireBuffer(size_t size) {
  Buffer* const buffer = pool_.Acquire(size);
  memory_bytes_ += buffer->capacity;
  return buffer;
}

void BufferedStream::ReleaseBuffer(Buffer* buffer) {
  memory_bytes_ -= buffer->capacity;
  pool_.Release(buffer);
}

void BufferedStream::AppendInput(std::string_view bytes) {
  if (bytes.empty()) return;
  if (input_ == nullptr) {
    input_ = AcquireBuffer(bytes.size());
  } else if (input_->GetFreeBytes() < bytes.size()) {
    // Free space in proportion to the copied bytes keeps the total cost of copying linear.
    const std::string_view contents = input_->GetContents();
    Buffer* const buffer =
        AcquireBuffer(std::max(contents.size() + contents.size() / 2 + bytes.size(),
                               std::exchange(expected_input_bytes_, 0)));
    StoreBytes(buffer->GetData(), contents);
    buffer->end = contents.size();
    ReleaseBuffer(std::exchange(input_, buffer));
  }
  StoreBytes(input_->GetData() + input_->end, bytes);
  input_->end += bytes.size();
}

void BufferedStream::AppendReadAheadInput(std::string_view bytes) {
  while (!bytes.empty()) {
    if (!HasReadAheadInput() || read_ahead_buffers_.GetLast().GetFreeBytes() == 0) {
      read_ahead_buffers_.Push(*AcquireBuffer(bytes.size()));
    }
    Buffer& buffer = read_ahead_buffers_.GetLast();
    const std::string_view piece = bytes.substr(0, buffer.GetFreeBytes());
    StoreBytes(buffer.GetData() + buffer.end, piece);
    buffer.end += piece.size();
    bytes.remove_prefix(piece.size());
  }
}

void BufferedStream::TakeReadAheadBuffer() {
  Buffer& buffer = read_ahead_buffers_.Pop();
  AppendInput(buffer.GetContents());
  ReleaseBuffer(&buffer);
}

void BufferedStream::ConsumeInput(size_t size) {
  SLOTKV_CHECK(size <= input_->end - input_->begin);
  input_->begin += size;
  // The start of the next message must not keep a large buffer allocated.
  const std::string_view remainder = input_->GetContents();
  const bool is_mostly_free = size > 0 && input_->capacity / kInputShrinkFactor >
                                              remainder.size() + BufferPool::kMinBufferBytes;
  // Thousands of streams can be paused for memory, so each keeps the smallest buffer that fits.
  const bool is_oversized =
      is_paused_ && remainder.size() <= kMaxPausedCopyBytes &&
      input_->capacity >= 2 * std::max(remainder.size(), BufferPool::kMinBufferBytes);
  if (remainder.empty() || is_mostly_free || is_oversized) {
    Buffer* const old_buffer = std::exchange(input_, nullptr);
    AppendInput(remainder);
    ReleaseBuffer(old_buffer);
  }
}

void BufferedStream::ConsumeOutput(size_t size) {
  output_bytes_ -= size;
  while (first_output_ != nullptr && size >= first_output_->end - first_output_->begin) {
    size -= first_output_->end - first_output_->begin;
    ReleaseBuffer(std::exchange(first_output_, first_output_->next));
  }
  if (first_output_ == nullptr) {
    last_output_ = nullptr;
  } else {
    first_output_->begin += size;
  }
}

void BufferedStream::FinishDetaching() {
  if (!on_detached_) return;
  std::unique_ptr<BufferedSocket> socket = ReleaseSocket();
  if (socket == nullptr) return;
  while (HasReadAheadInput()) TakeReadAheadBuffer();
  if (input_ != nullptr) socket->input = input_->GetContents();
  for (Buffer* buffer = first_output_; buffer != nullptr; buffer = buffer->next) {
    socket->output.append(buffer->GetContents());
  }
  ConsumeOutput(output_bytes_);
  is_writable_ = false;
  socket->failure = failure_;
  std::exchange(on_detached_, nullptr)(std::move(socket));
}

bool BufferedStream::OfferBufferedInput() {
  if (input_ == nullptr || !CanCallHandler()) return true;
  size_t consumed_bytes = 0;
  if (!CallHandler([&] { consumed_bytes = handler_.OnReceive(input_->GetContents()); })) {
    return false;
  }
  ConsumeInput(consumed_bytes);
  return true;
}

}  // namespace slotkv::io
