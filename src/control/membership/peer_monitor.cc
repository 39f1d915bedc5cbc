#include "control/membership/peer_monitor.h"

#include <bit>

#include "base/instrumentation.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::NodeState;
using protocol::SlotMap;
using replication::kHeartbeatInterval;
using namespace std::chrono_literals;

// An answer travels with the peer's next heartbeat, so the last one is up to two intervals old.
constexpr Duration kFreshAnswerAge = kHeartbeatInterval * 7 / 2;
// A node that is cut off loses all fresh answers before it suspects its first peer.
static_assert(kFreshAnswerAge + 2 * kHeartbeatInterval < kSuspicionTimeout);
constexpr Duration kMaxRoundGap = kHeartbeatInterval * 5 / 2;
constexpr Duration kConnectionGracePeriod = 400ms;
constexpr Duration kControllerWatchDuration = 5s;
constexpr Duration kMinConfirmationInterval = 100us;
constexpr Duration kMaxConfirmationAge = 1s;  // Of the map.
// Once etcd is available, a silent node is marked down within this time.
constexpr Duration kMaxMarkingDelay = 3s;
constexpr size_t kNeighborCount = 2;  // In each direction. It is also the number of standbys.

// Returns the first kNeighborCount nodes that satisfy `is_eligible`, going cyclically from `start`.
template <typename Predicate>
std::vector<NodeId> ListNeighbors(const SlotMap& map, NodeId start, bool is_ascending,
                                  Predicate is_eligible) {
  std::vector<NodeId> neighbors;
  auto entry = map.nodes.lower_bound(start);
  for (size_t step = 0; step < map.nodes.size() && neighbors.size() < kNeighborCount; ++step) {
    if (entry == (is_ascending ? map.nodes.end() : map.nodes.begin())) {
      entry = is_ascending ? map.nodes.begin() : map.nodes.end();
    }
    const NodeId node = (is_ascending ? *entry++ : *--entry).first;
    if (node != start && is_eligible(node)) neighbors.push_back(node);
  }
  return neighbors;
}

// Returns, for each peer of `self`, whether it is a voter of a slot that `self` leads.
absl::btree_map<NodeId, bool> FindPeers(const SlotMap& map, const DataNodes& data_nodes,
                                        Member self) {
  absl::btree_map<NodeId, bool> peers;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (!assignment.NamesNode(self.node)) continue;
    for (const auto* configuration : {&assignment.active, &assignment.GetLatestConfiguration()}) {
      for (const Member voter : configuration->voters) {
        peers[voter.node] |= configuration->GetLeader() == self;
      }
    }
    for (const NodeId node : assignment.target) peers.emplace(node, false);
  }
  const auto add_neighbors = [&](auto is_eligible) {
    for (const bool is_ascending : {false, true}) {
      for (const NodeId node : ListNeighbors(map, self.node, is_ascending, is_eligible)) {
        peers.emplace(node, false);
      }
    }
  };
  add_neighbors([&](NodeId node) { return !map.HasState(node, NodeState::kDown); });
  add_neighbors([&](NodeId node) {
    return data_nodes.HasVoter(node) && !map.HasState(node, NodeState::kDown);
  });
  // If all of those have died, only a node that is marked down can show that `self` is connected.
  add_neighbors([](NodeId) { return true; });
  absl::erase_if(peers, [&](const auto& peer) {
    return peer.first == self.node || !map.nodes.contains(peer.first);
  });
  return peers;
}

bool IsRecoveryForced(const protocol::SlotRange& range) {
  return range.assignment.IsRecoveryForced();
}

// Returns whether no slot has three voters, as after failures one after the other.
bool HasOnlyPairs(const SlotMap& map, bool includes_pending) {
  return std::ranges::all_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return assignment.active.voters.size() < protocol::kReplicaCount ||
           (includes_pending &&
            assignment.GetLatestConfiguration().voters.size() < protocol::kReplicaCount);
  });
}

// Returns the version that a second witness must have stored. Each voter stores a configuration
// before its activation, which suffices if two of them have a vote already.
MapVersion GetMinWitnessVersion(const SlotMap& map, const DataNodes& data_nodes) {
  const auto has_vote = [&](Member voter) { return data_nodes.HasVoter(voter.node); };
  MapVersion version = 0;
  for (const auto& [first, last, assignment] : map.ranges) {
    if (assignment.pending && std::ranges::count_if(assignment.pending->voters, has_vote) < 2) {
      version = std::max(version, assignment.pending->epoch);
    }
  }
  return version;
}

}  // namespace

