#pragma once

#include "replication/clock/slot_clock_table.h"
#include "replication/cluster_view.h"
#include "replication/commit_window.h"
#include "replication/peer_table.h"
#include "replication/poll_timer.h"
#include "replication/replica_sweeps.h"
#include "replication/replica_table.h"
#include "replication/replicator_host.h"
#include "replication/replicator_options.h"
#include "replication/report_queue.h"

namespace slotkv::replication {

class GrantHolder;
class OriginStore;

// The clock, tables and queues of one core. None of them implements a rule of the protocol. The
// components that do receive each other as constructor arguments, in the order of replicator.h.
struct CoreServices {
  SlotTimeStamp ReadSlotClock(SlotId slot) const { return clocks.ReadClock(slot, host.GetTime()); }

  const ReplicatorOptions& options;
  ReplicatorHost& host;
  PollTimer& poll_timer;
  const ClusterView& cluster;
  ReplicaTable& replicas;
  PeerTable& peers;
  ReplicaSweeps& sweeps;
  CommitWindow& window;
  ReportQueue& reports;
  OriginStore& origins;
  GrantHolder& grants;
  SlotClockTable& clocks;
  PeerClocks& peer_clocks;
};

}  // namespace slotkv::replication
