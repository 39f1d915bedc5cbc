#include "replication/replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "replication/copy_receiver.h"
#include "replication/copy_sender.h"
#include "replication/eviction.h"
#include "replication/follower.h"
#include "replication/grantee.h"
#include "replication/grantor.h"
#include "replication/lease_handover.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"
#include "replication/message_dispatch.h"
#include "replication/reconfiguration.h"
#include "replication/succession.h"
#include "replication/write_admission.h"

namespace slotkv::replication {
namespace {

// A sweep of held writes stops after this many slots that are still congested.
constexpr size_t kMaxCongestedSlotsPerSweep = 16;
// Slots tend to reach a step together, and each batch of reports costs a map version.
constexpr Duration kMinReportInterval = std::chrono::milliseconds(2);
constexpr Duration kQueuedFollowerPollInterval = std::chrono::milliseconds(1);

}  // namespace

Replicator::Replicator(ReplicatorOptions options, ReplicatorHost& host, const LeaseTable& leases,
                       ReadGate& read_gate)
    : context_(std::move(options), host, leases, read_gate),
      map_applier_(context_),
      pressure_exchange_(context_) {}

void Replicator::AddRecoveredSlots(const storage::RecoveryReport& report) {
  for (const SlotId slot : report.slots) {
    context_.GetOrCreateReplica(slot).requests.max_timestamp_ms = report.forgotten_timestamp_ms;
  }
  for (const auto& [slot, request] : report.recent_requests) {
    if (Replica* const replica = context_.FindReplica(slot)) {
      context_.request_table.Record(replica->requests, request);
    }
  }
}

void Replicator::ApplyMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_applier_.Enqueue(std::move(map));
  context_.RequestPoll(Instant::min());
}

void Replicator::PreviewMessages(std::span<const std::string_view> messages) const {
  std::array<SlotId, kPrefetchBatchSize> slots;
  size_t count = 0;
  for (const std::string_view message : messages) {
    if (message.size() < sizeof(MessageHeader)) continue;
    slots[count++] = LoadFixed<MessageHeader>(message.data()).slot % kSlotCount;
  }
  PrefetchReplicas(context_, std::span(slots).first(count), Committers::kAll);
}

bool Replicator::HandleMessage(const io::PeerSender& sender, std::string_view message) {
  if (message.size() < sizeof(MessageHeader)) return true;
  const auto header = LoadFixed<MessageHeader>(message.data());
  if (header.type >= MessageType::kLeaseRequest && header.type <= MessageType::kRelease) {
    if (message.size() >= sizeof(ReadLeaseMessage)) {
      DispatchReadLeaseMessage(context_, sender, LoadFixed<ReadLeaseMessage>(message.data()));
    }
    return true;
  }
  if (header.type != MessageType::kPressure) {
    return DispatchSlotMessage(context_, sender.member, header, message);
  }
  pressure_exchange_.HandleAnnouncement(sender, header);
  return true;
}

void Replicator::Poll() {
  context_.poll_time = Instant::max();
  const Instant now = context_.host.GetTime();
  if (map_applier_.HasWork()) map_applier_.Continue();
  if (std::exchange(context_.should_resume_input, false)) context_.host.ResumePeerInput();

  ContinueSweep(
      context_.durable_sweep, now, [this](Replica& replica) { HandleDurableEntries(replica); },
      Committers::kAwaitingDurability);
  PollReadLeases(now);
  ReleaseCongestedWrites(now);
  ContinueSweep(context_.commit_notice_sweep, now, [](Replica& replica) {
    if (replica.IsServing()) SendCommitNotices(replica);
  });
  ContinueSweep(context_.reconfiguration_sweep, now, [this](Replica& replica) {
    if (replica.leadership != nullptr) AdvanceAdoption(context_, replica);
  });
  ContinueSweep(context_.retry_sweep, now, [this, now](Replica& replica) { Tick(replica, now); });
  if (context_.has_queued_followers) {
    const bool has_more = ServeQueuedFollowers(context_);
    context_.RequestPoll(has_more ? now : now + kQueuedFollowerPollInterval);
  }
  ContinuePacedCatchUp(context_, now);
  ContinuePacedCopy(context_, now);
  ContinueWarmUp(context_, now);
  expiry_sweeper_.Poll(now);
  if (!context_.paced_catch_up_slots.IsEmpty() || !context_.paced_copy_slots.IsEmpty() ||
      !context_.warm_up_slots.IsEmpty()) {
    context_.RequestPoll(context_.send_pacer.GetNextTime());
  }
  if (context_.map != nullptr) pressure_exchange_.Update();
  SubmitReports(now);

  context_.RequestPoll(map_applier_.HasWork() ? now : pressure_exchange_.GetDueTime());
}

