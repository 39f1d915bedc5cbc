#include "io/peer/loop_transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "io/peer/request_dial.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinBackoff = 4ms;
constexpr Duration kMaxBackoff = 128ms;
// A link that is down becomes idle after this many dials without a call of Send().
constexpr int kMaxUnusedDialCount = 32;
// A peer that connects this much later than this side did not dial simultaneously. It has given up
// this side's connection, whose close may have been lost.
constexpr Duration kMaxDialOverlap = 1500ms;
// A connection between control loops is closed after this many checks without traffic. Otherwise
// every node that has ever been the controller would keep one to every other node.
constexpr Duration kIdleCheckInterval = 10s;
constexpr int kMaxIdleCheckCount = 3;
// A registration that has not reached this node's map after this long is considered lost.
constexpr Duration kRegistrationTimeout = 10s;
// A path that drops large packets without an ICMP error completes each handshake, and then falls
// silent. After two such connections within this period, a link dials with small packets for as
// long.
constexpr Duration kMtuSuspicionPeriod = 10s;

}  // namespace

void LogPeerFailure(std::string_view subject, const absl::Status& status,
                    absl::Status& last_status) {
  if (std::exchange(last_status, status) == status) return;
  // Failure detection reports unreachable nodes; the other causes need an operator.
  const bool is_unreachable = absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
  spdlog::log(is_unreachable ? spdlog::level::debug : spdlog::level::warn, "{}: {}", subject,
              std::string(status.message()));
}

// Has at most one dialed and one accepted connection, which coexist after simultaneous dials. It
// receives on both, and sends on the one that was established first for as long as that one works.
// Control loops need no order, so both switch to the one that the lower node ID dialed.
class LoopTransport::Link final : public PeerLink, PeerConnection::Owner {
 public:
  Link(LoopTransport& transport, PeerEndpoint endpoint)
      : transport_(transport),
        loop_(transport.loop_),
        endpoint_(endpoint),
        backoff_timer_(loop_.CreateTimer([this] { Dial(); })) {
    if (loop_.GetIndex() == kControlLoop && endpoint.loop == kControlLoop) {
      idle_timer_ = loop_.CreateTimer([this] { CloseIdleConnections(); });
    }
  }

  bool Send(std::string_view header, std::string_view payload) override {
    const size_t message_bytes = header.size() + payload.size();
    SLOTKV_CHECK(message_bytes <= kMaxPeerMessageBytes, "the message has {} bytes", message_bytes);
    const size_t frame_bytes = sizeof(FrameHeader) + message_bytes;
    remaining_dial_count_ = kMaxUnusedDialCount;
    if (GetBacklogBytes() > transport_.max_backlog_bytes_) return false;
    if (active_ != nullptr) [[likely]] {
      active_->SendMessage(header, payload);
      return true;
    }
    if (dialed_ == nullptr && !backoff_timer_->IsActive()) Dial();
    if (dialed_ == nullptr) return false;
    queued_frames_.resize(queued_frames_.size() + frame_bytes);
    StoreFrame(&queued_frames_[queued_frames_.size() - frame_bytes], header, payload);
    return true;
  }

  size_t GetBacklogBytes() const override {
    return active_ != nullptr ? active_->GetBacklogBytes() : queued_frames_.size();
  }

  bool IsResponsive() const override { return active_ != nullptr && active_->IsResponsive(); }

  void Accept(const PeerSession& session, Socket socket) {
    // The peer dials again only after giving up its earlier connection.
    if (active_ == accepted_.get()) active_ = nullptr;
    if (dialed_ != nullptr && dialed_->IsEstablished() &&
        loop_.GetTime() - dial_time_ > kMaxDialOverlap) {
      SLOTKV_PROBE("peer.abandoned_connection_closed");
      active_ = nullptr;
      dialed_.reset();
    }
    accepted_ = std::make_unique<PeerConnection>(loop_, *transport_.identity_, GetOwner(), session,
                                                 std::move(socket));
    OnEstablished(*accepted_);
  }

  void CloseOtherIncarnations(Incarnation incarnation) {
    for (PeerConnection* connection : {dialed_.get(), accepted_.get()}) {
      if (connection != nullptr && connection->IsEstablished() &&
          connection->GetPeer().member.incarnation != incarnation) {
        SLOTKV_PROBE("peer.older_incarnation_closed");
        OnFailure(*connection, absl::UnavailableError("another incarnation has connected"));
      }
    }
  }

  void CheckSessions() {
    for (PeerConnection* connection : {dialed_.get(), accepted_.get()}) {
      if (connection == nullptr || !connection->IsEstablished()) continue;
      const absl::Status status =
          CheckSession(transport_.identity_->security, connection->GetSession());
      if (!status.ok()) OnFailure(*connection, status);
    }
  }

