#include "replication/resend/origin_table.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using protocol::OriginKind;
using protocol::WriteOrigin;
using Pipeline = PipelineTable::Pipeline;

// The settled records then take at most a quarter of the table.
constexpr size_t kSweepCountPerRecord = 4;
constexpr size_t kRecordsPerSweep = 8;
constexpr size_t kMaxLinearStepCount = 4;
// The writes in flight of many connections can exceed a small table, and a summary would make them
// wait for each other. So up to this many records and connections fit beside each other.
constexpr size_t kMaxBurstCount = 4096;
constexpr size_t kMaxRefusalSearchCount = 64;
constexpr size_t kSweepCountPerStep = 128;
constexpr Duration kExpirySweepInterval = std::chrono::seconds(10);
constexpr Duration kMaxResendPause = std::chrono::seconds(10);  // Between two writes of one core.
// A connection with at most this many records keeps them while busier ones cause memory pressure.
constexpr uint32_t kProtectedRecordCount = 16;
// A pool can pass on a connection that has been idle for this long, for a resend.
constexpr Duration kNewWriteLifetime = std::chrono::seconds(1);
// The bits of a summary's fingerprint that hold its age in ms. A summary of a lost connection also
// refuses new writes, so a copy or a restart must not renew it.
constexpr uint64_t kSummaryAgeMask = UINT16_MAX;
static_assert(kMinResendWindow <= std::chrono::milliseconds(kSummaryAgeMask));

using FingerprintList = std::array<uint32_t, 6>;  // See OriginKind::kList.
constexpr size_t kListSize = std::tuple_size_v<FingerprintList>;

void AppendLists(std::string& origins, std::span<const uint32_t> fingerprints) {
  for (size_t begin = 0; begin < fingerprints.size(); begin += kListSize) {
    FingerprintList list;
    for (size_t index = 0; index < kListSize; ++index) {
      list[index] = fingerprints[std::min(begin + index, fingerprints.size() - 1)];
    }
    const auto words = std::bit_cast<std::array<uint64_t, 3>>(list);
    AppendFixed(origins, WriteOrigin{words[0], words[1], words[2], kNoNode, 0, OriginKind::kList});
  }
}

WriteOrigin MakeOrigin(const OriginConnection& connection, OriginKind kind, uint64_t fingerprint,
                       uint64_t sequence) {
  return {fingerprint, connection.id, sequence, connection.reporter.node, connection.reporter.loop,
          kind};
}

bool IsForeign(const WriteOrigin& origin, const OriginConnection& connection) {
  return origin.GetSource() != connection.source;
}

// Write indexes wrap around.
bool IsIndexBefore(uint32_t index, uint32_t other) {
  return static_cast<int32_t>(index - other) < 0;
}

void ExtendSeries(OriginSeries& series, uint64_t first_sequence, uint64_t last_sequence,
                  Instant now) {
  series.first_sequence = std::min(series.first_sequence, first_sequence);
  series.last_sequence = std::max(series.last_sequence, last_sequence);
  series.time = now;
}

// The WriteSketch has each write twice: by its fingerprint, and by this key.
uint64_t ComputeSketchKey(uint64_t fingerprint, uint64_t connection_id) {
  return ComputeChecksum(AsBytes(fingerprint), connection_id);
}

// Returns a summary for any connection and address. Its ID is new, so no settlement covers it.
WriteOrigin MakeAnonymous(WriteOrigin summary) {
  summary.connection_id = ComputeChecksum(AsBytes(summary));
  summary.sequence = 1;
  summary.node = kNoNode;
  return summary;
}

// The sequence exceeds that of any write, so that only a clean close settles it in the log.
WriteOrigin MakePipelineOrigin(const OriginConnection& connection, const Pipeline& pipeline,
                               Instant now) {
  const uint64_t write_count = std::min<uint64_t>(pipeline.write_count, INT32_MAX);
  WriteOrigin origin =
      MakeOrigin(connection, OriginKind::kPipeline,
                 WriteOrigin::MakeFingerprint(0, connection.source, 0) | pipeline.id.first_hash,
                 ~(write_count << 32 | pipeline.id.prefix_hash));
  origin.silence =
      std::clamp(now - pipeline.time, {}, kMinResendWindow) / WriteOrigin::kSilenceUnit;
  // The rest of the resend must also match at the next leader.
  if (pipeline.resend_index) {
    origin.connection_id = ComputeChecksum(AsBytes(connection.id));
    origin.node = kNoNode;
  }
  return origin;
}

}  // namespace

Instant OriginTable::Record::GetTime(Instant now) const {
  const auto now_ms = std::chrono::floor<std::chrono::milliseconds>(now);
  return now_ms - std::chrono::milliseconds(
                      static_cast<int32_t>(now_ms.time_since_epoch().count() - time_ms));
}

OriginTable::OriginTable(size_t memory_bytes)
    // The records take half of the memory, in B-tree nodes that are three quarters full.
    : capacity_(memory_bytes / 2 / 4 * 3 / sizeof(Record)),
      filter_(memory_bytes / 4),
      pipelines_(std::max<size_t>(capacity_ / 32, 4)),
      sketch_(memory_bytes / 4, kMinResendWindow, kResendWindow) {}

