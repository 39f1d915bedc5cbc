#include "replication/write/write_admission.h"

#include <algorithm>
#include <array>

#include "base/instrumentation.h"
#include "replication/stream/replica_prefetch.h"
#include "replication/write/entry_trailer.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {
namespace {

using protocol::KeyStatus;
using Action = WriteDecision::Action;

// A sweep of held writes stops after this many slots that are still congested.
constexpr size_t kMaxCongestedSlotsPerSweep = 16;
// However long a write was held, it has an unknown outcome only this long after its append.
constexpr Duration kMinCommitTimeout = std::chrono::seconds(2);
constexpr size_t kValuePrefetchDistance = 2;  // In groups.
// Heartbeats confirm the clock without notifying this core.
constexpr Duration kClockPollInterval = std::chrono::milliseconds(1);
// No shorter pause is recorded.
constexpr Duration kMinWallClockStep = std::chrono::milliseconds(20);

// Returns nullopt unless `operation` is one put or update without a condition.
std::optional<std::string_view> GetPlainPutKey(const WriteOperation& operation) {
  ByteReader reader(operation.mutations);
  const protocol::Mutation mutation = protocol::ReadMutation(reader);
  if (mutation.type != protocol::MutationType::kPut || !reader.IsAtEnd() ||
      (operation.conditional != nullptr && !SLOTKV_PLANTED_BUG("absorb_conditional_put"))) {
    return std::nullopt;
  }
  return mutation.key;
}

// Returns whether `operation` has the key of the slot's last put, which is still in flight.
bool IsHotKey(const Replica& replica, const WriteOperation& operation) {
  if (replica.appended_writes->IsEmpty() || operation.is_retry) return false;
  const std::optional<std::string_view> key = GetPlainPutKey(operation);
  return key && key == GetPlainPutKey(replica.appended_writes->GetLast());
}

// Requires: `operation` has an expiry time.
char* GetExpiryTimeAddress(const WriteOperation& operation) {
  return const_cast<char*>(operation.mutations.data()) + sizeof(protocol::MutationHeader);
}

bool HasPut(std::string_view mutations) {
  for (ByteReader reader(mutations); !reader.IsAtEnd();) {
    if (protocol::ReadMutation(reader).type == protocol::MutationType::kPut) return true;
  }
  return false;
}

void AwaitCommit(Replica& replica, WriteOperation& operation, Instant now) {
  operation.deadline = std::max(operation.deadline, now + kMinCommitTimeout);
  WriteOutcomes::AwaitCommit(replica, operation);
}

Instant GetArrivalTime(const WriteOperation& operation) {
  return operation.deadline - kHoldTimeout;
}

bool IsRefusal(storage::Admission admission) {
  return admission == storage::Admission::kDiskFull || admission == storage::Admission::kIndexFull;
}

}  // namespace

void WriteAdmission::QueueWrite(WriteOperation& operation, Instant now) {
  operation.deadline = now + kHoldTimeout;
  operation.deleted_key_count = 0;
  operation.status_on_commit = KeyStatus::kOk;
  if (protocol::HasExpiryTime(operation.mutations) && operation.time_to_live_ms == 0 &&
      operation.unix_expiry_time_ms == 0) {
    operation.unix_expiry_time_ms = LoadFixed<uint64_t>(GetExpiryTimeAddress(operation));
  }
  if (operation.unix_expiry_time_ms != 0) ReadUnixTimeMs(now);
  // Nothing checks the timestamp of a write without deduplication, so it must not be stored.
  if (operation.request.nonce == 0) operation.request = {};
  // The reply then arrives during the commit window.
  if (operation.is_delayable && protocol::HasExpiryTime(operation.mutations)) {
    ConfirmClock(operation, read_gate_.GetRoute(operation.slot));
  }
  block_.AddWrite(operation);
}

void WriteAdmission::AdmitBlock(Instant now) {
  due_group_count_ = block_.GetGroupCount();
  ContinueBlock(now);
}

