// The messages between the control loops of different nodes. See docs/formats/control.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "control/confirmation/map_confirmation.h"
#include "io/peer/peer_transport.h"
#include "protocol/load_report.h"
#include "protocol/slot_map_codec.h"
#include "protocol/slot_report.h"
#include "replication/lease/lease_table.h"

namespace slotkv::control {

enum class HeartbeatKind : uint8_t {
  kPeriodic,       // A receiver that watches the sender answers with its own next heartbeat.
  kProbe,          // The receiver answers at once.
  kReply,          // An immediate answer. Only a receiver that watches the sender answers it.
  kPeriodicProbe,  // Replaces kPeriodic while the sender takes writes. It is answered at once.
};

// Both a heartbeat and the reply to the receiver's latest heartbeat.
struct Heartbeat {
  Instant send_time;                 // By the sender's clock.
  MapVersion published_version = 0;  // Zero until its registration is confirmed.
  MapVersion stored_version = 0;
  // The heartbeat that this one answers. `echo_incarnation` is zero if there is none.
  Incarnation echo_incarnation = 0;
  Instant echo_time;
  HeartbeatKind kind = HeartbeatKind::kPeriodic;
  bool is_controlling = false;    // The sender is the controller and can reach etcd.
  bool hears_controller = false;  // The sender has just had a reply from a working controller.
  uint64_t unix_time_ms = 0;
  uint64_t commit_offer_id = 0;  // For the receiver's entries. See replication::CommitOfferId.
  Duration echo_hold{};          // Since the sender received the heartbeat of `echo_time`.
  replication::LeaseLength requested_lease = replication::LeaseLength::kLong;
  replication::LeaseLength given_lease = replication::LeaseLength::kLong;  // With the answer.
  Instant continuity_start_time;  // See replication::PeerClocks.

  bool operator==(const Heartbeat&) const = default;
};

struct MapRequest {
  protocol::MapStamp known_map;

  bool operator==(const MapRequest&) const = default;
};

struct MapUpdate {
  MapVersion version = 0;           // Of the result.
  std::vector<std::string> deltas;  // Consecutive. The first one may be a snapshot.

  bool operator==(const MapUpdate&) const = default;
};

// For the controller and its standbys. It is repeated at every heartbeat while it is not empty.
struct FailureReport {
  Member origin;
  std::vector<Member> suspects;
  bool requests_rejoin = false;  // `origin` is marked down, and reaches all of its peers.
  bool needs_relay = false;      // `origin` cannot reach the controller; the receiver forwards it.
  protocol::HealthReport health;

  bool operator==(const FailureReport&) const = default;
};

struct SlotReportBatch {
  std::vector<protocol::SlotReport> reports;
  bool needs_relay = false;

  bool operator==(const SlotReportBatch&) const = default;
};

// From the controller, to a node whose load it does not know. The answer is a load report.
struct LoadRequest {
  bool operator==(const LoadRequest&) const = default;
};

// An encoded CatalogMessage, for the node's CatalogService.
struct CatalogEnvelope {
  std::string bytes;

  bool operator==(const CatalogEnvelope&) const = default;
};

// The answer to a MapAck, or to the heartbeat of a node that awaits a confirmation.
struct ConfirmationNotice {
  protocol::MapStamp confirmed_map;

  bool operator==(const ConfirmationNotice&) const = default;
};

// See MapSynchronizer.
struct VersionRequest {
  uint64_t round_id = 0;

  bool operator==(const VersionRequest&) const = default;
};

struct VersionReply {
  uint64_t round_id = 0;
  MapVersion stored_version = 0;

  bool operator==(const VersionReply&) const = default;
};

using Message = std::variant<Heartbeat, MapRequest, MapUpdate, FailureReport, SlotReportBatch,
                             protocol::LoadReport, LoadRequest, CatalogEnvelope, MapAck,
                             ConfirmationNotice, VersionRequest, VersionReply>;

std::string EncodeMessage(const Message& message);

// Returns nullopt if `bytes` is malformed or has another format version.
std::optional<Message> DecodeMessage(std::string_view bytes);

// Sends an encoded message to the control loop of `node`, which must be another node.
inline void SendEncodedMessage(io::PeerTransport& transport, NodeId node, std::string_view bytes) {
  transport.GetLink({node, kControlLoop}).Send(bytes, {});
}

inline void SendMessage(io::PeerTransport& transport, NodeId node, const Message& message) {
  SendEncodedMessage(transport, node, EncodeMessage(message));
}

}  // namespace slotkv::control
