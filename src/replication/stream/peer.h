#pragma once

#include "base/bytes.h"
#include "io/peer/peer_transport.h"
#include "replication/single_writer.h"
#include "replication/stream/entry_window.h"
#include "replication/stream/probe_limiter.h"
#include "replication/stream/retry_limiter.h"
#include "replication/stream/stream_writer.h"
#include "replication/transfer/cache_state.h"
#include "storage/partition.h"

namespace slotkv::replication {

// The entries in flight at one end of a stream. See stream_sender.h.
struct StreamWindows {
  bool IsEmpty() const { return unacknowledged.IsEmpty() && uncommitted.IsEmpty(); }
  void Push(StreamIndex index, SlotId slot, LogPosition position, uint32_t cost_bytes = 0) {
    unacknowledged.Push(index, slot, position);
    uncommitted.Push(index, slot, position, cost_bytes);
  }
  void FreeLargeBuffers() {
    unacknowledged.FreeLargeBuffer();
    uncommitted.FreeLargeBuffer();
  }

  EntryWindow unacknowledged;
  EntryWindow uncommitted;
  bool is_active = false;  // The peer is in its owner's `active_peers_`.
};

struct OutgoingStream : StreamWindows {
  size_t credit_bytes = SIZE_MAX;
  uint64_t acknowledgement_count = 0;  // Of kDurableRange messages.
};

struct IncomingStream : StreamWindows {
  Incarnation leader = 0;
  StreamIndex next_index = 0;
};

struct AnnouncedPressure : storage::Pressure {
  Instant expiry;
};

// One core of another node.
struct Peer {
  Peer(io::PeerEndpoint endpoint, io::PeerLink& link, size_t link_window_bytes)
      : endpoint(endpoint), link(link), link_window_bytes(link_window_bytes), writer(link) {}

  // Returns whether entries must wait. Admission keeps a responsive voter's backlog at about half
  // of that limit.
  bool IsLinkFull() const { return link.GetBacklogBytes() > 2 * link_window_bytes; }
  // Returns whether `slot` may repeat a message in this retry tick.
  bool AdmitRetry(SlotId slot, Instant now) {
    return retry_limiter.AdmitRetry(link, link_window_bytes, slot, now);
  }

  const io::PeerEndpoint endpoint;
  io::PeerLink& link;
  const size_t link_window_bytes;  // See ReplicatorOptions.
  StreamWriter writer;
  PeerCacheState cache_state;
  ProbeLimiter probe_limiter;
  RetryLimiter retry_limiter;
  SingleWriter<AnnouncedPressure, class PressureExchange> pressure;
  SingleWriter<OutgoingStream, class StreamSender> outgoing;
  SingleWriter<IncomingStream, class StreamReceiver> incoming;
};

// One process of a Peer. A restarted node keeps its Peer, but not its votes.
struct PeerProcess {
  Peer* peer;
  Incarnation incarnation;

  auto operator<=>(const PeerProcess&) const = default;
};
using PeerProcessId = uint16_t;  // Assigned by PeerTable.

// Sends `message` after whatever the streams have buffered. Returns false if the link drops it.
template <FixedLayout Message>
bool SendMessage(Peer& peer, const Message& message, std::string_view payload = {}) {
  peer.writer.Flush();
  return peer.link.Send(AsBytes(message), payload);
}

}  // namespace slotkv::replication
