#pragma once

#include <string_view>

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/reconfiguration/replica_disposal.h"
#include "replication/reconfiguration/space_reservations.h"
#include "replication/stream/follower_admission.h"
#include "replication/stream/local_log.h"
#include "replication/transfer/transfer_queue.h"
#include "replication/write/request_table.h"

namespace slotkv::replication {

// Replaces a follower's slot by a copy from the leader.
class CopyReceiver {
 public:
  CopyReceiver(const CoreServices& core, RequestTable& request_table,
               SpaceReservations& learner_space, ReplicaDisposal& disposal,
               FollowerAdmission& follower_admission, LocalLog& local_log, TransferQueue& transfers,
               SlotClockUpdater& clock_updater)
      : core_(core),
        request_table_(request_table),
        learner_space_(learner_space),
        disposal_(disposal),
        follower_admission_(follower_admission),
        local_log_(local_log),
        transfers_(transfers),
        clock_updater_(clock_updater) {}

  // Handles kCopyChunk and kCopyEnd. Returns false to postpone the message.
  // Requires: it is from the leader of the replica's latest configuration, in that epoch.
  bool HandleCopyChunk(Replica& replica, const CopyChunk& chunk, std::string_view payload);

  // Discards a copy whose sender has gone silent. Returns whether another tick is needed.
  static bool TickIncomingCopy(Replica& replica);

 private:
  void SendCopyReply(Replica& replica, const CopyChunk& chunk, uint8_t flags = 0) const;
  void RefuseCopy(Replica& replica, const CopyChunk& chunk);
  void FinishInstallation(const CopyChunk& end);
  void InstallCopy(Replica& replica, const CopyChunk& end, std::string_view payload);

  const CoreServices core_;
  RequestTable& request_table_;
  SpaceReservations& learner_space_;
  ReplicaDisposal& disposal_;
  FollowerAdmission& follower_admission_;
  LocalLog& local_log_;
  TransferQueue& transfers_;
  SlotClockUpdater& clock_updater_;
};

}  // namespace slotkv::replication
