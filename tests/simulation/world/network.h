#pragma once

#include <absl/status/status.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/net/stream.h"
#include "tests/simulation/world/scheduler.h"

namespace slotkv::simulation {

class Connection;
class Machine;

// A test may change these at any time.
struct NetworkConditions {
  DurationRange latency{std::chrono::microseconds(20), std::chrono::microseconds(300)};
  // A segment is lost with this probability, and arrives after `retransmission_delay`.
  double loss_probability = 0;
  const Machine* lossy_machine = nullptr;  // If set, only its connections lose segments.
  // Also the interval at which a segment retries to cross a partition.
  DurationRange retransmission_delay{std::chrono::milliseconds(20), std::chrono::milliseconds(300)};
  // The probability of splitting a segment, and then of splitting its remainder again.
  double fragmentation_probability = 0.1;
  // The bytes that one direction of a connection holds before the sender is blocked.
  size_t socket_buffer_bytes = 64 * kKiB;
};

// TCP between machines. The host of an address is a machine's name; "localhost" and loopback
// addresses mean the caller's machine. A listener accepts on its port, whatever its host.
class Network {
 public:
  explicit Network(Scheduler& scheduler) : events_(scheduler) {}

  NetworkConditions& GetConditions() { return conditions_; }

  // Holds back all that `source` sends to `destination`. It arrives some time after healing. New
  // connections need both directions.
  void PartitionOneWay(const Machine& source, const Machine& destination);
  void Partition(const Machine& first, const Machine& second);
  // Partitions `machine` from every other machine that exists.
  void Isolate(const Machine& machine);
  void Heal(const Machine& first, const Machine& second);
  void HealAll() { blocked_routes_.clear(); }
  bool IsReachable(const Machine& source, const Machine& destination) const;

  // While it is blocked, new connections to `port` of `machine` get no answer.
  void SetPortBlocked(const Machine& machine, uint16_t port, bool is_blocked);

  // These affect each existing connection of `machine` with `probability`. A reset fails both ends.
  // A black hole delivers nothing more and reports nothing; new connections still work.
  void ResetConnections(const Machine& machine, double probability = 1);
  void BlackHoleConnections(const Machine& machine, double probability = 1);

  // Counts the connections that are open at one end or both.
  size_t GetConnectionCount() const { return connections_.size(); }
  // Counts the bytes that sockets have taken since the start.
  uint64_t GetSentBytes() const { return sent_bytes_; }

  // The remaining methods are for the simulator.

  using AcceptCallback = Callback<void(io::Socket)>;

  void AddMachine(Machine& machine);
  Machine* FindMachine(const std::string& name) const;
  // Returns false if `port` is in use. The listener ends when `events` stop.
  bool AddListener(const Machine& machine, uint16_t port, EventGroup& events,
                   AcceptCallback on_accept);
  void StopListener(const Machine& machine, uint16_t port);
  void RemoveListeners(const EventGroup& events);
  // Closes the sockets of `machine` without notifying their peers.
  void DropSockets(const Machine& machine);

 private:
  friend Connection;
  friend class Endpoint;

  struct Listener {
    EventGroup* events;
    AcceptCallback on_accept;
    bool is_stopped = false;
  };

  std::vector<Connection*> SelectConnections(const Machine& machine, double probability);

  NetworkConditions conditions_;
  EventGroup events_;
  std::map<std::string, Machine*> machines_;
  std::set<std::pair<size_t, size_t>> blocked_routes_;         // Source and destination indexes.
  std::map<std::pair<size_t, uint16_t>, Listener> listeners_;  // By machine index and port.
  std::set<std::pair<size_t, uint16_t>> blocked_ports_;        // The same.
  std::map<uint64_t, Connection*> connections_;                // In the order of creation.
  uint64_t next_connection_id_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace slotkv::simulation
