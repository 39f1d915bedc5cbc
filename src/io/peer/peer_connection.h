#pragma once

#include <memory>

#include "io/peer/peer_wire.h"

namespace slotkv::io {

// One connection of a link: the dialer's side of the handshake, frames and failure detection.
//
// Every message is a probe. A receiver that has nothing to send answers with a keepalive on its
// next tick, so a sender that hears nothing for kMaxSilentTickCount ticks closes the connection.
// Counting ticks, not time, keeps a pause of this process from counting against the peer. Ticks
// stop while the connection is idle.
class PeerConnection final : StreamHandler {
 public:
  static constexpr std::chrono::milliseconds kTickInterval{250};
  static constexpr int kMaxSilentTickCount = 8;

  class Owner {
   public:
    virtual ~Owner() = default;

    // The acceptor that this connection dialed is authenticated. An error closes the connection.
    virtual absl::Status AdmitPeer(Member member) = 0;
    virtual void OnEstablished(PeerConnection& connection) = 0;  // Follows AdmitPeer().
    virtual void PreviewMessages(std::span<const std::string_view> messages) = 0;
    // Returns false to pause the connection.
    virtual bool OnMessage(const PeerSender& sender, std::string_view message) = 0;
    virtual WorkClass SelectWorkClass(NodeId node) const = 0;
    // Must destroy `connection`.
    virtual void OnFailure(PeerConnection& connection, const absl::Status& status) = 0;
  };

  // Dials `address`, where `target` is expected.
  PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner, PeerEndpoint target,
                 const std::string& address, bool uses_small_packets, uint32_t hello_flags = 0);
  // Serves the `socket` of an authenticated dialer, and ends its handshake.
  PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner,
                 const PeerSession& session, Socket socket);

  bool IsEstablished() const { return state_ == State::kEstablished; }
  const PeerSender& GetPeer() const { return peer_; }
  const PeerSession& GetSession() const { return session_; }
  size_t GetBacklogBytes() const { return stream_->GetOutputBytes(); }
  // It grows whenever a message is sent, and within a tick of one being received.
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  bool IsResponsive() const { return !is_stalled_ || CountTakenBytes() != taken_bytes_at_tick_; }

  // The caller stores `size` bytes of frames in between. Requires: IsEstablished().
  char* ReserveFrames(size_t size) { return stream_->ReserveOutput(size); }
  void CommitFrames(size_t size);
  // Sends the concatenation of both as one frame. Requires: IsEstablished().
  void SendMessage(std::string_view header, std::string_view payload);

  void ResumeInput();
  // See Stream::Detach(). Requires: IsEstablished().
  void DetachSocket(Callback<void(Socket)> on_detached);

 private:
  enum class State : uint8_t { kAwaitingHello, kAwaitingProof, kEstablished };

  PeerConnection(EventLoop& loop, const PeerIdentity& identity, Owner& owner, PeerSender peer);

  size_t OnReceive(std::string_view input) override;
  void OnClose(const absl::Status& status) override;
  // These remove what they handle from `input`.
  absl::Status ReceiveHello(std::string_view& input);
  absl::Status ReceiveProof(std::string_view& input);
  absl::Status ReceiveFrames(std::string_view& input);

  void SendProof();
  void RecordSentFrames(size_t size);
  void Write(std::string_view bytes);
  void StartTicking();
  void Tick();
  uint64_t CountTakenBytes() const { return written_bytes_ - GetBacklogBytes(); }

  EventLoop& loop_;
  const PeerIdentity& identity_;
  Owner& owner_;
  PeerSender peer_;
  std::string host_;  // Of the acceptor, which its certificate must name.
  PeerSession session_;
  State state_ = State::kAwaitingHello;
  bool is_ticking_ = false;
  bool is_paused_ = false;
  bool is_awaiting_answer_ = false;
  bool must_answer_ = false;
  bool is_stalled_ = false;  // The kernel took nothing of the backlog between the last two ticks.
  int silent_tick_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t written_bytes_at_tick_ = 0;
  uint64_t taken_bytes_at_tick_ = 0;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Stream> stream_;
};

}  // namespace slotkv::io