  void ResumeInput() {
    is_paused_ = false;
    for (PeerConnection* connection : {dialed_.get(), accepted_.get()}) {
      if (connection != nullptr) connection->ResumeInput();
    }
  }

 private:
  struct Activity {
    uint64_t written_bytes = 0;  // At the last check.
    int idle_check_count = 0;
  };

  PeerConnection::Owner& GetOwner() { return *this; }

  Activity& GetActivity(const PeerConnection& connection) {
    return &connection == dialed_.get() ? dialed_activity_ : accepted_activity_;
  }

  void CloseIdleConnections() {
    for (PeerConnection* connection : {dialed_.get(), accepted_.get()}) {
      if (connection == nullptr || !connection->IsEstablished()) continue;
      Activity& activity = GetActivity(*connection);
      if (activity.written_bytes != connection->GetWrittenBytes()) {
        activity = {.written_bytes = connection->GetWrittenBytes()};
        continue;
      }
      // This precedes the peer's close, which is therefore not answered by a dial.
      if (connection == active_) remaining_dial_count_ = 0;
      if (++activity.idle_check_count < kMaxIdleCheckCount) continue;
      SLOTKV_PROBE("peer.idle_connection_closed");
      OnFailure(*connection, absl::UnavailableError("the connection is idle"));
    }
    if (active_ != nullptr) idle_timer_->Start(kIdleCheckInterval);
  }

  void Dial() {
    if (!transport_.identity_.has_value() || transport_.handler_ == nullptr) return;
    --remaining_dial_count_;
    dial_time_ = loop_.GetTime();
    if (const auto address = transport_.handler_->FindPeerAddress(endpoint_.node)) {
      dialed_ =
          std::make_unique<PeerConnection>(loop_, *transport_.identity_, GetOwner(), endpoint_,
                                           *address, dial_time_ < small_packets_end_time_);
    }
  }

  void OnEstablished(PeerConnection& connection) override {
    if (active_ == nullptr) {
      active_ = &connection;
    } else {
      SLOTKV_PROBE("peer.second_connection_established");
      const bool is_lower_node = transport_.identity_->member.node < endpoint_.node;
      if (idle_timer_ && is_lower_node == (&connection == dialed_.get())) active_ = &connection;
    }
    GetActivity(connection) = {};
    if (idle_timer_) idle_timer_->StartIfInactive(kIdleCheckInterval);
    backoff_timer_->Cancel();
    backoff_ = kMinBackoff;
    last_failure_ = absl::OkStatus();
    if (!queued_frames_.empty()) {
      std::string frames;
      frames.swap(queued_frames_);
      StoreBytes(active_->ReserveFrames(frames.size()), frames);
      active_->CommitFrames(frames.size());
    }
    transport_.handler_->OnPeerConnected(endpoint_);
  }

  absl::Status AdmitPeer(Member member) override { return transport_.AdmitMember(member); }

  void PreviewMessages(std::span<const std::string_view> messages) override {
    transport_.handler_->PreviewPeerMessages(messages);
  }

  WorkClass SelectWorkClass(NodeId node) const override {
    return transport_.handler_->SelectWorkClass(node);
  }

  bool OnMessage(const PeerSender& sender, std::string_view message) override {
    if (transport_.handler_->OnPeerMessage(sender, message)) return true;
    if (!std::exchange(is_paused_, true)) transport_.paused_links_.push_back(this);
    return false;
  }

  void OnFailure(PeerConnection& connection, const absl::Status& status) override {
    LogPeerFailure(fmt::format("connection to node {}", endpoint_.node), status, last_failure_);
    const bool is_dialed = &connection == dialed_.get();
    PeerConnection* const other = (is_dialed ? accepted_ : dialed_).get();
    const bool is_silent = connection.IsEstablished() && absl::IsDeadlineExceeded(status);
    const bool is_refused = status.message() == std::system_category().message(ECONNREFUSED);
    if (active_ == &connection) active_ = nullptr;
    (is_dialed ? dialed_ : accepted_).reset();
    if (is_silent && (other == nullptr || !other->IsEstablished())) RecordSilentFailure();
    if (other == nullptr) {
      StartBackoff();
      if (is_refused) transport_.handler_->OnPeerRefused(endpoint_);
    } else if (is_silent && other->IsEstablished()) {
      // It probably shares the fault, and finding that out would double the outage.
      OnFailure(*other, status);
    } else if (active_ == nullptr && other->IsEstablished()) {
      OnEstablished(*other);
    }
  }

