#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "io/peer_connection.h"

namespace slotkv::io {

// Logs why a peer connection failed, unless `status` equals `last_status`, which it then replaces.
void LogPeerFailure(std::string_view subject, const absl::Status& status,
                    absl::Status& last_status);

// The links of one loop. Threads: that loop's.
class LoopTransport final : public PeerTransport {
 public:
  // `on_new_member` is called with each incarnation that is newer than those known for its node.
  LoopTransport(EventLoop& loop, size_t max_backlog_bytes, Callback<void(Member)> on_new_member);
  ~LoopTransport() override;

  void SetHandler(PeerHandler& handler) override { handler_ = &handler; }
  PeerLink& GetLink(PeerEndpoint endpoint) override;
  void ResumeInput() override;

  EventLoop& GetLoop() { return loop_; }
  // Enables connections, or replaces their security and closes those that it does not accept.
  void SetIdentity(PeerIdentity identity);
  // Takes the socket of a dialer that is authenticated.
  void Accept(const PeerSession& session, Socket socket);
  // Closes the connections to older incarnations of `member.node`, and refuses them from now on.
  // Fails if a newer incarnation is known.
  absl::Status AdmitMember(Member member);

 private:
  class Link;

  Link& FindOrCreateLink(PeerEndpoint endpoint);

  EventLoop& loop_;
  size_t max_backlog_bytes_;
  Callback<void(Member)> on_new_member_;
  PeerHandler* handler_ = nullptr;
  std::optional<PeerIdentity> identity_;
  std::map<NodeId, Incarnation> newest_incarnations_;
  std::map<PeerEndpoint, std::unique_ptr<Link>> links_;
  std::vector<Link*> paused_links_;
  absl::Status last_refusal_;
};

}  // namespace slotkv::io
