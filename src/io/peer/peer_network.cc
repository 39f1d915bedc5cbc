#include <deque>

#include "base/check.h"
#include "io/peer/loop_transport.h"
#include "io/peer/peer_acceptor.h"

namespace slotkv::io {
namespace {

class PeerNetworkImpl final : public PeerNetwork {
 public:
  PeerNetworkImpl(const PeerNetworkOptions& options, EventLoop& control_loop,
                  std::span<EventLoop* const> loops)
      : options_(options),
        control_loop_(control_loop),
        control_transport_(control_loop, options.max_backlog_bytes,
                           [this](Member member, bool is_rollback) {
                             for (LoopTransport& transport : serving_transports_) {
                               AnnounceMember(control_loop_, transport, member, is_rollback);
                             }
                           }) {
    for (EventLoop* loop : loops) {
      serving_transports_.emplace_back(
          *loop, options.max_backlog_bytes, [this, loop](Member member, bool is_rollback) {
            AnnounceMember(*loop, control_transport_, member, is_rollback);
          });
    }
  }

  absl::Status Listen() {
    return control_loop_.Listen(options_.listen_address, [this](Socket socket) {
      if (acceptor_.has_value()) acceptor_->Accept(std::move(socket));
    });
  }

  LoopTransport& GetTransport(LoopIndex loop) override {
    return loop == kControlLoop ? control_transport_ : serving_transports_.at(loop);
  }

  RequestChannel& GetRequestChannel(LoopIndex loop) override { return GetTransport(loop); }

  void Start(const std::string& cluster_id, Incarnation incarnation) override {
    identity_ = {{options_.node, incarnation}, cluster_id, options_.security};
    PublishIdentity();
    acceptor_.emplace(control_loop_, identity_, serving_transports_.size(),
                      options_.max_handshake_count, [this](PeerSession session, Socket socket) {
                        PassToTargetLoop(std::move(session), std::move(socket));
                      });
  }

  void SetSecurity(const PeerSecurity& security) override {
    options_.security = identity_.security = security;
    if (acceptor_.has_value()) PublishIdentity();
  }

 private:
  // Admission fails only if `target` knows a newer incarnation already, which it has announced
  // itself.
  static void AnnounceMember(EventLoop& source, LoopTransport& target, Member member,
                             bool is_rollback) {
    source.Post(target.GetLoop().GetIndex(), [&target, member, is_rollback] {
      if (is_rollback) return target.SetKnownMember(member);
      target.AdmitMember(member).IgnoreError();
    });
  }

  void PublishIdentity() {
    control_transport_.SetIdentity(identity_);
    for (LoopTransport& transport : serving_transports_) {
      control_loop_.Post(transport.GetLoop().GetIndex(),
                         [&transport, identity = identity_] { transport.SetIdentity(identity); });
    }
  }

  void PassToTargetLoop(PeerSession session, Socket socket) {
    const LoopIndex target = session.hellos.dialer.target_loop;
    control_loop_.Post(
        target, [this, target, session = std::move(session), socket = std::move(socket)]() mutable {
          GetTransport(target).Accept(session, std::move(socket));
        });
  }

  PeerNetworkOptions options_;
  PeerIdentity identity_;
  EventLoop& control_loop_;
  LoopTransport control_transport_;
  std::deque<LoopTransport> serving_transports_;
  std::optional<PeerAcceptor> acceptor_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PeerNetwork>> PeerNetwork::Create(
    const PeerNetworkOptions& options, EventLoop& control_loop, std::span<EventLoop* const> loops) {
  auto network = std::make_unique<PeerNetworkImpl>(options, control_loop, loops);
  SLOTKV_RETURN_IF_ERROR(network->Listen());
  return network;
}

}  // namespace slotkv::io
