#include "control/messages.h"

namespace slotkv::control {
namespace {

using protocol::AppendMember;
using protocol::ReadMember;
using protocol::SlotReport;

constexpr uint8_t kFormatVersion = 2;
constexpr size_t kMaxDeltaCount = 1024;

void AppendFlag(std::string& output, bool flag) { AppendVarint(output, flag ? 1 : 0); }
bool ReadFlag(ByteReader& reader) { return reader.ReadVarint(1) != 0; }

void AppendTime(std::string& output, Instant time) {
  AppendFixed(output, time.time_since_epoch().count());
}
Instant ReadTime(ByteReader& reader) { return Instant(Duration(reader.ReadFixed<int64_t>())); }

void AppendMilliseconds(std::string& output, Duration duration) {
  AppendVarint(output, std::min<uint64_t>(duration / std::chrono::milliseconds(1), UINT32_MAX));
}
Duration ReadMilliseconds(ByteReader& reader) {
  return std::chrono::milliseconds(reader.ReadVarint(UINT32_MAX));
}

void AppendBody(std::string& output, const Heartbeat& heartbeat) {
  AppendTime(output, heartbeat.send_time);
  AppendVarint(output, heartbeat.published_version);
  AppendVarint(output, heartbeat.stored_version);
  AppendVarint(output, heartbeat.echo_incarnation);
  AppendTime(output, heartbeat.echo_time);
  AppendVarint(output, static_cast<uint64_t>(heartbeat.kind));
  AppendFlag(output, heartbeat.is_controlling);
  AppendFlag(output, heartbeat.hears_controller);
  AppendVarint(output, heartbeat.unix_time_ms);
  AppendFixed(output, heartbeat.commit_offer_id);
  AppendMilliseconds(output, heartbeat.echo_hold);
  AppendVarint(output, static_cast<uint64_t>(heartbeat.requested_lease));
  AppendVarint(output, static_cast<uint64_t>(heartbeat.given_lease));
  AppendTime(output, heartbeat.continuity_start_time);
}

replication::LeaseLength ReadLeaseLength(ByteReader& reader) {
  return ReadFlag(reader) ? replication::LeaseLength::kShort : replication::LeaseLength::kLong;
}

Message ReadHeartbeat(ByteReader& reader) {
  return Heartbeat{.send_time = ReadTime(reader),
                   .published_version = reader.ReadVarint(),
                   .stored_version = reader.ReadVarint(),
                   .echo_incarnation = reader.ReadVarint(),
                   .echo_time = ReadTime(reader),
                   .kind = static_cast<HeartbeatKind>(
                       reader.ReadVarint(static_cast<uint64_t>(HeartbeatKind::kPeriodicProbe))),
                   .is_controlling = ReadFlag(reader),
                   .hears_controller = ReadFlag(reader),
                   .unix_time_ms = reader.ReadVarint(),
                   .commit_offer_id = reader.ReadFixed<uint64_t>(),
                   .echo_hold = ReadMilliseconds(reader),
                   .requested_lease = ReadLeaseLength(reader),
                   .given_lease = ReadLeaseLength(reader),
                   .continuity_start_time = ReadTime(reader)};
}

void AppendBody(std::string& output, const MapRequest& request) {
  AppendFixed(output, request.known_map);
}

Message ReadMapRequest(ByteReader& reader) {
  return MapRequest{reader.ReadFixed<protocol::MapStamp>()};
}

void AppendBody(std::string& output, const MapUpdate& update) {
  AppendVarint(output, update.version);
  AppendVarint(output, update.deltas.size());
  for (const std::string& delta : update.deltas) AppendString(output, delta);
}

Message ReadMapUpdate(ByteReader& reader) {
  MapUpdate update{.version = reader.ReadVarint()};
  update.deltas.resize(reader.ReadVarint(kMaxDeltaCount));
  for (std::string& delta : update.deltas) delta = reader.ReadString();
  return update;
}

void AppendHealth(std::string& output, const protocol::HealthReport& health) {
  AppendVarint(output, static_cast<uint64_t>(health.shortage));
  AppendFlag(output, health.is_nearly_full);
  AppendFlag(output, health.has_late_write);
  for (const Duration delay : health.delays) AppendMilliseconds(output, delay);
  protocol::AppendNodeIds(output, health.trailing_nodes);
  AppendFlag(output, health.stuck_slot.has_value());
  if (health.stuck_slot) AppendVarint(output, *health.stuck_slot);
}

protocol::HealthReport ReadHealth(ByteReader& reader) {
  protocol::HealthReport health{.shortage = static_cast<protocol::Impairment>(reader.ReadVarint(
                                    static_cast<uint64_t>(protocol::kMaxImpairment))),
                                .is_nearly_full = ReadFlag(reader),
                                .has_late_write = ReadFlag(reader)};
  for (Duration& delay : health.delays) delay = ReadMilliseconds(reader);
  const auto nodes = protocol::ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  health.trailing_nodes.insert(nodes.begin(), nodes.end());
  if (ReadFlag(reader)) health.stuck_slot = reader.ReadVarint(kSlotCount - 1);
  return health;
}

void AppendBody(std::string& output, const FailureReport& report) {
  AppendMember(output, report.origin);
  AppendFlag(output, report.requests_rejoin);
  AppendFlag(output, report.needs_relay);
  AppendVarint(output, report.suspects.size());
  for (const Member suspect : report.suspects) AppendMember(output, suspect);
  AppendHealth(output, report.health);
}

Message ReadFailureReport(ByteReader& reader) {
  FailureReport report{.origin = ReadMember(reader),
                       .requests_rejoin = ReadFlag(reader),
                       .needs_relay = ReadFlag(reader)};
  report.suspects.resize(reader.ReadVarint(kMaxNodeCount));
  for (Member& suspect : report.suspects) suspect = ReadMember(reader);
  report.health = ReadHealth(reader);
  return report;
}

void AppendBody(std::string& output, const SlotReportBatch& batch) {
  AppendFlag(output, batch.needs_relay);
  for (const SlotReport& report : batch.reports) {
    AppendVarint(output, static_cast<uint64_t>(report.type));
    AppendVarint(output, report.slot);
    AppendVarint(output, report.epoch);
    AppendMember(output, report.subject);
  }
}

Message ReadSlotReportBatch(ByteReader& reader) {
  SlotReportBatch batch{.needs_relay = ReadFlag(reader)};
  while (!reader.IsAtEnd()) {
    const uint64_t type = reader.ReadVarint(static_cast<uint64_t>(SlotReport::Type::kNoSpace));
    if (type == 0) reader.Fail();
    batch.reports.push_back({.type = static_cast<SlotReport::Type>(type),
                             .slot = static_cast<SlotId>(reader.ReadVarint(kSlotCount - 1)),
                             .epoch = reader.ReadVarint(),
                             .subject = ReadMember(reader)});
  }
  return batch;
}

void AppendRates(std::string& output, protocol::RequestRates rates) {
  AppendVarint(output, rates.read_rate);
  AppendVarint(output, rates.write_rate);
}

protocol::RequestRates ReadRates(ByteReader& reader) {
  return {.read_rate = static_cast<uint32_t>(reader.ReadVarint(UINT32_MAX)),
          .write_rate = static_cast<uint32_t>(reader.ReadVarint(UINT32_MAX))};
}

void AppendBody(std::string& output, const protocol::LoadReport& report) {
  AppendVarint(output, report.busy_percent);
  AppendVarint(output, report.space_percent);
  AppendRates(output, report.rates);
  AppendVarint(output, report.slots.size());
  for (const protocol::SlotLoad& load : report.slots) {
    AppendVarint(output, load.slot);
    AppendRates(output, load.rates);
  }
}

Message ReadLoadReport(ByteReader& reader) {
  protocol::LoadReport report{.busy_percent = static_cast<uint32_t>(reader.ReadVarint(100)),
                              .space_percent = static_cast<uint32_t>(reader.ReadVarint(100))};
  report.rates = ReadRates(reader);
  report.slots.resize(reader.ReadVarint(protocol::kMaxReportedSlotCount));
  for (protocol::SlotLoad& load : report.slots) {
    load = {static_cast<SlotId>(reader.ReadVarint(kSlotCount - 1)), ReadRates(reader)};
  }
  return report;
}

void AppendBody(std::string& /*output*/, LoadRequest /*request*/) {}

Message ReadLoadRequest(ByteReader& /*reader*/) { return LoadRequest{}; }

void AppendBody(std::string& output, const CatalogEnvelope& envelope) {
  AppendString(output, envelope.bytes);
}

Message ReadCatalogEnvelope(ByteReader& reader) {
  return CatalogEnvelope{std::string(reader.ReadString())};
}

void AppendBody(std::string& output, const MapAck& ack) {
  AppendMember(output, ack.origin);
  AppendFixed(output, ack.stored_map);
  AppendFixed(output, ack.confirmed_map);
  AppendFlag(output, ack.needs_relay);
}

Message ReadMapAck(ByteReader& reader) {
  return MapAck{.origin = ReadMember(reader),
                .stored_map = reader.ReadFixed<protocol::MapStamp>(),
                .confirmed_map = reader.ReadFixed<protocol::MapStamp>(),
                .needs_relay = ReadFlag(reader)};
}

void AppendBody(std::string& output, const ConfirmationNotice& notice) {
  AppendFixed(output, notice);
}
void AppendBody(std::string& output, const VersionRequest& request) {
  AppendFixed(output, request);
}
void AppendBody(std::string& output, const VersionReply& reply) { AppendFixed(output, reply); }

template <typename Body>
Message ReadFixedBody(ByteReader& reader) {
  return reader.ReadFixed<Body>();
}

// In the order of the alternatives of Message, whose index is the type on the wire.
constexpr std::array kBodyReaders = {ReadHeartbeat,
                                     ReadMapRequest,
                                     ReadMapUpdate,
                                     ReadFailureReport,
                                     ReadSlotReportBatch,
                                     ReadLoadReport,
                                     ReadLoadRequest,
                                     ReadCatalogEnvelope,
                                     ReadMapAck,
                                     ReadFixedBody<ConfirmationNotice>,
                                     ReadFixedBody<VersionRequest>,
                                     ReadFixedBody<VersionReply>};
static_assert(kBodyReaders.size() == std::variant_size_v<Message>);

}  // namespace

std::string EncodeMessage(const Message& message) {
  std::string output;
  AppendFixed(output, kFormatVersion);
  AppendVarint(output, message.index());
  std::visit([&](const auto& body) { AppendBody(output, body); }, message);
  return output;
}

std::optional<Message> DecodeMessage(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return std::nullopt;
  Message message = kBodyReaders[reader.ReadVarint(kBodyReaders.size() - 1)](reader);
  if (!reader.IsValid() || !reader.IsAtEnd()) return std::nullopt;
  return message;
}

}  // namespace slotkv::control
