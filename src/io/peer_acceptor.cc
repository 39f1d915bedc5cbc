#include "io/peer_acceptor.h"

#include "base/check.h"
#include "io/loop_transport.h"

namespace slotkv::io {
namespace {

constexpr size_t kDialerHandshakeBytes = sizeof(PeerHello) + sizeof(PeerProof);

}  // namespace

PeerAcceptor::PeerAcceptor(EventLoop& loop, PeerIdentity identity, size_t serving_loop_count,
                           DialerCallback on_authenticated)
    : loop_(loop),
      identity_(std::move(identity)),
      serving_loop_count_(serving_loop_count),
      on_authenticated_(std::move(on_authenticated)) {}

void PeerAcceptor::Accept(Socket socket) {
  if (handshakes_.size() == kMaxHandshakeCount) handshakes_.pop_front();
  const auto position = handshakes_.emplace(handshakes_.end(), *this);
  position->Start(position, std::move(socket));
}

void PeerAcceptor::Handshake::Start(std::list<Handshake>::iterator position, Socket socket) {
  EventLoop& loop = acceptor_.loop_;
  position_ = position;
  timeout_timer_ = loop.CreateTimer([this] { Destroy(); });
  timeout_timer_->Start(kHandshakeTimeout);
  hellos_.acceptor = MakeHello(acceptor_.identity_, loop);
  stream_ = loop.Adopt(std::move(socket), *this);
  stream_->Write(AsBytes(hellos_.acceptor));
}

size_t PeerAcceptor::Handshake::OnReceive(std::string_view input) {
  if (input.size() < kDialerHandshakeBytes) return 0;
  if (const absl::Status status = Authenticate(input); !status.ok()) {
    if (const Instant time = acceptor_.loop_.GetTime(); time >= acceptor_.next_log_time_) {
      acceptor_.next_log_time_ = time + std::chrono::seconds(1);
      LogPeerFailure("refused a peer", status, acceptor_.last_refusal_);
    }
    Destroy();
    return 0;
  }
  stream_->Detach([this](Socket socket) {
    acceptor_.on_authenticated_(hellos_, std::move(socket));
    Destroy();
  });
  return kDialerHandshakeBytes;
}

absl::Status PeerAcceptor::Handshake::Authenticate(std::string_view input) {
  ByteReader reader(input);
  hellos_.dialer = reader.ReadFixed<PeerHello>();
  SLOTKV_RETURN_IF_ERROR(CheckHello(acceptor_.identity_, hellos_.dialer));
  SLOTKV_RETURN_IF_ERROR(
      CheckProof(acceptor_.identity_, hellos_, PeerRole::kDialer, reader.ReadFixed<PeerProof>()));
  const LoopIndex target_loop = hellos_.dialer.target_loop;
  if (target_loop == kControlLoop || target_loop < acceptor_.serving_loop_count_) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format("the peer dials loop {}, but this node has {}",
                                                   target_loop, acceptor_.serving_loop_count_));
}

}  // namespace slotkv::io
