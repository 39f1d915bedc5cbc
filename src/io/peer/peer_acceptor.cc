#include "io/peer/peer_acceptor.h"

#include "base/check.h"
#include "io/peer/loop_transport.h"
#include "tls/record_layer.h"

namespace slotkv::io {
namespace {

constexpr size_t kDialerHandshakeBytes = sizeof(PeerHello) + sizeof(PeerProof);
constexpr size_t kReceiveLimitBytes = kKiB;

}  // namespace

PeerAcceptor::PeerAcceptor(EventLoop& loop, const PeerIdentity& identity, size_t serving_loop_count,
                           size_t max_handshake_count, DialerCallback on_authenticated)
    : loop_(loop),
      identity_(identity),
      serving_loop_count_(serving_loop_count),
      max_handshake_count_(max_handshake_count),
      on_authenticated_(std::move(on_authenticated)) {}

void PeerAcceptor::Accept(Socket socket) {
  if (handshakes_.size() == max_handshake_count_) handshakes_.pop_front();
  const auto position = handshakes_.emplace(handshakes_.end(), *this);
  position->Start(position, std::move(socket));
}

void PeerAcceptor::Handshake::Start(std::list<Handshake>::iterator position, Socket socket) {
  EventLoop& loop = acceptor_.loop_;
  position_ = position;
  timeout_timer_ = loop.CreateTimer([this] { Destroy(); });
  timeout_timer_->Start(kHandshakeTimeout);
  session_.hellos.acceptor = MakeHello(acceptor_.identity_, loop);
  stream_ = loop.Adopt(std::move(socket), *this);
  stream_->UseLossBasedCongestionControl();
  stream_->SetReceiveLimit(kReceiveLimitBytes);
  stream_->Write(AsBytes(session_.hellos.acceptor));
}

size_t PeerAcceptor::Handshake::OnReceive(std::string_view input) {
  if (!session_.is_encrypted && tls::StartsHandshake(input.front()) &&
      acceptor_.identity_.security.acceptor_tls.IsEnabled()) {
    StartTls();
    return 0;
  }
  if (input.size() < kDialerHandshakeBytes) return 0;
  if (const absl::Status status = Authenticate(input); !status.ok()) {
    Refuse(status);
    return 0;
  }
  if (session_.hellos.CarriesRequests()) {
    stream_->Write(AsBytes(ComputeProof(acceptor_.identity_, session_, PeerRole::kAcceptor)));
  }
  stream_->Detach([this](Socket socket) {
    acceptor_.on_authenticated_(std::move(session_), std::move(socket));
    Destroy();
  });
  return kDialerHandshakeBytes;
}

void PeerAcceptor::Handshake::OnClose(const absl::Status& status) {
  absl::IsUnauthenticated(status) ? Refuse(status) : Destroy();
}

void PeerAcceptor::Handshake::StartTls() {
  session_.is_encrypted = true;
  stream_->Detach([this](Socket socket) {
    stream_ = io::StartTls(acceptor_.loop_, std::move(socket),
                           acceptor_.identity_.security.acceptor_tls, /*host=*/"", *this);
    stream_->SetReceiveLimit(kReceiveLimitBytes);
  });
}

void PeerAcceptor::Handshake::Refuse(const absl::Status& status) {
  if (const Instant time = acceptor_.loop_.GetTime(); time >= acceptor_.next_log_time_) {
    acceptor_.next_log_time_ = time + std::chrono::seconds(1);
    LogPeerFailure("refused a peer", status, acceptor_.last_refusal_);
  }
  Destroy();
}

absl::Status PeerAcceptor::Handshake::Authenticate(std::string_view input) {
  ByteReader reader(input);
  session_.hellos.dialer = reader.ReadFixed<PeerHello>();
  const PeerIdentity& identity = acceptor_.identity_;
  SLOTKV_RETURN_IF_ERROR(
      CheckHello(identity, session_.hellos.dialer, session_.hellos.CarriesRequests()));
  const auto proof = reader.ReadFixed<PeerProof>();
  absl::Status status;
  for (const std::string& secret : GetPeerSecrets(identity.security)) {
    session_.secret = secret;
    status = CheckProof(identity, session_, PeerRole::kDialer, proof);
    if (status.ok()) break;
  }
  SLOTKV_RETURN_IF_ERROR(status);
  SLOTKV_RETURN_IF_ERROR(CheckSession(identity.security, session_));
  const LoopIndex target_loop = session_.hellos.dialer.target_loop;
  if (target_loop == kControlLoop || target_loop < acceptor_.serving_loop_count_) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format("the peer dials loop {}, but this node has {}",
                                                   target_loop, acceptor_.serving_loop_count_));
}

}  // namespace slotkv::io
