#include "replication/stream/follower.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// Otherwise a voter that has requested its removal would be promoted again before its copy.
bool WithholdsAcknowledgements(const Replica& replica) {
  return replica.RequestsRemoval() && !replica.IsLatestVoter();
}

Sequence GetAcknowledgeableSequence(const Replica& replica) {
  if (SLOTKV_PLANTED_BUG("acknowledge_before_sync")) return replica.commits.GetMatchedSequence();
  if (WithholdsAcknowledgements(replica)) return 0;
  return std::min(replica.commits.GetMatchedSequence(), replica.GetLogState().durable_sequence);
}

}  // namespace

bool Follower::HandleAppend(Replica& replica, const AppendMessage& message,
                            std::string_view payload) {
  const AcceptResult result = AcceptLeaderEntry(replica, message, payload);
  if (result == AcceptResult::kPostponed) return false;
  AnswerAppend(replica, message, result);
  return true;
}

AcceptResult Follower::HandleStreamEntry(Replica& replica, const AppendMessage& message,
                                         std::string_view payload) {
  const AcceptResult result = AcceptLeaderEntry(replica, message, payload);
  if (result != AcceptResult::kAppended && result != AcceptResult::kPostponed) {
    AnswerAppend(replica, message, result);
  }
  return result;
}

Acknowledgement Follower::AcknowledgeStreamEntry(Replica& replica, LogPosition position) {
  if (replica.GetEpoch() != position.epoch || !replica.HasLeaderPeer() || replica.NeedsCopy() ||
      replica.IsInstalling() || position.sequence > replica.commits.GetMatchedSequence() ||
      WithholdsAcknowledgements(replica)) {
    return Acknowledgement::kWithdrawn;
  }
  if (position.sequence > GetAcknowledgeableSequence(replica)) {
    return Acknowledgement::kAwaitsDurability;
  }
  return Acknowledgement::kDurable;
}

void Follower::AcknowledgeDurableEntries(Replica& replica) {
  if (!may_owe_reply_[replica.slot] || replica.replies.reply_sequence_ == 0) return;
  ReplyIfMoreIsDurable(replica);
  if (replica.replies.acknowledged_sequence_ < replica.replies.reply_sequence_)
    return core_.sweeps.AwaitDurability(replica);
  replica.replies.reply_sequence_ = 0;
  may_owe_reply_.reset(replica.slot);
}

bool Follower::TickFollower(Replica& replica, Instant now) {
  const bool awaits_leader = replica.NeedsCopy() ? !replica.HasIncomingCopy()
                                                 : replica.commits.GetCommitSequence() <
                                                       replica.commits.GetMatchedSequence();
  if (!awaits_leader || replica.IsInstalling()) return false;
  if (std::exchange(replica.replies.tick_sequence_, replica.commits.GetMatchedSequence()) ==
          replica.commits.GetMatchedSequence() &&
      replica.GetLeaderPeer()->AdmitRetry(replica.slot, now)) {
    SendAppendReply(replica, kAwaitsCommitFlag);
  }
  return true;
}

void Follower::SendAppendReply(Replica& replica, uint8_t flags) {
  // A reply would request a copy, which a matching digest makes unnecessary.
  if (replica.AwaitsDigests()) return;
  AppendReply reply{MakeHeader(MessageType::kAppendReply, replica, flags)};
  if (replica.NeedsCopy()) {
    reply.header.flags = kNeedsCopyFlag;
  } else {
    reply.matched_sequence = replica.commits.GetMatchedSequence();
    reply.durable_sequence = replica.replies.acknowledged_sequence_ =
        GetAcknowledgeableSequence(replica);
  }
  SendMessage(*replica.GetLeaderPeer(), reply);
}

void Follower::RefuseAppend(Replica& replica, const AppendMessage& message) {
  // A full replica would never reach the later deletes of the log, which a copy already reflects.
  const bool is_replay_stuck = message.previous_sequence < message.committed.sequence &&
                               replica.partition.GetPressure() != storage::Pressure{};
  if (is_replay_stuck) disposal_.DropOutdatedContents(replica, message.committed);
  const bool needs_copy = is_replay_stuck && !replica.IsInConfiguration();
  SendAppendReply(replica, needs_copy ? kNeedsCopyFlag : kRefusedFlag);
}

void Follower::ReplyIfMoreIsDurable(Replica& replica) {
  if (GetAcknowledgeableSequence(replica) > replica.replies.acknowledged_sequence_) {
    SendAppendReply(replica, 0);
  }
}

AcceptResult Follower::AcceptLeaderEntry(Replica& replica, const AppendMessage& message,
                                         std::string_view payload) {
  local_log_.CompareLogs(replica, message, payload);
  if (replica.NeedsCopy()) return AcceptResult::kGap;
  return local_log_.AcceptEntry(replica, replica.GetFollowedLeader(), message, payload);
}

void Follower::AnswerAppend(Replica& replica, const AppendMessage& message, AcceptResult result) {
  core_.sweeps.ScheduleRetry(replica);
  if (!replica.NeedsCopy()) replica.replies.tick_sequence_.reset();
  may_owe_reply_.set(replica.slot);
  replica.replies.reply_sequence_ = replica.commits.GetMatchedSequence();
  core_.sweeps.AwaitDurability(replica);
  if (result == AcceptResult::kAppended) {
    ReplyIfMoreIsDurable(replica);
  } else if (result == AcceptResult::kRefused) {
    RefuseAppend(replica, message);
  } else {
    SendAppendReply(replica, result == AcceptResult::kGap ? kGapFlag : 0);
  }
}

}  // namespace slotkv::replication