size_t OriginTable::GetMaxUsage() const {
  return capacity_ + kConnectionCost * (std::min(capacity_, kMaxBurstCount) + 1) +
         (kPipelineCost + kConnectionCost) * pipelines_.GetCapacity();
}

OriginConnection& OriginTable::GetConnection(const WriteOrigin& origin) {
  const auto [entry, is_new] = connections_.try_emplace(origin.connection_id);
  OriginConnection& connection = entry->second;
  if (is_new) {
    connection.id = origin.connection_id;
    connection.source = origin.GetSource();
    if (origin.node == kNoNode) connection.liveness = ClientLiveness::kLost;
  }
  connection.reporter = {origin.node, origin.core};
  return connection;
}

void OriginTable::AddOrigin(const WriteOrigin& origin, uint32_t ordinal, Instant now) {
  if ((origin.kind == OriginKind::kAcknowledged ||
       (origin.flags & protocol::kAcknowledgedFlag) != 0) &&
      HasRoomForConnection(origin.connection_id)) {
    OriginConnection& connection = GetConnection(origin);
    connection.acknowledged_sequence = std::max(connection.acknowledged_sequence, origin.sequence);
    connection.answered_sequence = std::max(connection.answered_sequence, origin.sequence);
    connection.saved_sequence = std::max(connection.saved_sequence, origin.sequence);
  }
  if (origin.kind == OriginKind::kWrite) {
    AddRecord(origin, {.ordinal = ordinal}, now);
  } else if (origin.kind == OriginKind::kSettledWrite) {
    AddSeriesWrite(origin, now);
  } else if (origin.kind == OriginKind::kPipeline) {
    AddPipeline(origin, now);
  } else if (origin.kind == OriginKind::kList) {
    for (const uint32_t fingerprint : LoadFixed<FingerprintList>(AsBytes(origin).data())) {
      filter_.AddShortFingerprint(fingerprint);
    }
  } else if (const auto entry = connections_.find(origin.connection_id);
             entry != connections_.end() && origin.sequence <= entry->second.answered_sequence) {
    return;  // An acknowledgement settles a summary.
  } else if (origin.kind == OriginKind::kListSummary) {
    AddSummary(origin, now);
  } else if (origin.kind == OriginKind::kSlotSummary) {
    filter_.AddSlot(origin.GetSlot());
    AddSummary(origin, now);
  } else if (origin.kind == OriginKind::kSummary) {
    filter_.AddAllSlots();
    AddSummary(origin, now);
  }
  if ((origin.flags & protocol::kNewWriteFlag) == 0) return;
  if (const auto entry = connections_.find(origin.connection_id); entry != connections_.end()) {
    OriginConnection& connection = entry->second;
    if (std::exchange(connection.new_write_time, now) < now - kNewWriteLifetime ||
        origin.sequence < connection.new_write_sequence) {
      connection.new_write_sequence = origin.sequence;
    }
    if (now >= connection.series.resend_deadline) connection.series.resend_end_index.reset();
  }
}

void OriginTable::AddRecord(const WriteOrigin& origin, Record record, Instant now) {
  if (GetUsage() > capacity_ / 4 && ++added_count_ % kRecordsPerSweep == 0) {
    SweepRecords(kRecordsPerSweep * kSweepCountPerRecord, now);
  }
  // The rest of the capacity is for the connections of summaries.
  if (GetUsage() + kConnectionCost >= capacity_ / 8 * 7 &&
      records_.size() >= std::min(capacity_, kMaxBurstCount)) {
    SLOTKV_PROBE("resend.write_summarized");
    if (SLOTKV_PLANTED_BUG("full_guard_drops_write")) return;
    AddSummary(origin, now);
    return AddSeriesWrite(origin, now);
  }
  OriginConnection& connection = GetConnection(origin);
  connection.write_time = now;
  AddSeriesWrite(origin, now);
  connection.last_sequence = std::max(connection.last_sequence, origin.sequence);
  // The log must have the settlement after the write.
  connection.is_settlement_unsaved |= origin.sequence <= connection.settled_sequence;
  record.fingerprint = origin.GetCommandHash();
  record.is_in_series = (origin.flags & protocol::kSeriesFlag) != 0 ? 1 : 0;
  record.connection_id = origin.connection_id;
  record.sequence = origin.sequence;
  record.time_ms = now.time_since_epoch() / std::chrono::milliseconds(1);
  connection.reference_count += records_.insert(record).second ? 1 : 0;
}

void OriginTable::AddSeriesWrite(const WriteOrigin& origin, Instant now) {
  if ((origin.flags & protocol::kSeriesFlag) == 0) return;
  if (!HasRoomForConnection(origin.connection_id)) return;
  const uint64_t fingerprint = origin.fingerprint & ~WriteOrigin::kNoEffectBit;
  sketch_.AddFingerprint(fingerprint, now);
  sketch_.AddFingerprint(ComputeSketchKey(fingerprint, origin.connection_id), now);
  OriginConnection& connection = GetConnection(origin);
  const bool is_settled = origin.kind == OriginKind::kSettledWrite;
  ExtendSeries(connection.series, is_settled ? 0 : origin.sequence, origin.sequence, now);
  ++connection.series.write_count;
  connection.write_time = now;
}

