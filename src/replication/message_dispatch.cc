#include "replication/message_dispatch.h"

#include "base/instrumentation.h"
#include "replication/copy_receiver.h"
#include "replication/copy_sender.h"
#include "replication/follower.h"
#include "replication/lease_handover.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"
#include "replication/map_applier.h"
#include "replication/reconfiguration.h"
#include "replication/succession.h"
#include "replication/write_admission.h"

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
    case MessageType::kSeal: {
      const protocol::SlotAssignment& assignment = context.map->GetAssignment(replica.slot);
      if (!assignment.pending || assignment.pending->epoch != replica.epoch) return true;
      SealReply reply = MakeSealReply(context, replica, assignment.active.GetLeader().node);
      PassLease(context, replica, reply);
      SendMessage(*replica.leader_peer, reply);
      // A passed lease redirects the writes that were held.
      ReleaseHeldWrites(context, replica);
      return true;
    }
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
