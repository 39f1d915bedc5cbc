#pragma once

#include <string_view>

#include "replication/core_services.h"
#include "replication/stream/local_log.h"

namespace slotkv::replication {

// Prepares a slot's preferred leader, the *successor*, to take over from this node: it waits
// until that has warmed its cache, sends its own cached values unless the successor has all rows in
// memory, then tells the controller to transfer the leadership.
class SuccessorWarmer {
 public:
  SuccessorWarmer(const CoreServices& core, LocalLog& local_log)
      : core_(core), local_log_(local_log) {}

  // Makes the successor the one that `assignment` prefers. Requires: `replica` has a Leadership.
  void UpdateSuccessor(Replica& replica, const protocol::SlotAssignment& assignment);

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
};

}  // namespace slotkv::replication
