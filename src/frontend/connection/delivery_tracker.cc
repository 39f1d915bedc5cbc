#include "frontend/connection/delivery_tracker.h"

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "frontend/core.h"
#include "replication/resend/resend_rules.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using replication::ClientLiveness;
using replication::ConnectionReport;
using replication::DeliveryReport;

constexpr uint64_t ToNs(Duration duration) { return duration.count(); }

// A client that starts a pipeline this long after a reply has reached its host has read that reply.
constexpr uint64_t kReadTimeNs = ToNs(1s);
// The time from a client's shutdown() to its close(), which resets the connection if it has unread
// input.
constexpr uint64_t kMinLingerTimeNs = ToNs(10ms);
constexpr uint64_t kMaxLingerTimeNs = ToNs(5s);
// Once a write has had to await a reply for this long, the connection gets prompt acknowledgements.
constexpr uint64_t kAcknowledgementDelayNs = ToNs(5ms);
constexpr uint64_t kPromptTimeNs = ToNs(10s);
// Many replicas ask about one connection. Reports that no write awaits are reused for this long.
constexpr uint64_t kMaxReportAgeNs = ToNs(20ms);
constexpr uint64_t kMaxReportAgeUnderPressureNs = ToNs(1ms);
// A connection that keeps pipelining renews its `open_time` before that counts as a silence.
constexpr uint64_t kMinSilenceNs = ToNs(replication::kMinClientTimeout);
constexpr uint64_t kOpenCheckIntervalNs = ToNs(20ms);
// After a link outage, a FIN that was queued behind unacknowledged input arrives within this time.
constexpr uint64_t kOutageDelayNs = ToNs(250ms);
constexpr size_t kLongInputBytes = 32 * kKiB;  // Half of the kernel's initial receive window.
constexpr size_t kMinFinalReportCount = 256;
// Connection IDs of other processes have another random base.
constexpr uint64_t kMaxClientId = uint64_t{1} << 40;

}  // namespace

DeliveryTracker::DeliveryTracker(Core& core) : core_(core) {
  core.GetNode().context.write_sinks[core.GetLoop().GetIndex()]->SetDeliveryReporter(*this);
}

void DeliveryTracker::StartWrite(Connection& connection, PendingWrite& write,
                                 std::span<const std::string_view> arguments) {
  const uint64_t id = GetConnectionId(connection);
  const io::Stream& stream = connection.GetStream();
  const auto [entry, is_new] = writers_.try_emplace(id);
  Writer& writer = entry->second;
  writer.last_sequence =
      std::max({writer.last_sequence + 1, writer.sent_sequence + 1, GetTimeNs()});
  const std::optional<Duration> pause = connection.TakePipelinePause();
  if (pause) writer.report.pipeline_sequence = writer.last_sequence;
  if (is_new) {
    writer.connection = &connection;
    writer.report.connection_id = id;
    writer.probe_sequence = writer.last_sequence;
    // While the node was paused, its kernel may have accepted the connection and its input.
    const io::DeliveryState state = UpdateOpenTime(writer);
    const Instant alive_time = std::min(
        connection.GetClient().connect_time,
        core_.GetLoop().GetTime() - std::max(state.input_idle_time, state.open_age.value_or(0s)));
    writer.report.alive_time = ToNs(std::max(alive_time.time_since_epoch(), Duration()));
  }
  const bool has_hung_up = stream.HasPeerHungUp();
  const uint64_t source_id = connection.GetClient().source_id;
  uint64_t hash = 0;
  for (const std::string_view argument : arguments) {
    hash = ComputeChecksum(AsBytes(std::array{hash, ComputeChecksum(argument)}));
  }
  write.SetOrigin(
      {.fingerprint = protocol::WriteOrigin::MakeFingerprint(write.slot, source_id, hash),
       .connection_id = id,
       .sequence = writer.last_sequence,
       .node = core_.GetNode().options.node,
       .core = core_.GetLoop().GetIndex(),
       .flags = static_cast<uint8_t>((has_hung_up ? protocol::kHungUpFlag : 0) |
                                     (connection.IsInSeries() ? protocol::kSeriesFlag : 0)),
       .silence = MeasureSilence(writer)});
  write.resp_position = writer.pipelines.AddWrite(write.write_origin, pause);
  write.resp_position.pipeline_sequence = writer.report.pipeline_sequence;
}

