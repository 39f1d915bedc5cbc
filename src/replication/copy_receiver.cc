#include "replication/copy_receiver.h"

#include "base/instrumentation.h"
#include "replication/eviction.h"
#include "replication/grantee.h"
#include "replication/local_log.h"

namespace slotkv::replication {
namespace {

using Phase = IncomingCopy::Phase;

constexpr uint8_t kMaxSilentTicks = 200;

void SendCopyReply(const Context& context, Replica& replica, const CopyChunk& chunk,
                   uint8_t flags = 0) {
  const Duration delay = context.receive_pacer.GetDelay(context.host.GetTime());
  SendMessage(*replica.leader_peer,
              CopyReply{MakeHeader(MessageType::kCopyReply, replica, flags), chunk.copy_id,
                        chunk.chunk_index, static_cast<uint64_t>(delay.count())});
}

void RefuseCopy(Context& context, Replica& replica, const CopyChunk& chunk) {
  AbortIncomingCopy(replica);
  // A copy that does not fit beside the contents that it replaces would be refused for ever.
  DropIfUnconfigured(context, replica);
  // Without a reply, the leader repeats the copy only after its timeout.
  if (IsBlockingActivation(context, replica)) SendCopyReply(context, replica, chunk, kRefusedFlag);
}

void FinishInstallation(Context& context, const CopyChunk& end, RequestHistory requests) {
  SLOTKV_PROBE("replication.copy_installed");
  Replica& replica = *context.FindReplica(end.header.slot);
  replica.incoming_copy.phase = Phase::kNone;
  ResetReplica(replica, requests);
  if (replica.epoch != end.header.epoch || replica.leader_peer == nullptr) return;
  replica.may_have_diverged = false;
  SendCopyReply(context, replica, end);
}

void InstallCopy(Context& context, Replica& replica, const CopyChunk& end,
                 std::string_view exported_requests) {
  // The leader acted on an outdated reply. Installing would discard acknowledged entries.
  if (!replica.NeedsCopy() && HoldsCommittedPosition(replica, end.committed)) {
    SLOTKV_PROBE("replication.copy_unnecessary");
    AbortIncomingCopy(replica);
    LearnCommit(context, replica, end.committed);
    SendCopyReply(context, replica, end);
    return;
  }
  RequestHistory requests = context.request_table.Import(exported_requests);
  if (SLOTKV_PLANTED_BUG("copy_omits_request_ids")) requests = {};
  replica.incoming_copy.phase = Phase::kInstalling;
  replica.partition.InstallCopy(
      replica.slot, end.committed, requests.max_timestamp_ms,
      [&context, end, requests] { FinishInstallation(context, end, requests); });
}

}  // namespace

bool HandleCopyChunk(Context& context, Replica& replica, const CopyChunk& chunk,
                     std::string_view payload) {
  IncomingCopy& copy = replica.incoming_copy;
  if (chunk.chunk_index == 0 && chunk.copy_id > copy.id) {
    ReleaseGrant(replica);
    replica.partition.BeginCopy(replica.slot);
    copy = {.phase = Phase::kReceiving, .id = chunk.copy_id};
    context.ScheduleRetry(replica);
  }
  // After a lost chunk the sender times out and starts another copy.
  if (copy.phase != Phase::kReceiving || chunk.copy_id != copy.id ||
      chunk.chunk_index != copy.next_chunk_index) {
    return true;
  }
  copy.silent_tick_count = 0;
  if (chunk.header.type == MessageType::kCopyEnd) {
    InstallCopy(context, replica, chunk, payload);
    return true;
  }
  if (!payload.empty()) {
    const AcceptResult result = AdmitReplicatedWrite(context, replica, payload);
    if (result == AcceptResult::kPostponed) return false;
    if (result == AcceptResult::kRefused) {
      RefuseCopy(context, replica, chunk);
      return true;
    }
    replica.partition.AppendToCopy(replica.slot, payload);
    context.receive_pacer.Charge(context.host.GetTime(), payload.size());
  }
  ++copy.next_chunk_index;
  if ((chunk.header.flags & kEndOfBatchFlag) != 0) SendCopyReply(context, replica, chunk);
  return true;
}

void AbortIncomingCopy(Replica& replica) {
  if (replica.incoming_copy.phase != Phase::kReceiving) return;
  SLOTKV_PROBE("replication.incoming_copy_aborted");
  replica.partition.AbortCopy(replica.slot);
  replica.incoming_copy.phase = Phase::kNone;
}

bool TickIncomingCopy(Replica& replica) {
  IncomingCopy& copy = replica.incoming_copy;
  if (copy.phase != Phase::kReceiving) return false;
  if (++copy.silent_tick_count > kMaxSilentTicks) AbortIncomingCopy(replica);
  return true;
}

}  // namespace slotkv::replication
