#include "control/membership/peer_liveness.h"

#include "base/instrumentation.h"
#include "control/confirmation/map_quorum.h"

namespace slotkv::control {
namespace {

using replication::kHeartbeatInterval;
using namespace std::chrono_literals;

// A node that is cut off loses all fresh answers before it suspects its first peer.
static_assert(kFreshAnswerAge + 2 * kHeartbeatInterval < kSuspicionTimeout);
static_assert(kFreshAnswerAge <= kShortSuspicionTimeout);
// By then, other nodes have reported a peer that is silent to them too.
constexpr Duration kMaxLateAnswerAge = kSuspicionTimeout + 2 * kHeartbeatInterval;
constexpr Duration kMaxRoundGap = kHeartbeatInterval * 5 / 2;
constexpr Duration kConnectionGracePeriod = 400ms;

}  // namespace

PeerLiveness::PeerLiveness(Member self, io::EventLoop& loop)
    : self_(self),
      loop_(loop),
      last_round_time_(loop.GetTime()),
      observation_start_time_(last_round_time_) {}

std::vector<NodeId> PeerLiveness::SetMap(MapPointer map) {
  map_ = std::move(map);
  const DataNodes data_nodes(*map_);
  data_nodes_ = data_nodes.GetVoters() | GetQuorumNodes(*map_);
  if (data_nodes.IsClusterNew()) data_nodes_.set();
  const PeerSelection permanent_peers = SelectPeers(*map_, data_nodes, self_);
  absl::erase_if(peers_, [&](const auto& entry) {
    return !map_->IsCurrent({entry.first, entry.second.incarnation}) ||
           (!permanent_peers.contains(entry.first) && entry.first != map_->controller.node);
  });
  for (auto& [node, peer] : peers_) {
    peer.is_permanent = permanent_peers.contains(node);
    peer.is_follower &= peer.is_permanent;
  }
  std::vector<NodeId> new_nodes;
  for (const auto& [node, is_follower] : permanent_peers) {
    const auto [entry, is_new] =
        peers_.emplace(node, WatchedPeer{.incarnation = map_->nodes.at(node).incarnation,
                                         .is_permanent = true,
                                         .add_time = loop_.GetTime()});
    const bool was_follower = std::exchange(entry->second.is_follower, is_follower);
    if (is_new || (is_follower && !was_follower)) new_nodes.push_back(node);
  }
  return new_nodes;
}

void PeerLiveness::BeginRound(bool is_healthy) {
  const Instant now = loop_.GetTime();
  const Duration round_gap = now - std::exchange(last_round_time_, now);
  scheduling_delay_.RecordRound(round_gap);
  const Duration busy_duration(loop_.GetStatistics().busy_ns.Get());
  own_delay_ = std::max({own_delay_ / 2, round_gap - kHeartbeatInterval,
                         busy_duration - std::exchange(busy_duration_, busy_duration)});
  if (round_gap > kMaxRoundGap || !is_healthy) {
    SLOTKV_PROBE("control.own_stall_detected");
    observation_start_time_ = std::max(observation_start_time_, now);
  } else if (!IsConnected()) {
    observation_start_time_ = now + kConnectionGracePeriod;
  }
  if (now > temporary_peer_expiry_) {
    absl::erase_if(peers_, [](const auto& entry) { return !entry.second.is_permanent; });
  }
  for (auto& [node, peer] : peers_) {
    peer.link_delay.FinishInterval(now);
    peer.has_refused = peer.refusal_time <= now - kRefusalDelay;
  }
}

bool PeerLiveness::AddTemporaryPeer(Member member) {
  constexpr Duration kTemporaryPeerLifetime = 5s;
  const Instant now = loop_.GetTime();
  temporary_peer_expiry_ = now + kTemporaryPeerLifetime;
  const WatchedPeer peer{.incarnation = member.incarnation, .add_time = now};
  return peers_.emplace(member.node, peer).second;
}

bool PeerLiveness::RecordRefusal(NodeId node) {
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) return false;
  WatchedPeer& peer = entry->second;
  // A peer that has never answered may only advertise a wrong address.
  if (peer.answered_time == Instant::min() || peer.refusal_time != Instant::max()) return false;
  peer.refusal_time = loop_.GetTime();
  return true;
}

