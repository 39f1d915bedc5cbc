// What the cores of one frontend and its control loop share.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/counter.h"
#include "frontend/auth/known_sources.h"
#include "frontend/connection/memory_semaphore.h"
#include "frontend/forwarding/primary_search.h"
#include "frontend/frontend.h"
#include "frontend/monitoring/hot_slots.h"
#include "frontend/monitoring/slot_sampler.h"
#include "frontend/resp/cursor_table.h"
#include "frontend/resp/topology.h"

namespace slotkv::frontend {

class Core;

// Written by one core.
struct CoreStats {
  Counter command_count;
  Counter batch_count;
  Counter expired_batch_count;
  Counter read_key_count;
  Counter write_count;
  Counter held_read_count;
  Counter confirmation_count;
  Counter clock_probe_count;
  Counter repeated_batch_count;
  Counter follower_read_count;
  Counter follower_refusal_count;
  Counter forwarded_command_count;
  Counter redirect_count;
  Counter unavailable_count;
  Counter invalid_request_count;
  Counter overload_refusal_count;
  Counter disk_full_count;
  Counter index_full_count;
  Counter unknown_outcome_count;
  Counter write_stall_count;
  Counter memory_stall_count;
  Counter evicted_connection_count;
  Counter shed_connection_count;
  Counter moved_connection_count;
  Counter write_bytes_in_flight;
  Counter client_bytes;  // Without what the reserve covers.
  RequestSamplers samplers;
};

// Asks the host for a round of heartbeats. Their replies cover the reads of slots with overdue
// entries.
class ConfirmationRequest final : private io::Task {
 public:
  explicit ConfirmationRequest(server::FrontendHost& host) : host_(host) {}

  // Threads: that of `loop`.
  void Send(io::EventLoop& loop) {
    if (!is_in_transit_.exchange(true)) loop.Send(kControlLoop, *this);
  }
  // Does nothing if any core has sent one by this method within `interval`.
  void SendAtInterval(io::EventLoop& loop, Instant now, Duration interval) {
    Instant time = send_time_.load();
    if (now >= time + interval && send_time_.compare_exchange_strong(time, now)) Send(loop);
  }

 private:
  void Run() override {
    is_in_transit_.exchange(false);
    host_.RequestConfirmation();
  }

  server::FrontendHost& host_;
  std::atomic<bool> is_in_transit_{false};
  std::atomic<Instant> send_time_{Instant::min()};
};

struct NodeState {
  NodeState(const server::FrontendOptions& options, const server::FrontendContext& context);
  ~NodeState();

  size_t CountConnections() const;
  bool ForwardsCommands() const { return options.resp_topology == server::RespTopology::kSingle; }

  // Constant once the loops run.
  const server::FrontendOptions options;
  const server::FrontendContext context;
  const MemoryLimits limits;
  const MemoryLimits peer_limits;  // See GetForwardedMemoryBytes().
  const size_t idle_connection_bytes;
  const size_t max_connection_count;
  const Instant start_time;
  // Added to a ClientState::id, it makes that unique in the cluster.
  const uint64_t connection_id_base = context.control_loop.GetRandom();
  std::vector<std::unique_ptr<Core>> cores;
  std::atomic<HotSlots> hot_slots;       // Threads: the control loop writes it, once per second.
  std::atomic<uint8_t> result_flags{0};  // FrameHeader::flags of kResults. Threads: the same.
  std::atomic<bool> is_serving_lookups{false};  // Threads: the same.

  // Threads: all.
  SharedClientMemory client_memory;
  SharedClientMemory peer_memory;
  CursorTable scan_cursors;
  std::atomic<uint64_t> next_slow_request_id{0};
  std::atomic<size_t> open_rejected_count{0};  // These are not in any core's connection count.
  // The node is stopping and no longer listens, and only finishes the RESP pipelines in progress.
  std::atomic<bool> is_port_closed{false};
  std::atomic<size_t> tunnel_count{0};  // Each counts as a connection, for the one to its target.
  alignas(kCacheLineBytes) ConfirmationRequest confirmation;

  // Threads: the control loop.
  server::ClientAccessPolicy access;
  std::shared_ptr<const protocol::SlotMap> map;
  // For the RESP topologies: `map` with the activations that this node's redirects anticipate.
  std::shared_ptr<const protocol::SlotMap> redirect_map;
  TopologyReplies topology;  // Of these maps; built on demand.
  KnownSources known_sources;
  PrimaryPins primary_pins{options.node};
  Callback<void(io::Socket)> accept_tunnel;  // Admits a client that another node relays.
  uint64_t accepted_connection_count = 0;
  uint64_t rejected_connection_count = 0;
};

}  // namespace slotkv::frontend
