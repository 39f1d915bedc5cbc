#include "server/clock_probe.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/address.h"
#include "protocol/batch_format.h"
#include "protocol/feature_level.h"

namespace slotkv::server {
namespace {

using protocol::FrameHeader;
using std::chrono::milliseconds;

constexpr Duration kRoundInterval = milliseconds(100);
// A round has more requests if these would not reach every node within kRequestInterval.
constexpr size_t kMaxRequestsPerRound = 4;
constexpr Duration kRequestInterval = std::chrono::seconds(1);  // For each node, and for etcd.
constexpr size_t kMaxUnansweredCount = 3;
constexpr Duration kWarningInterval = std::chrono::minutes(1);

}  // namespace

ClockProbe::ClockProbe(io::EventLoop& loop, replication::ClusterClock& clock,
                       control::MetadataStore& metadata_store, SecurityOptions security)
    : loop_(loop),
      clock_(clock),
      metadata_store_(metadata_store),
      security_(std::move(security)),
      round_timer_(loop.CreateTimer([this] { StartRound(); })) {}

void ClockProbe::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_ = std::move(map);
  if (protocol::GetClusterFeatureLevel(*map_) < protocol::FeatureLevel::kThirdRelease) {
    round_timer_->StartIfInactive(Duration::zero());
  }
}

void ClockProbe::StartRound() {
  if (protocol::GetClusterFeatureLevel(*map_) >= protocol::FeatureLevel::kThirdRelease) {
    return peers_.clear();
  }
  round_timer_->Start(kRoundInterval);
  // The password is not sent in plaintext to a port that has TLS.
  const bool can_connect =
      !security_.clients.tls.IsEnabled() || security_.peers.dialer_tls.IsEnabled();
  const Instant now = loop_.GetTime();
  std::vector<NodeId> nodes = clock_.ListPeersToProbe(now);
  std::ranges::stable_sort(nodes, {}, [this](NodeId node) { return peers_[node].request_time; });
  const size_t max_request_count = std::max<size_t>(
      kMaxRequestsPerRound, nodes.size() / (kRequestInterval / kRoundInterval) + 1);
  size_t request_count = 0;
  bool has_refusing_node = false;
  for (const NodeId node : nodes) {
    Peer& peer = peers_[node];
    has_refusing_node |= peer.unanswered_count > kMaxUnansweredCount;
    const protocol::NodeInfo* const info = map_->FindNode(node);
    if (info == nullptr || now < peer.request_time + kRequestInterval ||
        ++request_count > max_request_count) {
      continue;
    }
    peer.request_time = now;
    ++peer.unanswered_count;
    if (can_connect) peer.connection.emplace(*this, node, *info);
  }
  if (has_refusing_node && now >= next_etcd_request_time_) {
    next_etcd_request_time_ = Instant::max();
    metadata_store_.ReadMemberTimes(
        [this](const control::MemberTimes& times) { RecordEtcdTimes(times); });
  }
}

void ClockProbe::RecordEtcdTimes(const control::MemberTimes& times) {
  const Instant now = loop_.GetTime();
  next_etcd_request_time_ = now + kRequestInterval;
  const uint64_t wall_time_ms = loop_.GetUnixTimeMs();
  const size_t agreeing_count = std::ranges::count_if(times, [&](const auto& time) {
    // A member's time is rounded down to a second.
    return time && std::chrono::abs(time->unix_time + milliseconds(500) + (now - time->read_time) -
                                    milliseconds(wall_time_ms)) <= replication::kWallClockTolerance;
  });
  // A member can share the clock of this node, so it does not settle a dispute with a peer.
  const replication::ClusterClock::Reading reading = clock_.ReadTime(wall_time_ms, now);
  const bool is_confirmed = 2 * agreeing_count > times.size() &&
                            (reading.state != replication::ClusterClock::State::kDisputed ||
                             reading.error == Duration::zero());
  if (now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "nodes of release 0.2.0 do not state their time on their client ports; this node's wall "
        "clock agrees with {} of {} etcd endpoints, and is {}",
        agreeing_count, times.size(),
        is_confirmed ? "used in place of theirs"
                     : "not used for expiry without other nodes' votes");
  }
  for (const auto& [node, peer] : peers_) {
    if (is_confirmed && peer.unanswered_count > kMaxUnansweredCount) {
      clock_.RecordProbe(node, wall_time_ms, now, now);
    }
  }
}

ClockProbe::Connection::Connection(ClockProbe& probe, NodeId node, const protocol::NodeInfo& info)
    : probe_(probe),
      node_(node),
      start_time_(probe.loop_.GetTime()),
      stream_(probe.loop_.Connect(info.client_address, *this)) {
  if (!probe.security_.clients.tls.IsEnabled()) {
    SendHello();
    return;
  }
  // A node has one certificate for both of its ports.
  stream_->Detach(
      [this, host = ParseAddress(info.peer_address).value_or(Address{}).host](io::Socket socket) {
        stream_ = io::StartTls(probe_.loop_, std::move(socket), probe_.security_.peers.dialer_tls,
                               host, *this);
        SendHello();
      });
}

void ClockProbe::Connection::SendHello() {
  const ClientAccessPolicy& policy = probe_.security_.clients;
  const Secrets& passwords =
      policy.read_only_passwords.empty() ? policy.read_write_passwords : policy.read_only_passwords;
  const std::string_view password = passwords.empty() ? std::string_view() : passwords.front();
  stream_->Write(AsBytes(FrameHeader{.type = protocol::FrameType::kHello,
                                     .body_size = static_cast<uint32_t>(password.size())}));
  if (!password.empty()) stream_->Write(password);
}

size_t ClockProbe::Connection::OnReceive(std::string_view input) {
  ByteReader reader(input);
  const auto header = reader.ReadFixed<FrameHeader>();
  const auto reply = reader.ReadFixed<protocol::HelloReply>();
  if (!reader.IsValid()) return 0;
  if (header.magic == protocol::kBatchMagic && header.type == protocol::FrameType::kHelloReply) {
    probe_.peers_.at(node_).unanswered_count = 0;
    probe_.clock_.RecordProbe(node_, reply.unix_time_ms, start_time_, probe_.loop_.GetTime());
  }
  stream_.reset();
  return 0;
}

}  // namespace slotkv::server
