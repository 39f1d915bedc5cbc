#include "control/confirmation/ack_exchange.h"

#include <fmt/core.h>

#include "base/instrumentation.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using replication::kHeartbeatInterval;
using namespace std::chrono_literals;

constexpr Duration kAckTimeout = kHeartbeatInterval / 2;
constexpr Duration kStallTimeout = 2s;
// A node exchanges records in every second heartbeat round at most.
constexpr Duration kMinExchangeInterval = kHeartbeatInterval * 3 / 2;
constexpr Duration kExchangeIntervalPerNode = 5ms;  // Bounds the whole cluster's calls per second.

// Returns whether two voters of a slot are marked down. They may be beyond a network partition, and
// commit maps there. See PairFailover.
bool HasUnreachablePair(const SlotMap& map) {
  const auto is_down = [&](Member voter) {
    return map.IsCurrent(voter) && !map.IsResponsive(voter);
  };
  const auto down_count = std::ranges::count_if(map.nodes, [](const auto& entry) {
    return entry.second.state == protocol::NodeState::kDown;
  });
  return down_count > 1 && std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
           return std::ranges::any_of(range.assignment.active.voters, is_down) &&
                  HasLostQuorum(map, range.assignment);
         });
}

}  // namespace

AckExchange::AckExchange(Member self, const AgentOptions& options, const AgentContext& context,
                         MapReplica& replica, MetadataClient& metadata)
    : self_(self),
      key_prefix_(fmt::format("/{}/ack/", options.cluster_name)),
      loop_(context.loop),
      transport_(context.transport),
      store_(context.metadata_store),
      replica_(replica),
      metadata_(metadata) {}

MapAck AckExchange::BuildAck() const {
  return {.origin = self_,
          .stored_map = stored_map_,
          .confirmed_map = replica_.GetConfirmation().GetConfirmedStamp()};
}

Duration AckExchange::GetWaitDuration() const {
  const bool is_waiting =
      stored_map_.version > replica_.GetConfirmation().GetConfirmedStamp().version;
  return is_waiting ? loop_.GetTime() - wait_start_time_ : 0s;
}

bool AckExchange::IsStalled() const { return GetWaitDuration() > kStallTimeout; }

std::optional<MapAck> AckExchange::FindUnansweredAck() const {
  return GetWaitDuration() > kAckTimeout ? std::optional(BuildAck()) : std::nullopt;
}

void AckExchange::AcknowledgeMap(protocol::MapStamp stamp) {
  wait_start_time_ = loop_.GetTime() - GetWaitDuration();
  stored_map_ = stamp;
  const MapAck ack = BuildAck();
  const NodeId controller = replica_.GetMap()->controller.node;
  if (ack.confirmed_map.version < stamp.version && controller != self_.node &&
      controller != kNoNode) {
    SendMessage(transport_, controller, ack);
  }
  replica_.RecordAck(ack);
}

void AckExchange::HandleAck(const MapAck& ack) {
  replica_.RecordAck(ack);
  if (ack.origin.node == self_.node || !replica_.GetMap()->nodes.contains(ack.origin.node)) return;
  SendNoticeIfNewer(ack.origin.node, ack.confirmed_map.version);
  if (ack.stored_map.version > replica_.GetConfirmation().GetConfirmedStamp().version) {
    awaited_versions_[ack.origin.node] = ack.stored_map.version;
  }
}

void AckExchange::SendNoticeIfNewer(NodeId node, MapVersion known_version) {
  const protocol::MapStamp confirmed_map = replica_.GetConfirmation().GetConfirmedStamp();
  if (confirmed_map.version > known_version) {
    SendMessage(transport_, node, ConfirmationNotice{confirmed_map});
  }
}

void AckExchange::OnMapConfirmed() {
  wait_start_time_ = loop_.GetTime();
  const protocol::MapStamp confirmed_map = replica_.GetConfirmation().GetConfirmedStamp();
  const std::string message = EncodeMessage(ConfirmationNotice{confirmed_map});
  for (const auto& [node, version] : awaited_versions_) {
    SendEncodedMessage(transport_, node, message);
  }
  absl::erase_if(awaited_versions_,
                 [&](const auto& entry) { return entry.second <= confirmed_map.version; });
}

std::string AckExchange::GetKey(size_t node) const {
  return fmt::format("{}{:04x}", key_prefix_, node);
}

void AckExchange::ExchangeRecordsIfDue() {
  const SlotMap& map = *replica_.GetMap();
  const bool is_controller = map.controller == self_;
  const Duration interval = std::max(
      kMinExchangeInterval, (is_controller ? 1 : std::ssize(map.nodes)) * kExchangeIntervalPerNode);
  if (is_exchanging_ || loop_.GetTime() < last_exchange_time_ + interval ||
      metadata_.GetState() != MetadataState::kAvailable) {
    return;
  }
  const bool serves_pair = is_controller && HasUnreachablePair(map);
  if (!serves_pair && GetWaitDuration() < interval) return;
  // The controller reads for its side of a partition, and marks the other side down.
  ExchangeRecords(/*should_read=*/is_controller || !map.IsResponsive(self_));
  if (serves_pair && !std::exchange(is_refreshing_, true)) {
    metadata_.RefreshMap([this](const absl::Status&) { is_refreshing_ = false; });
  }
}

void AckExchange::ExchangeRecords(bool should_read) {
  SLOTKV_PROBE("control.ack_written_to_etcd");
  is_exchanging_ = true;
  last_exchange_time_ = loop_.GetTime();
  const std::string key = GetKey(self_.node);
  const std::string value = EncodeMessage(BuildAck());
  // An unchanged record adds no revision to etcd.
  Transaction transaction{.conditions = {{key, value}}, .fallback_puts = {{key, value}}};
  if (should_read) transaction.reads = {{GetKey(0), GetKey(kMaxNodeCount)}};
  store_.Execute(std::move(transaction), [this](const absl::StatusOr<TransactionResult>& result) {
    is_exchanging_ = false;
    if (!result.ok()) return;
    for (const KeyValue& record : result->values) {
      const std::optional<Message> message = DecodeMessage(record.value);
      if (const MapAck* const ack = message ? std::get_if<MapAck>(&*message) : nullptr) {
        replica_.RecordAck(*ack);
      }
    }
  });
}

}  // namespace slotkv::control
