#pragma once

#include <map>
#include <string_view>

#include "replication/core_services.h"
#include "replication/stream/local_log.h"

namespace slotkv::replication {

// Returns until when a client may retry a request of `timestamp_ms`. A leader that lacks the ID of
// that request could only report an unknown outcome.
Instant GetRetryExpiry(const ReplicatorHost& host, uint64_t timestamp_ms);

// Prepares a slot's preferred leader, the *successor*, to take over from this node: it waits
// until that has warmed its cache, sends its own cached values unless the successor has all rows in
// memory, then tells the controller to transfer the leadership.
class SuccessorWarmer {
 public:
  SuccessorWarmer(const CoreServices& core, LocalLog& local_log)
      : core_(core), local_log_(local_log) {}

  // Makes the successor the one that `assignment` prefers. Requires: `replica` has a Leadership.
  void UpdateSuccessor(Replica& replica, const protocol::SlotAssignment& assignment);

  // Call it when a follower has installed a copy of `slot` without the IDs of the requests up to
  // `timestamp_ms`.
  void PostponeSuccession(SlotId slot, uint64_t timestamp_ms);

  // Returns the successor if its warm-up is to be queued, or else null. Repeats the report that it
  // is ready. Requires: `replica` has a Leadership with a successor.
  const Progress* TickSuccession(Replica& replica);

  // Returns the successor if it has caught up and lacks cached values, or else null.
  static Progress* FindColdSuccessor(Replica& replica);

  // Sends that successor the next cached values, and returns their size.
  size_t SendCachedValues(Replica& replica, const Progress& successor);

  // Requires: the message is from the leader of the replica's latest configuration, in that epoch.
  void HandleCacheFill(Replica& replica, const CommitNotice& message, std::string_view puts);

 private:
  CacheState PollCacheState(const Progress& successor) const;
  void ReportSuccessorReady(const Replica& replica);

  const CoreServices core_;
  LocalLog& local_log_;
  std::map<SlotId, Instant> retry_expiries_;  // See PostponeSuccession().
};

}  // namespace slotkv::replication
