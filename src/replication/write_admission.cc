#include "replication/write_admission.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/slot_hash.h"
#include "replication/log_sender.h"

namespace slotkv::replication {
namespace {

using protocol::KeyStatus;

// Bounds how far one client's clock can raise the timestamp that a slot demands of the others.
constexpr uint64_t kMaxTimestampLeadMs = uint64_t{3600} * 1000;
// A search for a retry has to reach this much further back than the retry's age.
constexpr uint64_t kMaxTimestampLagMs = 1000;

bool HasPut(std::string_view mutations) {
  for (ByteReader reader(mutations); !reader.IsAtEnd();) {
    if (protocol::ReadMutation(reader).type == protocol::MutationType::kPut) return true;
  }
  return false;
}

bool IsRequestUncommitted(const Replica& replica, protocol::RequestId request) {
  const storage::SlotLogState log = replica.GetLogState();
  for (Sequence sequence = log.last.sequence; sequence > log.committed.sequence; --sequence) {
    if (replica.partition.GetUncommittedEntry(replica.slot, sequence).request == request) {
      return true;
    }
  }
  return false;
}

// Returns the reason for which a voter would have to refuse `mutations`. A write that only the
// leader can append would never commit, and would block the deletes behind it.
storage::Admission CheckVoters(Context& context, const Replica& replica,
                               std::string_view mutations) {
  for (const Progress& progress : replica.leadership->followers) {
    if (!progress.is_voter) continue;
    const Peer& peer = *progress.peer;
    if (peer.pressure != storage::Pressure{} && context.host.GetTime() < peer.pressure_expiry) {
      if (peer.pressure.is_disk_full && HasPut(mutations)) {
        return peer.pressure.is_repairing ? storage::Admission::kBusy
                                          : storage::Admission::kDiskFull;
      }
      if (peer.pressure.is_index_full && replica.partition.AddsKeys(replica.slot, mutations)) {
        return storage::Admission::kIndexFull;
      }
    }
    if (peer.link.GetBacklogBytes() > context.options.link_window_bytes &&
        peer.link.IsResponsive()) {
      return storage::Admission::kBusy;
    }
  }
  return storage::Admission::kAdmitted;
}

storage::Admission CheckAdmission(Context& context, Replica& replica, std::string_view mutations) {
  const storage::Admission admission = CheckVoters(context, replica, mutations);
  if (admission != storage::Admission::kAdmitted) return admission;
  return replica.partition.CheckAdmission(replica.slot, mutations, storage::WriteOrigin::kLeader);
}

// Returns the ID under which the log records that the condition of `request` has failed. The
// multiplier is odd, so distinct nonces stay distinct and only zero becomes zero.
protocol::RequestId GetFailureId(protocol::RequestId request) {
  return {request.nonce * 0x9E3779B97F4A7C17, request.timestamp_ms};
}

// Returns the delete of a key that belongs to another slot. It changes nothing, but unlike an empty
// entry it is subject to the limits on uncommitted entries.
std::string_view GetNoOpMutation(SlotId slot) {
  using namespace std::string_view_literals;
  constexpr std::string_view kDeleteOfEmptyKey = "\2\0\0\0\0\0\0\0"sv;
  constexpr std::string_view kDeleteOfKeyA = "\2\0\1\0\0\0\0\0A"sv;
  return protocol::ComputeSlot("") == slot ? kDeleteOfKeyA : kDeleteOfEmptyKey;
}

// What to do with a write now.
struct Decision {
  enum class Action : uint8_t { kHold, kFinish, kAppend, kAwaitLastEntry };