std::vector<NodeId> ListStandbys(const SlotMap& map) {
  return ListNeighbors(map, map.controller.node, /*is_ascending=*/true,
                       [&](NodeId node) { return map.IsUp(node); });
}

PeerMonitor::PeerMonitor(Member self, const AgentContext& context, MapPointer stored_map)
    : self_(self),
      loop_(context.loop),
      transport_(context.transport),
      leases_(context.leases),
      host_(context.host),
      shared_map_(std::move(stored_map)),
      last_round_time_(loop_.GetTime()),
      observation_start_time_(last_round_time_),
      controller_watch_start_time_(last_round_time_),
      last_confirmation_time_(last_round_time_),
      confirmation_timer_(loop_.CreateTimer([this] { SendConfirmationRound(); })) {}

void PeerMonitor::SetMap(MapPointer map) {
  const MapPointer previous_map = std::exchange(map_, std::move(map));
  const Instant now = loop_.GetTime();
  if (previous_map) {
    for (const auto& [node, info] : previous_map->nodes) {
      if (!map_->IsCurrent({node, info.incarnation})) leases_.ClearSupportReceived(node);
    }
    if (map_->version >= previous_map->version + kRestoreVersionGap) {
      restore_time_ = now;
      restored_version_ = map_->version;
    }
    if (previous_map->controller != map_->controller) {
      controller_watch_start_time_ = now;
      controller_answered_time_ = Instant::min();
    }
  }
  data_nodes_ = DataNodes(*map_);
  const absl::btree_map<NodeId, bool> permanent_peers = FindPeers(*map_, data_nodes_, self_);
  std::vector<NodeId> live_peers;
  for (const auto& [node, is_follower] : permanent_peers) {
    if (!IsMarkedDown(node)) live_peers.push_back(node);
  }
  leases_.GetPeerClocks().SetLivePeers(live_peers);
  absl::erase_if(peers_, [&](const auto& entry) {
    return !map_->IsCurrent({entry.first, entry.second.incarnation}) ||
           (!permanent_peers.contains(entry.first) && entry.first != map_->controller.node);
  });
  for (auto& [node, peer] : peers_) {
    peer.is_permanent = permanent_peers.contains(node);
    peer.is_follower &= peer.is_permanent;
  }
  if (data_nodes_.IsClusterNew()) shared_map_ = map_;
  hears_second_witness_ = HearsSecondWitness(*map_);
  for (const auto& [node, is_follower] : permanent_peers) {
    const auto [entry, is_new] =
        peers_.emplace(node, Peer{.incarnation = map_->nodes.at(node).incarnation,
                                  .is_permanent = true,
                                  .add_time = now});
    const bool was_follower = std::exchange(entry->second.is_follower, is_follower);
    if (is_new || (is_follower && !was_follower))
      SendHeartbeat(node, entry->second, HeartbeatKind::kProbe);
  }
}

void PeerMonitor::OnMapApplied(MapVersion version) {
  applied_version_ = std::max(applied_version_, version);
  for (auto& [node, peer] : peers_) RecordSupport(node, peer);
}

// `peer` is the current incarnation in the published map: SetMap() erases any other.
void PeerMonitor::RecordSupport(NodeId node, Peer& peer) {
  auto& times = peer.deferred_support_times;
  while (!times.empty() && (times.begin()->first <= applied_version_ ||
                            SLOTKV_PLANTED_BUG("support_before_map_applied"))) {
    leases_.RecordSupportReceived(node, times.begin()->second);
    times.erase(times.begin());
  }
}

void PeerMonitor::SendHeartbeats() {
  const Instant now = loop_.GetTime();
  const Duration round_gap = now - std::exchange(last_round_time_, now);
  scheduling_delay_.RecordRound(round_gap);
  if (round_gap > kMaxRoundGap || !IsHealthy()) {
    SLOTKV_PROBE("control.own_stall_detected");
    observation_start_time_ = std::max(observation_start_time_, now);
  } else if (!IsConnected()) {
    observation_start_time_ = now + kConnectionGracePeriod;
  }
  if (now > controller_watch_end_time_) {
    absl::erase_if(peers_, [](const auto& entry) { return !entry.second.is_permanent; });
  }
  hears_second_witness_ = HearsSecondWitness(*map_);
  ++round_index_;
  for (auto& [node, peer] : peers_) {
    peer.link_quality.RecordRound(HasJustAnswered(peer));
    SendHeartbeat(node, peer, HeartbeatKind::kPeriodic);
  }
}

