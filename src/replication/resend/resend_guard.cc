#include "replication/resend/resend_guard.h"

#include "base/instrumentation.h"
#include "replication/lease/read_gate.h"

namespace slotkv::replication {
namespace {

using Action = WriteDecision::Action;

// Covers a delayed acknowledgement and two retransmissions, and is well below kHoldTimeout.
constexpr Duration kEvidenceTimeout = std::chrono::milliseconds(1500);
constexpr Duration kMinQueryInterval = std::chrono::microseconds(200);
constexpr Duration kMaxQueryInterval = std::chrono::milliseconds(20);

Instant GetArrivalTime(const WriteOperation& operation) {
  return operation.deadline - kHoldTimeout;
}

}  // namespace

bool ResendGuard::IsUnrelated(const WriteOperation& operation) {
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  if ((origin.flags & protocol::kHungUpFlag) != 0 ||
      store_.GetRecentWrites().FindTimeOfOthers(origin) != Instant::min()) {
    return false;
  }
  if (!table_.MayContain(origin)) return true;
  bool has_match = table_.HasRefusal(origin);
  table_.VisitMatches(origin, /*includes_ineffective=*/true, [&](const OriginTable::Match&) {
    has_match = true;
    return false;
  });
  return !has_match;
}

WriteDecision ResendGuard::CheckWrite(Replica& replica, const WriteOperation& operation,
                                      WriteDecision decision, Instant now) {
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  constexpr WriteDecision kRefusal{Action::kFinish, protocol::KeyStatus::kPossibleResend};
  decision.has_effect = decision.status == protocol::KeyStatus::kOk;
  if (!IsUnrelated(operation)) {
    if (table_.HasRefusal(origin)) return kRefusal;
    const Instant other_time = store_.GetRecentWrites().FindTimeOfOthers(origin);
    const WriteEffect effect = ClassifyWrite(
        core_, replica, operation, decision,
        other_time == Instant::min() ? Duration() : core_.host.GetTime() - other_time);
    core_.sweeps.ScheduleRetry(replica);  // The tick frees the index of the uncommitted keys.
    decision.has_effect = effect == WriteEffect::kChange || effect == WriteEffect::kRenewal;
    const Finding finding = ExamineWrite(operation, effect, /*is_parked=*/false, now);
    last_effect_ = effect;
    if (finding.evidence == Evidence::kIncomplete) return {Action::kPark};
    if (finding.evidence == Evidence::kInDoubt) {
      SLOTKV_PROBE("resend.write_refused");
      if (finding.match) table_.RecordRefusal(origin, *finding.match, now);
      return kRefusal;
    }
  }
  if (decision.has_effect) return decision;
  store_.GetRecentWrites().AddWrite(origin, now);
  // The resend of a pipeline could apply this write after a later one that is refused.
  if ((origin.flags & protocol::kPipelinedFlag) != 0) decision.action = Action::kAppend;
  return decision;
}

ResendGuard::Finding ResendGuard::ExamineWrite(const WriteOperation& operation, WriteEffect effect,
                                               bool is_parked, Instant now) {
  Finding finding;
  if (effect == WriteEffect::kRepetition || effect == WriteEffect::kRenewal) return finding;
  const protocol::WriteOrigin& origin = *operation.resp_origin;
  OriginConnection& connection = table_.GetConnection(origin);
  const ArrivedWrite write{origin, connection, GetArrivalTime(operation)};
  if (effect == WriteEffect::kChange) {
    const RecentWrites& recent = store_.GetRecentWrites();
    finding.evidence =
        CheckForLateAttempt(write, recent.FindTimeOfOthers(origin), recent.GetGapEndTime(), now);
  }
  table_.VisitMatches(origin, effect == WriteEffect::kChange, [&](const OriginTable::Match& match) {
    const Evidence evidence = AwaitReport(match.connection, CheckForResend(write, match), now);
    finding.evidence = std::max(finding.evidence, evidence);
    if (evidence == Evidence::kInDoubt) finding.match.emplace(match);
    return evidence == Evidence::kDistinct || (evidence == Evidence::kIncomplete && !is_parked);
  });
  if (finding.evidence == Evidence::kIncomplete && connection.query_time < write.arrival_time) {
    store_.GetPoller().RequestReport(connection);
  }
  return finding;
}

Evidence ResendGuard::AwaitReport(OriginConnection& connection, Evidence evidence, Instant now) {
  if (evidence != Evidence::kIncomplete) return evidence;
  store_.GetPoller().RequestReport(connection);
  connection.wait_start_time = std::min(connection.wait_start_time, now);
  return now - connection.wait_start_time < kEvidenceTimeout ? evidence : Evidence::kInDoubt;
}

void ResendGuard::ParkWrite(WriteOperation& operation, WriteQueue& held_writes, Instant now) {
  SLOTKV_PROBE("resend.write_parked");
  ++table_.GetConnection(*operation.resp_origin).reference_count;
  ParkedWrites& parked = parked_[{operation.resp_origin->connection_id, operation.slot}];
  parked.effect = last_effect_;
  parked.writes.Push(operation);
  for (auto held = std::exchange(held_writes, {}); !held.IsEmpty();) {
    WriteOperation& write = held.Pop();
    if (!ParkIfBlocked(write)) held_writes.Push(write);
  }
  park_time_ = query_time_ = now;
  core_.poll_timer.RequestPoll(now);
}

bool ResendGuard::ParkIfBlocked(WriteOperation& operation) {
  if (operation.resp_origin == nullptr) return false;
  const auto parked = parked_.find({operation.resp_origin->connection_id, operation.slot});
  if (parked != parked_.end()) parked->second.writes.Push(operation);
  return parked != parked_.end();
}

void ResendGuard::OnReport() {
  has_new_report_ = true;
  if (!parked_.empty()) core_.poll_timer.RequestPoll(Instant::min());
}

void ResendGuard::Poll(Instant now) {
  if (parked_.empty()) return;
  if (std::exchange(has_new_report_, false) || now >= query_time_) ReleaseWrites(now);
  if (now >= query_time_) {
    store_.GetPoller().SendAwaitedQueries(core_.host.GetTime());
    query_time_ = core_.host.GetTime() + std::clamp<Duration>((now - park_time_) / 4,
                                                              kMinQueryInterval, kMaxQueryInterval);
  }
  core_.poll_timer.RequestPoll(query_time_);
}

void ResendGuard::ReleaseWrites(Instant now) {
  for (auto entry = parked_.begin(); entry != parked_.end();) {
    const WriteQueue writes = entry->second.writes;
    const WriteOperation& first = writes.GetFirst();
    if (now < std::min(first.deadline, first.client_deadline) &&
        ExamineWrite(first, entry->second.effect, /*is_parked=*/true, now).evidence ==
            Evidence::kIncomplete) {
      ++entry;
      continue;
    }
    --table_.GetConnection(*first.resp_origin).reference_count;
    entry = parked_.erase(entry);
    on_release_(writes);
  }
}

}  // namespace slotkv::replication
