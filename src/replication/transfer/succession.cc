#include "replication/transfer/succession.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// Bounds the task that caches them on the successor.
constexpr size_t kMaxCacheFillBytes = 16 * kKiB;

// Returns null unless the successor has caught up and may be warmed up. A learner that joins the
// voters without replacing the leader is promoted first, since that restores redundancy.
Progress* FindCaughtUpSuccessor(Replica& replica) {
  if (!replica.IsServing()) return nullptr;
  const Succession& succession = *replica.GetLeadership()->succession;
  Progress* const progress = replica.GetLeadership()->FindProgress(succession.successor);
  return progress != nullptr && (progress->IsVoter() || succession.replaces_leader) &&
                 progress->IsCaughtUp(replica.GetLeadership()->GetEpochStartSequence())
             ? progress
             : nullptr;
}

}  // namespace

Instant GetRetryExpiry(const ReplicatorHost& host, uint64_t timestamp_ms) {
  constexpr Duration kRetryPeriod = std::chrono::seconds(4);
  const uint64_t time_ms = host.GetUnixTimeMs();
  const std::chrono::milliseconds age(time_ms - std::min(time_ms, timestamp_ms));
  return host.GetTime() + kRetryPeriod - age;
}

void SuccessorWarmer::PostponeSuccession(SlotId slot, uint64_t timestamp_ms) {
  const Instant now = core_.host.GetTime();
  std::erase_if(retry_expiries_, [now](const auto& entry) { return entry.second <= now; });
  retry_expiries_[slot] = GetRetryExpiry(core_.host, timestamp_ms);
}

void SuccessorWarmer::UpdateSuccessor(Replica& replica,
                                      const protocol::SlotAssignment& assignment) {
  const NodeId node = assignment.target.empty() ? kNoNode : assignment.target.front();
  const Member successor = node != core_.cluster.GetSelf().node && core_.cluster.GetMap().IsUp(node)
                               ? core_.cluster.GetMap().GetCurrentMember(node)
                               : Member{};
  Succession& succession = replica.GetLeadership()->succession.GetMutable();
  if (succession.successor != successor) succession = {.successor = successor};
  succession.replaces_leader = assignment.IsLeaderReplacedByLearner();
  if (successor != Member{}) core_.sweeps.ScheduleRetry(replica);
}

const Progress* SuccessorWarmer::TickSuccession(Replica& replica) {
  Succession& succession = replica.GetLeadership()->succession.GetMutable();
  const Progress* const successor = FindCaughtUpSuccessor(replica);
  if (successor == nullptr) return nullptr;
  const CacheState state = PollCacheState(*successor);
  if (state == CacheState::kWarming) return nullptr;
  if (state == CacheState::kComplete) succession.cursor.is_done = true;
  if (!succession.cursor.is_done) return successor;
  ReportSuccessorReady(replica);
  return nullptr;
}

Progress* SuccessorWarmer::FindColdSuccessor(Replica& replica) {
  Progress* const successor = FindCaughtUpSuccessor(replica);
  return successor == nullptr || replica.GetLeadership()->succession->cursor.is_done ? nullptr
                                                                                     : successor;
}

size_t SuccessorWarmer::SendCachedValues(Replica& replica, const Progress& successor) {
  storage::ScanCursor& cursor = replica.GetLeadership()->succession.GetMutable().cursor;
  std::string puts;
  replica.partition.ExportCachedValues(replica.slot, cursor, kMaxCacheFillBytes, puts);
  if (!puts.empty()) {
    SendMessage(
        successor.GetPeer(),
        CommitNotice{MakeHeader(MessageType::kCacheFill, replica), replica.GetLogState().committed},
        puts);
  }
  if (cursor.is_done) ReportSuccessorReady(replica);
  return puts.size();
}

void SuccessorWarmer::HandleCacheFill(Replica& replica, const CommitNotice& message,
                                      std::string_view puts) {
  if (replica.NeedsCopy()) return;
  local_log_.LearnCommit(replica, message.committed);
  // Only at the same position are the leader's values those that the local index refers to.
  if (replica.GetLogState().committed != message.committed &&
      !SLOTKV_PLANTED_BUG("fill_cache_at_other_position")) {
    SLOTKV_PROBE("replication.cache_fill_ignored");
    return;
  }
  SLOTKV_PROBE("replication.cache_filled");
  replica.partition.ImportCachedValues(replica.slot, puts);
}

CacheState SuccessorWarmer::PollCacheState(const Progress& successor) const {
  return successor.GetPeer().cache_state.PollState(successor.GetPeer(), core_.host.GetTime());
}

void SuccessorWarmer::ReportSuccessorReady(const Replica& replica) {
  const auto expiry = retry_expiries_.find(replica.slot);
  if (expiry != retry_expiries_.end() && core_.host.GetTime() < expiry->second) return;
  core_.reports.AddReport(protocol::SlotReport::Type::kSuccessorReady, replica,
                          replica.GetLeadership()->succession->successor);
}

}  // namespace slotkv::replication
