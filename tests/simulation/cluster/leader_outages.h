#pragma once

#include <vector>

#include "control/metadata/map_store.h"
#include "tests/simulation/cluster/cluster.h"
#include "tests/simulation/cluster/native_client.h"

namespace slotkv::simulation {

// Faults and a workload that exercise leaderless reads, whose races last for a few milliseconds.
// During each outage of the first register's leader, every native client reads that register
// open-loop, and writes it with almost no think time.
class LeaderOutages {
 public:
  LeaderOutages(RunContext& context, History& history, Cluster& cluster,
                std::vector<NativeClient*> clients);

  // Schedules one outage. The first is a single failure, during
  // which every get must be fast. Requires: the cluster is settled.
  void StartOutage();
  bool HasOutageEnded() const { return context_.world.GetTime() > end_time_; }

 private:
  // Each begins one outage now, and returns its duration.
  Duration FailLeader();
  Duration DisconnectLeader(Duration duration);
  Duration DisconnectLeaderWithShortLease();
  Duration DisconnectFollowers();
  Duration PauseSharedHost();

  void ReadRepeatedly(NativeClient& client);
  void WriteRepeatedly(NativeClient& client);
  void PartitionOneWay(Machine& source, Machine& destination, Duration start, Duration end);
  NodeHost& GetVoter(size_t index) { return cluster_.hosts[configuration_.voters[index].node]; }

  RunContext& context_;
  Random& random_;
  Cluster& cluster_;
  const std::vector<NativeClient*> clients_;
  std::vector<Register*> registers_;
  Register* const target_;
  control::MapStore store_;
  protocol::Configuration configuration_;  // Of the slot of `target_`, before the outage.
  size_t outage_count_ = 0;
  Instant end_time_;
  Instant single_writer_time_;  // From then on, only the first client writes in this outage.
  Instant latency_check_end_time_ = Instant::min();
};

}  // namespace slotkv::simulation
