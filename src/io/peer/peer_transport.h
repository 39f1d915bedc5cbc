// Authenticated, checksummed messages between the event loops of different nodes.
//
// Delivery is best effort: messages are lost when a connection fails, and can be reordered across
// connections. One connection per pair of loops carries both directions. It is opened on first use,
// and closed when the peer has not responded for 2 s. After a failure it is reopened with backoff,
// for a few seconds after the last Send(). Once a loop has met an incarnation of a node, all loops
// close and refuse the connections of older ones, unless its registration turns out to be lost.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/secrets.h"
#include "base/types.h"
#include "io/loop/event_loop.h"
#include "io/net/tls_stream.h"

namespace slotkv::io {

class RequestChannel;

inline constexpr size_t kMaxPeerMessageBytes = 3 * kMiB;

struct PeerEndpoint {
  NodeId node = kNoNode;
  LoopIndex loop = 0;

  auto operator<=>(const PeerEndpoint&) const = default;
};

// The process and loop that sent a message.
struct PeerSender {
  Member member;
  LoopIndex loop = 0;
};

class PeerHandler {
 public:
  virtual ~PeerHandler() = default;

  // Handles `message`, which is valid during the call. Returns false to pause the connection: the
  // same message is delivered again after PeerTransport::ResumeInput().
  virtual bool OnPeerMessage(const PeerSender& sender, std::string_view message) = 0;
  // Shows the next messages before they are delivered, so that the handler can prefetch for them.
  // There are at most kPrefetchBatchSize.
  virtual void PreviewPeerMessages(std::span<const std::string_view> /*messages*/) {}
  // Returns the class in which the connection to `node` runs, until it next delivers messages.
  virtual WorkClass SelectWorkClass(NodeId /*node*/) const { return WorkClass::kCommit; }
  // A connection to `endpoint` was established. Earlier messages may have been lost. A handler
  // that repeats its messages on a timer can ignore this.
  virtual void OnPeerConnected(PeerEndpoint /*endpoint*/) {}
  // Nothing listens at the address of `endpoint`, or a firewall says so.
  virtual void OnPeerRefused(PeerEndpoint /*endpoint*/) {}
  virtual std::optional<std::string> FindPeerAddress(NodeId node) = 0;
  // Returns whether the slot map names `member` as the current process of its node. Only the
  // control loop's handler needs to know.
  virtual bool IsCurrentMember(Member /*member*/) const { return false; }
};

// The sending side of the connections to one endpoint. Lives as long as its transport.
class PeerLink {
 public:
  virtual ~PeerLink() = default;

  // Sends the concatenation of `header` and `payload` as one message, to the newest incarnation
  // that is connected. Drops it and returns false during reconnection backoff, or if the backlog
  // exceeds PeerNetworkOptions::max_backlog_bytes. Messages of one loop iteration share a syscall.
  virtual bool Send(std::string_view header, std::string_view payload) = 0;
  virtual size_t GetBacklogBytes() const = 0;
  // Returns whether a connection is established and the backlog is empty or shrank recently.
  virtual bool IsResponsive() const = 0;
};

// The links of one event loop. Threads: that loop's.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;

  virtual void SetHandler(PeerHandler& handler) = 0;
  virtual PeerLink& GetLink(PeerEndpoint endpoint) = 0;  // Requires: `endpoint` is another node.
  virtual void ResumeInput() = 0;
};

// How nodes authenticate each other.
struct PeerSecurity {
  // Proven in both directions by HMAC challenges; never sent. None is equivalent to an empty one.
  Secrets secrets;
  // Both are enabled, or neither. Two nodes use mutual TLS if both have it enabled.
  TlsEndpoint acceptor_tls;
  TlsEndpoint dialer_tls;
  bool is_tls_required = false;
};

struct PeerNetworkOptions {
  NodeId node = kNoNode;
  std::string listen_address;
  PeerSecurity security;
  size_t max_backlog_bytes = 4 * kMiB;
  // One more connection closes the oldest one that is not authenticated yet.
  size_t max_handshake_count = 1024;
};

// The transports of all loops of one node.
class PeerNetwork {
 public:
  // `loops` are the serving cores in order. Listens on `control_loop`.
  static absl::StatusOr<std::unique_ptr<PeerNetwork>> Create(const PeerNetworkOptions& options,
                                                             EventLoop& control_loop,
                                                             std::span<EventLoop* const> loops);
  virtual ~PeerNetwork() = default;

  virtual PeerTransport& GetTransport(LoopIndex loop) = 0;
  virtual RequestChannel& GetRequestChannel(LoopIndex loop) = 0;

  // Enables connections, to nodes of the cluster `cluster_id` only. Call it once, on the control
  // loop. Tasks that the control loop sends afterwards find every transport enabled.
  virtual void Start(const std::string& cluster_id, Incarnation incarnation) = 0;
  // Also closes the connections whose secret, or plaintext, is no longer accepted. It must not
  // enable or disable TLS. Threads: the control loop.
  virtual void SetSecurity(const PeerSecurity& security) = 0;
};

}  // namespace slotkv::io