void OriginTable::FinishSeries(OriginConnection& connection) {
  if (connection.series.IsEmpty()) return;
  connection.finished_series_sequence =
      std::max(connection.finished_series_sequence, connection.series.last_sequence);
  connection.is_settlement_unsaved = true;
  unswept_count_ = records_.size();
  connection.series = {};
}

void OriginTable::ExpireSeries(Instant now) {
  const size_t max_count = std::max(std::min(capacity_, kMaxBurstCount) / 2, capacity_ / 8);
  const auto has_only_series = [this](const OriginConnection& connection) {
    return !connection.series.IsEmpty() && connection.reference_count == 0 &&
           !connection.HasSummary() && pipelines_.GetPipelines(connection.id).empty();
  };
  const Duration window = series_only_count_ > max_count / 4 * 3 ? kMinResendWindow : kResendWindow;
  std::vector<OriginConnection*> idle_connections;
  bool has_series = false;
  for (auto& [id, connection] : connections_) {
    if (connection.liveness == ClientLiveness::kClosed ||
        now >=
            std::min(connection.series.time + kMinResendWindow, connection.write_time + window)) {
      FinishSeries(connection);
    }
    has_series |= !connection.series.IsEmpty();
    if (has_only_series(connection)) idle_connections.push_back(&connection);
  }
  series_only_count_ = std::min(idle_connections.size(), max_count);
  if (idle_connections.size() > max_count) {
    // Without its entry, nothing would show the loss of a connection. To count it as lost would
    // refuse writes without any fault.
    std::ranges::nth_element(idle_connections, idle_connections.begin() + max_count, std::greater(),
                             [](const OriginConnection* connection) {
                               return std::tuple(connection->HasEnded(),
                                                 connection->series.write_count,
                                                 connection->write_time, connection->id);
                             });
    for (OriginConnection* const connection : std::span(idle_connections).subspan(max_count)) {
      connection->series = {};
    }
  }
  has_series ? sketch_.DropOldFingerprints(now) : sketch_.Clear();
}

void OriginTable::VisitSeriesMatches(const WriteOrigin& origin,
                                     const protocol::WritePosition& position, Instant now,
                                     absl::FunctionRef<bool(const Match&)> visit) {
  const auto own = connections_.find(origin.connection_id);
  Instant new_write_time = Instant::min();
  bool is_resending = false;
  if (own != connections_.end()) {
    const OriginConnection& connection = own->second;
    if (connection.new_write_sequence < origin.sequence) new_write_time = connection.new_write_time;
    if (const std::optional<uint32_t> end_index = connection.series.resend_end_index) {
      is_resending = IsIndexBefore(position.index, *end_index);
      if (!is_resending) new_write_time = std::max(new_write_time, connection.series.time);
    }
  }
  if ((!is_resending && new_write_time >= now - kNewWriteLifetime) ||
      !sketch_.MayContain(origin.fingerprint)) {
    return;
  }
  for (auto& [id, other] : connections_) {
    const bool is_match =
        id == origin.connection_id
            ? is_resending
            : !other.series.IsEmpty() && other.series.first_sequence <= other.settled_sequence &&
                  other.liveness != ClientLiveness::kClosed && !IsForeign(origin, other) &&
                  new_write_time < other.write_time - kNewWriteLifetime &&
                  (other.series.is_inherited ||
                   sketch_.MayContain(ComputeSketchKey(origin.fingerprint, id)));
    // With this sequence, a refusal gets a record.
    if (is_match && !visit({.connection = other,
                            .fingerprint = origin.GetCommandHash(),
                            .sequence = UINT64_MAX,
                            .is_in_sketch = true})) {
      return;
    }
  }
}

bool OriginTable::IsDeliberateRepetition(const WriteOrigin& origin,
                                         const protocol::WritePosition& position) const {
  return std::ranges::any_of(std::array{uint64_t{0}, WriteOrigin::kNoEffectBit}, [&](uint64_t bit) {
    const uint64_t fingerprint = origin.GetCommandHash() | bit;
    const auto own = records_.lower_bound({fingerprint, origin.connection_id});
    if (own != records_.end() &&
        *own < Record{fingerprint, origin.connection_id, position.pipeline_sequence}) {
      return true;
    }
    auto record = records_.lower_bound({fingerprint});
    for (size_t count = 0; count < kMaxRefusalSearchCount && record != records_.end() &&
                           record->fingerprint == fingerprint;
         ++count, ++record) {
      if (record->is_refusal == 0) continue;
      const OriginConnection& other = connections_.at(record->connection_id);
      if (other.liveness == ClientLiveness::kClosed && !IsForeign(origin, other)) return true;
    }
    return false;
  });
}

