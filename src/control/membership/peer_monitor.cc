#include "control/membership/peer_monitor.h"

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using replication::LeaseLength;
using namespace std::chrono_literals;

constexpr Duration kMinConfirmationInterval = 100us;
// Load reports sample the writes, so some reports of a node with few writes have none.
constexpr Duration kWriteIdleTimeout = 10s;
// Leases are long for this time after a map change, or a heartbeat with more than the second delay.
constexpr Duration kLongLeasePeriod = 3s;
constexpr Duration kMaxShortLeaseDelay = 40ms;

}  // namespace

PeerMonitor::PeerMonitor(Member self, const AgentContext& context)
    : self_(self),
      loop_(context.loop),
      transport_(context.transport),
      leases_(context.leases),
      host_(context.host),
      liveness_(self, loop_),
      controller_watch_(liveness_, loop_.GetTime()),
      support_(leases_),
      last_confirmation_time_(loop_.GetTime()),
      confirmation_timer_(loop_.CreateTimer([this] { SendConfirmationRound(); })) {}

void PeerMonitor::SetStoredMap(MapPointer map) {
  if (map_) support_.DiscardSupersededSupport(*map_, *map);
  map_ = std::move(map);
  activity_.RecordMap(*map_, loop_.GetTime());
  controller_watch_.SetController(map_->controller, loop_.GetTime());
  const std::vector<NodeId> new_peers = liveness_.SetMap(map_);
  leases_.GetPeerClocks().SetLivePeers(liveness_.ListLivePeers());
  for (const NodeId node : new_peers) ProbePeer(node);
  // Answers that precede the publication of the map count while the cores apply it.
  if (SelectLeaseLength() == LeaseLength::kShort) RequestConfirmation();
  PostponeShortLeases();
}

void PeerMonitor::RecordOwnRates(const protocol::RequestRates& rates) {
  if (rates.write_rate > 0) write_time_ = loop_.GetTime();
  activity_.RecordRates(rates, loop_.GetTime());
}

bool PeerMonitor::HasRecentWrites() const {
  return write_time_ > loop_.GetTime() - kWriteIdleTimeout;
}

LeaseLength PeerMonitor::SelectLeaseLength() const {
  return HasRecentWrites() && loop_.GetTime() >= short_lease_start_time_ ? LeaseLength::kShort
                                                                         : LeaseLength::kLong;
}

void PeerMonitor::PostponeShortLeases() {
  short_lease_start_time_ = loop_.GetTime() + kLongLeasePeriod;
}

void PeerMonitor::SendHeartbeats() {
  liveness_.BeginRound(IsHealthy());
  if (liveness_.HasLatePeer(replication::kHeartbeatInterval + kMaxShortLeaseDelay)) {
    PostponeShortLeases();
  }
  const HeartbeatKind kind =
      HasRecentWrites() ? HeartbeatKind::kPeriodicProbe : HeartbeatKind::kPeriodic;
  for (auto& [node, peer] : liveness_.GetPeers()) SendHeartbeat(node, peer, kind);
}

void PeerMonitor::ProbePeer(NodeId node) {
  if (const auto peer = liveness_.GetPeers().find(node); peer != liveness_.GetPeers().end()) {
    SendHeartbeat(node, peer->second, HeartbeatKind::kProbe);
  }
}

void PeerMonitor::RequestConfirmation() {
  // The delay is positive, so that the round's send time is after the arrival of every read.
  const Duration delay = last_confirmation_time_ + kMinConfirmationInterval - loop_.GetTime();
  confirmation_timer_->StartIfInactive(std::max<Duration>(delay, 1ns));
}

void PeerMonitor::SendConfirmationRound() {
  last_confirmation_time_ = loop_.GetTime();
  for (auto& [node, peer] : liveness_.GetPeers()) {
    if (peer.is_follower) SendHeartbeat(node, peer, HeartbeatKind::kProbe);
  }
}

void PeerMonitor::RecordClocks(Member sender, const Heartbeat& heartbeat, bool is_answer) {
  const replication::ClockSample sample{heartbeat.echo_time, heartbeat.send_time, loop_.GetTime()};
  replication::PeerClocks& clocks = leases_.GetPeerClocks();
  if (is_answer) {
    clocks.RecordSample(sender, sample);
  } else {
    clocks.DetectPause(sender, sample.peer_time, sample.reply_time);
  }
  clocks.RecordContinuity(sender, heartbeat.continuity_start_time, sample.peer_time);
  if (!is_answer) return;
  leases_.GetUnixTimeEstimator().RecordSample(sender.node, sample, heartbeat.unix_time_ms,
                                              loop_.GetUnixTimeMs());
}

