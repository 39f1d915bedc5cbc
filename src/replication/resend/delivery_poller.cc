#include "replication/resend/delivery_poller.h"

namespace slotkv::replication {
namespace {

constexpr size_t kMaxQueryBytes = 64 * sizeof(uint64_t);  // Keeps the task that answers it short.
constexpr Duration kMaxPollInterval = std::chrono::seconds(5);
// A slower report bounds the clock offset too loosely to show which write has started first.
constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds(500);
constexpr Duration kRepeatInterval = kMaxRoundTripTime / 2;  // Of a query without an answer.
// An older sample is of a node that gets no heartbeats, so it would show one pause again and again.
constexpr Duration kMaxSampleAge = std::chrono::seconds(1);

void RecordProbe(OriginConnection& connection, uint64_t sequence) {
  if (connection.query_time == Instant::min() ||
      std::exchange(connection.probe_sequence, sequence) == sequence) {
    return;
  }
  connection.probe_query_time = connection.query_time;
  connection.probe_report_time =
      (connection.query_time - connection.min_clock_offset).time_since_epoch().count();
}

}  // namespace

void DeliveryPoller::RequestReport(OriginConnection& connection) {
  if (!std::exchange(connection.is_requested, true)) requested_ids_.push_back(connection.id);
}

void DeliveryPoller::RequestProbe(const protocol::WriteOrigin& origin, uint8_t flags) {
  DeliveryMessage& query = probes_[origin.connection_id];
  if (query.probe_sequence != 0 && query.probe_sequence < origin.sequence) return;
  query = {{MessageType::kDeliveryQuery, static_cast<uint8_t>(flags | kAwaitedFlag)},
           GetSelf(),
           {origin.node, origin.core},
           {},
           origin.sequence};
}

void DeliveryPoller::SendAwaitedQueries(Instant now) {
  auto probes = std::exchange(probes_, {});
  Queries queries;
  for (const uint64_t id : std::exchange(requested_ids_, {})) {
    const auto entry = table_.GetConnections().find(id);
    if (entry == table_.GetConnections().end()) continue;
    OriginConnection& connection = entry->second;
    // More queries would only lengthen the queue of a slow reporter.
    if (connection.unanswered_query_time != Instant::max() && now < connection.repeat_time) {
      requested_ids_.push_back(id);
      continue;
    }
    connection.is_requested = false;
    if (std::exchange(connection.is_awaited, false)) {
      connection.wait_start_time = std::min(connection.wait_start_time, now);
    }
    connection.unanswered_query_time = std::min(connection.unanswered_query_time, now);
    connection.repeat_time = now + kRepeatInterval;
    if (const auto probe = probes.find(id); probe != probes.end()) {
      RecordProbe(connection, probe->second.probe_sequence);
      probe->second.query_time = now;
      SendMessage(probe->second, AsBytes(id));
    } else {
      AppendFixed(queries[connection.reporter], id);
    }
  }
  SendQueries({{MessageType::kDeliveryQuery, kAwaitedFlag}, GetSelf(), {}, now}, queries);
}

void DeliveryPoller::SendPeriodicQueries(uint8_t flags, Instant now) {
  Queries queries;
  for (auto& [id, connection] : table_.GetConnections()) {
    const Duration interval = std::min((now - connection.write_time) / 4, kMaxPollInterval);
    if (connection.HasEnded() || now - connection.poll_time < interval) continue;
    connection.poll_time = now;
    AppendFixed(queries[connection.reporter], id);
  }
  SendQueries({{MessageType::kDeliveryQuery, flags}, GetSelf(), {}, now}, queries);
}

void DeliveryPoller::SendQueries(DeliveryMessage query, const Queries& queries) {
  for (const auto& [reporter, ids] : queries) {
    query.reporter = reporter;
    for (size_t offset = 0; offset < ids.size(); offset += kMaxQueryBytes) {
      SendMessage(query, std::string_view(ids).substr(offset, kMaxQueryBytes));
    }
  }
}

void DeliveryPoller::SendMessage(const DeliveryMessage& message, std::string_view payload) {
  if (!core_.cluster.HasMap() || reporter_ == nullptr) return;
  const protocol::NodeInfo* const info = core_.cluster.GetMap().FindNode(message.reporter.node);
  if (info == nullptr || info->core_count == 0) return;
  const io::PeerEndpoint relay{message.reporter.node,
                               static_cast<LoopIndex>(message.requester.loop % info->core_count)};
  io::PeerEndpoint next =
      message.header.type == MessageType::kDeliveryQuery ? message.reporter : message.requester;
  if (next.node != GetSelf().node && relay != GetSelf()) next = relay;
  if (next.node != GetSelf().node) {
    if (core_.cluster.GetMap().FindNode(next.node) != nullptr) {
      core_.host.GetLink(next).Send(AsBytes(message), payload);
    }
  } else if (next.loop < core_.options.core_count) {
    reporter_->PostDeliveryMessage(next.loop, std::string(AsBytes(message)).append(payload));
  } else if (message.header.type == MessageType::kDeliveryQuery) {
    AnswerQuery(message, ByteReader(payload));  // It is for an earlier process with more cores.
  }
}

Instant DeliveryPoller::GetMinSendTime(const protocol::WriteOrigin& origin) const {
  if (origin.silence == UINT16_MAX) return Instant::min();
  const uint64_t time =
      origin.sequence - origin.silence * protocol::WriteOrigin::kSilenceUnit.count();
  if (origin.node == GetSelf().node) return Instant(Duration(GetPause().AdjustTime(time)));
  const auto entry = node_clocks_.find(origin.node);
  if (entry == node_clocks_.end()) return Instant::min();
  const NodeClock& clock = entry->second;
  return Instant(Duration(clock.pause.AdjustTime(time) + clock.min_offset.count()));
}

ClockPause DeliveryPoller::DetectPause(const DeliveryMessage& query) {
  const NodeId node = query.requester.node;
  if (const protocol::NodeInfo* const info =
          core_.cluster.HasMap() ? core_.cluster.GetMap().FindNode(node) : nullptr) {
    const Member requester{node, info->incarnation};
    const Instant now = core_.host.GetTime();
    const std::optional<ClockSample> sample = core_.peer_clocks.FindSample(requester);
    if (sample && now < sample->request_time + kMaxSampleAge) {
      core_.peer_clocks.DetectPause(requester, query.query_time, now);
    }
  }
  return GetPause();
}

ClockPause DeliveryPoller::GetPause() const {
  const PauseLog::Pause pause = core_.peer_clocks.GetSuspectedPause();
  return {static_cast<uint64_t>(pause.end_time.time_since_epoch().count()),
          static_cast<uint64_t>(pause.duration.count())};
}

bool DeliveryPoller::HandleMessage(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto message = reader.ReadFixed<DeliveryMessage>();
  if (!reader.IsValid() || reporter_ == nullptr) return false;
  const bool is_query = message.header.type == MessageType::kDeliveryQuery;
  if ((is_query ? message.reporter : message.requester) != GetSelf()) {
    if (message.reporter.node == GetSelf().node) SendMessage(message, reader.GetRemainder());
    return false;
  }
  if (is_query) {
    AnswerQuery(message, reader);
    return false;
  }
  ApplyReports(message, reader);
  return (message.header.flags & kAwaitedFlag) != 0;
}

void DeliveryPoller::AnswerQuery(DeliveryMessage message, ByteReader ids) {
  std::string reports;
  Queries moved_queries;
  while (ids.GetRemainder().size() >= sizeof(uint64_t)) {
    const auto id = ids.ReadFixed<uint64_t>();
    if (message.probe_sequence != 0) {
      reporter_->ProbeClient(id, message.probe_sequence, message.header.flags);
    }
    const LoopIndex core = reporter_->ReportDelivery(id, message.header.flags, reports);
    if (core != GetSelf().loop) AppendFixed(moved_queries[{GetSelf().node, core}], id);
  }
  SendQueries(message, moved_queries);
  message.header.type = MessageType::kDeliveryReport;
  message.pause = DetectPause(message);
  if (!reports.empty()) SendMessage(message, reports);
}

void DeliveryPoller::ApplyReports(const DeliveryMessage& message, ByteReader reports) {
  const Instant now = core_.host.GetTime();
  while (reports.GetRemainder().size() >= sizeof(ConnectionReport)) {
    const auto report = reports.ReadFixed<ConnectionReport>();
    const auto entry = table_.GetConnections().find(report.connection_id);
    if (entry == table_.GetConnections().end() || report.liveness > ClientLiveness::kLost ||
        std::max({report.report_time, report.alive_time, report.open_time,
                  report.confirmed_open_time, message.pause.duration}) > INT64_MAX / 4) {
      continue;
    }
    OriginConnection& connection = entry->second;
    table_.ApplyReport(connection, report);
    table_.ApplyPipelines(connection, report, now);
    if (message.query_time < now - kMaxRoundTripTime || message.query_time > now) continue;
    const Instant report_time{Duration(report.report_time)};
    node_clocks_[message.reporter.node] = {message.query_time - report_time, message.pause};
    if ((message.header.flags & kAwaitedFlag) == 0 || message.query_time < connection.query_time) {
      continue;
    }
    connection.query_time = message.query_time;
    connection.min_clock_offset = message.query_time - report_time;
    connection.max_clock_offset = now - report_time;
    connection.pause = message.pause;
    connection.alive_time = report.alive_time;
    connection.open_time = report.open_time;
    connection.confirmed_open_time = report.confirmed_open_time;
    connection.has_long_input = report.has_long_input != 0;
  }
}

}  // namespace slotkv::replication
