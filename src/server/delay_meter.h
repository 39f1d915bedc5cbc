#pragma once

#include <memory>
#include <vector>

#include "io/loop/event_loop.h"
#include "io/peer/link_delay.h"
#include "io/peer/peer_transport.h"
#include "protocol/slot_map.h"
#include "storage/read/reader.h"

namespace slotkv::server {

// Measures how long the requests of one serving core wait for its processor and for the network.
//
// The first is the lateness of a timer. The second comes from probes that share their connections
// with replication: a loaded connection stalls on a loss or a queue that heartbeats hardly notice.
// A core without lookups and peer messages is *idle*, and measures nothing. Threads: that core.
class DelayMeter {
 public:
  DelayMeter(io::EventLoop& loop, io::PeerTransport& transport,
             const storage::ReaderStats& reader_stats);

  // Returns false unless `message` is a probe or its reply. Call it for every peer message.
  bool HandleMessage(const io::PeerSender& sender, std::string_view message);
  // Adds the delays since the previous call to `report`. Call it once in every kDelayInterval.
  void FinishInterval(const protocol::SlotMap& map, protocol::HealthReport& report);
  // Returns the end of the last interval in which the core served a lookup or replicated a write.
  Instant GetRequestTime() const { return request_time_; }

 private:
  struct ProbedLink {
    io::PeerSender peer;
    io::LinkDelay delay;
  };

  void RecordTick();
  ProbedLink* FindLink(NodeId node);
  // Returns the network delay of the interval that has ended.
  Duration SendProbes(Instant now);

  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  const storage::ReaderStats& reader_stats_;
  std::unique_ptr<io::Timer> tick_timer_;  // Active unless the core is idle.
  Instant tick_time_;                      // When it is due.
  Duration max_lateness_{};
  io::PeerSender last_sender_;            // Of a message other than a probe.
  bool has_received_message_ = false;     // Such a message, in this interval.
  bool has_replicated_write_ = false;     // In this interval.
  std::vector<ProbedLink> links_;         // To distinct nodes.
  Instant active_time_ = Instant::min();  // The end of the last interval that was not idle.
  Instant request_time_ = Instant::min();
  // These three are as of the start of the interval.
  Instant start_time_;
  uint64_t lookup_count_ = 0;
  Duration foreground_duration_{};
};

}  // namespace slotkv::server
