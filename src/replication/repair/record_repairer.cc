#include "replication/repair/record_repairer.h"

#include <spdlog/spdlog.h>

#include <string>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// A read of a corrupt record is held meanwhile, and must still have time for a change of leader.
constexpr uint32_t kMaxUnreportedTickCount = 7;
// A disk that fails every read still completes each repair, so recurring damage is reported at
// once.
constexpr uint32_t kMaxUnreportedRecurrenceCount = 1;
constexpr Duration kRecurrencePeriod = std::chrono::seconds(1);
constexpr uint8_t kMaxSilentScanTickCount = 20;
// Requests are repeated at each tick, so further ones are dropped instead of queued for the disk.
constexpr size_t kMaxReadCount = 64;

}  // namespace

void RecordRepairer::BeginRepair(const Replica& replica) {
  Repair& repair = repairs_[replica.slot];
  const bool is_recurrence = repair.end_time > core_.host.GetTime() - kRecurrencePeriod;
  repair = {.recurrence_count = is_recurrence ? repair.recurrence_count + 1 : 0};
  // Damage to a key that clients overwrite can end before the next tick reports it.
  if (repair.recurrence_count > kMaxUnreportedRecurrenceCount && replica.IsInConfiguration()) {
    core_.reports.AddReport(protocol::SlotReport::Type::kDamaged, replica, core_.cluster.GetSelf());
  }
}

bool RecordRepairer::Tick(Replica& replica) {
  replica.RefreshDamage();
  Repair& repair = repairs_[replica.slot];
  if (!replica.IsDamaged()) {
    SLOTKV_PROBE("replication.damage_ended_without_copy");
    spdlog::info("slot {} has no corrupt record on this node's disk any more", replica.slot);
    repair = {.recurrence_count = repair.recurrence_count, .end_time = core_.host.GetTime()};
    return false;
  }
  const auto records = replica.partition.ListCorruptRecords(replica.slot);
  const Member source = SelectSource(replica, repair.tick_count++);
  if (records.empty() || source.node == kNoNode) return false;

  bool needs_scan = false;
  for (const storage::CorruptRecord& record : records) {
    if (!record.key.IsInline()) {
      needs_scan = true;
    } else {
      RequestKey(replica, source, record.key.GetInlineKey());
    }
  }
  if (++repair.silent_tick_count > kMaxSilentScanTickCount) repair.scan_source = {};
  if (needs_scan && repair.scan_source.node == kNoNode) {
    repair.scan_source = SelectSource(replica, repair.scan_count++);
    repair.scan_hash = 0;
    RequestScanStep(replica, repair);
  }
  return repair.tick_count <= kMaxUnreportedTickCount &&
         repair.recurrence_count <= kMaxUnreportedRecurrenceCount;
}

void RecordRepairer::HandleMessage(Member sender, const MessageHeader& header,
                                   std::string_view message) {
  Replica* const replica = FindReplica(header);
  if (replica == nullptr) return;
  if (replica->IsServing()) {
    // A learner's contents may have diverged, or precede a copy.
    const Progress* const progress = replica->GetLeadership()->FindProgress(sender);
    if (progress == nullptr || !progress->IsVoter()) return;
  } else if (sender != replica->GetLeader() || replica->NeedsCopy()) {
    return;
  }

  ByteReader reader(message);
  if (header.type == MessageType::kRepairReply) {
    const auto reply = reader.ReadFixed<RepairReply>();
    if (reader.IsValid() && protocol::AreMutationsValid(reader.GetRemainder())) {
      HandleReply(*replica, sender, reply, reader.GetRemainder());
    }
    return;
  }
  const auto request = reader.ReadFixed<RepairRequest>();
  if (!reader.IsValid()) return;
  if ((header.flags & kScanFlag) != 0) {
    AnswerScanRequest(*replica, sender, request.scan_hash);
  } else {
    AnswerKeyRequest(*replica, sender, reader.GetRemainder());
  }
}

Member RecordRepairer::SelectSource(const Replica& replica, uint32_t attempt_index) const {
  if (!core_.cluster.HasMap() || replica.NeedsCopy()) return {};
  if (!replica.IsLeader()) return replica.GetLeader();
  if (!replica.IsServing()) return {};
  absl::InlinedVector<Member, protocol::kReplicaCount> voters;
  for (const Progress& progress : replica.GetLeadership()->GetFollowers()) {
    if (progress.IsVoter()) voters.push_back(progress.GetMember());
  }
  return voters.empty() ? Member{} : voters[attempt_index % voters.size()];
}