void WriteAdmission::ContinueBlock(Instant now) {
  while (due_group_count_ > 0) {
    std::array<SlotId, kPrefetchBatchSize> slots;
    std::array<const WriteOperation*, kPrefetchBatchSize> last_writes;
    size_t count = 0;
    for (size_t write_count = 0; count < due_group_count_ && write_count < slots.size(); ++count) {
      const WriteBlock::Group& group = block_.GetGroup(count);
      write_count += group.write_count;
      slots[count] = group.slot;
      last_writes[count] = &group.writes.GetLast();
      PrefetchObject<Access::kWrite>(last_writes[count]);
      if (group.write_count > 1) PrefetchObject<Access::kWrite>(&group.writes.GetFirst());
      read_gate_.PrefetchRoute(group.slot);
      log_sender_.PrefetchAppend(group.slot);
    }
    PrefetchReplicas(core_.replicas, std::span(slots).first(count), PrefetchScope::kLog);
    for (const WriteOperation* const write : std::span(last_writes).first(count)) {
      PrefetchLine(write->mutations.data());
      if (write->time_to_live_ms != 0) core_.clocks.PrefetchClock(write->slot);
    }
    evaluator_.PrefetchValues(std::span(last_writes).first(count));
    due_group_count_ -= count;
    for (size_t index = 0; index < count; ++index) {
      if (index + kValuePrefetchDistance < count) {
        const std::string_view mutations = last_writes[index + kValuePrefetchDistance]->mutations;
        PrefetchBuffer(mutations.data(), mutations.size());
      }
      AdmitGroup(block_.PopGroup(), now);
    }
    if (due_group_count_ > 0 && core_.host.ShouldYield()) {
      return core_.poll_timer.RequestPoll(Instant::min());
    }
  }
}

void WriteAdmission::AdmitGroup(WriteBlock::Group group, Instant now) {
  WriteQueue writes;
  while (!group.writes.IsEmpty()) {
    WriteOperation& write = group.writes.Pop();
    PrefetchLine(write.mutations.data());
    if (write.resp_origin == nullptr || !resend_guard_.ParkIfBlocked(write)) writes.Push(write);
  }
  if (writes.IsEmpty()) return;
  Replica* replica = core_.replicas.FindReplica(group.slot);
  // A commit window has collected the puts of a hot key already.
  if (replica != nullptr && !core_.window.IsFlushing() && !replica->HasHeldWrites() &&
      IsHotKey(*replica, writes.GetFirst())) {
    deferral_sweep_.Push(group.slot);
    deferral_sweep_.StartEarly();
  } else if (replica == nullptr || !replica->HasHeldWrites()) {
    while (AdmitNextWrite(replica, writes, now)) {
      if (!writes.IsEmpty()) continue;
      if (replica != nullptr) CompactIfPossible(*replica);
      return;
    }
  }
  replica = &core_.replicas.GetOrCreateReplica(group.slot);
  replica->Expand();
  replica->held_writes.GetMutable().PushAll(writes);
  core_.sweeps.ScheduleRetry(*replica);
}

bool WriteAdmission::AdmitNextWrite(Replica* replica, WriteQueue& writes, Instant now) {
  const auto is_success = [](const WriteDecision& decision) {
    return decision.action == Action::kAppend && decision.status == KeyStatus::kOk;
  };
  const bool may_have_run = replica != nullptr && writes.GetFirst().next != nullptr;
  if (may_have_run) {
    if (const PutRun run = FindPutRun(*replica, writes, now); run.absorbed_count > 0) {
      const WriteDecision decision = DecideWrite(replica, *run.last, now);
      if (decision.action == Action::kHold) return false;
      if (is_success(decision)) {
        AppendPutRun(*replica, writes, run, decision, now);
        return true;
      }
    }
  }
  const WriteDecision decision = DecideWrite(replica, writes.GetFirst(), now);
  if (decision.action == Action::kHold) return false;
  if (may_have_run && is_success(decision)) {
    if (const PutRun run = ApplyUpdateRun(*replica, writes, now); run.absorbed_count > 0) {
      AppendPutRun(*replica, writes, run, decision, now);
      evaluator_.ReleaseResult();
      return true;
    }
  }
  ExecuteDecision(replica, writes, decision, now);
  return true;
}

bool WriteAdmission::ReleaseHeldWrites(Replica& replica) {
  for (size_t count = 1; !replica.held_writes->IsEmpty(); ++count) {
    if (count % kYieldStepSize == 0 && core_.host.ShouldYield()) {
      deferral_sweep_.Push(replica.slot);
      deferral_sweep_.StartEarly();
      break;
    }
    if (!AdmitNextWrite(&replica, replica.held_writes.GetMutable(), core_.host.GetTime())) {
      return false;
    }
  }
  return true;
}

