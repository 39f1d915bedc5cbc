// The three lower layers of a Replicator, which MapApplier and MessageDispatcher drive. A component
// calls only the components that are declared before it in this file.
#pragma once

#include <utility>

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/lease/grantee.h"
#include "replication/lease/grantor.h"
#include "replication/lease/leaderless_sessions.h"
#include "replication/lease/lease_handover.h"
#include "replication/lease/read_gate.h"
#include "replication/reconfiguration/reconfiguration.h"
#include "replication/reconfiguration/replica_disposal.h"
#include "replication/reconfiguration/seal_responder.h"
#include "replication/reconfiguration/space_reservations.h"
#include "replication/repair/content_verifier.h"
#include "replication/repair/record_repairer.h"
#include "replication/stream/committer.h"
#include "replication/stream/follower.h"
#include "replication/stream/follower_admission.h"
#include "replication/stream/local_log.h"
#include "replication/stream/log_sender.h"
#include "replication/stream/pressure_exchange.h"
#include "replication/stream/stream_sender.h"
#include "replication/stream/voter_health.h"
#include "replication/table/slot_task_runner.h"
#include "replication/transfer/copy_receiver.h"
#include "replication/transfer/succession.h"
#include "replication/transfer/transfer_queue.h"
#include "replication/write/expiry_sweeper.h"
#include "replication/write/request_table.h"
#include "replication/write/write_admission.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {

// A replica's own log, its space and its requests, in any role.
struct LogLayer {
  // `stop_reads` is called before the contents of a slot are dropped.
  LogLayer(const CoreServices& core, LeaseTable& lease_table, ReadGate& read_gate,
           Callback<void(SlotId)> stop_reads)
      : clock_updater(core),
        request_table(core.options.request_table_bytes),
        learner_space(core),
        voter_health(core, lease_table),
        pressure_exchange(core),
        outcomes(core, read_gate),
        disposal(core, learner_space, std::move(stop_reads)),
        follower_admission(core, learner_space, voter_health, disposal),
        local_log(core, request_table, outcomes, follower_admission, clock_updater),
        content_verifier(core) {}

  SlotClockUpdater clock_updater;
  RequestTable request_table;
  SpaceReservations learner_space;
  VoterHealth voter_health;
  PressureExchange pressure_exchange;
  WriteOutcomes outcomes;
  ReplicaDisposal disposal;
  FollowerAdmission follower_admission;
  LocalLog local_log;
  ContentVerifier content_verifier;
};

// The leases, grants and sessions under which a replica serves reads.
struct LeaseLayer {
  LeaseLayer(const CoreServices& core, LeaseTable& lease_table, ReadGate& read_gate, LogLayer& log)
      : grantor(core, read_gate.GetFollowerGate()),
        follower_committer(core, lease_table, log.local_log),
        leaderless_sessions(core, lease_table, read_gate.GetFollowerGate(), follower_committer),
        append_times(read_gate.GetAppendTimes()),
        handover(core, lease_table, read_gate, log.local_log) {}

  Grantor grantor;
  FollowerCommitter follower_committer;
  LeaderlessSessions leaderless_sessions;
  AppendTimeTracker append_times;
  LeaseHandover handover;
};

// What a replica does in each of its roles.
struct RoleLayer {
  RoleLayer(const CoreServices& core, LeaseTable& lease_table, ReadGate& read_gate, LogLayer& log,
            LeaseLayer& leases)
      : stream_sender(core),
        committer(core, leases.grantor, log.local_log, stream_sender, leases.append_times),
        successor_warmer(core, log.local_log),
        transfers(core, log.request_table, successor_warmer),
        log_sender(core, stream_sender, committer, transfers, leases.append_times,
                   log.clock_updater),
        write_admission(core, read_gate, log.request_table, log.voter_health, stream_sender,
                        transfers, log_sender, log.clock_updater),
        expiry_sweeper(core, read_gate, write_admission),
        slot_tasks(core, read_gate, write_admission),
        record_repairer(core, write_admission),
        follower(core, log.disposal, log.local_log),
        copy_receiver(core, log.request_table, log.learner_space, log.disposal,
                      log.follower_admission, log.local_log, transfers, log.clock_updater),
        seal_responder(core, lease_table, write_admission, leases.handover, leases.grantor),
        reconfigurator(core, log.outcomes, log.local_log, committer, log_sender, leases.handover,
                       seal_responder, log.clock_updater) {}

  // A leader.
  StreamSender stream_sender;
  Committer committer;
  SuccessorWarmer successor_warmer;
  TransferQueue transfers;
  LogSender log_sender;
  WriteAdmission write_admission;
  ExpirySweeper expiry_sweeper;
  SlotTaskRunner slot_tasks;
  RecordRepairer record_repairer;
  // A follower.
  Follower follower;
  CopyReceiver copy_receiver;
  // Either one, during a reconfiguration.
  SealResponder seal_responder;
  Reconfigurator reconfigurator;
};

}  // namespace slotkv::replication