void OriginTable::AddPipeline(const WriteOrigin& origin, Instant now) {
  const uint64_t id = origin.connection_id;
  if ((origin.flags & protocol::kFirstPipelineFlag) != 0) {
    pipelines_.RemovePipelines(id, [](const Pipeline&) { return true; });
  }
  if (!HasRoomForConnection(id)) return;
  const protocol::PipelineId pipeline_id{static_cast<uint32_t>(origin.fingerprint),
                                         static_cast<uint32_t>(~origin.sequence)};
  // With a sequence of zero, it counts as partly settled.
  pipelines_.AddPipeline(id, {{pipeline_id, 0, ~origin.sequence >> 32},
                              now - origin.silence * WriteOrigin::kSilenceUnit});
  if (pipelines_.GetPipelines(id).empty()) return;
  OriginConnection& connection = GetConnection(origin);
  connection.write_time = now;
  connection.has_had_pipeline = true;
}

void OriginTable::ApplyPipelines(OriginConnection& connection, const ConnectionReport& report,
                                 Instant now) {
  OriginSeries& series = connection.series;
  if (!connection.HasEnded()) series.time = now;
  if (series.resend_end_index && report.write_count != 0 &&
      !IsIndexBefore(report.write_count, *series.resend_end_index)) {
    series.resend_deadline = Instant::min();
  }
  // The client has awaited a reply after the series, and gone on.
  if (series.last_sequence < std::min(report.series_sequence, report.consumed_sequence) &&
      now >= series.resend_deadline) {
    FinishSeries(connection);
  }
  if (report.pipelines.front().write_count == 0 ||
      report.report_time < connection.pipeline_report_time) {
    return;
  }
  // The reports about an ended connection are all equal, and must not restore a claimed pipeline.
  connection.pipeline_report_time = connection.HasEnded() ? UINT64_MAX : report.report_time;
  const size_t old_count = pipelines_.GetPipelines(connection.id).size();
  PipelineReports reported_pipelines = report.pipelines;
  pipelines_.RemovePipelines(connection.id, [&](const Pipeline& pipeline) {
    if (pipeline.resend_index) return false;
    // One from a log or a copy stays partly settled, which `settled_sequence` does not show.
    for (PipelineReport& reported : reported_pipelines) {
      if (pipeline.sequence == 0 && reported.id == pipeline.id) reported.sequence = 0;
    }
    return true;
  });
  for (const PipelineReport& pipeline : reported_pipelines) {
    pipelines_.AddPipeline(connection.id, {pipeline, now});
  }
  const size_t count = pipelines_.GetPipelines(connection.id).size();
  connection.has_had_pipeline |= count > 0;
  // A recovery must not restore those that have ended.
  connection.is_settlement_unsaved |= count < old_count;
}

void OriginTable::ExpirePipelines(const OriginConnection& connection, Instant now) {
  pipelines_.RemovePipelines(connection.id, [&](const Pipeline& pipeline) {
    return connection.liveness == ClientLiveness::kClosed ||
           now >= std::min(pipeline.time + kMinResendWindow, connection.write_time + kResendWindow);
  });
}

std::vector<OriginTable::Match> OriginTable::FindPipelineMatches(
    const WriteOrigin& origin, const protocol::WritePosition& position, Instant now) {
  std::vector<Match> matches;
  bool has_claim = false;
  pipelines_.VisitMatches(position, [&](uint64_t id, Pipeline& pipeline, uint32_t start_index) {
    OriginConnection& connection = connections_.at(id);
    const uint32_t offset = position.index - start_index;
    const bool is_prefix = offset < protocol::PipelineId::kPrefixWriteCount;
    const bool is_own = id == origin.connection_id;
    const bool is_foreign = IsForeign(origin, connection);
    if (has_claim || (is_own ? pipeline.resend_index != start_index
                             : pipeline.sequence > connection.settled_sequence ||
                                   connection.liveness == ClientLiveness::kClosed ||
                                   (is_foreign && pipeline.has_foreign_claim) ||
                                   (is_prefix && pipeline.refused_offsets[is_foreign][offset]))) {
      return;
    }
    // A resend can outlast the window.
    if (!is_prefix) {
      pipeline.time =
          std::max(pipeline.time, is_own ? now : now - kMinResendWindow + kMaxResendPause);
    }
    has_claim = is_own;
    if (has_claim) matches.clear();  // An equal pipeline is left for its own resend.
    // The refusal of a write of the prefix gets a record, like that of a remembered write.
    matches.push_back({connection, origin.GetCommandHash(), is_prefix ? UINT64_MAX : 0,
                       connection.acknowledged_sequence + 1, Instant::min()});
  });
  return matches;
}

