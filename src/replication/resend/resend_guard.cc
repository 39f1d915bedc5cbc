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
// A write holds its key only during one attempt, so it is probed only if that lasts this much
// longer.
constexpr Duration kMinProbeTime = std::chrono::milliseconds(750);
constexpr Duration kMaxProbedWriteAge = std::chrono::seconds(15);  // Exceeds all of its attempts.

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

auto GetProbedWriteKey(const protocol::WriteOrigin& origin) {
  return std::tuple(origin.GetCommandHash(), origin.connection_id, origin.sequence);
}

bool HasOutcome(const OriginConnection& connection, uint64_t sequence) {
  return connection.HasEnded() || connection.acknowledged_sequence >= sequence;
}

Instant GetDeadline(const WriteOperation& operation) {
  return std::min(operation.deadline, operation.client_deadline);
}

}  // namespace

bool ResendGuard::IsKeyProbed(const WriteOperation& operation) const {
  for (ByteReader reader(operation.mutations); !probes_.empty() && !reader.IsAtEnd();) {
    const auto probe = probes_.find(protocol::ReadMutation(reader).key);
    if (probe != probes_.end() && probe->second.operation != &operation &&
        probe->second.holds_key) {
      return true;
    }
  }
  return false;
}

const ResendGuard::KeyProbe* ResendGuard::FindProbe(const WriteOperation& operation) const {
  if (!HasVariableReply(operation)) return nullptr;
  const auto probe = probes_.find(GetFirstKey(operation));
  return probe != probes_.end() && probe->second.operation == &operation ? &probe->second : nullptr;
}