void PeerMonitor::ProbePeer(NodeId node) {
  if (const auto peer = peers_.find(node); peer != peers_.end()) {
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
  for (auto& [node, peer] : peers_) {
    if (peer.is_follower) SendHeartbeat(node, peer, HeartbeatKind::kProbe);
  }
}

void PeerMonitor::RecordClocks(Member sender, const Heartbeat& heartbeat, bool is_answer) {
  const replication::ClockSample sample{heartbeat.echo_time, heartbeat.send_time, loop_.GetTime()};
  replication::PeerClocks& clocks = leases_.GetPeerClocks();
  if (!is_answer) return clocks.DetectPause(sender, sample.peer_time, sample.reply_time);
  clocks.RecordSample(sender, sample);
  leases_.GetUnixTimeEstimator().RecordSample(sender.node, sample, heartbeat.unix_time_ms,
                                              loop_.GetUnixTimeMs());
}

void PeerMonitor::SendHeartbeat(NodeId node, Peer& peer, HeartbeatKind kind) {
  const std::optional<Instant> echo_time = std::exchange(peer.unanswered_time, std::nullopt);
  if (!IsHealthy()) return;
  Heartbeat heartbeat{.send_time = loop_.GetTime(),
                      .map_version = map_->version,
                      .kind = kind,
                      .is_controlling = is_controlling_,
                      .hears_controller = HearsController(),
                      .unix_time_ms = loop_.GetUnixTimeMs(),
                      .round_index = round_index_,
                      .loss_count = peer.link_quality.GetLossCount(),
                      .hears_second_witness = hears_second_witness_,
                      .is_witness = is_witness_};
  leases_.GetPeerClocks().RecordTick(heartbeat.send_time);
  if (echo_time) {
    leases_.RecordSupportGiven(node, heartbeat.send_time);
    heartbeat.echo_incarnation = peer.incarnation;
    heartbeat.echo_time = *echo_time;
  }
  heartbeat.commit_offer_id = leases_.GetCommitOfferId(node);
  heartbeat.has_confirmed_map = heartbeat.send_time < map_confirmation_expiry_;
  ++sent_heartbeat_count_;
  SendMessage(transport_, node, heartbeat);
}

void PeerMonitor::HandleHeartbeat(Member sender, const Heartbeat& heartbeat) {
  const Instant now = loop_.GetTime();
  leases_.RecordHeartbeat(sender.node, now);
  const bool is_answer =
      heartbeat.echo_incarnation == self_.incarnation && heartbeat.echo_time <= now;
  const auto entry = peers_.find(sender.node);
  if (entry == peers_.end() || entry->second.incarnation != sender.incarnation) {
    const protocol::NodeInfo* const info = map_->FindNode(sender.node);
    const bool is_superseded = info != nullptr && info->incarnation > sender.incarnation;
    if (is_superseded || heartbeat.kind == HeartbeatKind::kReply) return;
    Peer peer{.incarnation = sender.incarnation, .unanswered_time = heartbeat.send_time};
    return SendHeartbeat(sender.node, peer, HeartbeatKind::kReply);
  }
  // It precedes the renewal of the lease, which lets the cores delete expired keys.
  RecordClocks(sender, heartbeat, is_answer);
  Peer& peer = entry->second;
  peer.hears_controller = heartbeat.hears_controller;
  peer.is_witness = heartbeat.is_witness;
  peer.hears_second_witness = heartbeat.hears_second_witness;
  peer.has_confirmed_map = heartbeat.has_confirmed_map;
  if (heartbeat.kind == HeartbeatKind::kPeriodic) {
    peer.link_quality.RecordPeriodicHeartbeat(heartbeat);
  }
  if (is_answer && heartbeat.echo_time > peer.answered_time) {
    peer.answered_time = heartbeat.echo_time;
    peer.answer_version = heartbeat.map_version;
    if (peer.is_witness && data_nodes_.HasVoter(sender.node) &&
        heartbeat.map_version >= map_->version) {
      shared_map_ = map_;
    }
    leases_.RecordCommitOfferId(sender.node, heartbeat.commit_offer_id, now);
    if (applied_version_ >= sender.incarnation) {
      leases_.RecordHeartbeatReply(sender.node, heartbeat.echo_time);
    }
    peer.deferred_support_times[heartbeat.map_version] = heartbeat.echo_time;
    RecordSupport(sender.node, peer);
    if (heartbeat.is_controlling && sender == map_->controller) {
      controller_answered_time_ = heartbeat.echo_time;
    }
  }
  peer.unanswered_time = std::max(peer.unanswered_time, std::optional(heartbeat.send_time));
  if (heartbeat.kind == HeartbeatKind::kProbe)
    SendHeartbeat(sender.node, peer, HeartbeatKind::kReply);
}

Instant PeerMonitor::GetDetectionTime() const {
  return loop_.GetTime() - scheduling_delay_.GetAllowance();
}

bool PeerMonitor::HasJustAnswered(const Peer& peer) const {
  return peer.answered_time > GetDetectionTime() - kFreshAnswerAge;
}

bool PeerMonitor::IsMarkedDown(NodeId node) const {
  return map_->nodes.at(node).state == NodeState::kDown;
}

bool PeerMonitor::IsConnected() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    return HasJustAnswered(peer) && (IsDataNode() || IsDataNode(node, peer.is_witness));
  });
}

