// How a connection finds its transport and its protocol from the first bytes that it receives.
#include "frontend/batch/batch_session.h"
#include "frontend/connection/connection.h"
#include "frontend/core.h"
#include "frontend/forwarding/forwarded_session.h"
#include "frontend/forwarding/tunnel_session.h"
#include "frontend/resp/resp_session.h"
#include "tls/record_layer.h"

namespace slotkv::frontend {

bool Connection::StartSession(char first_byte) {
  // RESP's resend guard relies on the acknowledgements of TCP, which end at the relay of a tunnel.
  const bool is_batch = static_cast<uint8_t>(first_byte) == protocol::kBatchMagic ||
                        client_.transport == Transport::kTunnel;
  if (client_.is_peer && !is_batch) {
    session_ = std::make_unique<ForwardedSession>(*this);
    order_.EnableFences();
    return true;
  }
  AccessControl& access = core_.GetAccessControl();
  std::optional<Session::Refusal> refusal;
  if (client_.transport == Transport::kUnknown && !client_.is_peer) {
    const bool is_handshake = tls::StartsHandshake(first_byte);
    if (is_handshake && access.GetPolicy().tls.IsEnabled()) {
      access.SetTransport(client_, Transport::kTls);
      StartTls();
      return false;
    }
    access.SetTransport(client_, Transport::kPlaintext);
    if (is_handshake) refusal = Session::Refusal::kTlsDisabled;
    if (access.GetPolicy().is_tls_required) refusal = Session::Refusal::kTlsRequired;
    // TLS may have been required when the connection was accepted.
    if (!refusal.has_value()) access.AuthenticateWithoutPassword(*this);
  }
  if (is_batch) {
    session_ = std::make_unique<BatchSession>(*this);
    order_.EnableFences();
  } else if (static_cast<uint8_t>(first_byte) == protocol::kTunnelMagic) {
    session_ = std::make_unique<TunnelSession>(*this);
  } else {
    session_ = std::make_unique<RespSession>(*this);
    is_resp_ = true;
  }
  if (!refusal.has_value()) return true;
  access.ReportTlsFailure(absl::UnauthenticatedError(
      refusal == Session::Refusal::kTlsRequired ? "it sent plaintext, but tls is \"required\""
                                                : "it began a handshake, but tls is \"off\""));
  session_->RefuseRequest(*refusal);
  CloseAfterReplies();
  return false;
}

size_t Connection::AcceptTunnel() {
  state_ = State::kMoving;
  stream_->Detach([this](io::Socket socket) {
    core_.GetLoop().Post(kControlLoop,
                         [&node = core_.GetNode(), socket = std::move(socket)]() mutable {
                           node.accept_tunnel(std::move(socket));
                         });
    ScheduleClose();
  });
  return sizeof(protocol::kTunnelMagic);
}

void Connection::StartTls() {
  // The refusal of a rejected client waits for its first request, which shows its protocol.
  if (client_.is_rejected) StartTimer(kAuthenticationTimeout);
  stream_->Detach([this](io::Socket socket) {
    stream_ = io::StartTls(
        core_.GetLoop(), std::move(socket), core_.GetAccessControl().GetPolicy().tls, /*host=*/"",
        *this, [this] { core_.GetAccessControl().AuthenticateWithoutPassword(*this); },
        client_.is_source_known);
    flow_.UpdateCharge();
  });
}

}  // namespace slotkv::frontend
