// Reads the wall clocks of the nodes that run release 0.2.0, for the ClusterClock. Their heartbeats
// have no time, but the reply to a client's kHello has.
#pragma once

#include <list>
#include <memory>

#include "replication/lease/lease_table.h"
#include "server/node.h"

namespace slotkv::server {

// Threads: the control loop.
class ClockProbe {
 public:
  ClockProbe(io::EventLoop& loop, replication::LeaseTable& leases, SecurityOptions security);

  void SetSecurity(const SecurityOptions& security) { security_ = security; }
  void SetMap(std::shared_ptr<const protocol::SlotMap> map);

 private:
  class Connection final : public io::StreamHandler {
   public:
    Connection(ClockProbe& probe, NodeId node, const protocol::NodeInfo& info);

    size_t OnReceive(std::string_view input) override;
    void OnClose(const absl::Status& /*status*/) override { stream_.reset(); }

   private:
    void SendHello();

    ClockProbe& probe_;
    NodeId node_;
    Instant start_time_;
    std::unique_ptr<io::Stream> stream_;
  };

  void StartRound();

  io::EventLoop& loop_;
  replication::LeaseTable& leases_;
  SecurityOptions security_;
  std::shared_ptr<const protocol::SlotMap> map_;
  std::unique_ptr<io::Timer> round_timer_;
  std::list<Connection> connections_;
  size_t unchecked_round_count_ = 0;  // Of the rounds in which a running node was to be asked.
};

}  // namespace slotkv::server