Replica* RecordRepairer::FindReplica(const MessageHeader& header) const {
  Replica* const replica =
      core_.replicas.OwnsSlot(header.slot) ? core_.replicas.FindReplica(header.slot) : nullptr;
  return replica != nullptr && replica->GetEpoch() == header.epoch ? replica : nullptr;
}

template <typename Message>
void RecordRepairer::Send(Member receiver, const Message& message, std::string_view payload) {
  Peer* const peer = core_.peers.FindPeer(receiver.node, message.header.slot);
  if (peer != nullptr) SendMessage(*peer, message, payload);
}

void RecordRepairer::RequestKey(const Replica& replica, Member source, std::string_view key) {
  Send(source, RepairRequest{MakeHeader(MessageType::kRepairRequest, replica)}, key);
}

void RecordRepairer::RequestScanStep(const Replica& replica, Repair& repair) {
  repair.silent_tick_count = 0;
  Send(
      repair.scan_source,
      RepairRequest{MakeHeader(MessageType::kRepairRequest, replica, kScanFlag), repair.scan_hash});
}

void RecordRepairer::AnswerKeyRequest(Replica& replica, Member sender, std::string_view key) {
  if (read_count_ == kMaxReadCount) return;
  ++read_count_;
  replica.partition.ReadCurrentPut(
      replica.slot, key,
      [this, sender,
       header = MakeHeader(MessageType::kRepairReply, replica)](std::string_view put) {
        --read_count_;
        Replica* const replica = FindReplica(header);
        if (replica == nullptr || put.empty()) return;
        if (replica->IsServing()) {
          ByteReader reader(put);
          RewriteRecord(*replica, protocol::ReadMutation(reader));
        } else {
          Send(sender, RepairReply{header, replica->GetLogState().committed.sequence}, put);
        }
      });
}

void RecordRepairer::AnswerScanRequest(Replica& replica, Member sender, uint64_t scan_hash) {
  RepairReply reply{MakeHeader(MessageType::kRepairReply, replica, kScanFlag),
                    replica.GetLogState().committed.sequence, scan_hash};
  replica.partition.ScanSlot(
      replica.slot, {scan_hash}, storage::ScanSource::kIntactFlash,
      [this, sender, reply](const absl::Status& status, std::string_view puts,
                            storage::ScanCursor cursor) mutable {
        reply.next_scan_hash = cursor.is_done ? 0 : cursor.next_hash;
        if (status.ok()) Send(sender, reply, puts);
      });
}

void RecordRepairer::HandleReply(Replica& replica, Member sender, const RepairReply& reply,
                                 std::string_view puts) {
  for (ByteReader reader(puts); !reader.IsAtEnd();) {
    const protocol::Mutation put = protocol::ReadMutation(reader);
    const auto* const record = replica.partition.FindCorruptRecord(replica.slot, put.key);
    if (record == nullptr) continue;
    if (!replica.IsServing()) {
      RequestKey(replica, sender, put.key);
    } else if (reply.committed_sequence >= record->sequence ||
               SLOTKV_PLANTED_BUG("repair_from_lagging_voter")) {
      RewriteRecord(replica, put);
    }
  }

  const auto found = repairs_.find(replica.slot);
  if ((reply.header.flags & kScanFlag) == 0 || found == repairs_.end()) return;
  Repair& repair = found->second;
  if (sender != repair.scan_source || reply.scan_hash != repair.scan_hash) return;
  // After the last step, the timeout delays the next scan.
  if (reply.next_scan_hash == 0) return;
  repair.scan_hash = reply.next_scan_hash;
  RequestScanStep(replica, repair);
}

void RecordRepairer::RewriteRecord(Replica& replica, const protocol::Mutation& put) {
  // An uncommitted write replaces the record anyway, and the older value must not follow it.
  if (replica.GetLeadership()->uncommitted_keys.FindLastMutation(replica.partition, replica.slot,
                                                                 put.key) &&
      !SLOTKV_PLANTED_BUG("repair_ignores_uncommitted")) {
    return;
  }
  std::string mutation;
  protocol::AppendMutation(mutation, put);
  if (!write_admission_.AppendRepairIfAdmitted(replica, mutation)) return;
  SLOTKV_PROBE("replication.record_rewritten");
#ifdef SLOTKV_INSTRUMENTED
  // The simulator accepts a repeated put in a change stream only at such a position.
  ++instrumentation::GetProbeCounter(fmt::format("replication.record_rewritten:{}:{}", replica.slot,
                                                 replica.GetLogState().last.sequence));
#endif
}

}  // namespace slotkv::replication
