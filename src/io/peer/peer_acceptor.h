#pragma once

#include <list>

#include "io/peer/peer_wire.h"

namespace slotkv::io {

// Authenticates the dialers that connect to a node. Threads: the loop's.
class PeerAcceptor {
 public:
  static constexpr std::chrono::seconds kHandshakeTimeout{2};

  using DialerCallback = Callback<void(PeerSession, Socket)>;

  // `on_authenticated` gets only dialers whose target loop exists. `identity` outlives this
  // object, and its security may change.
  PeerAcceptor(EventLoop& loop, const PeerIdentity& identity, size_t serving_loop_count,
               size_t max_handshake_count, DialerCallback on_authenticated);

  void Accept(Socket socket);

 private:
  class Handshake final : StreamHandler {
   public:
    explicit Handshake(PeerAcceptor& acceptor) : acceptor_(acceptor) {}

    void Start(std::list<Handshake>::iterator position, Socket socket);

   private:
    size_t OnReceive(std::string_view input) override;
    void OnClose(const absl::Status& status) override;
    void StartTls();
    absl::Status Authenticate(std::string_view input);
    void Refuse(const absl::Status& status);
    void Destroy() { acceptor_.handshakes_.erase(position_); }

    PeerAcceptor& acceptor_;
    std::list<Handshake>::iterator position_;
    PeerSession session_;
    std::unique_ptr<Timer> timeout_timer_;
    std::unique_ptr<Stream> stream_;
  };

  EventLoop& loop_;
  const PeerIdentity& identity_;
  size_t serving_loop_count_;
  size_t max_handshake_count_;
  DialerCallback on_authenticated_;
  std::list<Handshake> handshakes_;  // Oldest first.
  absl::Status last_refusal_;
  Instant next_log_time_;  // Bounds the log output that unauthenticated dialers cause.
};

}  // namespace slotkv::io