bool WriteAdmission::AppendIfAdmitted(Replica& replica, std::string_view mutations) {
  const storage::Reservation reservation = ReserveSpace(replica, mutations);
  if (!reservation.IsGranted()) return false;
  log_sender_.AppendAndSend(replica, {.mutations = mutations}, reservation, core_.host.GetTime());
  return true;
}

bool WriteAdmission::AppendRepairIfAdmitted(Replica& replica, std::string_view put) {
  if (!ReserveSpace(replica, {}).IsGranted()) return false;
  const storage::Reservation reservation =
      replica.partition.ReserveSpace(replica.slot, put, storage::WriteOrigin::kFollower);
  if (!reservation.IsGranted()) return false;
  log_sender_.AppendAndSend(replica, {.mutations = put}, reservation, core_.host.GetTime());
  return true;
}

void WriteAdmission::Poll(Instant now) {
  ContinueBlock(now);
  ContinueSweep(core_, deferral_sweep_, now,
                [this](Replica& replica) { ReleaseHeldWrites(replica); });
  ContinueSweep(core_, clock_sweep_, now, [this](Replica& replica) { ReleaseHeldWrites(replica); });
  ReleaseCongestedWrites(now);
  value_loader_.Poll(now);
  resend_guard_.Poll(now);
  core_.poll_timer.RequestPoll(deduplicator_.FreeIndexes(now));
}

void WriteAdmission::ResumeLoadedWrites(WriteQueue writes) {
  Replica& replica = core_.replicas.GetOrCreateReplica(writes.GetFirst().slot);
  if (replica.HasHeldWrites()) writes.PushAll(std::exchange(replica.held_writes.GetMutable(), {}));
  ReadmitWrites(writes);
}

void WriteAdmission::ReadmitWrites(WriteQueue writes) {
  Replica& replica = core_.replicas.GetOrCreateReplica(writes.GetFirst().slot);
  replica.Expand();
  ExpireWrites(writes, core_.host.GetTime(), KeyStatus::kUnavailable);
  while (!writes.IsEmpty()) replica.held_writes.GetMutable().Push(writes.Pop());
  core_.sweeps.ScheduleRetry(replica);
  ReleaseHeldWrites(replica);
}

void WriteAdmission::ReleaseCongestedWrites(Instant now) {
  absl::InlinedVector<SlotId, kPrefetchBatchSize> congested_slots;
  size_t served_count = 0;  // Of those, through the last one that has released a write.
  ContinueSweep(core_, congestion_sweep_, now, [&](Replica& replica) {
    if (replica.held_writes->IsEmpty()) return;
    const WriteOperation* const first_write = &replica.held_writes->GetFirst();
    if (ReleaseHeldWrites(replica) || !replica.IsServing()) return;
    congested_slots.push_back(replica.slot);
    if (&replica.held_writes->GetFirst() != first_write) served_count = congested_slots.size();
    if (congested_slots.size() == kMaxCongestedSlotsPerSweep) {
      congestion_sweep_.Interrupt(kCongestionPollInterval);
    }
  });
  // Otherwise the same slot would take all the room that each commit frees.
  for (const SlotId slot : std::span(congested_slots).first(served_count)) {
    congestion_sweep_.RotatePast(slot);
  }
}

storage::Admission WriteAdmission::CheckVoter(const Replica& replica, Peer& peer,
                                              std::string_view mutations) const {
  if (*peer.pressure != storage::Pressure{} && core_.host.GetTime() < peer.pressure->expiry) {
    if (peer.pressure->is_disk_full && HasPut(mutations)) {
      return peer.pressure->is_repairing ? storage::Admission::kBusy
                                         : storage::Admission::kDiskFull;
    }
    if (peer.pressure->is_index_full && replica.partition.AddsKeys(replica.slot, mutations)) {
      return storage::Admission::kIndexFull;
    }
  }
  if (voter_health_.ShouldHoldWrites(peer.endpoint.node)) return storage::Admission::kBusy;
  const bool is_congested =
      (peer.link.GetBacklogBytes() > peer.link_window_bytes || !stream_sender_.HasCredit(peer)) &&
      peer.link.IsResponsive();
  return is_congested ? storage::Admission::kBusy : storage::Admission::kAdmitted;
}

