#include "io/peer/peer_connection.h"

#include <array>
#include <utility>

#include "base/address.h"
#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "io/loop/scheduler.h"

namespace slotkv::io {
namespace {

// Messages are verified and handled in batches of about this size, between which a task can yield.
constexpr size_t kBatchBytes = 4 * kKiB;
constexpr size_t kReceiveBytes = 32 * kKiB;  // Of one read of the socket.

}  // namespace

PeerConnection::PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner,
                               PeerSender peer)
    : loop_(loop),
      identity_(identity),
      owner_(owner),
      peer_(peer),
      tick_timer_(loop.CreateTimer([this] { Tick(); })) {}

PeerConnection::PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner,
                               PeerEndpoint target, const std::string& address,
                               bool uses_small_packets, uint32_t hello_flags)
    : PeerConnection(loop, identity, owner, {.member = {target.node}, .loop = target.loop}) {
  host_ = ParseAddress(address).value_or(Address{}).host;
  session_.hellos.dialer = MakeHello(identity, loop);
  session_.hellos.dialer.flags |= hello_flags;
  session_.hellos.dialer.source_loop = loop.GetIndex();
  session_.hellos.dialer.target_loop = target.loop;
  stream_ = uses_small_packets ? loop.ConnectWithSmallPackets(address, *this)
                               : loop.Connect(address, *this);
  is_awaiting_answer_ = true;
  StartTicking();
}

PeerConnection::PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner,
                               const PeerSession& session, Socket socket)
    : PeerConnection(loop, identity, owner,
                     {.member = {session.hellos.dialer.node, session.hellos.dialer.incarnation},
                      .loop = session.hellos.dialer.source_loop}) {
  state_ = State::kEstablished;
  session_ = session;
  stream_ = AdoptSocket(loop, std::move(socket), *this);
  Write(AsBytes(ComputeProof(identity, session, PeerRole::kAcceptor)));
}

void PeerConnection::CommitFrames(size_t size) {
  stream_->CommitOutput(size);
  RecordSentFrames(size);
}

void PeerConnection::SendMessage(std::string_view header, std::string_view payload) {
  const size_t frame_bytes = sizeof(FrameHeader) + header.size() + payload.size();
  if (payload.size() < Stream::kMinDirectWriteBytes) [[likely]] {
    StoreFrame(ReserveFrames(frame_bytes), header, payload);
    return CommitFrames(frame_bytes);
  }
  stream_->Write(AsBytes(MakeFrameHeader(header, payload)));
  stream_->Write(header);
  stream_->WriteDirectly(payload);
  RecordSentFrames(frame_bytes);
}

void PeerConnection::RecordSentFrames(size_t size) {
  written_bytes_ += size;
  must_answer_ = false;
  is_awaiting_answer_ = true;
  StartTicking();
}

void PeerConnection::ResumeInput() {
  if (std::exchange(is_paused_, false)) stream_->ResumeInput();
}

void PeerConnection::DetachSocket(Callback<void(Socket)> on_detached) {
  tick_timer_->Cancel();
  stream_->Detach(std::move(on_detached));
}

size_t PeerConnection::OnReceive(std::string_view input) {
  std::string_view remainder = input;
  absl::Status status;
  if (state_ == State::kAwaitingHello) status = ReceiveHello(remainder);
  if (state_ == State::kAwaitingProof) status = ReceiveProof(remainder);
  if (IsEstablished()) {
    status = ReceiveFrames(remainder);
    stream_->SetWorkClass(owner_.SelectWorkClass(peer_.member.node));
  }
  if (!status.ok()) owner_.OnFailure(*this, status);
  return input.size() - remainder.size();
}

void PeerConnection::OnClose(const absl::Status& status) {
  if (!status.ok()) {
    owner_.OnFailure(*this, status);
  } else if (state_ == State::kAwaitingProof) {
    owner_.OnFailure(
        *this, absl::UnauthenticatedError(
                   "the peer ended the handshake; if this repeats, compare the peer secrets"));
  } else {
    owner_.OnFailure(*this, absl::UnavailableError("the peer closed the connection"));
  }
}

absl::Status PeerConnection::ReceiveHello(std::string_view& input) {
  if (input.size() < sizeof(PeerHello)) return absl::OkStatus();
  session_.hellos.acceptor = LoadFixed<PeerHello>(input.data());
  input.remove_prefix(sizeof(PeerHello));
  SLOTKV_RETURN_IF_ERROR(
      CheckHello(identity_, session_.hellos.acceptor, session_.hellos.CarriesRequests()));
  if (session_.hellos.acceptor.node != peer_.member.node) {
    return absl::FailedPreconditionError(
        fmt::format("node {} listens at the address", session_.hellos.acceptor.node));
  }
  peer_.member.incarnation = session_.hellos.acceptor.incarnation;
  // A copy must not keep a queue overflowing that heartbeats also pass.
  stream_->UseLossBasedCongestionControl();
  // The proofs cover the hello's flags, so clearing them in transit fails the handshake.
  session_.is_encrypted = identity_.security.dialer_tls.IsEnabled() &&
                          (session_.hellos.acceptor.flags & PeerHello::kSupportsTls) != 0;
  if (!session_.is_encrypted) {
    SendProof();
    return absl::OkStatus();
  }
  stream_->Detach([this](Socket socket) {
    stream_ = StartTls(loop_, std::move(socket), identity_.security.dialer_tls, host_, *this);
    SendProof();
  });
  return absl::OkStatus();
}

