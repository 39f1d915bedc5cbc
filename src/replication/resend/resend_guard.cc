#include "replication/resend/resend_guard.h"

#include "base/instrumentation.h"
#include "replication/lease/read_gate.h"

namespace slotkv::replication {
namespace {

using Action = WriteDecision::Action;

// Covers a delayed acknowledgement and two retransmissions, and is well below kHoldTimeout.
constexpr Duration kEvidenceTimeout = std::chrono::milliseconds(1500);
constexpr Duration kMinQueryInterval = std::chrono::microseconds(200);
constexpr Duration kQueryIntervalPerWrite = std::chrono::microseconds(20);
// More parked writes than these are examined once per round of queries, not after each report.
constexpr size_t kMaxEagerWriteCount = 64;
constexpr Duration kMaxQueryInterval = std::chrono::milliseconds(20);
// Bounds the wait for another write's probe, whose client may be unreachable.
constexpr Duration kMaxProbeWait = std::chrono::milliseconds(500);

std::string_view GetFirstKey(const WriteOperation& operation) {
  ByteReader reader(operation.mutations);
  return protocol::ReadMutation(reader).key;
}

bool HasVariableReply(const WriteOperation& operation) {
  return (operation.resp_origin->flags & protocol::kVariableReplyFlag) != 0;
}

Instant GetArrivalTime(const WriteOperation& operation) {
  return operation.deadline - kHoldTimeout;
}

}  // namespace

bool ResendGuard::IsKeyProbed(const WriteOperation& operation) const {
  for (ByteReader reader(operation.mutations); !probes_.empty() && !reader.IsAtEnd();) {
    const auto probe = probes_.find(protocol::ReadMutation(reader).key);
    if (probe != probes_.end() && probe->second.operation != &operation &&
        core_.host.GetTime() < probe->second.start_time + kMaxProbeWait) {
      return true;
    }
  }
  return false;
}

bool ResendGuard::HasProbe(const WriteOperation& operation) const {
  if (!HasVariableReply(operation)) return false;
  const auto probe = probes_.find(GetFirstKey(operation));
  return probe != probes_.end() && probe->second.operation == &operation;
}

bool ResendGuard::IsUnrelated(const WriteOperation& operation) {
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  if ((origin.flags & protocol::kHungUpFlag) != 0 || IsKeyProbed(operation) ||
      store_.GetRecentWrites().FindTimeOfOthers(origin) != Instant::min()) {
    return false;
  }
  // A resend that has overtaken a delayed write may already be forgotten.
  const Instant send_time = store_.GetPoller().GetMinSendTime(origin);
  if (store_.GetRecentWrites().GetGapEndTime(origin) > send_time &&
      GetArrivalTime(operation) - kMinClientTimeout > send_time) {
    return false;
  }
  const Instant arrival_time = GetArrivalTime(operation);
  bool has_match =
      !table_.FindPipelineMatches(origin, operation.resp_position, arrival_time).empty();
  const auto record_match = [&](const OriginTable::Match&) {
    has_match = true;
    return false;
  };
  table_.VisitSeriesMatches(origin, operation.resp_position, arrival_time, record_match);
  if (has_match || !table_.MayContain(origin)) return !has_match;
  has_match = table_.HasRefusal(origin);
  table_.VisitMatches(origin, /*includes_ineffective=*/true, record_match);
  return !has_match;
}

WriteDecision ResendGuard::CheckWrite(Replica& replica, const WriteOperation& operation,
                                      WriteDecision decision, Instant now) {
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  constexpr WriteDecision kRefusal{Action::kFinish, protocol::KeyStatus::kPossibleResend};
  decision.has_effect = decision.status == protocol::KeyStatus::kOk;
  if (!IsUnrelated(operation)) {
    if (table_.HasRefusal(origin)) return kRefusal;
    if (decision.has_effect && IsKeyProbed(operation)) {
      last_effect_.reset();
      return {Action::kPark};
    }
    const Instant other_time = store_.GetRecentWrites().FindTimeOfOthers(origin);
    const WriteEffect effect = ClassifyWrite(
        core_, replica, operation, decision,
        other_time == Instant::min() ? Duration() : core_.host.GetTime() - other_time);
    core_.sweeps.ScheduleRetry(replica);  // The tick frees the index of the uncommitted keys.
    decision.has_effect = effect == WriteEffect::kChange || effect == WriteEffect::kRenewal;
    decision.is_new = effect == WriteEffect::kChange &&
                      !table_.IsDeliberateRepetition(origin, operation.resp_position);
    const Finding examined = ExamineWrite(operation, effect, /*stops_early=*/false, now);
    // Only here is `decision` current, and with it the type of a variable reply.
    const Finding finding =
        examined.evidence == Evidence::kUnprobed ? AwaitProbe(operation, now) : examined;
    last_effect_ = effect;
    if (finding.evidence == Evidence::kIncomplete) return {Action::kPark};
    if (finding.evidence == Evidence::kInDoubt) {
      SLOTKV_PROBE("resend.write_refused");
      store_.GetRecentWrites().AddWrite(origin, now);  // Another attempt may still be in transit.
      if (finding.match) {
        table_.ClaimPipelines(origin, operation.resp_position, finding.match->connection, now);
        table_.RecordRefusal(origin, *finding.match, now);
      }
      return {Action::kFinish, finding.refusal};
    }
  }
  if (decision.has_effect) return decision;
  store_.GetRecentWrites().AddWrite(origin, now);
  // Every later leader must know this write. A late first attempt could otherwise take effect, and
  // the resend of a pipeline could apply this write after a later one that is refused.
  decision.action = Action::kAppend;
  return decision;
}

ResendGuard::Finding ResendGuard::ExamineWrite(const WriteOperation& operation, WriteEffect effect,
                                               bool stops_early, Instant now) {
  Finding finding;
  if (effect == WriteEffect::kRepetition || effect == WriteEffect::kRenewal) return finding;
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  OriginConnection& connection = table_.GetConnection(origin);
  const ArrivedWrite write{origin, connection, GetArrivalTime(operation)};
  if (effect == WriteEffect::kChange) {
    const RecentWrites& recent = store_.GetRecentWrites();
    finding.evidence = CheckForLateAttempt(write, recent.FindTimeOfOthers(origin),
                                           recent.GetGapEndTime(origin), now);
  }
  // A probe starts only once the write is known to be no resend. The connections of its matches may
  // now be waiting for that probe.
  const bool has_probe = HasProbe(operation);
  bool is_done = has_probe;
  const auto check_match = [&](const OriginTable::Match& match) {
    if (is_done) return false;
    Evidence evidence =
        &match.connection == &connection ? Evidence::kInDoubt : CheckForResend(write, match);
    if (evidence == Evidence::kIncomplete) {
      evidence = match.is_in_sketch && match.connection.liveness == ClientLiveness::kOpen
                     ? AwaitAnyReport(match.connection, now)
                     : AwaitReport(match.connection, now);
    }
    finding.evidence = std::max(finding.evidence, evidence);
    if (evidence == Evidence::kInDoubt) finding.match.emplace(match);
    is_done = evidence == Evidence::kInDoubt || (evidence == Evidence::kIncomplete && stops_early);
    return !is_done;
  };
  table_.VisitMatches(origin, effect == WriteEffect::kChange, check_match);
  std::ranges::for_each(table_.FindPipelineMatches(origin, operation.resp_position, now),
                        check_match);
  // The other matches come first, since a refusal uses them up. The sketch cannot forget a write,
  // so it lets a client repeat one that has had its reply.
  if (!is_done && finding.evidence < Evidence::kIncomplete &&
      !table_.IsDeliberateRepetition(origin, operation.resp_position)) {
    table_.VisitSeriesMatches(origin, operation.resp_position, write.arrival_time, check_match);
  }
  if (finding.evidence == Evidence::kUnprobed && (has_probe || !HasVariableReply(operation)))
    return AwaitProbe(operation, now);
  // Once this write is appended, the others that wait beside it need a recent report about it.
  if (finding.evidence == Evidence::kIncomplete) store_.GetPoller().RequestReport(connection);
  return finding;
}

ResendGuard::Finding ResendGuard::AwaitProbe(const WriteOperation& operation, Instant now) {
  if (const protocol::KeyStatus status = check_space_(operation);
      status != protocol::KeyStatus::kOk) {
    return {.evidence = Evidence::kInDoubt, .refusal = status};
  }
  const ConditionalWrite* const rule = operation.conditional;
  OriginConnection& connection = table_.GetConnection(*operation.resp_origin);
  store_.GetPoller().RequestReport(connection);
  if (HasVariableReply(operation)) {
    // Two pipelines would deadlock if a write held its key while an earlier one has no reply.
    if (connection.acknowledged_sequence + 1 < operation.resp_origin->sequence)
      return {Evidence::kIncomplete};
    KeyProbe& probe = probes_[std::string(GetFirstKey(operation))];
    if (probe.operation == nullptr) probe = {&operation, now};
    // DeliveryReporter::ProbeClient() may decline such a write.
    if (now >= std::max(probe.start_time, GetArrivalTime(operation)) + kEvidenceTimeout)
      return {Evidence::kInDoubt};
  }
  SLOTKV_PROBE("resend.write_awaits_probe");
  store_.GetPoller().RequestProbe(*operation.resp_origin,
                                  rule != nullptr && rule->has_previous_value);
  return {Evidence::kIncomplete};
}

Evidence ResendGuard::AwaitReport(OriginConnection& connection, Instant now) {
  store_.GetPoller().RequestReport(connection);
  connection.is_awaited = true;
  return now - kEvidenceTimeout < connection.wait_start_time ? Evidence::kIncomplete
                                                             : Evidence::kInDoubt;
}

Evidence ResendGuard::AwaitAnyReport(OriginConnection& connection, Instant now) {
  store_.GetPoller().RequestReport(connection);
  return now - kEvidenceTimeout < connection.unanswered_query_time ? Evidence::kIncomplete
                                                                   : Evidence::kInDoubt;
}

void ResendGuard::ParkWrite(WriteOperation& operation, WriteQueue& held_writes, Instant now) {
  SLOTKV_PROBE("resend.write_parked");
  ++table_.GetConnection(*operation.resp_origin).reference_count;
  parked_[{operation.resp_origin->connection_id, operation.slot}].effect = last_effect_;
  ParkIfBlocked(operation);
  for (auto held = std::exchange(held_writes, {}); !held.IsEmpty();) {
    WriteOperation& write = held.Pop();
    if (!ParkIfBlocked(write)) held_writes.Push(write);
  }
  park_time_ = now;
  query_time_ = min_query_time_;
  core_.poll_timer.RequestPoll(query_time_);
}

bool ResendGuard::ParkIfBlocked(WriteOperation& operation) {
  if (operation.resp_origin == nullptr) return false;
  const auto parked = parked_.find({operation.resp_origin->connection_id, operation.slot});
  if (parked == parked_.end()) return false;
  parked->second.writes.Push(operation);
  operation.observer->OnWriteParked(operation);
  return true;
}

void ResendGuard::OnReport() {
  has_new_report_ = true;
  if (!parked_.empty()) core_.poll_timer.RequestPoll(Instant::min());
}

void ResendGuard::Poll(Instant now) {
  if (parked_.empty()) return;
  if (now >= query_time_ || (has_new_report_ && parked_.size() <= kMaxEagerWriteCount)) {
    has_new_report_ = false;
    ReleaseWrites(now);
  }
  if (now >= query_time_) {
    store_.GetPoller().SendAwaitedQueries(core_.host.GetTime());
    min_query_time_ = core_.host.GetTime() + std::ssize(parked_) * kQueryIntervalPerWrite;
    query_time_ = min_query_time_ + std::clamp<Duration>((now - park_time_) / 4, kMinQueryInterval,
                                                         kMaxQueryInterval);
  }
  core_.poll_timer.RequestPoll(query_time_);
}

void ResendGuard::ReleaseWrites(Instant now) {
  // Writes that wait together mostly lack the same reports, so they take turns to request them all.
  const size_t stride = 1 + parked_.size() / kMaxEagerWriteCount;
  size_t index = ++round_count_;
  for (auto entry = parked_.begin(); entry != parked_.end();) {
    const WriteQueue writes = entry->second.writes;
    const WriteOperation& first = writes.GetFirst();
    std::optional<WriteEffect>& effect = entry->second.effect;
    const bool is_key_probed = IsKeyProbed(first);
    if (is_key_probed && HasVariableReply(first)) effect.reset();
    if (now < std::min(first.deadline, first.client_deadline) &&
        (effect
             ? ExamineWrite(first, *effect, /*stops_early=*/++index % stride != 0, now).evidence ==
                   Evidence::kIncomplete
             : is_key_probed)) {
      ++entry;
      continue;
    }
    const auto probe = HasProbe(first) ? probes_.find(GetFirstKey(first)) : probes_.end();
    --table_.GetConnection(*first.resp_origin).reference_count;
    entry = parked_.erase(entry);
    on_release_(writes);
    if (probe != probes_.end()) probes_.erase(probe);
  }
}

}  // namespace slotkv::replication
