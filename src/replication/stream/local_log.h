#pragma once

#include <string_view>

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/stream/follower_admission.h"
#include "replication/write/request_table.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {

// Operations on a replica's own log that leaders and followers share.
class LocalLog {
 public:
  LocalLog(const CoreServices& core, RequestTable& request_table, WriteOutcomes& outcomes,
           FollowerAdmission& follower_admission, SlotClockUpdater& clock_updater)
      : core_(core),
        request_table_(request_table),
        outcomes_(outcomes),
        follower_admission_(follower_admission),
        clock_updater_(clock_updater) {}

  // Learns that `position` is committed, and applies the entries that this allows.
  void LearnCommit(Replica& replica, LogPosition position);

  // Applies the committed entries that are durable, and finishes their writes.
  void ApplyCommittedEntries(Replica& replica);

  // Makes the log follow the sender's by the entry in `message`, and learns the sender's commit.
  AcceptResult AcceptEntry(Replica& replica, Member sender, const AppendMessage& message,
                           std::string_view payload);

  // Calls Replica::CompareWithLeaderLog() with each position that `message` states.
  void CompareLogs(Replica& replica, const AppendMessage& message, std::string_view payload);

 private:
  const CoreServices core_;
  RequestTable& request_table_;
  WriteOutcomes& outcomes_;
  FollowerAdmission& follower_admission_;
  SlotClockUpdater& clock_updater_;
};

}  // namespace slotkv::replication
