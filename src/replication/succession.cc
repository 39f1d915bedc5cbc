#include "replication/succession.h"

#include "base/instrumentation.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"

namespace slotkv::replication {
namespace {

// Bounds the task that caches them on the successor.
constexpr size_t kMaxCacheFillBytes = 16 * kKiB;

// Returns null unless the successor has caught up and may be warmed up. A learner that joins the
// voters without replacing the leader is promoted first, since that restores redundancy.
Progress* FindCaughtUpSuccessor(Replica& replica) {
  if (!replica.IsServing()) return nullptr;
  const Succession& succession = replica.leadership->succession;
  Progress* const progress = FindProgress(*replica.leadership, succession.successor);
  return progress != nullptr && (progress->is_voter || succession.replaces_leader) &&
                 IsCaughtUp(replica, *progress)
             ? progress
             : nullptr;
}

void ReportSuccessorReady(Context& context, const Replica& replica) {
  context.Report(protocol::SlotReport::Type::kSuccessorReady, replica,
                 replica.leadership->succession.successor);
}

}  // namespace

void UpdateSuccessor(Context& context, Replica& replica,
                     const protocol::SlotAssignment& assignment) {
  const NodeId node = assignment.target.empty() ? kNoNode : assignment.target.front();
  const Member successor = node != context.self.node && context.map->IsUp(node)
                               ? context.map->GetCurrentMember(node)
                               : Member{};
  Succession& succession = replica.leadership->succession;
  if (succession.successor != successor) succession = {.successor = successor};
  succession.replaces_leader = assignment.IsLeaderReplacedByLearner();
  if (successor != Member{}) context.ScheduleRetry(replica);
}

bool TickSuccession(Context& context, Replica& replica) {
  const Succession& succession = replica.leadership->succession;
  if (succession.successor == Member{}) return false;
  if (FindCaughtUpSuccessor(replica) == nullptr) return true;
  if (succession.cursor.is_done) {
    ReportSuccessorReady(context, replica);
  } else {
    context.warm_up_slots.Push(replica.slot);
  }
  return true;
}

void ContinueWarmUp(Context& context, Instant now) {
  if (context.warm_up_slots.IsEmpty() || now < context.send_pacer.GetNextTime()) return;
  Replica* const replica = context.FindReplica(context.warm_up_slots.GetFirst());
  Progress* const progress = replica == nullptr ? nullptr : FindCaughtUpSuccessor(*replica);
  // The slot's next tick queues it again.
  if (progress == nullptr || replica->leadership->succession.cursor.is_done ||
      progress->peer->link.GetBacklogBytes() > context.options.link_window_bytes) {
    context.warm_up_slots.Pop();
    return;
  }
  storage::ScanCursor& cursor = replica->leadership->succession.cursor;
  std::string puts;
  replica->partition.ExportCachedValues(replica->slot, cursor, kMaxCacheFillBytes, puts);
  context.send_pacer.Charge(now, puts.size());
  if (!puts.empty()) {
    SendMessage(*progress->peer,
                CommitNotice{MakeHeader(MessageType::kCacheFill, *replica),
                             replica->GetLogState().committed},
                puts);
  }
  if (!cursor.is_done) return;
  context.warm_up_slots.Pop();
  ReportSuccessorReady(context, *replica);
}

void HandleCacheFill(Context& context, Replica& replica, const CommitNotice& message,
                     std::string_view puts) {
  if (replica.NeedsCopy()) return;
  LearnCommit(context, replica, message.committed);
  // Only at the same position are the leader's values those that the local index refers to.
  if (replica.GetLogState().committed != message.committed &&
      !SLOTKV_PLANTED_BUG("fill_cache_at_other_position")) {
    SLOTKV_PROBE("replication.cache_fill_ignored");
    return;
  }
  SLOTKV_PROBE("replication.cache_filled");
  replica.partition.ImportCachedValues(replica.slot, puts);
}

}  // namespace slotkv::replication
