#include "replication/message_dispatch.h"

#include "base/instrumentation.h"
#include "replication/entry_codec.h"
#include "replication/reconfiguration/provisional_activation.h"

namespace slotkv::replication {
namespace {

// Consumes the rest of `reader` as the mutations of one entry. Returns nullopt if the message is
// malformed.
std::optional<std::string_view> ReadMutations(const ByteReader& reader) {
  const std::string_view mutations = reader.GetRemainder();
  if (!reader.IsValid() || mutations.size() > protocol::kMaxEntryBytes ||
      !protocol::AreMutationsValid(mutations)) {
    return std::nullopt;
  }
  return mutations;
}

}  // namespace

void MessageDispatcher::ResumeAfterGrantees(Replica& replica) {
  if (replica.IsServing()) committer_.AdvanceCommit(replica);
  reconfigurator_.ResumeDeferredSeal(replica);
}

void MessageDispatcher::DispatchReadLeaseMessage(const io::PeerSender& sender,
                                                 const ReadLeaseMessage& message) {
  if (message.header.slot >= kSlotCount) return;
  Replica* const replica = core_.replicas.FindReplica(message.header.slot);
  // A link delivers to the newest process of a node, whose IDs start again from 1.
  const bool is_for_this_process = message.incarnation == core_.cluster.GetSelf().incarnation ||
                                   SLOTKV_PLANTED_BUG("answer_for_earlier_process");
  switch (message.header.type) {
    case MessageType::kLeaseRequest:
      return grantor_.HandleLeaseRequest(sender, message);
    case MessageType::kLeaseReply:
      if (is_for_this_process) grant_holder_.HandleLeaseReply(sender, message);
      return;
    case MessageType::kGrantRequest:
      if (grantor_.HandleGrantRequest(sender, message)) committer_.AdvanceCommit(*replica);
      return;
    case MessageType::kInvalidateReply:
      if (replica == nullptr || !Grantor::HandleInvalidateReply(*replica, sender.member, message))
        return;
      return ResumeAfterGrantees(*replica);
    case MessageType::kRelease:
      if (replica == nullptr || !Grantor::HandleRelease(*replica, sender.member, message)) return;
      return ResumeAfterGrantees(*replica);
    default:
      if (is_for_this_process) grant_holder_.HandleGrantorMessage(sender, message);
  }
}

bool MessageDispatcher::DispatchSlotMessage(Member sender, const MessageHeader& header,
                                            std::string_view message) {
  if (header.slot >= kSlotCount) return true;
  if (!map_applier_.AdvanceToEpoch(header.slot, header.epoch, sender.node)) return false;
  Replica* const replica = core_.replicas.FindReplica(header.slot);
  if (replica == nullptr || replica->IsInstalling() || header.epoch > replica->GetEpoch())
    return true;

  ByteReader reader(message);
  if (header.type == MessageType::kCommitNotice) {
    const auto notice = reader.ReadFixed<CommitNotice>();
    if (replica->AcceptsCommitNotices()) {
      local_log_.LearnCommit(*replica, notice.committed);
      if ((header.flags & kTakeoverFlag) != 0 && reader.IsValid()) {
        outcomes_.RefuseDiscardedWrites(*replica, {header.epoch, notice.committed});
      }
    }
    return true;
  }
  if (header.type == MessageType::kTakeoverRequest) {
    outcomes_.SendTakeoverNotice(*replica, sender.node);
    return true;
  }
  if (header.epoch < replica->GetEpoch()) {
    SLOTKV_PROBE("replication.message_fenced");
    return true;
  }
  if (header.type == MessageType::kHolderRequest) {
    const auto request = reader.ReadFixed<HolderRequest>();
    if (reader.IsValid()) disposal_.HandleHolderRequest(*replica, sender.node, request.last);
    return true;
  }
  if (header.type == MessageType::kHolderReply) {
    disposal_.RecordHolder(*replica, sender.node);
    return true;
  }
  if (replica->IsLeader()) {
    return DispatchToLeader(*replica, sender, header.type, reader);
  }
  if (!replica->IsFollowerOf(sender)) return true;
  return DispatchToFollower(*replica, header.type, reader);
}

bool MessageDispatcher::DispatchToFollower(Replica& replica, MessageType type, ByteReader reader) {
  switch (type) {
    case MessageType::kAppend: {
      const auto message = reader.ReadFixed<AppendMessage>();
      const std::string_view payload = reader.GetRemainder();
      return !reader.IsValid() || !IsValidEntry(message, payload) ||
             follower_.HandleAppend(replica, message, payload);
    }
    case MessageType::kPlacementProbe: {
      const auto message = reader.ReadFixed<PlacementProbe>();
      return !reader.IsValid() || !learner_space_.ReserveSpace(replica, message.usage) ||
             follower_.HandleAppend(replica, message.probe, {});
    }
    case MessageType::kSeal:
      seal_responder_.HandleSeal(replica, reader.ReadFixed<MessageHeader>().flags);
      return true;
    case MessageType::kPromiseRequest:
      HandlePromiseRequest(core_, replica);
      map_applier_.ApplyMapToSlot(replica.slot);
      return true;
    case MessageType::kFetch: {
      const auto request = reader.ReadFixed<FetchRequest>();
      if (reader.IsValid()) seal_responder_.HandleFetch(replica, request);
      return true;
    }
    case MessageType::kCopyChunk: {
      const auto chunk = reader.ReadFixed<CopyChunk>();
      const auto mutations = ReadMutations(reader);
      return !mutations || copy_receiver_.HandleCopyChunk(replica, chunk, *mutations);
    }
    case MessageType::kCopyEnd: {
      const auto chunk = reader.ReadFixed<CopyChunk>();
      const std::string_view payload = reader.GetRemainder();
      reader.ReadBytes(reader.ReadFixed<uint32_t>());
      return !reader.IsValid() || !chunk.stamp.IsValid() ||
             !RequestTable::IsValidExport(reader.GetRemainder()) ||
             copy_receiver_.HandleCopyChunk(replica, chunk, payload);
    }
    case MessageType::kCacheFill: {
      const auto message = reader.ReadFixed<CommitNotice>();
      if (const auto puts = ReadMutations(reader))
        successor_warmer_.HandleCacheFill(replica, message, *puts);
      return true;
    }
    default:
      return true;
  }
}

bool MessageDispatcher::DispatchToLeader(Replica& replica, Member sender, MessageType type,
                                         ByteReader reader) {
  Leadership& leadership = *replica.GetLeadership();
  Progress* const progress = leadership.IsReplicating() ? leadership.FindProgress(sender) : nullptr;
  switch (type) {
    case MessageType::kAppendReply: {
      const auto reply = reader.ReadFixed<AppendReply>();
      if (reader.IsValid() && progress != nullptr) {
        log_sender_.HandleAppendReply(replica, *progress, reply);
      }
      return true;
    }
    case MessageType::kCopyReply: {
      const auto reply = reader.ReadFixed<CopyReply>();
      if (progress != nullptr) transfers_.HandleCopyReply(replica, *progress, reply);
      return true;
    }
    case MessageType::kSealReply: {
      const auto reply = reader.ReadFixed<SealReply>();
      if (reader.IsValid() && reply.stamp.IsValid()) {
        reconfigurator_.HandleSealReply(replica, sender, reply);
      }
      return true;
    }
    case MessageType::kPromise:
      HandlePromise(leadership, sender);
      return true;
    case MessageType::kFetchReply: {
      const auto message = reader.ReadFixed<AppendMessage>();
      const std::string_view payload = reader.GetRemainder();
      return !reader.IsValid() || !IsValidEntry(message, payload) ||
             reconfigurator_.HandleFetchReply(replica, sender, message, payload);
    }
    default:
      return true;
  }
}

}  // namespace slotkv::replication