void Replicator::PollReadLeases(Instant now) {
  ReadLeases& leases = context_.read_leases;
  ContinueSweep(leases.invalidation_sweep, now,
                [this](Replica& replica) { RequestOverdueInvalidations(context_, replica); });
  ContinueSweep(leases.grantee_timeout_sweep, now, [this](Replica& replica) {
    if (TickGrantees(context_, replica)) ResumeAfterGrantees(context_, replica);
  });
  PollHeldLeases(context_, now);
  context_.RequestPoll(leases.held_poll_time);
}

void Replicator::RequestGrant(SlotId slot) { SendGrantRequest(context_, slot); }

void Replicator::PreviewWrites(std::span<const SlotId> slots) {
  PrefetchReplicas(context_, slots, Committers::kNone);
}

void Replicator::SubmitWrite(WriteOperation& operation, Instant now) {
  AdmitWrite(context_, operation, now);
}

void Replicator::OnDurable(std::span<const SlotId> slots) {
  if (context_.map == nullptr) return;
  for (const SlotId slot : slots) context_.durable_sweep.Push(slot);
  context_.StartSweepEarly(context_.durable_sweep);
}

void Replicator::HandleDurableEntries(Replica& replica) {
  if (replica.IsInstalling()) return;
  if (replica.leadership != nullptr) {
    AdvanceCommit(context_, replica);
  } else if (replica.leader_peer != nullptr && !replica.NeedsCopy()) {
    AcknowledgeDurableEntries(replica);
  }
  if (replica.IsServing()) return;
  ApplyCommittedEntries(context_, replica);
  ReadUnderReceivedLease(context_, replica);
}

void Replicator::OnWritable() {
  context_.host.ResumePeerInput();
  context_.StartSweepEarly(context_.congestion_sweep);
}

void Replicator::OnDamage(SlotId slot) {
  Replica* const replica = context_.FindReplica(slot);
  if (replica == nullptr) return;
  if (!std::exchange(replica->is_damaged, true)) {
    context_.stats.damaged_replica_count.Add();
    spdlog::error("slot {} has a corrupt record on this node's disk; it will be copied from a peer",
                  slot);
  }
  ReleaseGrant(*replica);
  context_.ScheduleRetry(*replica);
}

void Replicator::OnFailure(const absl::Status& status) { context_.host.OnStorageFailure(status); }

template <typename Visitor>
void Replicator::ContinueSweep(SlotSweep& sweep, Instant now, Visitor visit,
                               Committers committers) {
  std::array<SlotId, kPrefetchBatchSize> slots;
  size_t count = 0;
  for (; count < slots.size(); ++count) {
    const std::optional<SlotId> slot = sweep.PopDue(now);
    if (!slot) break;
    slots[count] = *slot;
  }
  PrefetchReplicas(context_, std::span(slots).first(count), committers);
  for (const SlotId slot : std::span(slots).first(count)) {
    if (Replica* const replica = context_.FindReplica(slot)) visit(*replica);
  }
  context_.RequestPoll(sweep.GetDueTime());
}

void Replicator::ReleaseCongestedWrites(Instant now) {
  size_t congested_count = 0;
  ContinueSweep(context_.congestion_sweep, now, [&](Replica& replica) {
    if (ReleaseHeldWrites(context_, replica) || !replica.IsServing()) return;
    if (++congested_count == kMaxCongestedSlotsPerSweep) context_.congestion_sweep.Interrupt();
  });
}

void Replicator::Tick(Replica& replica, Instant now) {
  bool needs_tick = ExpireWrites(replica, now);
  needs_tick |= TickIncomingCopy(replica);
  if (replica.leadership != nullptr) {
    if (!replica.IsServing()) {
      TickReconfiguration(context_, replica);
      needs_tick = true;
    }
    if (replica.leadership->IsReplicating()) needs_tick |= TickFollowers(context_, replica);
    needs_tick |= TickSuccession(context_, replica);
    replica.leadership->uncommitted_keys.FreeIndex();
  } else if (replica.leader_peer != nullptr) {
    needs_tick |= TickFollower(replica);
  }
  if (replica.is_evicted) TickEviction(context_, replica);
  if (replica.RequestsRemoval()) {
    if (replica.is_in_configuration) {
      context_.Report(protocol::SlotReport::Type::kDamaged, replica, context_.self);
    }
    needs_tick = true;
  }
  if (needs_tick) context_.ScheduleRetry(replica);
  if (!replica.is_named && context_.map != nullptr) ApplyMapToSlot(context_, replica.slot);
}

void Replicator::SubmitReports(Instant now) {
  if (context_.reports.empty()) return;
  if (now < next_report_time_) {
    context_.RequestPoll(next_report_time_);
    return;
  }
  next_report_time_ = now + kMinReportInterval;
  context_.host.SubmitReports(std::exchange(context_.reports, {}));
}

}  // namespace slotkv::replication