void DeliveryTracker::SkipCommands(Connection& connection, size_t count) {
  const auto entry = writers_.find(GetConnectionId(connection));
  if (entry != writers_.end()) entry->second.pipelines.SkipCommands(count);
}

bool DeliveryTracker::ShouldLinger(Connection& connection) {
  const auto entry = writers_.find(GetConnectionId(connection));
  if (entry == writers_.end()) return false;
  Writer& writer = entry->second;
  UpdateReport(writer);
  const DeliveryReport& report = writer.report;
  if (writer.linger_start_time == 0) writer.linger_start_time = report.report_time;
  const bool is_acknowledged = report.acknowledged_sequence >= writer.last_sequence;
  return report.liveness != ClientLiveness::kLost &&
         report.report_time - writer.linger_start_time <
             (is_acknowledged ? kMinLingerTimeNs : kMaxLingerTimeNs);
}

bool DeliveryTracker::HasRecentWrite(Connection& connection) const {
  const auto entry = writers_.find(GetConnectionId(connection));
  return entry != writers_.end() &&
         GetTimeNs() < entry->second.last_sequence + ToNs(replication::kMinResendWindow);
}

void DeliveryTracker::RecordClose(Connection& connection) {
  auto entry = writers_.extract(GetConnectionId(connection));
  if (entry.empty()) return;
  Writer& writer = entry.mapped();
  UpdateReport(writer);
  // Only a connection that ends after all of its replies lingers.
  const bool is_delivered =
      (writer.linger_start_time != 0 && writer.report.liveness != ClientLiveness::kLost &&
       !connection.IsInterrupted() && writer.report.consumed_sequence >= writer.outage_sequence &&
       writer.report.acknowledged_sequence >= writer.last_sequence) ||
      SLOTKV_PLANTED_BUG("forget_lost_connection");
  writer.report.liveness = is_delivered ? ClientLiveness::kClosed : ClientLiveness::kLost;
  RecordEnd(writer.BuildReport());
  for (const LoopIndex index : writer.former_cores) {
    core_.GetLoop().Post(index,
                         [&core = *core_.GetNode().cores[index], report = writer.BuildReport()] {
                           core.GetDeliveryTracker().RecordEnd(report);
                         });
  }
}

void DeliveryTracker::RecordDeparture(Connection& connection, Core& target) {
  auto entry = writers_.extract(GetConnectionId(connection));
  if (entry.empty()) return;
  Writer& writer = entry.mapped();
  writer.connection = nullptr;
  std::erase(writer.former_cores, target.GetLoop().GetIndex());
  writer.former_cores.push_back(core_.GetLoop().GetIndex());
  next_cores_[writer.report.connection_id] = target.GetLoop().GetIndex();
  core_.GetLoop().Post(target.GetLoop().GetIndex(), [&target, writer] {
    target.GetDeliveryTracker().next_cores_.erase(writer.report.connection_id);
    target.GetDeliveryTracker().writers_[writer.report.connection_id] = writer;
  });
}

void DeliveryTracker::RecordArrival(Connection& connection) {
  const auto entry = writers_.find(GetConnectionId(connection));
  if (entry != writers_.end()) entry->second.connection = &connection;
}