bool PeerMonitor::HearsMajority() const {
  int margin = IsDataNode() ? 1 : 0;
  for (const auto& [node, peer] : peers_) {
    if (!IsDataNode(node, peer.is_witness)) continue;
    if (HasJustAnswered(peer)) {
      ++margin;
    } else if (peer.is_permanent && !IsMarkedDown(node)) {
      --margin;
    }
  }
  return margin > 0;
}

bool PeerMonitor::HearsEnoughWitnesses() const {
  if (data_nodes_.IsClusterNew()) return IsConnected() && HearsMajority();
  int margin = 0;
  if (IsDataNode()) margin = is_witness_ ? 1 : -1;
  bool hears_all = true;
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_permanent || !data_nodes_.HasVoterOrTarget(node)) continue;
    hears_all &= HasJustAnswered(peer);
    if (HasJustAnswered(peer) && peer.is_witness) {
      ++margin;
    } else if (data_nodes_.HasVoter(node)) {
      --margin;
    }
  }
  return IsConnected() && (margin > 0 || hears_all);
}

bool PeerMonitor::HasContestedSlot(const SlotMap& map) const {
  std::bitset<kMaxNodeCount> absent_nodes;  // They are silent, or may have lost their maps.
  bool has_silent_node = false;
  const auto may_be_absent = [&](Member voter) {
    if (voter.node == self_.node) return !is_witness_;
    const auto peer = peers_.find(voter.node);
    return peer == peers_.end() || !HasJustAnswered(peer->second) || !peer->second.is_witness;
  };
  const auto may_have_last_voter = [&](const protocol::Configuration& configuration) {
    return configuration.voters.size() < protocol::kReplicaCount &&
           std::ranges::any_of(configuration.voters, may_be_absent);
  };
  // Only the last of two voters continues with any node.
  const bool counts_every_node =
      HasOnlyPairs(map, /*includes_pending=*/true) &&
      std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
        return may_have_last_voter(range.assignment.active) ||
               may_have_last_voter(range.assignment.GetLatestConfiguration());
      });
  std::bitset<kMaxNodeCount> pending_voters;
  for (const protocol::SlotRange& range : map.ranges) {
    if (!range.assignment.pending) continue;
    for (const Member voter : range.assignment.pending->voters) pending_voters.set(voter.node);
  }
  for (const auto& [node, info] : map.nodes) {
    // Counting it would let one failure during a restart of etcd stop its slots.
    if (!counts_every_node && !data_nodes_.HasVoter(node) && !pending_voters[node] &&
        down_at_confirmation_[node]) {
      continue;
    }
    // A process that has run since the confirmation has lost no map.
    const bool may_be_empty = (counts_every_node || data_nodes_.HasVoterOrTarget(node)) &&
                              info.incarnation > confirmed_version_;
    const auto peer = peers_.find(node);
    if (node == self_.node) {
      absent_nodes[node] = may_be_empty && !is_witness_;
    } else if (peer != peers_.end() && HasJustAnswered(peer->second)) {
      absent_nodes[node] = may_be_empty && !peer->second.is_witness;
    } else if (peer != peers_.end() || info.state == NodeState::kDown) {
      absent_nodes[node] = has_silent_node = true;
    }
  }
  // A configuration has two voters at least. See HasSecondWitness() for those that `map` lacks.
  const bool needs_two = knows_silent_nodes_ && std::ranges::none_of(map.ranges, IsRecoveryForced);
  if (!has_silent_node || (needs_two && absent_nodes.count() < 2)) return false;
  const auto is_absent = [&](Member voter) -> bool { return absent_nodes[voter.node]; };
  const auto is_present = [&](Member voter) { return !is_absent(voter) && map.IsCurrent(voter); };
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::Configuration& active = range.assignment.active;
    // The pending configuration may have been activated.
    return (CanSeal(active, is_absent) ||
            CanSeal(range.assignment.GetLatestConfiguration(), is_absent)) &&
           CanSeal(active, is_present);
  });
}

