#pragma once

#include "replication/core_services.h"

namespace slotkv::replication {

// Returns the replica of `slot` if this process serves as the leader of the latest configuration in
// the core's map, and has committed the first entry of that epoch. Its contents then include every
// entry of an earlier epoch that ever commits, and any later leader has a later map. Otherwise
// returns null.
inline Replica* FindEstablishedLeader(const CoreServices& core, SlotId slot) {
  Replica* const replica = core.replicas.FindReplica(slot);
  if (replica == nullptr || !replica->IsServing()) return nullptr;
  const Epoch epoch = core.cluster.GetAssignment(slot).GetLatestConfiguration().epoch;
  return replica->GetEpoch() == epoch && replica->GetLogState().committed.epoch == epoch ? replica
                                                                                         : nullptr;
}

}  // namespace slotkv::replication