  Action action;
  KeyStatus status = KeyStatus::kOk;  // Otherwise than for kFinish: kOk or kConditionFailed.
  std::string_view mutations;         // For kAppend.
};
using Action = Decision::Action;

Decision RejectRequestId(Context& context, const Replica& replica, WriteOperation& operation) {
  SLOTKV_PROBE("replication.request_id_rejected");
  operation.accepted_timestamp_ms =
      std::max(context.host.GetUnixTimeMs(), replica.requests.max_timestamp_ms + 1);
  return {Action::kFinish, KeyStatus::kRequestIdRejected};
}

// Returns kAppend unless another attempt of the write is, or may be, in the log.
Decision Deduplicate(Context& context, const Replica& replica, WriteOperation& operation) {
  const protocol::RequestId request = operation.request;
  if (request.nonce == 0) return {Action::kAppend};
  const uint64_t max_retry_timestamp_ms = replica.leadership->max_retry_timestamp_ms;
  // This node's clock is behind an earlier leader's. The client must correct its timestamps now,
  // since a retry of this attempt could not be told from a forgotten request.
  if (!operation.is_retry && max_retry_timestamp_ms > kMaxTimestampLagMs &&
      request.timestamp_ms < max_retry_timestamp_ms - kMaxTimestampLagMs) {
    return RejectRequestId(context, replica, operation);
  }
  // A first attempt can be delayed in the network until after its own retry.
  if (operation.is_retry || request.timestamp_ms <= max_retry_timestamp_ms) {
    if (operation.conditional != nullptr) {
      if (IsRequestUncommitted(replica, GetFailureId(request))) {
        return {Action::kAwaitLastEntry, KeyStatus::kConditionFailed};
      }
      if (context.request_table.Search(replica.requests, GetFailureId(request)) ==
          RequestTable::SearchResult::kFound) {
        SLOTKV_PROBE("replication.duplicate_of_failed_condition");
        return {Action::kFinish, KeyStatus::kConditionFailed};
      }
    }
    if (IsRequestUncommitted(replica, request)) {
      SLOTKV_PROBE("replication.duplicate_of_uncommitted");
      return {Action::kAwaitLastEntry};
    }
    switch (context.request_table.Search(replica.requests, request)) {
      case RequestTable::SearchResult::kFound:
        SLOTKV_PROBE("replication.duplicate_of_committed");
        return {Action::kFinish, KeyStatus::kOk};
      case RequestTable::SearchResult::kPossiblyForgotten:
        return RejectRequestId(context, replica, operation);
      case RequestTable::SearchResult::kAbsent:
        break;
    }
  }
  if (request.timestamp_ms > replica.requests.max_timestamp_ms + kMaxTimestampLeadMs &&
      request.timestamp_ms > context.host.GetUnixTimeMs() + kMaxTimestampLeadMs) {
    return RejectRequestId(context, replica, operation);
  }
  return {Action::kAppend};
}

// A failed condition is a read of the end of the log. It needs the lease, and the commit of what
// precedes it; without the lease, an entry of its own proves that this node still leads. The
// failure of a retry is always logged, so that an earlier attempt that is still in transit cannot
// succeed.
Decision DecideCondition(Context& context, Replica& replica, WriteOperation& operation,
                         SlotRoute route) {
  using Verdict = ConditionEvaluator::Verdict;
  const auto [verdict, mutations] = context.evaluator.Evaluate(replica, operation);
  if (verdict == Verdict::kAwaitsValue) return {Action::kHold};
  if (verdict == Verdict::kUnreadable) return {Action::kFinish, KeyStatus::kUnavailable};
  if (verdict == Verdict::kPassed) return {Action::kAppend, KeyStatus::kOk, mutations};
  if (!mutations.empty()) return {Action::kAppend, KeyStatus::kConditionFailed, mutations};
  const bool has_lease = context.read_gate.Validate(replica.slot, route, context.host.GetTime()) ||
                         SLOTKV_PLANTED_BUG("condition_skips_lease_check");
  if (!has_lease || (operation.is_retry && !SLOTKV_PLANTED_BUG("failed_retry_not_logged"))) {
    SLOTKV_PROBE("replication.failed_condition_logged");
    return {Action::kAppend, KeyStatus::kConditionFailed, GetNoOpMutation(replica.slot)};
  }
  const storage::SlotLogState log = replica.GetLogState();
  const bool is_committed =
      log.last == log.committed || SLOTKV_PLANTED_BUG("condition_fails_early");
  return {is_committed ? Action::kFinish : Action::kAwaitLastEntry, KeyStatus::kConditionFailed};
}

// `replica` is null if this node has no state for the slot.
Decision Decide(Context& context, Replica* replica, WriteOperation& operation) {
  const SlotRoute route = context.read_gate.GetRoute(operation.slot);
  if (route.kind == SlotRoute::Kind::kRedirect) {
    operation.leader = route.nodes[0];
    return {Action::kFinish, KeyStatus::kMoved};
  }
  if (route.HoldsWrites()) return {Action::kHold};

  Decision decision = Deduplicate(context, *replica, operation);
  if (decision.action != Action::kAppend) return decision;
  if (!context.supports_expiry &&
      LoadFixed<protocol::MutationHeader>(operation.mutations.data()).flags != 0) {
    return {Action::kFinish, KeyStatus::kUnsupported};
  }
  decision.mutations = operation.mutations;
  if (operation.conditional != nullptr) {
    decision = DecideCondition(context, *replica, operation, route);
    if (decision.action != Action::kAppend) return decision;
  }
  switch (CheckAdmission(context, *replica, decision.mutations)) {
    case storage::Admission::kAdmitted:
      return decision;
    case storage::Admission::kDiskFull:
      return {Action::kFinish, KeyStatus::kDiskFull};
    case storage::Admission::kIndexFull:
      return {Action::kFinish, KeyStatus::kIndexFull};
    case storage::Admission::kBusy:
    case storage::Admission::kBacklog:
      break;
  }
  SLOTKV_PROBE("replication.write_held_for_congestion");
  context.Schedule(context.congestion_sweep, replica->slot, kCongestionPollInterval);
  return {Action::kHold};
}

// Requires: `decision` is not kHold.
void Execute(Context& context, Replica* replica, WriteOperation& operation, Decision decision) {
  if (decision.action == Action::kFinish) {
    FinishWrite(operation, decision.status);
    return;
  }
  if (operation.is_retry) {
    uint64_t& max_timestamp_ms = replica->leadership->max_retry_timestamp_ms;
    max_timestamp_ms = std::max(max_timestamp_ms, operation.request.timestamp_ms);
  }
  const bool has_failed = decision.status == KeyStatus::kConditionFailed;
  const protocol::RequestId request =
      has_failed ? GetFailureId(operation.request) : operation.request;
  operation.position = decision.action == Action::kAppend
                           ? AppendAndSend(context, *replica, request, decision.mutations)
                           : replica->GetLogState().last;
  if (operation.conditional != nullptr) {
    operation.conditional->has_failed = has_failed;
    context.evaluator.ReleaseResult();
  }
  replica->appended_writes.Push(operation);
  context.ScheduleRetry(*replica);
}

}  // namespace

void AdmitWrite(Context& context, WriteOperation& operation, Instant now) {
  operation.deadline = now + kHoldTimeout;
  operation.deleted_key_count = 0;
  Replica* replica = context.FindReplica(operation.slot);
  if (replica == nullptr || replica->held_writes.IsEmpty()) {
    const Decision decision = Decide(context, replica, operation);
    if (decision.action != Action::kHold) {
      Execute(context, replica, operation, decision);
      return;
    }
  }
  replica = &context.GetOrCreateReplica(operation.slot);
  replica->held_writes.Push(operation);
  context.ScheduleRetry(*replica);
}

bool ReleaseHeldWrites(Context& context, Replica& replica) {
  while (!replica.held_writes.IsEmpty()) {
    const Decision decision = Decide(context, &replica, replica.held_writes.GetFirst());
    if (decision.action == Action::kHold) return false;
    Execute(context, &replica, replica.held_writes.Pop(), decision);
  }
  return true;
}

bool AppendIfAdmitted(Context& context, Replica& replica, std::string_view mutations) {
  if (CheckAdmission(context, replica, mutations) != storage::Admission::kAdmitted) return false;
  AppendAndSend(context, replica, {}, mutations);
  return true;
}

bool ExpireWrites(Replica& replica, Instant now) {
  const auto expire = [now](WriteQueue& writes, KeyStatus status) {
    while (!writes.IsEmpty() && writes.GetFirst().deadline <= now)
      FinishWrite(writes.Pop(), status);
  };
  expire(replica.appended_writes, SLOTKV_PLANTED_BUG("refuse_appended_write")
                                      ? KeyStatus::kUnavailable
                                      : KeyStatus::kUnknownOutcome);
  expire(replica.held_writes, KeyStatus::kUnavailable);
  return !replica.held_writes.IsEmpty() || !replica.appended_writes.IsEmpty();
}

}  // namespace slotkv::replication