bool PeerMonitor::HearsSecondWitness(const SlotMap& map) const {
  const DataNodes data_nodes(map);
  if (!is_witness_ || !data_nodes.HasVoter(self_.node)) return false;
  const MapVersion min_version = GetMinWitnessVersion(map, data_nodes);
  const bool counts_every_node = HasOnlyPairs(map, /*includes_pending=*/false);
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    if (!HasJustAnswered(peer) || peer.answer_version < min_version ||
        (!counts_every_node && !data_nodes.HasVoter(node))) {
      return false;
    }
    // An empty node at another address may have replaced a process that is only cut off.
    const protocol::NodeInfo* const info = shared_map_ ? shared_map_->FindNode(node) : nullptr;
    return peer.is_witness ||
           (info != nullptr && info->peer_address == map_->nodes.at(node).peer_address);
  });
}

bool PeerMonitor::HasSecondWitness(const SlotMap& latest_map) const {
  const DataNodes data_nodes(latest_map);
  if (data_nodes.IsClusterNew() || HearsSecondWitness(latest_map) ||
      std::ranges::any_of(latest_map.ranges, IsRecoveryForced)) {
    return true;
  }
  const MapVersion min_version = GetMinWitnessVersion(latest_map, data_nodes);
  size_t witness_count = 0;
  // All voters can crash before they store their first activation. None is then a lone witness.
  bool lacks_any_witness = !is_witness_ || !data_nodes.HasVoter(self_.node);
  for (const auto& [node, peer] : peers_) {
    if (!data_nodes.HasVoter(node)) continue;
    lacks_any_witness &= HasJustAnswered(peer) && !peer.is_witness;
    if (peer.is_witness && HasJustAnswered(peer) && peer.answer_version >= min_version) {
      witness_count += peer.hears_second_witness ? 2 : 1;
    }
  }
  return witness_count >= 2 || lacks_any_witness;
}

bool PeerMonitor::WatchesAllDataNodes() const {
  return std::ranges::all_of(map_->nodes, [&](const auto& entry) {
    const NodeId node = entry.first;
    return node == self_.node || peers_.contains(node) || !data_nodes_.HasVoterOrTarget(node);
  });
}

