#pragma once

#include <map>

#include "replication/core_services.h"
#include "replication/reconfiguration/space_reservations.h"

namespace slotkv::replication {

// Decides when this node deletes a replica: once its slot has three others, or to free disk space
// and index memory for a slot that is unavailable until this node has stored it.
class ReplicaDisposal {
 public:
  // `stop_reads` is called before a voter drops its contents, which leaderless reads may still use.
  ReplicaDisposal(const CoreServices& core, SpaceReservations& learner_space,
                  Callback<void(SlotId)> stop_reads)
      : core_(core), learner_space_(learner_space), stop_reads_(std::move(stop_reads)) {}

  // Returns whether this node keeps `replica` although the map does not name it. Even a damaged one
  // may be the last, until its slot has three live voters in the epoch of its log or a later one.
  bool IsNeededAsSpare(const Replica& replica) const;

  // Returns whether the slot's activation may depend on the writes that `replica` receives now.
  bool IsBlockingActivation(const Replica& replica) const;

  // Returns whether `replica` is a learner whose partition keeps its free space for another slot.
  bool MustYieldSpace(const Replica& replica) const;

  // Gives up one other replica in the partition of `blocked`: a learner, or else one of three
  // voters, which the controller has to remove first.
  void EvictAnotherReplica(const Replica& blocked);

  // Drops the log and the contents of `replica`, unless a seal may need them.
  void DropIfUnconfigured(Replica& replica);

  // Makes room for a copy, after `replica` has refused data for lack of space. `committed` is the
  // leader's position. A voter drops its contents only as the last resort for an unavailable slot,
  // and only once every other active voter has confirmed that it holds data. It keeps a
  // placeholder.
  void DropOutdatedContents(Replica& replica, LogPosition committed);
  // Confirms to `requester`, whose log ends at `last`, that `replica` can take the place of that
  // log.
  void HandleHolderRequest(const Replica& replica, NodeId requester, LogPosition last) const;
  // Records that `holder` has confirmed this in the current epoch of `replica`.
  void RecordHolder(const Replica& replica, NodeId holder);

  // Requires: `replica.IsEvicted()`.
  void TickEviction(Replica& replica);

 private:
  struct ConfirmedHolders {
    Epoch epoch = 0;
    protocol::NodeList nodes;
  };

  // Returns whether all active voters but this node and the leader are confirmed holders. Sends a
  // request to each that is not.
  bool ConfirmOtherHolders(const Replica& replica);
  protocol::NodeList& GetConfirmedHolders(const Replica& replica);
  bool IsEvictable(const Replica& replica) const;
  bool CanFreeOtherReplica(const Replica& blocked) const;

  const CoreServices core_;
  SpaceReservations& learner_space_;
  Callback<void(SlotId)> stop_reads_;
  // By partition index. Until then, its free space is kept for the slots that await activation.
  std::map<size_t, Instant> space_reservation_expiries_;
  std::map<SlotId, ConfirmedHolders> confirmed_holders_;
};

}  // namespace slotkv::replication