void OriginTable::ClaimPipelines(const WriteOrigin& origin, const protocol::WritePosition& position,
                                 OriginConnection& connection, Instant now) {
  // Another host may only have sent equal writes, so the pipeline stays for its own address.
  const bool is_foreign = IsForeign(origin, connection);
  std::vector<Pipeline> claims;
  pipelines_.VisitMatches(position, [&](uint64_t id, Pipeline& pipeline, uint32_t start_index) {
    if (id != connection.id || id == origin.connection_id ||
        pipeline.sequence > connection.settled_sequence ||
        (is_foreign && pipeline.has_foreign_claim)) {
      return;
    }
    if (const uint32_t offset = position.index - start_index;
        offset < protocol::PipelineId::kPrefixWriteCount) {
      pipeline.refused_offsets[is_foreign][offset] = true;
    } else {
      pipeline.has_foreign_claim |= is_foreign;
      claims.push_back({{pipeline.id, 0, pipeline.write_count}, now, start_index});
    }
  });
  for (const Pipeline& claim : claims) {
    if (!is_foreign) {
      pipelines_.RemovePipelines(connection.id,
                                 [&](const Pipeline& pipeline) { return pipeline.id == claim.id; });
      FinishSeries(connection);
    }
    pipelines_.AddPipeline(origin.connection_id, claim);
    OriginConnection& claimant = GetConnection(origin);
    ExtendSeries(claimant.series, 0, origin.sequence, now);
    claimant.series.write_count += claim.write_count;
    claimant.series.is_inherited = true;
    claimant.series.resend_end_index = claim.resend_index.value_or(0) + claim.write_count;
    claimant.series.resend_deadline = now + kMinResendWindow;
    claimant.write_time = now;
    claimant.has_had_pipeline = claimant.is_settlement_unsaved = true;
  }
}

std::string OriginTable::EncodePipelines(size_t max_bytes, Instant now) const {
  std::vector<WriteOrigin> origins;
  for (const auto& [id, pipelines] : pipelines_.GetPipelines()) {
    for (const Pipeline& pipeline : pipelines) {
      origins.push_back(MakePipelineOrigin(connections_.at(id), pipeline, now));
    }
  }
  std::ranges::stable_sort(origins, {}, &WriteOrigin::sequence);
  origins.resize(std::min(origins.size(), max_bytes / sizeof(WriteOrigin)));
  std::string bytes;
  for (const WriteOrigin& origin : origins) AppendFixed(bytes, origin);
  return bytes;
}

void OriginTable::AppendPipelines(std::string& origins, const OriginConnection& connection,
                                  Instant now) const {
  WriteOrigin first = MakePipelineOrigin(connection, {}, now);
  first.flags = protocol::kFirstPipelineFlag;
  AppendFixed(origins, first);
  for (const Pipeline& pipeline : pipelines_.GetPipelines(connection.id)) {
    AppendFixed(origins, MakePipelineOrigin(connection, pipeline, now));
  }
}

bool OriginTable::HasRoomForConnection(uint64_t id) const {
  return GetUsage() + kConnectionCost <= capacity_ ||
         connections_.size() < std::min(capacity_, kMaxBurstCount) || connections_.contains(id);
}

void OriginTable::AddSummary(WriteOrigin origin, Instant now) {
  const std::chrono::milliseconds age(
      origin.kind == OriginKind::kWrite ? 0 : origin.fingerprint & kSummaryAgeMask);
  if (!HasRoomForConnection(origin.connection_id)) {
    origin = MakeAnonymous(origin);
    if (connections_.contains(overflow_connection_id_)) {
      origin.connection_id = overflow_connection_id_;
    }
    overflow_connection_id_ = origin.connection_id;
  }
  if (origin.kind == OriginKind::kWrite) filter_.AddWrite(origin);
  OriginConnection& connection = GetConnection(origin);
  connection.summarized_sequence = std::max(connection.summarized_sequence, origin.sequence);
  connection.is_settlement_unsaved |= origin.sequence <= connection.settled_sequence;
  connection.summary_time = std::max<Instant>(connection.summary_time, now - age);
  connection.write_time = now;
}

void OriginTable::ApplyReport(OriginConnection& connection, const DeliveryReport& report) {
  connection.unanswered_query_time = Instant::max();
  // A reply that the cluster has yet to send is not lost, however long it takes. But writes await a
  // connection that has hung up in any order, so only the timeout ends a cycle of such waits.
  if (report.acknowledged_sequence > connection.acknowledged_sequence ||
      (report.pending_bytes == 0 && report.liveness == ClientLiveness::kOpen)) {
    connection.wait_start_time = Instant::max();
  }
  connection.acknowledged_sequence =
      std::max(connection.acknowledged_sequence, report.acknowledged_sequence);
  if (report.pipeline_sequence > 0) {
    connection.answered_sequence =
        std::max(connection.answered_sequence,
                 std::min(report.acknowledged_sequence, report.pipeline_sequence - 1));
  }
  if (!connection.HasEnded()) connection.liveness = report.liveness;
  if (report.liveness == ClientLiveness::kClosed) return Settle(connection, UINT64_MAX);
  const bool is_acknowledgement_enough =
      connection.HasSummary() || SLOTKV_PLANTED_BUG("forget_unread_reply");
  Settle(connection,
         is_acknowledgement_enough ? report.acknowledged_sequence : report.consumed_sequence);
}

void OriginTable::Settle(OriginConnection& connection, uint64_t sequence) {
  if (sequence <= connection.settled_sequence) return;
  connection.settled_sequence = sequence;
  connection.is_settlement_unsaved = true;
  unswept_count_ = records_.size();
}

