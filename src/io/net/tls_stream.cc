#include "io/net/tls_stream.h"

#include <utility>

#include "base/check.h"
#include "io/net/buffered_stream.h"
#include "io/net/source_id.h"
#include "io/net/stream_handshake.h"

namespace slotkv::io {
namespace {

using tls::RecordLayer;

// How much is encrypted for one send, which with its framing fills a pooled buffer.
constexpr size_t kMaxChunkBytes = 127 * kKiB;

struct TlsSocket : BufferedSocket {
  Socket transport;
  std::unique_ptr<RecordLayer> records;
  size_t encrypted_bytes = 0;
};

// The base class buffers plaintext. Its socket is another stream, the transport, which carries the
// records.
class TlsStream final : public BufferedStream, private StreamHandler {
 public:
  TlsStream(EventLoop& loop, Socket transport, StreamHandler& handler)
      : BufferedStream(loop.GetBufferPool(), handler),
        pool_(loop.GetBufferPool()),
        handler_(handler),
        read_service_timer_(loop.CreateTimer(WorkClass::kRead, [this] { RunService(); })),
        service_timer_(loop.CreateTimer([this] { RunService(); })),
        transport_(loop.Adopt(std::move(transport), *this)) {}

  // A final alert after discarded output would hide that output is missing.
  ~TlsStream() override {
    if (GetOutputBytes() == 0) ShutDownOutput();
  }

  // The final alert ends the peer's input.
  void ShutDownOutput() override {
    if (records_ == nullptr || is_releasing_ || std::exchange(is_shut_down_, true)) return;
    records_->EncryptFinalAlert([this](std::string_view bytes) { transport_->Write(bytes); });
    transport_->Flush();
  }

  void StartHandshake(EventLoop& loop, const TlsEndpoint& endpoint, std::string host,
                      HandshakeSource source, Callback<void()> on_established) {
    on_established_ = std::move(on_established);
    handshake_ = std::make_unique<StreamHandshake>(
        loop, *transport_, endpoint, std::move(host), source,
        [this](absl::Status failure) { SetFailure(std::move(failure)); });
  }

  void Restore(TlsSocket& socket) {
    records_ = std::move(socket.records);
    encrypted_bytes_ = socket.encrypted_bytes;
    RestoreState(socket);
    if (records_->HasInputEnded()) SetEndOfInput();
  }

  size_t GetMemoryBytes() const override {
    return BufferedStream::GetMemoryBytes() + transport_->GetMemoryBytes() +
           (records_ == nullptr ? kTlsStreamBytes - RecordLayer::kMemoryBytes : kTlsStreamBytes);
  }
  size_t QueryUnacknowledgedBytes() const override {
    return transport_->QueryUnacknowledgedBytes();
  }
  bool HasPeerHungUp() const override {
    return BufferedStream::HasPeerHungUp() || transport_->HasPeerHungUp();
  }
  void SetPromptAcknowledgement(bool is_prompt) override {
    transport_->SetPromptAcknowledgement(is_prompt);
  }
  bool HasUndeliveredInput() const override { return has_undelivered_input_; }
  bool HasPendingInput() const override {
    return has_undelivered_input_ || HasReadAheadInput() || transport_->HasPendingInput();
  }

  void SetWorkClass(WorkClass work_class) override {
    BufferedStream::SetWorkClass(work_class);
    transport_->SetWorkClass(work_class);
  }
  void PauseInput() override {
    BufferedStream::PauseInput();
    PauseTransport();
  }
  void ResumeInput() override {
    BufferedStream::ResumeInput();
    PauseTransport();  // Until the buffered plaintext has been delivered.
  }

 private:
  void ScheduleService() override {
    (GetWorkClass() == WorkClass::kRead ? read_service_timer_ : service_timer_)
        ->Start(Duration::zero());
  }

  // Plaintext counts as taken once the kernel has taken its records. So the transport holds one
  // chunk at most, and the handler sees the whole backlog.
  size_t SendToSocket(std::span<iovec> pieces, size_t total_bytes) override {
    size_t taken_bytes = 0;
    while (transport_->GetOutputBytes() == 0) {
      taken_bytes += std::exchange(encrypted_bytes_, 0);
      if (taken_bytes >= total_bytes) break;
      encrypted_bytes_ = std::min(total_bytes - taken_bytes, kMaxChunkBytes);
      EncryptRange(pieces, taken_bytes, encrypted_bytes_);
      transport_->Flush();
    }
    SLOTKV_CHECK(taken_bytes <= total_bytes);
    is_send_blocked_ = taken_bytes < total_bytes;
    return taken_bytes;
  }

  void EncryptRange(std::span<const iovec> pieces, size_t offset, size_t size) {
    transport_->ReserveOutput(RecordLayer::EstimateEncryptedSize(size));
    for (const iovec& piece : pieces) {
      const size_t skipped_bytes = std::min(offset, piece.iov_len);
      const std::string_view plaintext(static_cast<const char*>(piece.iov_base) + skipped_bytes,
                                       std::min(piece.iov_len - skipped_bytes, size));
      records_->Encrypt(plaintext, [this](std::string_view bytes) { transport_->Write(bytes); });
      offset -= skipped_bytes;
      size -= plaintext.size();
    }
  }

