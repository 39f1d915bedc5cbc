#include "replication/transfer/copy_receiver.h"

#include "base/instrumentation.h"
#include "replication/lease/grantee.h"
#include "replication/resend/origin_store.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {
namespace {

constexpr uint8_t kMaxSilentTicks = 200;

}  // namespace

bool CopyReceiver::HandleCopyChunk(Replica& replica, const CopyChunk& chunk,
                                   std::string_view payload) {
  IncomingCopy& copy = replica.incoming_copy.GetMutable();
  if (chunk.chunk_index == 0 && (copy.epoch != replica.GetEpoch() || chunk.copy_id > copy.id)) {
    core_.grants.ReleaseGrant(replica.slot);
    replica.BeginCopy();
    copy = {.epoch = replica.GetEpoch(), .id = chunk.copy_id};
    core_.sweeps.ScheduleRetry(replica);
  }
  // After a lost chunk the sender times out and starts another copy.
  if (!replica.IsReceivingCopy() || chunk.copy_id != copy.id ||
      chunk.chunk_index != copy.next_chunk_index) {
    return true;
  }
  copy.silent_tick_count = 0;
  if (chunk.header.type == MessageType::kCopyEnd) {
    InstallCopy(replica, chunk, payload);
    return true;
  }
  if (!payload.empty()) {
    storage::Reservation reservation;
    const AcceptResult result = follower_admission_.AdmitReplicatedWrite(
        replica, payload, /*is_committed=*/true, reservation);
    if (result == AcceptResult::kPostponed) return false;
    if (result == AcceptResult::kRefused) {
      RefuseCopy(replica, chunk);
      return true;
    }
    replica.partition.AppendToCopy(replica.slot, payload, reservation);
    transfers_.RecordReceivedBytes(payload.size());
  }
  ++copy.next_chunk_index;
  if ((chunk.header.flags & kEndOfBatchFlag) != 0) SendCopyReply(replica, chunk);
  return true;
}

bool CopyReceiver::TickIncomingCopy(Replica& replica) {
  IncomingCopy& copy = replica.incoming_copy.GetMutable();
  if (!replica.IsReceivingCopy()) return false;
  if (++copy.silent_tick_count > kMaxSilentTicks) replica.AbortCopy();
  return true;
}

void CopyReceiver::SendCopyReply(Replica& replica, const CopyChunk& chunk, uint8_t flags) const {
  const Duration delay = transfers_.GetDelay();
  SendMessage(*replica.GetLeaderPeer(),
              CopyReply{MakeHeader(MessageType::kCopyReply, replica, flags), chunk.copy_id,
                        chunk.chunk_index, static_cast<uint64_t>(delay.count())});
}

void CopyReceiver::RefuseCopy(Replica& replica, const CopyChunk& chunk) {
  // A copy that does not fit beside the contents that it replaces would be refused for ever.
  disposal_.DropOutdatedContents(replica, chunk.committed);
  replica.AbortCopy();
  SendCopyReply(replica, chunk, kRefusedFlag);
}

void CopyReceiver::FinishInstallation(const CopyChunk& end) {
  SLOTKV_PROBE("replication.copy_installed");
  Replica& replica = *core_.replicas.FindReplica(end.header.slot);
  clock_updater_.StoreClock(replica);
  learner_space_.CancelReservation(replica);
  WriteOutcomes::AbandonAppendedWrites(replica);
  if (replica.GetEpoch() != end.header.epoch || replica.GetLeaderPeer() == nullptr) return;
  replica.ClearDivergence();
  SendCopyReply(replica, end);
}

void CopyReceiver::InstallCopy(Replica& replica, const CopyChunk& end, std::string_view payload) {
  // The leader acted on an outdated reply. Installing would discard acknowledged entries.
  if (!replica.NeedsCopy() && replica.HoldsCommittedPosition(end.committed)) {
    SLOTKV_PROBE("replication.copy_unnecessary");
    replica.AbortCopy();
    local_log_.LearnCommit(replica, end.committed);
    SendCopyReply(replica, end);
    return;
  }
  ByteReader reader(payload);
  core_.origins.RecordCopy(replica, reader.ReadBytes(reader.ReadFixed<uint32_t>()));
  RequestHistory requests =
      request_table_.Import(reader.GetRemainder(), core_.host.GetUnixTimeMs());
  if (SLOTKV_PLANTED_BUG("copy_omits_request_ids")) requests = {};
  clock_updater_.AcceptStamp(replica, end.committed.sequence, end.stamp, replica.GetLeader(),
                             /*replaces_log=*/true);
  replica.InstallCopy(end.committed, requests, [this, end] { FinishInstallation(end); });
}

}  // namespace slotkv::replication