storage::Admission WriteAdmission::CheckVoters(const Replica& replica, std::string_view mutations) {
  storage::Admission admission = storage::Admission::kAdmitted;
  const auto is_admitted_by = [&](Peer& peer) {
    admission = CheckVoter(replica, peer, mutations);
    return admission == storage::Admission::kAdmitted;
  };
  if (replica.IsCompact()) {
    for (const CompactVoter voter : replica.GetCompactVoters()) {
      if (!is_admitted_by(*core_.peers.GetProcess(voter.process).peer)) break;
    }
    return admission;
  }
  for (const Progress& progress : replica.GetLeadership()->GetFollowers()) {
    if (progress.IsCatchingUp() && transfers_.ShouldHoldWrites(replica, progress)) {
      return storage::Admission::kBusy;
    }
    if (progress.IsVoter() && !is_admitted_by(progress.GetPeer())) break;
  }
  return admission;
}

storage::Reservation WriteAdmission::ReserveSpace(Replica& replica, std::string_view mutations) {
  const storage::Admission admission = CheckVoters(replica, mutations);
  const bool have_voters_room = admission == storage::Admission::kAdmitted;
  storage::Reservation reservation =
      have_voters_room
          ? replica.partition.ReserveSpace(replica.slot, mutations, storage::WriteOrigin::kLeader)
          : storage::Reservation{admission};
  if (IsRefusal(reservation.admission)) {
    if (have_voters_room) voter_health_.RecordRefusal(reservation.admission);
    if (!voter_health_.ConfirmShortage(replica.slot)) {
      reservation.admission = storage::Admission::kBusy;
    }
  }
  return reservation;
}

KeyStatus WriteAdmission::CheckSpace(const WriteOperation& operation) {
  Replica* const replica = core_.replicas.FindReplica(operation.slot);
  if (replica == nullptr || !replica->IsServing()) return KeyStatus::kOk;
  const storage::Admission admission = ReserveSpace(*replica, operation.mutations).admission;
  if (!IsRefusal(admission)) return KeyStatus::kOk;
  return admission == storage::Admission::kDiskFull ? KeyStatus::kDiskFull : KeyStatus::kIndexFull;
}

KeyStatus WriteAdmission::CheckCatalog(const WriteOperation& operation) const {
  for (ByteReader reader(operation.mutations);
       operation.last_authorized_table_id != protocol::kMaxTableId && !reader.IsAtEnd();) {
    const std::string_view key = protocol::ReadMutation(reader).key;
    if (tables_->GetNames().MayBelongToLaterTable(key, operation.last_authorized_table_id)) {
      return KeyStatus::kUnavailable;
    }
  }
  // A restore has a token, and writes the keys of its dump that belong to no table unchecked.
  if (operation.catalog_checks == 0) {
    for (ByteReader reader(operation.mutations); !reader.IsAtEnd();) {
      const KeyStatus status = tables_->CheckRawWrite(protocol::ReadMutation(reader));
      if (status != KeyStatus::kOk) return status;
    }
    return KeyStatus::kOk;
  }
  const protocol::WriterToken token = operation.catalog_checks >> protocol::kWriterTokenShift;
  if ((operation.catalog_checks & protocol::kRowFlag) != 0 &&
      !SLOTKV_PLANTED_BUG("write_skips_table_check")) {
    ByteReader reader(operation.mutations);
    const KeyStatus status = tables_->CheckWrite(protocol::ReadMutation(reader).key);
    if (status == KeyStatus::kTableReplaced && token != 0) {
      const KeyStatus token_status = tables_->CheckToken(token);
      return token_status != KeyStatus::kOk ? token_status : status;
    }
    if (status != KeyStatus::kOk) return status;
  }
  return token == 0 || SLOTKV_PLANTED_BUG("write_skips_token_check") ? KeyStatus::kOk
                                                                     : tables_->CheckToken(token);
}

WriteDecision WriteAdmission::HoldAndPoll(const Replica& replica) {
  congestion_sweep_.ScheduleSlot(replica.slot, kCongestionPollInterval);
  return {Action::kHold};
}

WriteDecision WriteAdmission::HoldForClock(SlotId slot) {
  clock_sweep_.ScheduleSlot(slot, kClockPollInterval);
  return {Action::kHold};
}

