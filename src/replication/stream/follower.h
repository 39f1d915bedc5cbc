#pragma once

#include <bitset>
#include <string_view>

#include "replication/core_services.h"
#include "replication/reconfiguration/replica_disposal.h"
#include "replication/stream/local_log.h"

namespace slotkv::replication {

enum class Acknowledgement : uint8_t {
  kDurable,
  kAwaitsDurability,
  kWithdrawn,  // The epoch has ended, or the log has been or will be replaced.
};

// Answers, for a voter or learner, the leader of its latest configuration.
// Each handler requires that the message is from that leader, in that epoch.
class Follower {
 public:
  Follower(const CoreServices& core, ReplicaDisposal& disposal, LocalLog& local_log)
      : core_(core), disposal_(disposal), local_log_(local_log) {}

  // Returns false to postpone the message.
  bool HandleAppend(Replica& replica, const AppendMessage& message, std::string_view payload);

  // Replies only if the entry is neither appended nor postponed.
  AcceptResult HandleStreamEntry(Replica& replica, const AppendMessage& message,
                                 std::string_view payload);

  // Returns whether the stream may acknowledge the entry that it has appended at `position`.
  static Acknowledgement AcknowledgeStreamEntry(Replica& replica, LogPosition position);

  // Tells the leader about newly durable entries that no stream acknowledges.
  void AcknowledgeDurableEntries(Replica& replica);

  // Asks for a copy, or for a lost commit notice. Returns whether the follower needs another tick.
  static bool TickFollower(Replica& replica, Instant now);

 private:
  static void SendAppendReply(Replica& replica, uint8_t flags);
  void RefuseAppend(Replica& replica, const AppendMessage& message);
  static void ReplyIfMoreIsDurable(Replica& replica);
  AcceptResult AcceptLeaderEntry(Replica& replica, const AppendMessage& message,
                                 std::string_view payload);
  // Replies now if `result` requires it, and again when the entries that match are durable.
  void AnswerAppend(Replica& replica, const AppendMessage& message, AcceptResult result);

  const CoreServices core_;
  ReplicaDisposal& disposal_;
  LocalLog& local_log_;
  std::bitset<kSlotCount> may_owe_reply_;  // Saves a visit of the ReplyState.
};

}  // namespace slotkv::replication