  size_t PollSendBuffer(size_t size) override {
    return transport_->PollOutput(RecordLayer::EstimateEncryptedSize(size));
  }

  DeliveryState QuerySocketDelivery() const override {
    DeliveryState state = transport_->QueryDelivery();
    // Bounds the framing that the buffered plaintext will get.
    if (GetOutputBytes() > 0) state.pending_bytes += GetOutputBytes() / 8 + kKiB;
    return state;
  }

  void PauseTransport() {
    if (records_ == nullptr) return;  // A handshake continues, since it holds scarcer resources.
    is_transport_paused_ = true;
    transport_->PauseInput();
  }

  void ResumeReceiving() override {
    if (IsInputNeeded() && std::exchange(is_transport_paused_, false)) transport_->ResumeInput();
  }

  std::unique_ptr<BufferedSocket> ReleaseSocket() override {
    SLOTKV_CHECK(records_ != nullptr);
    if (!std::exchange(is_releasing_, true)) {
      transport_->Detach([this](Socket socket) {
        released_transport_ = std::move(socket);
        RequestService();
      });
    }
    if (released_transport_ == nullptr) return nullptr;
    auto socket = std::make_unique<TlsSocket>();
    socket->transport = std::move(released_transport_);
    socket->records = std::move(records_);
    socket->encrypted_bytes = encrypted_bytes_;
    return socket;
  }

  size_t LimitNextReceive() override { return records_ == nullptr ? SIZE_MAX : GetReceiveLimit(); }

  size_t OnReceive(std::string_view input) override {
    std::string_view rest = input;
    if (records_ == nullptr) {
      handler_.OnBuffersChanged();
      records_ = handshake_->Receive(rest);
      if (records_ == nullptr) return input.size() - rest.size();
      handshake_.reset();
      transport_->SetReceiveLimit(kMaxReceiveBytes);
      SetWritable();
      if (on_established_ != nullptr) on_established_();
    }
    if (!IsInputNeeded()) {
      PauseTransport();
      RecordUndeliveredInput(rest);
      return input.size() - rest.size();
    }
    BufferPool& pool = pool_;
    Buffer* const buffer = pool.Acquire(rest.size());
    const absl::StatusOr<size_t> size = records_->Decrypt(rest, buffer->GetData());
    RecordUndeliveredInput(rest);
    if (!size.ok()) {
      SetFailure(size.status());
    } else {
      if (tls::GetRecordSize(rest) <= rest.size()) transport_->ResumeInput();
      if (records_->HasInputEnded()) SetEndOfInput();
      if (*size > 0) DeliverInput({buffer->GetData(), *size});  // May destroy this stream.
    }
    pool.Release(buffer);
    return input.size() - rest.size();
  }

  void RecordUndeliveredInput(std::string_view input) {
    const bool had_input = std::exchange(has_undelivered_input_, !input.empty());
    if (had_input || has_undelivered_input_) handler_.OnBuffersChanged();
  }

  void OnOutputDrained() override {
    if (records_ == nullptr) return;
    if (std::exchange(is_send_blocked_, false) || IsOutputPolled()) SetWritable();
  }

  void OnClose(const absl::Status& status) override {
    if (records_ == nullptr) return handshake_->HandleClose(status);
    // Every protocol above frames its messages, so an end without an alert truncates none unseen.
    status.ok() ? SetEndOfInput() : SetFailure(status);
  }

  BufferPool& pool_;
  StreamHandler& handler_;
  std::unique_ptr<Timer> read_service_timer_;
  std::unique_ptr<Timer> service_timer_;
  std::unique_ptr<Stream> transport_;
  std::unique_ptr<StreamHandshake> handshake_;
  Callback<void()> on_established_;
  std::unique_ptr<RecordLayer> records_;  // Null during the handshake.
  Socket released_transport_;
  size_t encrypted_bytes_ = 0;  // The start of the output, whose records the transport holds.
  bool has_undelivered_input_ = false;
  bool is_send_blocked_ = false;
  bool is_transport_paused_ = false;
  bool is_releasing_ = false;
  bool is_shut_down_ = false;
};

}  // namespace

std::unique_ptr<Stream> StartTls(EventLoop& loop, Socket socket, const TlsEndpoint& endpoint,
                                 std::string host, StreamHandler& handler,
                                 Callback<void()> on_established, bool is_source_known) {
  const HandshakeSource source{ComputeSourceId(*socket), is_source_known};
  auto stream = std::make_unique<TlsStream>(loop, std::move(socket), handler);
  stream->StartHandshake(loop, endpoint, std::move(host), source, std::move(on_established));
  return stream;
}

std::unique_ptr<Stream> AdoptSocket(EventLoop& loop, Socket socket, StreamHandler& handler) {
  auto* const tls_socket = dynamic_cast<TlsSocket*>(socket.get());
  if (tls_socket == nullptr) return loop.Adopt(std::move(socket), handler);
  auto stream = std::make_unique<TlsStream>(loop, std::move(tls_socket->transport), handler);
  stream->Restore(*tls_socket);
  return stream;
}

}  // namespace slotkv::io
