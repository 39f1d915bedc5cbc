#include "replication/message_dispatch.h"

#include "base/instrumentation.h"
#include "replication/copy_receiver.h"
#include "replication/copy_sender.h"
#include "replication/follower.h"
#include "replication/grantee.h"
#include "replication/grantor.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"
#include "replication/map_applier.h"
#include "replication/reconfiguration.h"
#include "replication/succession.h"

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

bool DispatchToFollower(Context& context, Replica& replica, MessageType type, ByteReader reader) {
  switch (type) {
    case MessageType::kAppend: {
      const auto message = reader.ReadFixed<AppendMessage>();
      const auto mutations = ReadMutations(reader);
      return !mutations || HandleAppend(context, replica, message, *mutations);
    }
    case MessageType::kSeal:
      HandleSeal(context, replica);
      return true;
    case MessageType::kFetch: {
      const auto request = reader.ReadFixed<FetchRequest>();
      if (reader.IsValid()) HandleFetch(context, replica, request);
      return true;
    }
    case MessageType::kCopyChunk: {
      const auto chunk = reader.ReadFixed<CopyChunk>();
      const auto mutations = ReadMutations(reader);
      return !mutations || HandleCopyChunk(context, replica, chunk, *mutations);
    }
    case MessageType::kCopyEnd: {
      const auto chunk = reader.ReadFixed<CopyChunk>();
      return !RequestTable::IsValidExport(reader.GetRemainder()) ||
             HandleCopyChunk(context, replica, chunk, reader.GetRemainder());
    }
    case MessageType::kCacheFill: {
      const auto message = reader.ReadFixed<CommitNotice>();
      if (const auto puts = ReadMutations(reader))
        HandleCacheFill(context, replica, message, *puts);
      return true;
    }
    default:
      return true;
  }
}

bool DispatchToLeader(Context& context, Replica& replica, Member sender, MessageType type,
                      ByteReader reader) {
  Leadership& leadership = *replica.leadership;
  Progress* const progress =
      leadership.IsReplicating() ? FindProgress(leadership, sender) : nullptr;
  switch (type) {
    case MessageType::kAppendReply: {
      const auto reply = reader.ReadFixed<AppendReply>();
      if (reader.IsValid() && progress != nullptr) {
        HandleAppendReply(context, replica, *progress, reply);
      }
      return true;
    }
    case MessageType::kCopyReply: {
      const auto reply = reader.ReadFixed<CopyReply>();
      if (progress != nullptr && HandleCopyReply(context, replica, *progress, reply)) {
        SendProbe(replica, *progress);
      }
      return true;
    }
    case MessageType::kSealReply: {
      const auto reply = reader.ReadFixed<SealReply>();
      if (reader.IsValid()) HandleSealReply(context, replica, sender, reply);
      return true;
    }
    case MessageType::kFetchReply: {
      const auto message = reader.ReadFixed<AppendMessage>();
      const auto mutations = ReadMutations(reader);
      return !mutations || HandleFetchReply(context, replica, sender, message, *mutations);
    }
    default:
      return true;
  }
}

}  // namespace

void ResumeAfterGrantees(Context& context, Replica& replica) {
  if (replica.IsServing()) AdvanceCommit(context, replica);
  ResumeDeferredSeal(context, replica);
}

void DispatchReadLeaseMessage(Context& context, const io::PeerSender& sender,
                              const ReadLeaseMessage& message) {
  if (message.header.slot >= kSlotCount) return;
  Replica* const replica = context.FindReplica(message.header.slot);
  // A link delivers to the newest process of a node, whose IDs start again from 1.
  const bool is_for_this_process = message.incarnation == context.self.incarnation ||
                                   SLOTKV_PLANTED_BUG("answer_for_earlier_process");
  switch (message.header.type) {
    case MessageType::kLeaseRequest:
      return HandleLeaseRequest(context, sender, message);
    case MessageType::kLeaseReply:
      if (is_for_this_process) HandleLeaseReply(context, sender, message);
      return;
    case MessageType::kGrantRequest:
      return HandleGrantRequest(context, sender, message);
    case MessageType::kInvalidateReply:
      if (replica == nullptr || !HandleInvalidateReply(*replica, sender.member, message)) return;
      return ResumeAfterGrantees(context, *replica);
    case MessageType::kRelease:
      if (replica == nullptr || !HandleRelease(*replica, sender.member, message)) return;
      return ResumeAfterGrantees(context, *replica);
    default:
      if (is_for_this_process) HandleGrantorMessage(context, sender, message);
  }
}

bool DispatchSlotMessage(Context& context, Member sender, const MessageHeader& header,
                         std::string_view message) {
  if (!context.OwnsSlot(header.slot)) return true;
  Replica* replica = context.FindReplica(header.slot);
  if (replica == nullptr || header.epoch > replica->epoch) {
    if (context.map == nullptr || header.epoch > context.map->version) {
      SLOTKV_PROBE("replication.message_awaits_map");
      context.host.RequestMap(header.epoch, sender.node);
      return false;
    }
    ApplyMapToSlot(context, header.slot);
    replica = context.FindReplica(header.slot);
  }
  if (replica == nullptr || replica->IsInstalling() || header.epoch > replica->epoch) return true;

  ByteReader reader(message);
  if (header.type == MessageType::kCommitNotice) {
    // A commit holds in every later epoch.
    const auto notice = reader.ReadFixed<CommitNotice>();
    if (!replica->may_have_diverged && replica->leadership == nullptr) {
      LearnCommit(context, *replica, notice.committed);
    }
    return true;
  }
  if (header.epoch < replica->epoch) {
    SLOTKV_PROBE("replication.message_fenced");
    return true;
  }
  if (replica->leadership != nullptr) {
    return DispatchToLeader(context, *replica, sender, header.type, reader);
  }
  if (sender != replica->leader || replica->leader_peer == nullptr) return true;
  return DispatchToFollower(context, *replica, header.type, reader);
}

}  // namespace slotkv::replication