bool WriteAdmission::ConfirmClock(const WriteOperation& operation, SlotRoute route) const {
  return read_gate_.GetMode() == ReadMode::kLease ||
         (route.HasSupporters() && core_.host.ConfirmClock(route.nodes, GetArrivalTime(operation)));
}

bool WriteAdmission::SetsExpiryTime(const WriteOperation& operation) const {
  if (!operation.update.IsSet()) return protocol::HasExpiryTime(operation.mutations);
  return tables_->GetDefinition(*GetPlainPutKey(operation)).time_to_live_ms != 0;
}

bool WriteAdmission::AwaitsClock(const WriteOperation& operation, Instant now) const {
  return SetsExpiryTime(operation) && core_.clocks.ReadClock(operation.slot, now).IsSet() &&
         !SLOTKV_PLANTED_BUG("count_pause_before_stamp") &&
         !ConfirmClock(operation, read_gate_.GetRoute(operation.slot));
}

uint64_t WriteAdmission::ReadUnixTimeMs(Instant earlier_time) {
  const uint64_t time_ms = core_.host.GetUnixTimeMs();
  const Instant later_time = core_.host.GetTime();
  const Duration time = std::min<uint64_t>(time_ms, kMaxSlotTime / std::chrono::milliseconds(1)) *
                        std::chrono::milliseconds(1);
  if (time - earlier_time.time_since_epoch() > min_unix_offset_ + kMinWallClockStep) {
    wall_clock_step_time_ = later_time;
  }
  min_unix_offset_ = time - later_time.time_since_epoch();
  return time_ms;
}

void WriteAdmission::AssignExpiryTime(const Replica& replica, WriteOperation& operation,
                                      Instant now) {
  operation.expiry_stamp = clock_updater_.PrepareClock(replica, now);
  uint64_t time_ms = operation.expiry_stamp.GetTimeMs() + operation.time_to_live_ms;
  if (operation.time_to_live_ms == 0) {
    const uint64_t unix_time_ms = ReadUnixTimeMs(now);
    const UnixTimeConverter converter(core_.ReadSlotClock(replica.slot).GetTimeMs(), unix_time_ms);
    const bool has_passed = operation.unix_expiry_time_ms <= unix_time_ms;
    time_ms = has_passed ? 1 : converter.ToSlotTimeMs(operation.unix_expiry_time_ms);
  }
  StoreFixed(GetExpiryTimeAddress(operation), std::min(time_ms, protocol::kMaxExpiryMs));
}

void WriteAdmission::AnchorExpiryStamp(const Replica& replica,
                                       const WriteOperation& operation) const {
  if (!operation.expiry_stamp.IsSet()) return;
  const SlotTimeStamp stamp = SLOTKV_PLANTED_BUG("stamp_with_later_reading")
                                  ? core_.ReadSlotClock(replica.slot)
                                  : operation.expiry_stamp;
  // A Unix time was converted by the wall clock, which has counted a pause if it has stepped.
  const bool is_relative = operation.time_to_live_ms != 0 || operation.update.IsSet();
  core_.clocks.AnchorClockAtArrival(
      replica.slot, replica.GetLogState().last.sequence, stamp,
      std::max(GetArrivalTime(operation), is_relative ? Instant::min() : wall_clock_step_time_));
}

WriteDecision WriteAdmission::DecideOperator(Replica& replica, WriteOperation& operation,
                                             SlotRoute route, Instant now) {
  using Verdict = WriteEvaluator::Verdict;
  if (operation.update.IsSet() && SetsExpiryTime(operation)) {
    operation.expiry_stamp = clock_updater_.PrepareClock(replica, now);
  }
  const auto [verdict, status, mutations] = evaluator_.Evaluate(
      replica, operation, *tables_, [&] { return ConfirmClock(operation, route); });
  if (verdict == Verdict::kAwaitsClock) return HoldForClock(replica.slot);
  if (verdict == Verdict::kUnreadable) return {Action::kFinish, KeyStatus::kUnavailable};
  // A write that is held after its read may have to repeat it.
  if (verdict == Verdict::kAwaitsValue && ReserveSpace(replica, {}).IsGranted())
    return {Action::kLoadValue};
  if (verdict != Verdict::kResolved) return HoldAndPoll(replica);
  if (!mutations.empty()) return {Action::kAppend, status, mutations};
  const bool has_lease = read_gate_.Validate(replica.slot, route, core_.host.GetTime()) ||
                         SLOTKV_PLANTED_BUG("condition_skips_lease_check");
  if (!has_lease || (operation.LogsFailure() && !SLOTKV_PLANTED_BUG("failed_retry_not_logged"))) {
    SLOTKV_PROBE("replication.failed_condition_logged");
    return {Action::kAppend, status};
  }
  const storage::SlotLogState log = replica.GetLogState();
  const bool is_committed =
      log.last == log.committed || SLOTKV_PLANTED_BUG("condition_fails_early");
  return {is_committed ? Action::kFinish : Action::kAwaitLastEntry, status};
}