bool OriginTable::MayContain(const WriteOrigin& origin) const {
  const auto record = records_.lower_bound({origin.GetCommandHash()});
  return filter_.MayContain(origin) ||
         (record != records_.end() &&
          record->fingerprint <= (origin.GetCommandHash() | WriteOrigin::kNoEffectBit));
}

void OriginTable::VisitMatches(const WriteOrigin& origin, bool includes_ineffective,
                               absl::FunctionRef<bool(const Match&)> visit) {
  if (!VisitRecords(origin.GetCommandHash(), origin, visit) ||
      (includes_ineffective &&
       !VisitRecords(origin.GetCommandHash() | WriteOrigin::kNoEffectBit, origin, visit)) ||
      !filter_.MayContain(origin)) {
    return;
  }
  for (auto& [id, connection] : connections_) {
    if (id == origin.connection_id || !connection.HasSummary() ||
        (IsForeign(origin, connection) && connection.reporter.node != kNoNode) ||
        !filter_.MayBelongTo(origin, id)) {
      continue;
    }
    if (!visit({connection, origin.GetCommandHash(), 0, connection.acknowledged_sequence + 1,
                Instant::min()}))
      return;
  }
}

bool OriginTable::VisitRecords(uint64_t fingerprint, const WriteOrigin& origin,
                               absl::FunctionRef<bool(const Match&)> visit) {
  // Thousands of connections can share a fingerprint. Both containers are sorted by their IDs, so
  // the next element is tried before each search.
  auto record = records_.lower_bound({fingerprint});
  auto entry = connections_.begin();
  const auto is_at_fingerprint = [&] {
    return record != records_.end() && record->fingerprint == fingerprint;
  };
  // Returns whether the connection has a later record.
  const auto skip_through = [&](uint64_t sequence) {
    const Record bound{fingerprint, entry->first, sequence};
    for (size_t step_count = 0; is_at_fingerprint() && !(bound < *record); ++step_count) {
      record = step_count < kMaxLinearStepCount ? std::next(record) : records_.upper_bound(bound);
    }
    return is_at_fingerprint() && record->connection_id == entry->first;
  };
  for (; is_at_fingerprint(); ++entry) {
    if (entry->first != record->connection_id) entry = connections_.find(record->connection_id);
    OriginConnection& connection = entry->second;
    bool has_record =
        connection.id != origin.connection_id && skip_through(connection.settled_sequence);
    while (has_record && record->has_foreign_refusal != 0 && IsForeign(origin, connection)) {
      has_record = skip_through(record->sequence);
    }
    if (has_record) {
      Match match{connection, fingerprint, record->sequence};
      if (skip_through(connection.acknowledged_sequence)) {
        match.unacknowledged_sequence = record->sequence;
        match.unacknowledged_time = record->GetTime(connection.write_time);
      }
      if (!visit(match)) return false;
    }
    skip_through(UINT64_MAX);
  }
  return true;
}

void OriginTable::RecordRefusal(const WriteOrigin& origin, const Match& match, Instant now) {
  if (const auto record = records_.find({match.fingerprint, match.connection.id, match.sequence});
      record != records_.end() && IsForeign(origin, match.connection)) {
    record->has_foreign_refusal = 1;
  } else if (record != records_.end()) {
    records_.erase(record);
    --match.connection.reference_count;
  }
  if (match.sequence == 0 || SLOTKV_PLANTED_BUG("forget_refused_resend")) return;
  WriteOrigin replacement = origin;
  replacement.fingerprint |= match.fingerprint & WriteOrigin::kNoEffectBit;
  AddRecord(replacement, {.is_refusal = 1}, now);
}

bool OriginTable::HasRefusal(const WriteOrigin& origin) const {
  return std::ranges::any_of(std::array{uint64_t{0}, WriteOrigin::kNoEffectBit}, [&](uint64_t bit) {
    const auto record =
        records_.find({origin.GetCommandHash() | bit, origin.connection_id, origin.sequence});
    return record != records_.end() && record->is_refusal != 0;
  });
}

std::string OriginTable::ExportSlot(SlotId slot, size_t max_bytes, Instant now) const {
  std::vector<const Record*> records;
  for (auto record = records_.lower_bound({WriteOrigin::MakeFingerprint(slot, 0, 0)});
       record != records_.end() && WriteOrigin{record->fingerprint}.GetSlot() == slot; ++record) {
    records.push_back(&*record);
  }
  return EncodeOrigins(records, OriginKind::kSlotSummary, slot, max_bytes, now);
}

std::string OriginTable::CarryOrigins(absl::FunctionRef<bool(SlotId)> includes_slot,
                                      uint32_t min_ordinal, uint32_t new_ordinal, size_t max_bytes,
                                      Instant now) {
  std::vector<const Record*> records;
  for (const Record& record : records_) {
    if (record.ordinal < min_ordinal && includes_slot(WriteOrigin{record.fingerprint}.GetSlot())) {
      records.push_back(&record);
    }
  }
  std::string origins = EncodeOrigins(records, OriginKind::kSummary, 0, max_bytes, now);
  for (const Record* const record : records) record->ordinal = new_ordinal;
  return origins;
}

