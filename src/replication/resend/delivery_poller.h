#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/core_services.h"
#include "replication/resend/origin_table.h"

namespace slotkv::replication {

// Keeps the connections of an OriginTable up to date by asking their cores, and answers such
// queries through this core's DeliveryReporter. A core exchanges messages with one core of each
// other node, which relays them, so the number of links does not grow with the square of the cores.
class DeliveryPoller {
 public:
  DeliveryPoller(const CoreServices& core, OriginTable& table) : core_(core), table_(table) {}

  void SetReporter(DeliveryReporter& reporter) { reporter_ = &reporter; }

  // Makes the next SendAwaitedQueries() ask about `connection`.
  void RequestReport(OriginConnection& connection);
  // Adds DeliveryReporter::ProbeClient() to that query. Only a connection's earliest write counts.
  void RequestProbe(const protocol::WriteOrigin& origin, uint8_t flags);
  void SendAwaitedQueries(Instant now);
  // Asks about the connections that are due. One is asked less often the longer it has not written.
  void SendPeriodicQueries(uint8_t flags, Instant now);

  // Returns a lower bound on the start of the write of `origin` or of its silence, by this node's
  // clock.
  Instant GetMinSendTime(const protocol::WriteOrigin& origin) const;

  // Answers, applies or relays `message`. Returns whether it was a report that a write awaits.
  bool HandleMessage(std::string_view message);

 private:
  using Queries = std::map<io::PeerEndpoint, std::string>;  // Encoded connection IDs, by reporter.

  struct NodeClock {
    Duration min_offset{};
    ClockPause pause;
  };

  // Returns the latest pause of this node's clock, which `query` may be the first message to show.
  ClockPause DetectPause(const DeliveryMessage& query);
  ClockPause GetPause() const;
  void SendQueries(DeliveryMessage query, const Queries& queries);
  void SendMessage(const DeliveryMessage& message, std::string_view payload);
  void AnswerQuery(DeliveryMessage message, ByteReader ids);
  void ApplyReports(const DeliveryMessage& message, ByteReader reports);
  io::PeerEndpoint GetSelf() const { return {core_.options.node, core_.options.core}; }

  const CoreServices core_;
  OriginTable& table_;
  DeliveryReporter* reporter_ = nullptr;
  std::vector<uint64_t> requested_ids_;
  std::map<uint64_t, DeliveryMessage> probes_;  // By connection ID.
  std::map<NodeId, NodeClock> node_clocks_;     // By the last report of each node.
};

}  // namespace slotkv::replication