WriteDecision WriteAdmission::RefuseForSpace(Replica& replica, const WriteOperation& operation,
                                             KeyStatus status) {
  if (!operation.LogsFailure() || SLOTKV_PLANTED_BUG("refused_retry_not_logged")) {
    return {Action::kFinish, status};
  }
  SLOTKV_PROBE("replication.refused_retry_logged");
  return RefuseAfterCommit(replica, status);
}

WriteDecision WriteAdmission::RefuseForCatalog(Replica& replica, SlotRoute route,
                                               KeyStatus status) {
  const bool is_valid_if_stale = status == KeyStatus::kUnavailable ||
                                 status == KeyStatus::kTableDropped ||
                                 status == KeyStatus::kTokenRevoked;
  if (is_valid_if_stale || read_gate_.Validate(replica.slot, route, core_.host.GetTime()) ||
      SLOTKV_PLANTED_BUG("refuse_by_stale_catalog")) {
    return {Action::kFinish, status};
  }
  return RefuseAfterCommit(replica, status);
}

WriteDecision WriteAdmission::RefuseAfterCommit(Replica& replica, KeyStatus status) {
  const storage::Reservation reservation = ReserveSpace(replica, {});
  if (!reservation.IsGranted()) return HoldAndPoll(replica);
  return {.action = Action::kAppend, .status = status, .reservation = reservation};
}

WriteDecision WriteAdmission::DecideWrite(Replica* replica, WriteOperation& operation,
                                          Instant now) {
  if (now >= operation.client_deadline) return {Action::kFinish, KeyStatus::kUnavailable};
  const SlotRoute route = read_gate_.GetRoute(operation.slot);
  if (route.kind == SlotRoute::Kind::kRedirect) {
    operation.leader = route.nodes[0];
    return {Action::kFinish, KeyStatus::kMoved};
  }
  if (route.HoldsWrites()) return {Action::kHold};
  // This node may have been replaced. The voters would refuse its entry, but the write could not be
  // redirected until it has learned that.
  if (!read_gate_.Validate(operation.slot, route, ReadTime::FromNodeClock(now)) &&
      !SLOTKV_PLANTED_BUG("condition_skips_lease_check")) {
    SLOTKV_PROBE("replication.write_held_without_lease");
    return HoldAndPoll(*replica);
  }
  if (CutGate& gate = read_gate_.GetCutGate();
      gate.HasCut() &&
      !gate.AdmitWrite(operation.slot, replica->GetLogState().last.sequence, now)) {
    return HoldAndPoll(*replica);
  }

  if (value_loader_.IsBlocked(operation)) return {Action::kLoadValue};
  WriteDecision decision = deduplicator_.Deduplicate(*replica, operation);
  // A duplicate gets its true outcome. The refusal of a token logs no request ID, because the
  // next run of a job repeats the request IDs with its own token. A switch ends a table's jobs.
  if (decision.action != Action::kAppend) return decision;
  if (const KeyStatus status = CheckCatalog(operation); status != KeyStatus::kOk) {
    // As in RefuseForSpace(). Otherwise an earlier attempt could take effect after a rollback.
    if (status == KeyStatus::kTableReplaced && operation.is_retry) {
      return RefuseAfterCommit(*replica, status);
    }
    return RefuseForCatalog(*replica, route, status);
  }
  if (operation.resp_origin == nullptr && resend_guard_.IsKeyProbed(operation)) {
    return HoldAndPoll(*replica);
  }
  if (AwaitsClock(operation, now)) return HoldForClock(operation.slot);
  if (protocol::HasExpiryTime(operation.mutations)) AssignExpiryTime(*replica, operation, now);
  decision.mutations = operation.mutations;
  if (operation.HasOperator()) {
    decision = DecideOperator(*replica, operation, route, now);
    if (decision.action == Action::kHold || decision.action == Action::kLoadValue ||
        decision.status == KeyStatus::kUnavailable) {
      return decision;
    }
  }
  if (operation.resp_origin != nullptr) {
    decision = resend_guard_.CheckWrite(*replica, operation, decision, now);
    if (decision.status == KeyStatus::kDiskFull || decision.status == KeyStatus::kIndexFull) {
      return RefuseForSpace(*replica, operation, decision.status);
    }
  }
  if (decision.action != Action::kAppend) return decision;
  decision.reservation = ReserveSpace(*replica, decision.mutations);
  switch (decision.reservation.admission) {
    case storage::Admission::kAdmitted:
      return decision;
    case storage::Admission::kDiskFull:
      return RefuseForSpace(*replica, operation, KeyStatus::kDiskFull);
    case storage::Admission::kIndexFull:
      return RefuseForSpace(*replica, operation, KeyStatus::kIndexFull);
    case storage::Admission::kBusy:
    case storage::Admission::kBacklog:
      break;
  }
  SLOTKV_PROBE("replication.write_held_for_congestion");
  return HoldAndPoll(*replica);
}