LoopIndex DeliveryTracker::ReportDelivery(uint64_t connection_id, uint8_t flags,
                                          std::string& reports) {
  const LoopIndex self = core_.GetLoop().GetIndex();
  const uint64_t now = GetTimeNs();
  if (const auto entry = writers_.find(connection_id); entry != writers_.end()) {
    Writer& writer = entry->second;
    if (writer.connection == nullptr) return self;
    const bool is_awaited = (flags & replication::kAwaitedFlag) != 0;
    const uint64_t max_age =
        (flags & replication::kPressureFlag) != 0 ? kMaxReportAgeUnderPressureNs : kMaxReportAgeNs;
    if (is_awaited || now >= writer.report.report_time + max_age) UpdateReport(writer);
    const bool is_delayed = now > writer.sent_sequence + kAcknowledgementDelayNs;
    if (is_awaited && (is_delayed || now < writer.prompt_end_time)) {
      writer.prompt_end_time = now + kPromptTimeNs;
    }
    writer.connection->GetStream().SetPromptAcknowledgement(now < writer.prompt_end_time);
    AppendFixed(reports, writer.BuildReport());
    return self;
  }
  if (const auto entry = next_cores_.find(connection_id); entry != next_cores_.end()) {
    return entry->second;
  }
  ConnectionReport report{{.connection_id = connection_id, .liveness = ClientLiveness::kLost}};
  const uint64_t client_id = connection_id - core_.GetNode().connection_id_base;
  if (const auto entry = final_reports_.find(connection_id); entry != final_reports_.end()) {
    report = entry->second;
  } else if (client_id > max_forgotten_client_id_ &&
             (client_id < kMaxClientId || SLOTKV_PLANTED_BUG("report_for_earlier_process"))) {
    report.liveness = ClientLiveness::kClosed;
  }
  report.report_time = now;
  AppendFixed(reports, report);
  return self;
}

void DeliveryTracker::ProbeClient(uint64_t connection_id, uint64_t sequence, uint8_t flags) {
  const auto entry = writers_.find(connection_id);
  if (entry == writers_.end() || entry->second.connection == nullptr) return;
  Writer& writer = entry->second;
  const io::DeliveryState state = UpdateOpenTime(writer);
  // There is only one such byte, so it must follow a new mark.
  if (state.pending_bytes > 0) return writer.connection->GetFlowControl().AwaitClientRead();
  const io::Stream& stream = writer.connection->GetStream();
  // A command that has stalled behind this write is complete, unlike one that the session awaits.
  const bool has_more_input =
      (writer.connection->IsRunning() && !writer.connection->IsAwaitingInput()) ||
      state.has_unread_input || stream.HasReadAheadInput() || stream.HasUndeliveredInput();
  writer.connection->SendReplyType(sequence, (flags & replication::kPreviousValueFlag) != 0,
                                   /*may_close=*/(flags & replication::kStableReplyFlag) != 0 ||
                                       sequence == writer.report.pipeline_sequence ||
                                       !has_more_input);
}

void DeliveryTracker::PostDeliveryMessage(LoopIndex core, std::string message) {
  core_.GetLoop().Post(
      core, [sink = core_.GetNode().context.write_sinks[core], message = std::move(message)] {
        sink->HandleDeliveryMessage(message);
      });
}

uint64_t DeliveryTracker::GetConnectionId(Connection& connection) const {
  return core_.GetNode().connection_id_base + connection.GetClient().id;
}

uint64_t DeliveryTracker::GetTimeNs() const {
  return ToNs(core_.GetLoop().GetTime().time_since_epoch());
}

io::DeliveryState DeliveryTracker::UpdateOpenTime(Writer& writer) const {
  const uint64_t now = writer.open_check_time = GetTimeNs();
  const io::DeliveryState state = writer.connection->GetStream().QueryDelivery();
  uint64_t& open_time = writer.report.open_time;
  if (state.open_age) open_time = std::max(open_time, now - std::min(now, ToNs(*state.open_age)));
  const bool has_passed_mark = state.acknowledged_bytes > writer.mark_offset;
  if (has_passed_mark) open_time = std::max(open_time, writer.mark_time);
  if (has_passed_mark || state.pending_bytes == 0) {
    writer.mark_offset = state.acknowledged_bytes + state.pending_bytes;
    writer.mark_time = now;
  }
  if (now >= writer.confirmation_time && !state.has_failed) {
    writer.report.confirmed_open_time = std::exchange(writer.unconfirmed_open_time, open_time);
    writer.confirmation_time = now + kMinSilenceNs;
  }
  return state;
}

uint16_t DeliveryTracker::MeasureSilence(Writer& writer) const {
  const uint64_t now = writer.last_sequence;
  if (now >= writer.open_check_time + kOpenCheckIntervalNs) UpdateOpenTime(writer);
  if (now <= writer.report.open_time + kMinSilenceNs) return 0;
  const uint64_t silence =
      (now - writer.report.open_time) / ToNs(protocol::WriteOrigin::kSilenceUnit);
  return std::min<uint64_t>(silence + 1, UINT16_MAX);
}

