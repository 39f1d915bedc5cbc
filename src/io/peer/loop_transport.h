#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "io/peer/peer_connection.h"
#include "io/peer/request_channel.h"

namespace slotkv::io {

// Logs why a peer connection failed, unless `status` equals `last_status`, which it then replaces.
void LogPeerFailure(std::string_view subject, const absl::Status& status,
                    absl::Status& last_status);

// The links of one loop. Threads: that loop's.
class LoopTransport final : public PeerTransport, public RequestChannel {
 public:
  using MemberCallback = Callback<void(Member member, bool is_rollback)>;

  // `on_new_member` is called with each incarnation that AdmitMember() makes the known one of its
  // node. `is_rollback` is true if the previous one was higher.
  LoopTransport(EventLoop& loop, size_t max_backlog_bytes, MemberCallback on_new_member);
  ~LoopTransport() override;

  void SetHandler(PeerHandler& handler) override { handler_ = &handler; }
  PeerLink& GetLink(PeerEndpoint endpoint) override;
  void ResumeInput() override;
  void SetAcceptHandler(Callback<void(Socket)> on_accept) override {
    on_request_socket_ = std::move(on_accept);
  }
  std::unique_ptr<PendingDial> DialPeer(PeerEndpoint target, const std::string& address,
                                        DialCallback on_done) override;

  EventLoop& GetLoop() { return loop_; }
  // Enables connections, or replaces their security and closes those that it does not accept.
  void SetIdentity(PeerIdentity identity);
  // Takes the socket of a dialer that is authenticated.
  void Accept(const PeerSession& session, Socket socket);
  // Closes the connections to older incarnations of `member.node`, and refuses them from now on.
  // Fails if a newer incarnation is known, unless the handler's map still names `member` long after
  // that one was met: then a rollback of etcd has lost the newer registration.
  absl::Status AdmitMember(Member member);
  // Makes `member` the known incarnation of its node, and closes the connections to all others.
  void SetKnownMember(Member member);

 private:
  class Link;

  struct KnownIncarnation {
    Incarnation incarnation = 0;
    Instant admission_time;
  };

  Link& FindOrCreateLink(PeerEndpoint endpoint);

  EventLoop& loop_;
  size_t max_backlog_bytes_;
  MemberCallback on_new_member_;
  PeerHandler* handler_ = nullptr;
  Callback<void(Socket)> on_request_socket_;
  std::optional<PeerIdentity> identity_;
  std::map<NodeId, KnownIncarnation> known_incarnations_;
  std::map<PeerEndpoint, std::unique_ptr<Link>> links_;
  std::vector<Link*> paused_links_;
  absl::Status last_refusal_;
};

}  // namespace slotkv::io
