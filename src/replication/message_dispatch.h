#pragma once

#include <string_view>

#include "replication/core_services.h"
#include "replication/lease/grantee.h"
#include "replication/lease/grantor.h"
#include "replication/reconfiguration/map_applier.h"
#include "replication/reconfiguration/reconfiguration.h"
#include "replication/reconfiguration/seal_responder.h"
#include "replication/reconfiguration/space_reservations.h"
#include "replication/stream/committer.h"
#include "replication/stream/follower.h"
#include "replication/stream/local_log.h"
#include "replication/stream/log_sender.h"
#include "replication/transfer/copy_receiver.h"
#include "replication/transfer/succession.h"
#include "replication/transfer/transfer_queue.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {

// Passes the messages about single slots and read leases to the components that handle them.
class MessageDispatcher {
 public:
  MessageDispatcher(const CoreServices& core, SpaceReservations& learner_space,
                    WriteOutcomes& outcomes, GrantHolder& grant_holder, Grantor& grantor,
                    LocalLog& local_log, Committer& committer, SuccessorWarmer& successor_warmer,
                    TransferQueue& transfers, LogSender& log_sender, Follower& follower,
                    CopyReceiver& copy_receiver, SealResponder& seal_responder,
                    Reconfigurator& reconfigurator, MapApplier& map_applier,
                    ReplicaDisposal& disposal)
      : core_(core),
        learner_space_(learner_space),
        outcomes_(outcomes),
        grant_holder_(grant_holder),
        grantor_(grantor),
        local_log_(local_log),
        committer_(committer),
        successor_warmer_(successor_warmer),
        transfers_(transfers),
        log_sender_(log_sender),
        follower_(follower),
        copy_receiver_(copy_receiver),
        seal_responder_(seal_responder),
        reconfigurator_(reconfigurator),
        map_applier_(map_applier),
        disposal_(disposal) {}

  // Validates, fences and handles a peer's message about one slot. A malformed or outdated message
  // is ignored. Returns false to postpone the message.
  bool DispatchSlotMessage(Member sender, const MessageHeader& header, std::string_view message);

  // Requires: the type of `message` is from kLeaseRequest to kRelease.
  void DispatchReadLeaseMessage(const io::PeerSender& sender, const ReadLeaseMessage& message);

  // Continues the commits, or the seal, that have awaited a grantee of `replica`.
  void ResumeAfterGrantees(Replica& replica);

 private:
  bool DispatchToFollower(Replica& replica, MessageType type, ByteReader reader);
  bool DispatchToLeader(Replica& replica, Member sender, MessageType type, ByteReader reader);

  const CoreServices core_;
  SpaceReservations& learner_space_;
  WriteOutcomes& outcomes_;
  GrantHolder& grant_holder_;
  Grantor& grantor_;
  LocalLog& local_log_;
  Committer& committer_;
  SuccessorWarmer& successor_warmer_;
  TransferQueue& transfers_;
  LogSender& log_sender_;
  Follower& follower_;
  CopyReceiver& copy_receiver_;
  SealResponder& seal_responder_;
  Reconfigurator& reconfigurator_;
  MapApplier& map_applier_;
  ReplicaDisposal& disposal_;
};

}  // namespace slotkv::replication