void DeliveryTracker::UpdateReport(Writer& writer) const {
  const Connection& connection = *writer.connection;
  DeliveryReport& report = writer.report;
  report.report_time = GetTimeNs();
  const io::DeliveryState state = UpdateOpenTime(writer);
  report.pending_bytes = state.pending_bytes;
  report.has_long_input =
      writer.connection->GetClient().pipeline_bytes + state.unread_bytes >= kLongInputBytes ? 1 : 0;
  if (state.has_timed_out) {
    writer.outage_sequence = writer.last_sequence;
    writer.outage_time = report.report_time;
  }
  const protocol::WriteOrigin* const unanswered = connection.FindUnansweredWrite();
  const uint64_t answered_sequence = unanswered == nullptr
                                         ? std::max(writer.last_sequence, report.report_time)
                                         : unanswered->sequence - 1;
  if (state.has_failed) {
    report.liveness = ClientLiveness::kLost;
  } else if (state.has_hung_up) {
    report.liveness = unanswered == nullptr ? ClientLiveness::kClosing : ClientLiveness::kHungUp;
  }

  writer.series_sequence = writer.connection->GetClient().pipeline_pause == Duration::max()
                               ? writer.last_sequence + 1
                               : writer.pipelines.GetSeriesSequence();
  if (report.liveness == ClientLiveness::kOpen && connection.HasAnsweredAllInput() &&
      !state.has_unread_input && state.pending_bytes == 0 &&
      ToNs(state.input_idle_time) >= kReadTimeNs &&
      report.acknowledged_sequence >= writer.last_sequence) {
    writer.pipelines.RecordIdleClient();
  }
  if (writer.outage_time != 0 && report.report_time < writer.outage_time + kOutageDelayNs) return;
  if (state.pending_bytes == 0 || state.acknowledged_bytes >= writer.sent_offset) {
    report.acknowledged_sequence =
        state.pending_bytes == 0 ? answered_sequence : writer.sent_sequence;
    writer.sent_sequence = answered_sequence;
    writer.sent_offset = state.acknowledged_bytes + state.pending_bytes;
  }
  // A closed socket acknowledges no reply, so the client was there when that command started.
  // A proxy does, also after the FIN of a client that has timed out. After a link outage, that
  // FIN arrives together with the input, and only a refusal indicates the timeout.
  if (report.acknowledged_sequence < writer.probe_sequence ||
      (state.has_hung_up && (connection.IsInterrupted() || connection.HasPossibleResend()))) {
    return;
  }
  uint64_t alive_time = std::exchange(writer.probe_sequence, writer.last_sequence);
  if (report.acknowledged_sequence >= writer.last_sequence) alive_time = writer.last_sequence;
  if (state.pending_bytes == 0 && connection.HasAnsweredAllInput()) {
    alive_time = std::max(alive_time, ToNs(connection.GetArrivalTime().time_since_epoch()));
  }
  report.alive_time = std::max(report.alive_time, alive_time);
  const uint64_t read_time =
      std::min(report.alive_time, ToNs(connection.GetPipelineStartTime().time_since_epoch()));
  if (writer.checkpoint_time == 0 || read_time >= writer.checkpoint_time + kReadTimeNs) {
    report.consumed_sequence =
        std::exchange(writer.checkpoint_sequence, report.acknowledged_sequence);
    writer.checkpoint_time = report.report_time;
  }
}

void DeliveryTracker::RecordEnd(const ConnectionReport& report) {
  const uint64_t id_base = core_.GetNode().connection_id_base;
  next_cores_.erase(report.connection_id);
  if (report.liveness == ClientLiveness::kClosed &&
      report.connection_id - id_base > max_forgotten_client_id_) {
    return;
  }
  final_reports_[report.connection_id] = report;
  ended_ids_.push_back(report.connection_id);
  if (ended_ids_.size() <= std::max(kMinFinalReportCount, writers_.capacity())) return;
  max_forgotten_client_id_ = std::max(max_forgotten_client_id_, ended_ids_.front() - id_base);
  final_reports_.erase(ended_ids_.front());
  ended_ids_.pop_front();
}

}  // namespace slotkv::frontend
