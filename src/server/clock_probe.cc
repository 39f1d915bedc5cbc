#include "server/clock_probe.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "protocol/batch_format.h"
#include "protocol/feature_level.h"

namespace slotkv::server {
namespace {

using protocol::FrameHeader;

constexpr Duration kRoundInterval = std::chrono::seconds(1);
constexpr size_t kMaxConnectionCount = 4;
constexpr size_t kMaxUncheckedRoundCount = 3;

}  // namespace

ClockProbe::ClockProbe(io::EventLoop& loop, replication::LeaseTable& leases,
                       SecurityOptions security)
    : loop_(loop),
      leases_(leases),
      security_(std::move(security)),
      round_timer_(loop.CreateTimer([this] { StartRound(); })) {}

void ClockProbe::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_ = std::move(map);
  if (protocol::GetClusterFeatureLevel(*map_) < protocol::FeatureLevel::kThirdRelease) {
    round_timer_->StartIfInactive(Duration::zero());
  }
}

void ClockProbe::StartRound() {
  connections_.clear();
  if (protocol::GetClusterFeatureLevel(*map_) >= protocol::FeatureLevel::kThirdRelease) return;
  // The password is not sent in plaintext to a port that has TLS.
  const bool can_connect =
      !security_.clients.tls.IsEnabled() || security_.peers.dialer_tls.IsEnabled();
  bool has_running_node = false;
  for (const auto& [node, info] : map_->nodes) {
    if (connections_.size() == kMaxConnectionCount) break;
    if (GetFeatureLevel(info) >= protocol::FeatureLevel::kThirdRelease ||
        leases_.GetAnsweredTime(node) < loop_.GetTime() - replication::kLeaseDuration) {
      continue;
    }
    has_running_node = true;
    if (can_connect) connections_.emplace_back(*this, node, info);
  }
  round_timer_->Start(has_running_node ? kRoundInterval : replication::kHeartbeatInterval);

  replication::ClusterClock& clock = leases_.GetClusterClock();
  if (has_running_node &&
      clock.ReadTime(loop_).state == replication::ClusterClock::State::kUnchecked &&
      unchecked_round_count_++ == kMaxUncheckedRoundCount) {
    spdlog::warn(
        "no node of release 0.2.0 states its time on its client port; keys expire by this node's "
        "unchecked wall clock until a second node is upgraded");
    clock.WaiveCheck();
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
  const io::EventLoop& loop = probe_.loop_;
  if (header.magic == protocol::kBatchMagic && header.type == protocol::FrameType::kHelloReply &&
      loop.GetTime() - start_time_ < replication::kMaxClockSampleDelay) {
    probe_.leases_.GetClusterClock().RecordSample(node_, {reply.unix_time_ms}, loop.GetUnixTimeMs(),
                                                  loop.GetTime());
  }
  stream_.reset();
  return 0;
}

}  // namespace slotkv::server
