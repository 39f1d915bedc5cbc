#pragma once

#include <string_view>

#include "replication/core_services.h"
#include "replication/reconfiguration/replica_disposal.h"
#include "replication/reconfiguration/space_reservations.h"
#include "replication/stream/voter_health.h"

namespace slotkv::replication {

enum class AcceptResult : uint8_t {
  kAppended,
  kAlreadyHeld,  // Also the result of a probe that found no gap.
  kGap,
  kPostponed,  // Input is resumed when the message can be handled.
  kRefused,
};

// Decides whether this node writes, postpones or refuses what another node replicates to it.
class FollowerAdmission {
 public:
  FollowerAdmission(const CoreServices& core, SpaceReservations& learner_space,
                    VoterHealth& voter_health, ReplicaDisposal& disposal)
      : core_(core),
        learner_space_(learner_space),
        voter_health_(voter_health),
        disposal_(disposal) {}

  // Checks for room for another node's `mutations`. Returns kAppended if it has granted
  // `reservation`. `is_committed` states that they are part of a copy, or of an entry that the
  // sender has committed.
  AcceptResult AdmitReplicatedWrite(Replica& replica, std::string_view mutations, bool is_committed,
                                    storage::Reservation& reservation);

 private:
  // Returns whether the replica's uncommitted entries are freed only after it has accepted more.
  // The disk capacity is exceeded only if the controller has no alternative to this node.
  bool MayExceedLimits(const Replica& replica, storage::Admission admission) const;
  storage::Reservation ReserveSpace(Replica& replica, std::string_view mutations) const;

  const CoreServices core_;
  SpaceReservations& learner_space_;
  VoterHealth& voter_health_;
  ReplicaDisposal& disposal_;
};

}  // namespace slotkv::replication
