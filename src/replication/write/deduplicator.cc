#include "replication/write/deduplicator.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using Action = WriteDecision::Action;

// A timestamp that leads the others makes the searches for their retries reach that much further.
constexpr uint64_t kMaxTimestampLeadMs = 5000;
// A rejected retry has an unknown outcome, so only one that no clock can have produced is rejected.
constexpr uint64_t kMaxRetryLeadMs = std::chrono::milliseconds(std::chrono::years(100)).count();
// A search for a retry has to reach this much further back than the retry's age.
constexpr uint64_t kMaxTimestampLagMs = 1000;
// A first attempt may also have been in transit for this long while later requests committed.
constexpr uint64_t kMaxTransitTimeMs = 30'000;
// The indexes are outside the memory budget. Rebuilding them this often bounds their size.
constexpr Duration kIndexLifetime = std::chrono::seconds(1);

// Calls `visit(nonce, sequence, type)` for each request of the entries after `previous_sequence`.
template <typename Visitor>
void VisitUncommittedRequests(const Replica& replica, Sequence previous_sequence, Visitor visit) {
  const storage::SlotLogState log = replica.GetLogState();
  for (Sequence sequence = std::max(previous_sequence, log.committed.sequence) + 1;
       sequence <= log.last.sequence; ++sequence) {
    const protocol::LogEntry entry = replica.partition.GetUncommittedEntry(replica.slot, sequence);
    entry.VisitRequests([&](protocol::RequestId logged) {
      if (SLOTKV_PLANTED_BUG("search_omits_absorbed_requests") && logged != entry.request) return;
      visit(logged.nonce, sequence, entry.type);
    });
  }
}

}  // namespace

Deduplicator::SlotIndexes& Deduplicator::GetIndexes(const Replica& replica) {
  if (indexes_.empty()) index_expiry_ = host_.GetTime() + kIndexLifetime;
  SlotIndexes& indexes = indexes_[replica.slot];
  if (indexes.epoch != replica.GetEpoch()) {
    SLOTKV_PROBE("replication.nonce_index_built");
    indexes = {.epoch = replica.GetEpoch()};
  }
  return indexes;
}

Instant Deduplicator::FreeIndexes(Instant now) {
  if (now >= index_expiry_) {
    indexes_ = decltype(indexes_)();
    index_expiry_ = Instant::max();
  }
  return index_expiry_;
}

std::optional<protocol::EntryType> Deduplicator::FindUncommittedOutcome(
    const Replica& replica, protocol::RequestId request) {
  const storage::SlotLogState log = replica.GetLogState();
  if (log.last.sequence - log.committed.sequence <= kMaxLinearSearchLength) {
    std::optional<protocol::EntryType> outcome;
    VisitUncommittedRequests(replica, 0, [&](uint64_t nonce, Sequence, protocol::EntryType type) {
      if (nonce == request.nonce) outcome = type;
    });
    return outcome;
  }
  SlotIndexes& indexes = GetIndexes(replica);
  VisitUncommittedRequests(replica, std::exchange(indexes.last_sequence, log.last.sequence),
                           [&](uint64_t nonce, Sequence sequence, protocol::EntryType type) {
                             indexes.uncommitted.Add(nonce, {sequence, type});
                           });
  const std::optional<NonceIndex::Outcome> outcome = indexes.uncommitted.Find(request.nonce);
  if (!outcome || outcome->order <= log.committed.sequence) return std::nullopt;
  return outcome->type;
}

RequestTable::SearchResult Deduplicator::FindCommittedOutcome(const Replica& replica,
                                                              protocol::RequestId request) {
  if (const auto result = request_table_.Search(replica.GetRequests(), request)) return *result;
  return request_table_.Search(replica.GetRequests(), request, GetIndexes(replica).committed);
}

bool Deduplicator::IsNewRequest(const Replica& replica, const WriteOperation& operation) const {
  // A first attempt can be delayed in the network until after its own retry.
  return operation.request.nonce == 0 ||
         (!operation.is_retry &&
          operation.request.timestamp_ms >
              GetRetryBoundMs(replica, operation.request.timestamp_ms) &&
          IsTimestampAccepted(replica, operation) && !MayTimestampJump(replica, operation));
}