bool ResendGuard::IsUnrelated(const WriteOperation& operation) {
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  if ((origin.flags & protocol::kHungUpFlag) != 0 || IsKeyProbed(operation) ||
      store_.GetRecentWrites().FindTimeOfOthers(origin) != Instant::min()) {
    return false;
  }
  if (const auto probed = probed_writes_.lower_bound({origin.GetCommandHash(), 0, 0});
      probed != probed_writes_.end() && std::get<0>(probed->first) == origin.GetCommandHash()) {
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
  const bool is_idempotent = effect == WriteEffect::kRepetition || effect == WriteEffect::kRenewal;
  if (is_idempotent && probed_writes_.empty()) return finding;
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  OriginConnection& connection = table_.GetConnection(origin);
  const ArrivedWrite write{origin, connection, GetArrivalTime(operation)};
  const bool has_probe = FindProbe(operation) != nullptr;
  if (!has_probe && AwaitProbedWrites(write, stops_early, now)) {
    store_.GetPoller().RequestReport(connection);
    return {Evidence::kIncomplete};
  }
  if (is_idempotent) return finding;
  if (effect == WriteEffect::kChange) {
    const RecentWrites& recent = store_.GetRecentWrites();
    finding.evidence =
        CheckForLateAttempt(write, recent.FindTimeOfOthers(origin), recent.GetGapEndTime(origin),
                            GetProtectionTime(operation, now));
  }
  // A probe starts only once the write is known to be no resend. The connections of its matches may
  // now be waiting for that probe.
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
  if (has_probe && finding.evidence == Evidence::kIncomplete)
    return {AwaitAnyReport(connection, now)};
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
  uint8_t flags = rule != nullptr && rule->has_previous_value ? kPreviousValueFlag : 0;
  if (HasVariableReply(operation)) {
    // Two pipelines would deadlock if a write held its key while an earlier one has no reply.
    if (connection.acknowledged_sequence + 1 < operation.resp_origin->sequence ||
        (FindProbe(operation) == nullptr && now + kMinProbeTime > GetDeadline(operation))) {
      return {Evidence::kIncomplete};
    }
    const std::string_view key = GetFirstKey(operation);
    KeyProbe& probe = probes_[std::string(key)];
    if (probe.operation == nullptr) {
      probe = {&operation, now,
               !IsKeyExpiring(core_, *core_.replicas.FindReplica(operation.slot), key, now)};
    }
    if (probe.operation == &operation) {
      // The timeouts count only the time that the client's host has had, not that of the messages.
      if (connection.query_time >= probe.start_time)
        probe.answer_time = std::min(probe.answer_time, now);
      probe.holds_key = connection.query_time - kMaxProbeWait < probe.answer_time;
      // DeliveryReporter::ProbeClient() may decline such a write.
      if (connection.query_time - kEvidenceTimeout >= probe.answer_time ||
          AwaitAnyReport(connection, now) == Evidence::kInDoubt) {
        return {Evidence::kInDoubt};
      }
      if (probe.holds_key && probe.has_stable_reply) flags |= kStableReplyFlag;
    }
  }
  SLOTKV_PROBE("resend.write_awaits_probe");
  probed_writes_.insert_or_assign(
      GetProbedWriteKey(*operation.resp_origin),
      ProbedWrite{*operation.resp_origin, GetProtectionTime(operation, now),
                  GetTakeoverEpoch(operation)});
  store_.GetPoller().RequestProbe(*operation.resp_origin, flags);
  return {Evidence::kIncomplete};
}

Instant ResendGuard::GetProtectionTime(const WriteOperation& operation, Instant now) {
  const auto probed = probed_writes_.find(GetProbedWriteKey(*operation.resp_origin));
  return probed != probed_writes_.end() &&
                 probed->second.takeover_epoch == GetTakeoverEpoch(operation) &&
                 table_.GetConnection(*operation.resp_origin).liveness == ClientLiveness::kOpen
             ? probed->second.start_time
             : now;
}

bool ResendGuard::AwaitProbedWrites(const ArrivedWrite& write, bool stops_early, Instant now) {
  const uint64_t hash = write.origin.GetCommandHash();
  bool is_waiting = false;
  const auto end = probed_writes_.upper_bound({hash, UINT64_MAX, UINT64_MAX});
  for (auto entry = probed_writes_.lower_bound({hash, 0, 0});
       entry != end && !(is_waiting && stops_early);) {
    const ProbedWrite& probed = entry->second;
    Evidence evidence = Evidence::kDistinct;
    if (probed.origin.connection_id != write.origin.connection_id &&
        probed.start_time + kMinClientTimeout < write.arrival_time) {
      OriginConnection& other = table_.GetConnection(probed.origin);
      evidence = HasOutcome(other, probed.origin.sequence)
                     ? Evidence::kInDoubt
                     : CheckForResend(write, {other, hash, probed.origin.sequence});
      if (evidence == Evidence::kIncomplete) evidence = AwaitReport(other, now);
    }
    is_waiting |= evidence == Evidence::kIncomplete;
    // In doubt, the resend runs, and the probed write loses its protection.
    entry = evidence == Evidence::kInDoubt ? probed_writes_.erase(entry) : std::next(entry);
  }
  return is_waiting;
}

Epoch ResendGuard::GetTakeoverEpoch(const WriteOperation& operation) const {
  const Replica* const replica = core_.replicas.FindReplica(operation.slot);
  return replica == nullptr ? 0 : replica->takeover->epoch;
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
  if (round_cursor_ || now >= query_time_ ||
      (has_new_report_ && parked_.size() <= kMaxEagerWriteCount)) {
    has_new_report_ = false;
    if (!ReleaseWrites(now)) return core_.poll_timer.RequestPoll(Instant::min());
  }
  if (now >= query_time_) {
    std::erase_if(probed_writes_, [&](const auto& entry) {
      const auto& [origin, start_time, takeover_epoch] = entry.second;
      const auto connection = table_.GetConnections().find(origin.connection_id);
      return now >= start_time + kMaxProbedWriteAge ||
             (connection != table_.GetConnections().end() &&
              HasOutcome(connection->second, origin.sequence));
    });
    store_.GetPoller().SendAwaitedQueries(core_.host.GetTime());
    min_query_time_ = core_.host.GetTime() + std::ssize(parked_) * kQueryIntervalPerWrite;
    query_time_ = min_query_time_ + std::clamp<Duration>((now - park_time_) / 4, kMinQueryInterval,
                                                         kMaxQueryInterval);
  }
  core_.poll_timer.RequestPoll(query_time_);
}

bool ResendGuard::ReleaseWrites(Instant now) {
  // Writes that wait together mostly lack the same reports, so they take turns to request them all.
  const size_t stride = 1 + parked_.size() / kMaxEagerWriteCount;
  if (!round_cursor_) round_index_ = ++round_count_;
  auto entry = round_cursor_ ? parked_.lower_bound(*round_cursor_) : parked_.begin();
  round_cursor_.reset();
  for (bool may_yield = false; entry != parked_.end(); may_yield = stride > 1) {
    // The work is quadratic, and a report that waits for all of it would be too late to count.
    if (may_yield && core_.host.ShouldYield()) {
      round_cursor_ = entry->first;
      return false;
    }
    const WriteQueue writes = entry->second.writes;
    const WriteOperation& first = writes.GetFirst();
    std::optional<WriteEffect>& effect = entry->second.effect;
    const bool is_key_probed = IsKeyProbed(first);
    if (is_key_probed && HasVariableReply(first)) effect.reset();
    if (now < GetDeadline(first) &&
        (effect ? ExamineWrite(first, *effect, /*stops_early=*/++round_index_ % stride != 0, now)
                          .evidence == Evidence::kIncomplete
                : is_key_probed)) {
      ++entry;
      continue;
    }
    const auto probe =
        FindProbe(first) != nullptr ? probes_.find(GetFirstKey(first)) : probes_.end();
    --table_.GetConnection(*first.resp_origin).reference_count;
    entry = parked_.erase(entry);
    on_release_(writes);
    if (probe != probes_.end()) probes_.erase(probe);
  }
  return true;
}

}  // namespace slotkv::replication