void PeerMonitor::SendHeartbeat(NodeId node, WatchedPeer& peer, HeartbeatKind kind) {
  const std::optional<Instant> echo_time = std::exchange(peer.unanswered_time, std::nullopt);
  if (!IsHealthy()) return;
  Heartbeat heartbeat{.send_time = loop_.GetTime(),
                      .published_version = published_version_,
                      .stored_version = map_->version,
                      .kind = kind,
                      .is_controlling = is_controlling_,
                      .hears_controller = controller_watch_.HearsController(),
                      .unix_time_ms = loop_.GetUnixTimeMs(),
                      .requested_lease = SelectLeaseLength(),
                      .given_lease = peer.requested_lease};
  if (kind != HeartbeatKind::kReply) {
    const Duration max_hold =
        kind == HeartbeatKind::kPeriodic ? replication::kHeartbeatInterval : 0s;
    peer.link_delay.RecordRequest(heartbeat.send_time, max_hold);
  }
  leases_.GetPeerClocks().RecordTick(heartbeat.send_time);
  heartbeat.continuity_start_time = leases_.GetPeerClocks().GetContinuityStartTime();
  if (echo_time) {
    leases_.RecordSupportGiven(node, heartbeat.send_time, heartbeat.given_lease);
    heartbeat.echo_incarnation = peer.incarnation;
    heartbeat.echo_time = *echo_time;
    heartbeat.echo_hold = heartbeat.send_time - peer.receive_time;
  }
  heartbeat.commit_offer_id = leases_.GetCommitOfferId(node);
  ++sent_heartbeat_count_;
  SendMessage(transport_, node, heartbeat);
}

void PeerMonitor::HandleHeartbeat(Member sender, const Heartbeat& heartbeat) {
  const Instant now = loop_.GetTime();
  leases_.RecordHeartbeat(sender.node, now);
  const bool is_answer =
      heartbeat.echo_incarnation == self_.incarnation && heartbeat.echo_time <= now;
  const auto entry = liveness_.GetPeers().find(sender.node);
  if (entry == liveness_.GetPeers().end() || entry->second.incarnation != sender.incarnation) {
    const protocol::NodeInfo* const info = map_->FindNode(sender.node);
    const bool is_superseded = info != nullptr && info->incarnation > sender.incarnation;
    if (is_superseded || heartbeat.kind == HeartbeatKind::kReply) return;
    WatchedPeer peer{.incarnation = sender.incarnation,
                     .unanswered_time = heartbeat.send_time,
                     .receive_time = now,
                     .requested_lease = heartbeat.requested_lease};
    return SendHeartbeat(sender.node, peer, HeartbeatKind::kReply);
  }
  // It precedes the renewal of the lease, which lets the cores delete expired keys.
  RecordClocks(sender, heartbeat, is_answer);
  WatchedPeer& peer = entry->second;
  peer.hears_controller = heartbeat.hears_controller;
  if (is_answer) peer.link_delay.RecordReply(heartbeat.echo_time, now, heartbeat.echo_hold);
  if (is_answer && heartbeat.echo_time > peer.answered_time) {
    peer.answered_time = heartbeat.echo_time;
    const Duration round_trip = now - heartbeat.echo_time - heartbeat.echo_hold;
    if (round_trip > kMaxShortLeaseDelay && map_->IsUp(sender.node)) PostponeShortLeases();
    peer.has_short_timeout = SelectLeaseLength() == LeaseLength::kShort;
    peer.is_reconfiguring = activity_.IsReconfiguring(sender.node, now);
    RecordAnswer(sender, heartbeat);
  }
  peer.unanswered_time = std::max(peer.unanswered_time, std::optional(heartbeat.send_time));
  peer.receive_time = now;
  peer.requested_lease = heartbeat.requested_lease;
  peer.refusal_time = Instant::max();
  peer.has_refused = false;
  if (heartbeat.kind == HeartbeatKind::kProbe || heartbeat.kind == HeartbeatKind::kPeriodicProbe) {
    SendHeartbeat(sender.node, peer, HeartbeatKind::kReply);
  }
}

void PeerMonitor::RecordAnswer(Member sender, const Heartbeat& answer) {
  if (answer.is_controlling) controller_watch_.RecordControllingAnswer(sender, answer.echo_time);
  // Until its registration is confirmed, another process may have the sender's incarnation.
  if (answer.published_version < sender.incarnation) return;
  leases_.RecordCommitOfferId(sender.node, answer.commit_offer_id, loop_.GetTime());
  if (support_.GetAppliedVersion() >= sender.incarnation) {
    leases_.RecordHeartbeatReply(sender.node, answer.echo_time);
  }
  support_.RecordAnswer(sender.node, answer.published_version, answer.echo_time,
                        answer.given_lease);
  if (answer.given_lease == LeaseLength::kShort) SLOTKV_PROBE("control.short_lease");
}

void PeerMonitor::WatchController() {
  const Member controller = map_->controller;
  if (controller.node != self_.node && map_->IsCurrent(controller) &&
      liveness_.AddTemporaryPeer(controller)) {
    ProbePeer(controller.node);
  }
}

}  // namespace slotkv::control