WriteDecision Deduplicator::Deduplicate(const Replica& replica, WriteOperation& operation) {
  if (MayTimestampJump(replica, operation) && !IsTimestampTooHigh(operation) &&
      !timestamp_limiter_.AdmitTimestamp(replica.slot, operation.request.timestamp_ms,
                                         replica.GetRequests().max_timestamp_ms, host_.GetTime())) {
    return {Action::kFinish, protocol::KeyStatus::kUnavailable};
  }
  if (operation.request.timestamp_ms > request_table_.GetMaxTimestampMs() &&
      !IsTimestampTooHigh(operation)) {
    newest_timestamp_ms_ = operation.request.timestamp_ms;
    newest_deadline_ = operation.deadline;
  }
  if (IsNewRequest(replica, operation)) return {Action::kAppend};
  if (!IsTimestampAccepted(replica, operation)) return RejectRequestId(replica, operation);
  if (const auto outcome = FindUncommittedOutcome(replica, operation.request)) {
    SLOTKV_PROBE("replication.duplicate_of_uncommitted");
    operation.is_duplicate = true;
    return {Action::kAwaitLastEntry, GetEntryStatus(*outcome, operation.update.IsSet())};
  }
  const auto [outcome, may_be_forgotten] = FindCommittedOutcome(replica, operation.request);
  if (may_be_forgotten && !SLOTKV_PLANTED_BUG("treat_forgotten_request_as_new")) {
    // A first attempt that is still in transit must be rejected too.
    if (operation.is_retry) replica.GetLeadership()->RecordRetry(operation.request.timestamp_ms);
    return RejectRequestId(replica, operation);
  }
  if (!outcome) return {Action::kAppend};
  SLOTKV_PROBE("replication.duplicate_of_committed");
  operation.is_duplicate = true;
  if (*outcome != protocol::EntryType::kWrite) SLOTKV_PROBE("replication.duplicate_of_refusal");
  return {Action::kFinish, GetEntryStatus(*outcome, operation.update.IsSet())};
}

void Deduplicator::RecordCompaction(const Replica& replica) {
  compact_retry_bound_ms_ =
      std::max(compact_retry_bound_ms_, replica.GetLeadership()->GetMaxRetryTimestampMs());
}

uint64_t Deduplicator::GetRetryBoundMs(const Replica& replica, uint64_t timestamp_ms) const {
  return replica.IsCompact() && timestamp_ms > compact_retry_bound_ms_
             ? compact_retry_bound_ms_
             : replica.GetLeadership()->GetMaxRetryTimestampMs();
}

bool Deduplicator::MayTimestampJump(const Replica& replica, const WriteOperation& operation) const {
  const uint64_t timestamp_ms = operation.request.timestamp_ms;
  if (timestamp_ms <= unix_time_ms_ + kMaxTimestampLeadMs ||
      timestamp_ms <= replica.GetRequests().max_timestamp_ms + TimestampLimiter::kMaxStepMs) {
    return false;
  }
  unix_time_ms_ = host_.GetUnixTimeMs();
  return timestamp_ms > unix_time_ms_ + kMaxTimestampLeadMs;
}

bool Deduplicator::IsTimestampTooHigh(const WriteOperation& operation) const {
  const uint64_t timestamp_ms = operation.request.timestamp_ms;
  if (timestamp_ms <= request_table_.GetMaxTimestampMs() + kMaxTimestampLeadMs) return false;
  // The clients' clocks have advanced while this core was idle, even if the wall clock is behind.
  const uint64_t idle_time_ms =
      std::max(operation.deadline - newest_deadline_, Duration()) / std::chrono::milliseconds(1);
  return (newest_timestamp_ms_ == 0 ||
          timestamp_ms > newest_timestamp_ms_ + idle_time_ms + kMaxTimestampLeadMs) &&
         timestamp_ms >
             host_.GetUnixTimeMs() + (operation.is_retry ? kMaxRetryLeadMs : kMaxTimestampLeadMs);
}

bool Deduplicator::IsTimestampAccepted(const Replica& replica,
                                       const WriteOperation& operation) const {
  const uint64_t timestamp_ms = operation.request.timestamp_ms;
  const uint64_t max_timestamp_ms = replica.GetRequests().max_timestamp_ms;
  if (IsTimestampTooHigh(operation)) return false;
  // A client whose timestamps are behind those of other requests must correct them at its first
  // attempt, since a retry could not be told from a forgotten request.
  return operation.is_retry ||
         (timestamp_ms + kMaxTimestampLagMs >= GetRetryBoundMs(replica, timestamp_ms) &&
          timestamp_ms + kMaxTransitTimeMs >= max_timestamp_ms);
}

WriteDecision Deduplicator::RejectRequestId(const Replica& replica,
                                            WriteOperation& operation) const {
  SLOTKV_PROBE("replication.request_id_rejected");
  // A client that sets its clock back must stay ahead of the other slots too.
  const uint64_t max_timestamp_ms = IsTimestampTooHigh(operation)
                                        ? request_table_.GetMaxTimestampMs()
                                        : replica.GetRequests().max_timestamp_ms;
  operation.accepted_timestamp_ms = std::max(host_.GetUnixTimeMs(), max_timestamp_ms + 1);
  return {Action::kFinish, protocol::KeyStatus::kRequestIdRejected};
}

}  // namespace slotkv::replication
