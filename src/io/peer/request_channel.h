// Byte streams between the serving loops of two nodes, or of one node and itself. They pass the
// handshake and the TLS of the peer transport, but carry a protocol of their user's.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "io/peer/peer_transport.h"

namespace slotkv::io {

// A handshake in progress. Destroying it cancels it.
class PendingDial {
 public:
  virtual ~PendingDial() = default;
};

// Threads: its loop's.
class RequestChannel {
 public:
  // It may destroy its PendingDial.
  using DialCallback = Callback<void(absl::StatusOr<Socket>)>;

  virtual ~RequestChannel() = default;

  // `on_accept` gets the sockets of authenticated dialers.
  virtual void SetAcceptHandler(Callback<void(Socket)> on_accept) = 0;
  // Returns null, and never calls `on_done`, before PeerNetwork::Start().
  virtual std::unique_ptr<PendingDial> DialPeer(PeerEndpoint target, const std::string& address,
                                                DialCallback on_done) = 0;
};

}  // namespace slotkv::io