void WriteAdmission::ExecuteDecision(Replica* replica, WriteQueue& writes,
                                     const WriteDecision& decision, Instant now) {
  WriteOperation& operation = writes.Pop();
  if (decision.action == Action::kPark) {
    return resend_guard_.ParkWrite(operation, writes, now);
  }
  if (decision.action == Action::kLoadValue) return value_loader_.AddWrite(operation);
  if (decision.action == Action::kFinish) {
    FinishWrite(operation, decision.status);
    return;
  }
  if (operation.is_retry) replica->GetLeadership()->RecordRetry(operation.request.timestamp_ms);
  protocol::LogEntry entry{.request = operation.request, .mutations = decision.mutations};
  EntryTrailer trailer;
  if (operation.resp_origin != nullptr) {
    trailer.AddOrigin(*operation.resp_origin, decision.has_effect, decision.is_new);
    entry.absorbed_requests = trailer.GetBytes();
  }
  if (decision.status != KeyStatus::kOk && !SLOTKV_PLANTED_BUG("log_failure_as_write")) {
    // Without a type, the entry only proves the leadership.
    const std::optional<protocol::EntryType> type = FindEntryType(decision.status);
    entry.type = type.value_or(protocol::EntryType::kConditionFailed);
    // If this attempt times out, it is refused as retryable. The next one is then a first attempt
    // again, for which nothing searches, so a retry must not take this failure for its outcome.
    if (!operation.LogsFailure() || !type) entry.request = {};
  }
  if (decision.action == Action::kAppend) AnchorExpiryStamp(*replica, operation);
  operation.position = decision.action == Action::kAppend
                           ? log_sender_.AppendAndSend(*replica, entry, decision.reservation, now)
                           : replica->GetLogState().last;
  operation.status_on_commit = decision.status;
  if (entry.mutations.starts_with(static_cast<char>(protocol::MutationType::kDelete))) {
    operation.expired_by_ms = core_.clocks.ReadClock(operation.slot, now).GetExpiredByMs();
  }
  if (operation.HasOperator()) evaluator_.ReleaseResult();
  AwaitCommit(*replica, operation, now);
  if (decision.action != Action::kAppend) core_.sweeps.ScheduleRetry(*replica);
}

void WriteAdmission::CompactIfPossible(Replica& replica) {
  if (replica.IsCompact() || !replica.CanCompact()) return;
  deduplicator_.RecordCompaction(replica);
  log_sender_.CompactReplica(replica);
}

bool WriteAdmission::CanJoinRun(const Replica& replica, const WriteOperation& write,
                                Instant now) const {
  const bool is_new = !write.is_retry && (deduplicator_.IsNewRequest(replica, write) ||
                                          SLOTKV_PLANTED_BUG("absorb_late_first_attempt"));
  return now < write.client_deadline && CheckCatalog(write) == KeyStatus::kOk &&
         !AwaitsClock(write, now) && !value_loader_.IsBlocked(write) &&
         (is_new || SLOTKV_PLANTED_BUG("absorb_duplicate"));
}

