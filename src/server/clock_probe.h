// Reads the wall clocks of the nodes that run release 0.2.0, for the ClusterClock. Their heartbeats
// have no time, but the reply to a client's kHello has.
//
// A node whose client port refuses this one counts as agreeing with it, but only if most of etcd's
// members do. They cannot outvote this node, since there may be only one.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/lease/cluster_clock.h"
#include "server/node.h"

namespace slotkv::server {

// Threads: the control loop.
class ClockProbe {
 public:
  ClockProbe(io::EventLoop& loop, replication::ClusterClock& clock,
             control::MetadataStore& metadata_store, SecurityOptions security);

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

  struct Peer {
    Instant request_time = Instant::min();
    size_t unanswered_count = 0;  // Of the requests since its last answer.
    std::optional<Connection> connection;
  };

  void StartRound();
  void RecordEtcdTimes(const control::MemberTimes& times);

  io::EventLoop& loop_;
  replication::ClusterClock& clock_;
  control::MetadataStore& metadata_store_;
  SecurityOptions security_;
  std::shared_ptr<const protocol::SlotMap> map_;
  std::unique_ptr<io::Timer> round_timer_;
  std::map<NodeId, Peer> peers_;
  Instant next_etcd_request_time_ = Instant::min();  // Instant::max() during a request.
  Instant next_warning_time_ = Instant::min();
};

}  // namespace slotkv::server
