// How a slot's replica asks the core of a RESP connection which replies its client has received.
#pragma once

#include <string>
#include <string_view>

#include "io/peer/peer_transport.h"
#include "protocol/write_origin.h"
#include "replication/messages.h"

namespace slotkv::replication {

// MessageHeader::flags of both messages.
inline constexpr uint8_t kAwaitedFlag = 1;        // A write waits for the report.
inline constexpr uint8_t kPressureFlag = 2;       // The requester needs the report to free memory.
inline constexpr uint8_t kPreviousValueFlag = 4;  // The probed write would return a value.
// Nothing but a fault can change the type of the probed write's reply.
inline constexpr uint8_t kStableReplyFlag = 8;

// A node's monotonic clock may have missed `duration` before it showed `end_time`.
struct ClockPause {
  // Returns what the clock would have shown in place of `time`, had it been set back by the pause.
  uint64_t AdjustTime(uint64_t time) const { return time - (time <= end_time ? duration : 0); }

  uint64_t end_time = 0;
  uint64_t duration = 0;
};

// The payload of kDeliveryQuery is connection IDs. That of kDeliveryReport is ConnectionReports.
struct DeliveryMessage {
  MessageHeader header;
  io::PeerEndpoint requester;
  io::PeerEndpoint reporter;
  Instant query_time;  // By the requester's clock.
  // If not zero, this write of the query's one connection would succeed, and awaits only proof that
  // its client is still connected.
  uint64_t probe_sequence = 0;
  ClockPause pause;  // In a report: the latest of the reporter.
};

enum class ClientLiveness : uint64_t {
  kOpen = 0,
  kHungUp = 1,   // The client has closed its side, and a write has no reply yet.
  kClosing = 2,  // The same without such a write. One of the final two states follows soon.
  kClosed = 3,   // The client has received every reply.
  kLost = 4,     // The connection has ended, and the client may lack replies.
};

// Sequences and times are in ns of the reporter's clock, like protocol::WriteOrigin::sequence.
struct DeliveryReport {
  uint64_t connection_id = 0;
  ClientLiveness liveness = ClientLiveness::kOpen;
  uint64_t acknowledged_sequence = 0;  // The client's host has the replies through this time.
  uint64_t consumed_sequence = 0;      // The client has gone on after the replies through this one.
  uint64_t alive_time = 0;             // The client had not given up the connection by then.
  uint64_t report_time = 0;
  uint64_t open_time = 0;  // The client's socket has accepted output from this time or later.
  uint64_t pipeline_sequence = 0;  // Of the first write of the last pipeline that has one.
  // An `open_time` after which the connection has stayed open for kMinClientTimeout. A proxy
  // accepts output for a client that has left, and passes on its FIN or reset only later.
  uint64_t confirmed_open_time = 0;
  uint64_t pending_bytes = 0;  // The output that the client's host has not acknowledged.
  // Not zero if the input may have filled the receive window. A proxy can then hold the client's
  // FIN for any time, and still acknowledge output.
  uint64_t has_long_input = 0;
};

// A pipeline that a connection may have in progress.
struct PipelineReport {
  protocol::PipelineId id;
  uint64_t sequence = 0;  // Of its first write.
  uint64_t write_count = 0;
};
using PipelineReports = std::array<PipelineReport, 4>;

struct ConnectionReport : DeliveryReport {
  PipelineReports pipelines{};   // All zero if the reporter has forgotten the connection.
  uint64_t write_count = 0;      // The protocol::WritePosition::index of its next write.
  uint64_t series_sequence = 0;  // The client has awaited a reply after the writes before it.
};

// The frontend of one core. Threads: that core.
class DeliveryReporter {
 public:
  virtual ~DeliveryReporter() = default;

  // Appends a ConnectionReport to `reports`, unless the connection is between two cores. Returns
  // the core to ask instead, or this one. `flags` are those of the query.
  virtual LoopIndex ReportDelivery(uint64_t connection_id, uint8_t flags, std::string& reports) = 0;
  // Sends the first byte of the successful reply to the write `sequence`, if that is the next
  // output. A closed socket answers it with a reset.
  virtual void ProbeClient(uint64_t connection_id, uint64_t sequence, uint8_t flags) = 0;
  // Passes `message` to WriteSink::HandleDeliveryMessage() of `core`, in a later task. It follows
  // the connections that this core has sent there.
  virtual void PostDeliveryMessage(LoopIndex core, std::string message) = 0;
};

}  // namespace slotkv::replication
