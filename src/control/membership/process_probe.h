// Finds out which registered processes are running. It needs no incarnation, since it only reads
// the hello with which a peer port greets every connection.
#pragma once

#include <list>
#include <set>

#include "io/loop/event_loop.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

class ProcessProbe {
 public:
  using ResultCallback = Callback<void(const std::set<NodeId>& running_nodes)>;

  explicit ProcessProbe(io::EventLoop& loop);

  // Connects to the peer addresses that `nodes` have in `map`, and calls `on_done` within 1 s.
  // Requires: no probe is in progress.
  void ProbeNodes(const protocol::SlotMap& map, const std::vector<NodeId>& nodes,
                  ResultCallback on_done);
  // Returns whether an address neither answered nor refused the last probe.
  bool HasTimedOut() const { return open_connection_count_ > 0; }

 private:
  class Connection final : public io::StreamHandler {
   public:
    Connection(ProcessProbe& probe, NodeId node, const std::string& address)
        : probe_(probe), node_(node), stream_(probe.loop_.Connect(address, *this)) {}

    size_t OnReceive(std::string_view input) override;
    void OnClose(const absl::Status& status) override;

   private:
    ProcessProbe& probe_;
    NodeId node_;
    std::unique_ptr<io::Stream> stream_;
  };

  void FinishProbe();

  io::EventLoop& loop_;
  std::unique_ptr<io::Timer> finish_timer_;
  uint64_t cluster_checksum_ = 0;
  std::list<Connection> connections_;
  size_t open_connection_count_ = 0;
  std::set<NodeId> running_nodes_;
  ResultCallback on_done_;
};

}  // namespace slotkv::control
