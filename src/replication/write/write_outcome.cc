#include "replication/write/write_outcome.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using protocol::KeyStatus;

}  // namespace

void WriteOutcomes::FinishAppendedWrites(Replica& replica, LogPosition position,
                                         uint32_t deleted_key_count) const {
  while (!replica.appended_writes->IsEmpty()) {
    const LogPosition awaited = replica.appended_writes->GetFirst().position;
    if (awaited.epoch >= position.epoch && awaited.sequence > position.sequence) return;
    WriteOperation& operation = replica.appended_writes.GetMutable().Pop();
    if (awaited == position) {
      operation.deleted_key_count = deleted_key_count;
      FinishWrite(operation, KeyStatus::kOk);
    } else {
      RefuseDiscardedWrite(operation);
    }
  }
}

void WriteOutcomes::RequestTakeoverNotice(const Replica& replica) const {
  if (!replica.appended_writes->IsEmpty() && replica.GetLeaderPeer() != nullptr) {
    SendMessage(*replica.GetLeaderPeer(), MakeHeader(MessageType::kTakeoverRequest, replica));
  }
}

void WriteOutcomes::AnnounceTakeover(Replica& replica) {
  const Leadership& leadership = *replica.GetLeadership();
  if (leadership.GetPreviousLeader() == core_.cluster.GetSelf().node) return;
  replica.takeover.GetMutable() = {replica.GetEpoch(), leadership.GetAdoptedPosition()};
  SendTakeoverNotice(replica, leadership.GetPreviousLeader());
}

void WriteOutcomes::SendTakeoverNotice(const Replica& replica, NodeId receiver) {
  Peer* const peer = core_.peers.FindPeer(receiver, replica.slot);
  if (peer == nullptr || replica.takeover->epoch == 0) return;
  CommitNotice notice{MakeHeader(MessageType::kCommitNotice, replica, kTakeoverFlag),
                      replica.takeover->adopted};
  notice.header.epoch = replica.takeover->epoch;
  SendMessage(*peer, notice);
}

void WriteOutcomes::RefuseDiscardedWrites(Replica& replica, const Takeover& takeover) const {
  WriteQueue kept_writes;
  while (!replica.appended_writes->IsEmpty()) {
    WriteOperation& operation = replica.appended_writes.GetMutable().Pop();
    // The committed log has no position between the adopted one and the first of the new epoch.
    if (operation.position.epoch < takeover.epoch &&
        (operation.position > takeover.adopted || SLOTKV_PLANTED_BUG("redirect_adopted_write"))) {
      RefuseDiscardedWrite(operation);
    } else {
      kept_writes.Push(operation);
    }
  }
  while (!kept_writes.IsEmpty()) replica.appended_writes.GetMutable().Push(kept_writes.Pop());
}

void WriteOutcomes::ExpireAppendedWrites(Replica& replica, Instant now) {
  ExpireWrites(replica.appended_writes.GetMutable(), now,
               SLOTKV_PLANTED_BUG("refuse_appended_write") ? KeyStatus::kUnavailable
                                                           : KeyStatus::kUnknownOutcome);
}

void WriteOutcomes::AbandonAppendedWrites(Replica& replica) {
  ExpireWrites(replica.appended_writes.GetMutable(), Instant::max(), KeyStatus::kUnknownOutcome);
}

void WriteOutcomes::RefuseDiscardedWrite(WriteOperation& operation) const {
  SLOTKV_PROBE("replication.appended_write_superseded");
  const SlotRoute route = read_gate_.GetRoute(operation.slot);
  if (route.kind != SlotRoute::Kind::kRedirect) {
    return FinishWrite(operation, KeyStatus::kUnavailable);
  }
  operation.leader = route.nodes[0];
  FinishWrite(operation, KeyStatus::kMoved);
}

}  // namespace slotkv::replication