void PeerConnection::SendProof() {
  session_.secret = GetPeerSecrets(identity_.security).front();
  Write(AsBytes(session_.hellos.dialer));
  Write(AsBytes(ComputeProof(identity_, session_, PeerRole::kDialer)));
  state_ = State::kAwaitingProof;
}

absl::Status PeerConnection::ReceiveProof(std::string_view& input) {
  if (input.size() < sizeof(PeerProof)) return absl::OkStatus();
  SLOTKV_RETURN_IF_ERROR(
      CheckProof(identity_, session_, PeerRole::kAcceptor, LoadFixed<PeerProof>(input.data())));
  input.remove_prefix(sizeof(PeerProof));
  SLOTKV_RETURN_IF_ERROR(CheckSession(identity_.security, session_));
  SLOTKV_RETURN_IF_ERROR(owner_.AdmitPeer(peer_.member));
  state_ = State::kEstablished;
  is_awaiting_answer_ = false;
  silent_tick_count_ = 0;
  owner_.OnEstablished(*this);
  return absl::OkStatus();
}

absl::Status PeerConnection::ReceiveFrames(std::string_view& input) {
  using enum DecodedFrame::Kind;
  if (input.empty()) return absl::OkStatus();
  is_awaiting_answer_ = false;
  silent_tick_count_ = 0;
  std::array<std::string_view, kPrefetchBatchSize> messages;
  do {
    size_t count = 0;
    DecodedFrame frame;
    for (std::string_view rest = input;
         count < messages.size() && input.size() - rest.size() < kBatchBytes; ++count) {
      frame = DecodeFrame(rest);
      if (frame.kind != kMessage) break;
      messages[count] = frame.message;
      rest.remove_prefix(sizeof(FrameHeader) + frame.message.size());
    }
    if (count > 0 || (frame.kind == kIncomplete && input.size() >= sizeof(FrameHeader))) {
      must_answer_ = true;
      StartTicking();
    }
    if (count > 1) owner_.PreviewMessages(std::span(messages).first(count));
    for (const std::string_view message : std::span(messages).first(count)) {
      if (!owner_.OnMessage(peer_, message)) {
        is_paused_ = true;
        stream_->PauseInput();
        return absl::OkStatus();
      }
      input.remove_prefix(sizeof(FrameHeader) + message.size());
    }
    if (frame.kind == kCorrupt) return absl::DataLossError("a frame is corrupt");
    if (frame.kind == kKeepalive) input.remove_prefix(sizeof(FrameHeader));
    if (frame.kind == kIncomplete || input.empty()) {
      const bool is_message_large = input.size() >= kReceiveBytes;
      if (is_message_large) {
        // The last read also takes the start of the next frame.
        stream_->ExpectInput(sizeof(FrameHeader) + LoadFixed<FrameHeader>(input.data()).size +
                             Stream::kMaxReceiveBytes);
      }
      stream_->SetReceiveLimit(is_message_large ? Stream::kMaxReceiveBytes : kReceiveBytes);
      return absl::OkStatus();
    }
  } while (input.size() < kBatchBytes || !loop_.GetScheduler().ShouldYield());
  stream_->ResumeInput();
  return absl::OkStatus();
}

void PeerConnection::Write(std::string_view bytes) {
  stream_->Write(bytes);
  written_bytes_ += bytes.size();
}

void PeerConnection::StartTicking() {
  if (!std::exchange(is_ticking_, true)) tick_timer_->Start(kTickInterval);
}

void PeerConnection::Tick() {
  const bool has_backlog = GetBacklogBytes() > 0;
  const bool is_waiting = is_awaiting_answer_ || has_backlog;
  // A paused connection cannot hear the peer, and must show that it is alive without reading.
  if (is_waiting && !is_paused_ && ++silent_tick_count_ >= kMaxSilentTickCount) {
    SLOTKV_PROBE("peer.silent_connection_closed");
    return owner_.OnFailure(*this, absl::DeadlineExceededError("the peer does not respond"));
  }
  const uint64_t taken_bytes = CountTakenBytes();
  is_stalled_ = taken_bytes == taken_bytes_at_tick_ && taken_bytes < written_bytes_at_tick_;
  taken_bytes_at_tick_ = taken_bytes;
  written_bytes_at_tick_ = written_bytes_;
  if ((std::exchange(must_answer_, false) || is_paused_) && !has_backlog) {
    Write(AsBytes(FrameHeader{}));
  }
  is_ticking_ = false;
  if (is_waiting || is_paused_) StartTicking();
}

}  // namespace slotkv::io
