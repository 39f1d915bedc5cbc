#pragma once

#include <bitset>

#include "replication/core_services.h"
#include "replication/lease/grantor.h"
#include "replication/lease/lease_handover.h"
#include "replication/lease/lease_table.h"
#include "replication/write/write_admission.h"

namespace slotkv::replication {

// Answers the seals and fetches of pending leaders. Each handler requires that the message is from
// the leader of the latest configuration, in that epoch.
class SealResponder {
 public:
  SealResponder(const CoreServices& core, const LeaseTable& leases, WriteAdmission& write_admission,
                LeaseHandover& handover, const Grantor& grantor)
      : core_(core),
        leases_(leases),
        write_admission_(write_admission),
        handover_(handover),
        grantor_(grantor) {}

  // Returns this replica's answer to a seal of `active`.
  SealReply MakeSealReply(const Replica& replica, const protocol::Configuration& active) const;

  // Answers the seal, or defers it. `flags` are those of its header.
  void HandleSeal(Replica& replica, uint8_t flags = 0);

  void HandleFetch(Replica& replica, const FetchRequest& request);

  // Returns whether this node's answer to a seal must wait until `replica` has no grantee.
  bool DeferSealIfGranted(const Replica& replica);
  // Returns whether a seal of `slot` was deferred, and forgets it.
  bool TakeDeferredSeal(SlotId slot);

 private:
  const CoreServices core_;
  const LeaseTable& leases_;
  WriteAdmission& write_admission_;
  LeaseHandover& handover_;
  const Grantor& grantor_;
  std::bitset<kSlotCount> has_deferred_seal_;
  std::bitset<kSlotCount> is_answering_fetch_;  // From the retained log.
};

}  // namespace slotkv::replication
