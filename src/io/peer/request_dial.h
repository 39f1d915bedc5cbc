#pragma once

#include <optional>
#include <utility>

#include "io/peer/peer_connection.h"
#include "io/peer/request_channel.h"

namespace slotkv::io {

// Runs the dialer's handshake for a RequestChannel, and detaches the socket.
class RequestDial final : public PendingDial, PeerConnection::Owner {
 public:
  RequestDial(EventLoop& loop, const PeerIdentity& identity, PeerEndpoint target,
              const std::string& address, RequestChannel::DialCallback on_done)
      : on_done_(std::move(on_done)) {
    PeerConnection::Owner& owner = *this;
    connection_.emplace(loop, identity, owner, target, address, /*uses_small_packets=*/false,
                        PeerHello::kCarriesRequests);
  }

 private:
  absl::Status AdmitPeer(Member /*member*/) override { return absl::OkStatus(); }
  void OnEstablished(PeerConnection& connection) override {
    connection.DetachSocket([this](Socket socket) { FinishDial(std::move(socket)); });
  }
  // The acceptor sends nothing after its proof until it has a request.
  void PreviewMessages(std::span<const std::string_view> /*messages*/) override {}
  bool OnMessage(const PeerSender& /*sender*/, std::string_view /*message*/) override {
    return true;
  }
  WorkClass SelectWorkClass(NodeId /*node*/) const override { return WorkClass::kRead; }
  void OnFailure(PeerConnection& /*connection*/, const absl::Status& status) override {
    absl::StatusOr<Socket> result = status;  // The connection may own `status`.
    connection_.reset();
    FinishDial(std::move(result));
  }

  void FinishDial(absl::StatusOr<Socket> result) {
    std::exchange(on_done_, nullptr)(std::move(result));
  }

  RequestChannel::DialCallback on_done_;
  std::optional<PeerConnection> connection_;
};

}  // namespace slotkv::io