WriteAdmission::PutRun WriteAdmission::ApplyUpdateRun(const Replica& replica,
                                                      const WriteQueue& writes, Instant now) {
  const WriteOperation& first = writes.GetFirst();
  PutRun run{&writes.GetFirst()};
  if (!first.update.IsSet() || first.next == nullptr || !CanJoinRun(replica, first, now))
    return run;
  const std::optional<std::string_view> key = GetPlainPutKey(first);
  for (WriteOperation* write = first.next;
       write != nullptr && run.absorbed_count < protocol::kMaxAbsorbedCount; write = write->next) {
    if (!write->update.IsSet() || GetPlainPutKey(*write) != key ||
        !CanJoinRun(replica, *write, now))
      break;
    // An entry has one outcome, so an update that fails ends the run.
    if (!SLOTKV_PLANTED_BUG("run_keeps_one_update") &&
        !evaluator_.ApplyNextUpdate(*write, *tables_) &&
        !SLOTKV_PLANTED_BUG("run_absorbs_failed_update")) {
      break;
    }
    SLOTKV_PROBE("replication.update_absorbed");
    run = {write, run.absorbed_count + 1};
  }
  run.last->expiry_stamp = first.expiry_stamp;
  return run;
}

WriteAdmission::PutRun WriteAdmission::FindPutRun(const Replica& replica, const WriteQueue& writes,
                                                  Instant now) {
  PutRun run{&writes.GetFirst()};
  const std::optional<std::string_view> key = GetPlainPutKey(*run.last);
  // The resend guard checks only the last write of a run, against the entries before the run.
  absl::InlinedVector<uint64_t, EntryTrailer::kMaxRespWriteCount> fingerprints;
  const auto add_origin = [&](const WriteOperation& write) {
    if (write.resp_origin != nullptr) {
      const uint64_t fingerprint = write.resp_origin->fingerprint;
      if (std::ranges::count(fingerprints, fingerprint) > 0 || !resend_guard_.IsUnrelated(write)) {
        return false;
      }
      fingerprints.push_back(fingerprint);
    }
    return fingerprints.empty() || run.absorbed_count + 2 < EntryTrailer::kMaxRespWriteCount;
  };
  const auto is_in_run = [&](const WriteOperation* write) {
    return write != nullptr && GetPlainPutKey(*write) == key && !write->update.IsSet() &&
           CanJoinRun(replica, *write, now) && add_origin(*write);
  };
  if (!key || !replica.IsServing() || !is_in_run(run.last)) return run;
  while (run.absorbed_count < protocol::kMaxAbsorbedCount && is_in_run(run.last->next)) {
    run = {run.last->next, run.absorbed_count + 1};
  }
  return run;
}

void WriteAdmission::AppendPutRun(Replica& replica, WriteQueue& writes, PutRun run,
                                  const WriteDecision& decision, Instant now) {
  SLOTKV_PROBE("replication.puts_absorbed");
  AnchorExpiryStamp(replica, *run.last);
  EntryTrailer trailer;
  const WriteOperation* const first = &writes.GetFirst();
  for (const WriteOperation* write = first; write != run.last; write = write->next) {
    trailer.AddAbsorbedRequest(write->request);
  }
  for (const WriteOperation* write = first; write != run.last->next; write = write->next) {
    if (write->resp_origin != nullptr)
      trailer.AddOrigin(*write->resp_origin, /*has_effect=*/true, /*is_new=*/true);
  }
  const LogPosition position = log_sender_.AppendAndSend(replica,
                                                         {.request = run.last->request,
                                                          .mutations = decision.mutations,
                                                          .absorbed_requests = trailer.GetBytes()},
                                                         decision.reservation, now);
  for (size_t index = 0; index <= run.absorbed_count; ++index) {
    WriteOperation& write = writes.Pop();
    write.position = position;
    if (SLOTKV_PLANTED_BUG("acknowledge_absorbed_put") && index < run.absorbed_count) {
      FinishWrite(write, KeyStatus::kOk);
    } else {
      AwaitCommit(replica, write, now);
    }
  }
}

}  // namespace slotkv::replication