bool OriginTable::IsInUnfinishedSeries(const Record& record) const {
  const OriginConnection& connection = connections_.at(record.connection_id);
  return record.is_in_series != 0 && record.sequence > connection.finished_series_sequence &&
         !connection.series.IsEmpty();
}

std::string OriginTable::EncodeOrigins(std::vector<const Record*>& records, OriginKind summary_kind,
                                       SlotId slot, size_t max_bytes, Instant now) const {
  std::string origins = EncodePipelines(max_bytes / 4, now);
  const size_t max_count = std::max<size_t>((max_bytes - origins.size()) / sizeof(WriteOrigin), 4);
  const size_t max_summary_count = max_count / 4;
  const size_t max_record_count = max_count - max_summary_count;
  const auto is_acknowledged = [&](const Record* record) {
    return record->sequence <= connections_.at(record->connection_id).acknowledged_sequence;
  };
  const auto is_answered = [&](const Record* record) {
    return record->sequence <= connections_.at(record->connection_id).answered_sequence;
  };
  std::vector<const Record*> settled_records;
  std::erase_if(records, [&](const Record* record) {
    if (record->sequence > connections_.at(record->connection_id).settled_sequence) return false;
    if (IsInUnfinishedSeries(*record)) settled_records.push_back(record);
    return true;
  });
  const bool has_all_slots = summary_kind == OriginKind::kSummary;
  const bool has_filter_bits = has_all_slots ? filter_.HasAnySlot() : filter_.HasSlot(slot);
  std::vector<uint32_t> fingerprints;
  for (const uint32_t fingerprint : filter_.GetShortFingerprints()) {
    if (has_all_slots || fingerprint >> WriteOrigin::kShortSlotShift == slot) {
      fingerprints.push_back(fingerprint);
    }
  }
  const auto fits_in_lists = [&] {
    return !has_filter_bits && records.size() + fingerprints.size() <= kListSize * max_record_count;
  };
  const auto is_busy = [&](const Record* record) {
    return connections_.at(record->connection_id).reference_count > kProtectedRecordCount;
  };
  if (records.size() > max_record_count) {
    std::erase_if(records,
                  [&](const Record* record) { return is_answered(record) && is_busy(record); });
  }
  if (records.size() > max_record_count && !fits_in_lists()) {
    std::erase_if(records,
                  [&](const Record* record) { return is_acknowledged(record) && is_busy(record); });
    if (std::cmp_greater(std::ranges::count_if(records, is_acknowledged), max_record_count)) {
      std::erase_if(records, is_acknowledged);
    }
  }

  struct Summary {
    uint64_t sequence = 0;
    Instant time;  // When the last of its writes was added.
  };
  std::map<uint64_t, Summary> summaries;  // By connection ID.
  Instant max_summary_time;
  const auto extend_summary = [&](uint64_t id, uint64_t sequence, Instant time) {
    Summary& summary = summaries[id];
    summary = {std::max(summary.sequence, sequence), std::max(summary.time, time)};
    max_summary_time = std::max(max_summary_time, time);
  };
  // Unless the lists suffice, a lost connection refuses every write of its address.
  const bool uses_lists = fits_in_lists();
  const auto count_lists = [&] {
    return uses_lists ? (fingerprints.size() + kListSize - 1) / kListSize : 0;
  };
  if (has_filter_bits || !fingerprints.empty()) {
    for (const auto& [id, connection] : connections_) {
      if (!connection.HasSummary()) continue;
      extend_summary(id, connection.summarized_sequence, connection.summary_time);
    }
  }
  for (; records.size() + count_lists() > max_record_count; records.pop_back()) {
    const Record& record = *records.back();
    fingerprints.push_back(WriteOrigin{record.fingerprint}.GetShortFingerprint());
    extend_summary(record.connection_id, record.sequence, now);
  }

  if (uses_lists && !summaries.empty()) {
    AppendLists(origins, fingerprints);
    summary_kind = OriginKind::kListSummary;
  }
  const auto append_record = [&](const Record* record, OriginKind kind, uint8_t flags) {
    const OriginConnection& connection = connections_.at(record->connection_id);
    WriteOrigin origin =
        MakeOrigin(connection, kind,
                   record->fingerprint | WriteOrigin::MakeFingerprint(0, connection.source, 0),
                   record->sequence);
    origin.flags = flags | (IsInUnfinishedSeries(*record) ? protocol::kSeriesFlag : 0);
    AppendFixed(origins, origin);
  };
  for (const Record* const record : records) {
    append_record(record, OriginKind::kWrite,
                  is_answered(record) ? protocol::kAcknowledgedFlag : 0);
  }
  const bool is_anonymous = summaries.size() > max_summary_count;
  for (const auto& [id, summary] : summaries) {
    const OriginConnection& connection = connections_.at(id);
    const Duration age = now - (is_anonymous ? max_summary_time : summary.time);
    const uint64_t age_ms = std::clamp(age, {}, kMinResendWindow) / std::chrono::milliseconds(1);
    const WriteOrigin origin = MakeOrigin(
        connection, summary_kind, WriteOrigin::MakeFingerprint(slot, connection.source, 0) | age_ms,
        summary.sequence);
    AppendFixed(origins, is_anonymous ? MakeAnonymous(origin) : origin);
    if (is_anonymous) break;
  }
  for (const Record* const record : settled_records) {
    if (origins.size() + sizeof(WriteOrigin) > max_bytes) break;
    append_record(record, OriginKind::kSettledWrite, 0);
    records.push_back(record);
  }
  return origins;
}