  void RecordSilentFailure() {
    const Instant now = loop_.GetTime();
    if (std::exchange(silent_failure_time_, now) < now - kMtuSuspicionPeriod) return;
    SLOTKV_PROBE("peer.small_packets_selected");
    if (std::exchange(small_packets_end_time_, now + kMtuSuspicionPeriod) < now) {
      spdlog::warn(
          "connections to node {} open and then time out, so the next one uses small packets; "
          "check the MTU of the path",
          endpoint_.node);
    }
  }

  void StartBackoff() {
    std::string().swap(queued_frames_);
    if (remaining_dial_count_ <= 0) return;
    backoff_timer_->Start(backoff_ / 2 + Duration(loop_.GetRandom() % (backoff_ / 2).count()));
    backoff_ = std::min(2 * backoff_, kMaxBackoff);
  }

  LoopTransport& transport_;
  EventLoop& loop_;
  PeerEndpoint endpoint_;
  PeerConnection* active_ = nullptr;  // Null, or an established connection.
  std::unique_ptr<PeerConnection> dialed_;
  std::unique_ptr<PeerConnection> accepted_;
  std::string queued_frames_;  // Sent while `dialed_` is connecting.
  std::unique_ptr<Timer> backoff_timer_;
  std::unique_ptr<Timer> idle_timer_;  // Null unless both ends are control loops.
  Activity dialed_activity_;
  Activity accepted_activity_;
  Instant dial_time_;
  Instant silent_failure_time_ = Instant::min();
  Instant small_packets_end_time_ = Instant::min();
  Duration backoff_ = kMinBackoff;
  int remaining_dial_count_ = 0;
  bool is_paused_ = false;
  absl::Status last_failure_;
};

LoopTransport::LoopTransport(EventLoop& loop, size_t max_backlog_bytes,
                             MemberCallback on_new_member)
    : loop_(loop),
      max_backlog_bytes_(max_backlog_bytes),
      on_new_member_(std::move(on_new_member)) {}

LoopTransport::~LoopTransport() = default;

PeerLink& LoopTransport::GetLink(PeerEndpoint endpoint) { return FindOrCreateLink(endpoint); }

void LoopTransport::ResumeInput() {
  if (paused_links_.empty()) return;
  // The first link can take all the room and be the first to pause again, so they take turns.
  std::rotate(paused_links_.begin(), paused_links_.begin() + 1, paused_links_.end());
  for (Link* link : paused_links_) link->ResumeInput();
  paused_links_.clear();
}

std::unique_ptr<PendingDial> LoopTransport::DialPeer(PeerEndpoint target,
                                                     const std::string& address,
                                                     DialCallback on_done) {
  if (!identity_.has_value()) return nullptr;
  return std::make_unique<RequestDial>(loop_, *identity_, target, address, std::move(on_done));
}

void LoopTransport::SetIdentity(PeerIdentity identity) {
  identity_ = std::move(identity);
  for (const auto& [endpoint, link] : links_) link->CheckSessions();
}

void LoopTransport::Accept(const PeerSession& session, Socket socket) {
  if (!CheckSession(identity_->security, session).ok()) return;
  if (session.hellos.CarriesRequests()) {
    if (on_request_socket_) on_request_socket_(std::move(socket));
    return;
  }
  if (handler_ == nullptr) return;
  const PeerHello& hello = session.hellos.dialer;
  if (const absl::Status status = AdmitMember({hello.node, hello.incarnation}); !status.ok()) {
    return LogPeerFailure("refused a peer", status, last_refusal_);
  }
  FindOrCreateLink({hello.node, hello.source_loop}).Accept(session, std::move(socket));
}

absl::Status LoopTransport::AdmitMember(Member member) {
  const KnownIncarnation known = known_incarnations_[member.node];
  if (member.incarnation == known.incarnation) return absl::OkStatus();
  const bool is_rollback = member.incarnation < known.incarnation;
  if (is_rollback && (loop_.GetTime() - known.admission_time < kRegistrationTimeout ||
                      handler_ == nullptr || !handler_->IsCurrentMember(member))) {
    return absl::FailedPreconditionError(
        fmt::format("incarnation {} of node {} is older than incarnation {}", member.incarnation,
                    member.node, known.incarnation));
  }
  SetKnownMember(member);
  on_new_member_(member, is_rollback);
  return absl::OkStatus();
}

void LoopTransport::SetKnownMember(Member member) {
  known_incarnations_[member.node] = {member.incarnation, loop_.GetTime()};
  for (auto position = links_.lower_bound({member.node, 0});
       position != links_.end() && position->first.node == member.node; ++position) {
    position->second->CloseOtherIncarnations(member.incarnation);
  }
}

LoopTransport::Link& LoopTransport::FindOrCreateLink(PeerEndpoint endpoint) {
  std::unique_ptr<Link>& link = links_[endpoint];
  if (link == nullptr) link = std::make_unique<Link>(*this, endpoint);
  return *link;
}

}  // namespace slotkv::io