// A forced recovery is the operator's statement that the silent nodes are lost, and a restore that
// they have no newer map. Either may be part of a backup, unless this node has read etcd before it.
void PeerMonitor::UpdateMapConfirmation(const EtcdContinuity& continuity) {
  const Instant now = loop_.GetTime();
  // Other nodes are known to be silent only by their marks in the map that was last read.
  const bool watches_all = WatchesAllDataNodes();
  knows_silent_nodes_ = watches_all || now >= continuity.first_read_time + kMaxMarkingDelay;
  const bool is_restored =
      restore_time_ >= continuity.start_time && restored_version_ > continuity.first_read_version;
  const bool is_uncontested = is_restored || (knows_silent_nodes_ && !HasContestedSlot(*map_));
  const auto is_forced = [&](const auto& range) {
    return IsRecoveryForced(range) && range.assignment.recovery_epoch > continuity.outage_version;
  };
  if ((is_uncontested && HearsEnoughWitnesses()) || std::ranges::any_of(map_->ranges, is_forced)) {
    map_confirmation_time_ =
        watches_all ? now : std::max(map_confirmation_time_, continuity.last_read_time);
    confirmed_version_ = map_->version;
    for (const auto& [node, info] : map_->nodes) down_at_confirmation_[node] = IsMarkedDown(node);
  }
  // A lone witness can be replaced within one failover, so even a brief outage may hide that.
  const bool hears_witness = std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    return HasJustAnswered(peer) && peer.is_witness && data_nodes_.HasVoterOrTarget(node);
  });
  const Instant continuity_start_time =
      is_witness_ && hears_witness ? continuity.start_time
                                   : std::max(continuity.start_time, continuity.last_outage_time);
  // The expiry ends the confirmation during a pause of this process.
  map_confirmation_expiry_ =
      map_confirmation_time_ >= continuity_start_time ? now + kMaxConfirmationAge : Instant::min();
}

bool PeerMonitor::IsMapConfirmed(const SlotMap& latest_map) const {
  return loop_.GetTime() < map_confirmation_expiry_ ||
         (HearsEnoughWitnesses() && !HasContestedSlot(latest_map)) ||
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return HasJustAnswered(entry.second) && entry.second.has_confirmed_map;
         });
}

bool PeerMonitor::HearsNewerMap(MapVersion version) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return HasJustAnswered(entry.second) && entry.second.answer_version > version;
  });
}

bool PeerMonitor::HearsAllPeers() const {
  return IsConnected() && std::ranges::all_of(peers_, [&](const auto& entry) {
           const auto& [node, peer] = entry;
           return HasJustAnswered(peer) || !peer.is_permanent || IsMarkedDown(node);
         });
}

bool PeerMonitor::HasLossyNetwork() const {
  const size_t lossy_count = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.link_quality.IsLossy(); });
  return 2 * lossy_count > peers_.size();
}

std::vector<Member> PeerMonitor::ListSuspects() const {
  std::vector<Member> suspects;
  if (!IsConnected()) return suspects;
  const Instant deadline =
      GetDetectionTime() - kSuspicionTimeout - (HearsMajority() ? 0s : kMinorityDelay);
  for (const auto& [node, peer] : peers_) {
    const Instant silence_start_time =
        std::max({peer.answered_time, observation_start_time_,
                  peer.answered_time == Instant::min() ? peer.add_time + kConnectionGracePeriod
                                                       : peer.add_time});
    if (silence_start_time < deadline && peer.is_permanent && !IsMarkedDown(node)) {
      suspects.push_back({node, peer.incarnation});
    }
  }
  return suspects;
}

bool PeerMonitor::IsUnreachable(NodeId node) const {
  const auto entry = peers_.find(node);
  return entry != peers_.end() && !HasJustAnswered(entry->second);
}

void PeerMonitor::WatchController() {
  const Member controller = map_->controller;
  const Instant now = loop_.GetTime();
  controller_watch_end_time_ = now + kControllerWatchDuration;
  if (controller.node == self_.node || !map_->IsCurrent(controller)) return;
  if (peers_.emplace(controller.node, Peer{.incarnation = controller.incarnation, .add_time = now})
          .second) {
    ProbePeer(controller.node);
  }
}

bool PeerMonitor::HearsController() const {
  return controller_answered_time_ > GetDetectionTime() - kFreshAnswerAge;
}

Duration PeerMonitor::GetControllerSilence() const {
  Instant start_time =
      std::max({controller_answered_time_, controller_watch_start_time_, observation_start_time_});
  if (map_->IsCurrent(map_->controller)) {
    const auto entry = peers_.find(map_->controller.node);
    if (entry == peers_.end()) return 0s;
    start_time = std::max(start_time, entry->second.add_time);
  }
  return GetDetectionTime() - start_time;
}

NodeId PeerMonitor::FindControllerRelay() const {
  if (GetControllerSilence() < kFreshAnswerAge) return kNoNode;
  for (const auto& [node, peer] : peers_) {
    if (peer.hears_controller && HasJustAnswered(peer)) return node;
  }
  return kNoNode;
}

}  // namespace slotkv::control