std::string OriginTable::FinishInterval(Instant now) {
  std::string settlements;
  std::string acknowledgements;
  bool has_summary = false;
  min_busy_count_ = ComputeMinBusyCount();
  for (auto& [id, connection] : connections_) {
    if (now >= connection.summary_time + kMinResendWindow) {
      Settle(connection, connection.summarized_sequence);
    }
    has_summary |= connection.HasSummary();
    ExpirePipelines(connection, now);
  }
  ExpireSeries(now);
  for (auto& [id, connection] : connections_) {
    const size_t old_bytes = settlements.size() + acknowledgements.size();
    if (std::exchange(connection.is_settlement_unsaved, false)) {
      AppendFixed(settlements,
                  MakeOrigin(connection, OriginKind::kSettled, connection.finished_series_sequence,
                             connection.settled_sequence));
    }
    // After a restart, all its records would otherwise need room, or a summary.
    const uint64_t sequence = std::min(connection.answered_sequence, connection.last_sequence);
    if (connection.reference_count > kProtectedRecordCount &&
        sequence > std::max(connection.saved_sequence, connection.settled_sequence)) {
      connection.saved_sequence = sequence;
      AppendFixed(acknowledgements,
                  MakeOrigin(connection, OriginKind::kAcknowledged,
                             WriteOrigin::MakeFingerprint(0, connection.source, 0), sequence));
    }
    // Both let a recovery drop writes, which only their pipelines then stand for.
    if (connection.has_had_pipeline && settlements.size() + acknowledgements.size() > old_bytes) {
      AppendPipelines(acknowledgements, connection, now);
    }
  }
  pipelines_.ProtectPipelines([this](uint64_t id) { return connections_.at(id).HasEnded(); });
  std::erase_if(connections_, [this](const auto& entry) {
    return entry.second.reference_count == 0 && !entry.second.HasSummary() &&
           entry.second.series.IsEmpty() && pipelines_.GetPipelines(entry.first).empty();
  });
  if (!has_summary) filter_.Clear();
  if (now >= expiry_sweep_time_) {
    expiry_sweep_time_ = now + kExpirySweepInterval;
    unswept_count_ = records_.size();
  }
  return settlements + acknowledgements;
}

size_t OriginTable::ComputeMinBusyCount() const {
  std::array<size_t, 33> usages{};  // By the bit width of a connection's record count.
  for (const auto& [id, connection] : connections_) {
    if (connection.reference_count == 0 && !connection.series.IsEmpty()) continue;
    usages[std::bit_width(connection.reference_count)] +=
        connection.reference_count + kConnectionCost;
  }
  size_t usage = usages.front();
  size_t count = 1;
  for (size_t width = 1; count < capacity_ / 8; ++width, count *= 2) {
    usage += usages[width];
    if (usage > capacity_ / 4) break;
  }
  return count;
}

bool OriginTable::ContinueSweep(Instant now) {
  if (unswept_count_ > 0) SweepRecords(kSweepCountPerStep, now);
  return unswept_count_ > 0;
}

void OriginTable::SweepRecords(size_t count, Instant now) {
  unswept_count_ -= std::min(unswept_count_, count);
  const bool is_nearly_full = GetUsage() > capacity_ / 4 * 3;
  const bool is_half_full = GetUsage() > capacity_ / 2;
  auto record = records_.lower_bound(sweep_cursor_);
  for (count = std::min(count, records_.size()); count > 0; --count) {
    if (record == records_.end()) record = records_.begin();
    OriginConnection& connection = connections_.at(record->connection_id);
    if (is_nearly_full || (is_half_full && !connection.HasEnded() &&
                           connection.reference_count > kProtectedRecordCount)) {
      const bool keeps_last_pipeline =
          connection.reference_count < (is_nearly_full ? min_busy_count_ : capacity_ / 8);
      Settle(connection,
             keeps_last_pipeline ? connection.answered_sequence : connection.acknowledged_sequence);
    }
    if (now - record->GetTime(now) > (is_nearly_full ? kMinResendWindow : kResendWindow)) {
      Settle(connection, record->sequence);
    }
    // While there is room, the records of a series stay for copies, and refusals for
    // IsDeliberateRepetition().
    const bool is_recent_refusal =
        record->is_refusal != 0 && now - record->GetTime(now) < kMinResendWindow;
    if (record->sequence > connection.settled_sequence ||
        (GetUsage() <= capacity_ / 4 && (is_recent_refusal || IsInUnfinishedSeries(*record)))) {
      ++record;
    } else {
      --connection.reference_count;
      record = records_.erase(record);
    }
  }
  sweep_cursor_ = record == records_.end() ? Record{} : *record;
}

}  // namespace slotkv::replication