Duration PeerLiveness::GetTimeoutReduction(const WatchedPeer& peer) const {
  if (peer.has_refused) return kSuspicionTimeout + scheduling_delay_.GetAllowance();
  if (peer.is_reconfiguring) {
    return scheduling_delay_.GetAllowance() - SchedulingDelay::kMaxAllowance;
  }
  // A node that has just been cut off still has fresh answers, but none of the last round.
  const bool is_timeout_short = peer.has_short_timeout && !HasJustAnswered(peer) &&
                                HasReachableMajority(kHeartbeatInterval * 3 / 2);
  return is_timeout_short ? kSuspicionTimeout - kShortSuspicionTimeout : 0s;
}

bool PeerLiveness::HasLatePeer(Duration max_age) const {
  const Instant min_time = loop_.GetTime() - max_age;
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    return (peer.has_refused || peer.answered_time < min_time) && peer.is_permanent &&
           map_->IsUp(node);
  });
}

bool PeerLiveness::IsAnswerExpected(NodeId node, const WatchedPeer& peer) const {
  return peer.is_permanent && !map_->HasState(node, protocol::NodeState::kDown);
}

bool PeerLiveness::IsConnected() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    return HasJustAnswered(peer) && (IsDataNode() || data_nodes_[node]);
  });
}

bool PeerLiveness::HasReachableMajority(Duration max_answer_age) const {
  const Instant min_time = GetDetectionTime() - max_answer_age;
  int margin = IsDataNode() ? 1 : 0;
  for (const auto& [node, peer] : peers_) {
    if (!data_nodes_[node]) continue;
    if (!peer.has_refused && peer.answered_time > min_time) {
      ++margin;
    } else if (IsAnswerExpected(node, peer)) {
      --margin;
    }
  }
  return margin > 0;
}

bool PeerLiveness::HearsAllPeers() const {
  size_t late_count = 0;
  for (const auto& [node, peer] : peers_) {
    if (HasJustAnswered(peer) || !IsAnswerExpected(node, peer)) continue;
    if (++late_count > 1 || peer.has_refused ||
        peer.answered_time < GetDetectionTime() - kMaxLateAnswerAge)
      return false;
  }
  return IsConnected();
}

Duration PeerLiveness::ComputeNetworkDelay() const {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (IsAnswerExpected(node, peer)) delays.push_back(peer.link_delay.GetMeanDelay());
  }
  // A mean delay covers three rounds, in the last of which `own_delay_` has fallen to a quarter.
  return std::max(io::ComputeOwnDelay(std::move(delays)) - 2 * own_delay_, Duration::zero());
}

std::vector<NodeId> PeerLiveness::ListLivePeers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (IsAnswerExpected(node, peer)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<Member> PeerLiveness::ListSuspects() const {
  std::vector<Member> suspects;
  if (!IsConnected()) return suspects;
  const Instant deadline =
      GetDetectionTime() - kSuspicionTimeout - (HasReachableMajority() ? 0s : kMinorityDelay);
  for (const auto& [node, peer] : peers_) {
    const Instant silence_start_time =
        std::max({peer.answered_time, observation_start_time_,
                  peer.answered_time == Instant::min() ? peer.add_time + kConnectionGracePeriod
                                                       : peer.add_time});
    if (silence_start_time < deadline + GetTimeoutReduction(peer) && IsAnswerExpected(node, peer)) {
      suspects.push_back({node, peer.incarnation});
    }
  }
  return suspects;
}

bool PeerLiveness::IsUnreachable(NodeId node) const {
  const auto entry = peers_.find(node);
  return entry != peers_.end() && !HasJustAnswered(entry->second);
}

}  // namespace slotkv::control
