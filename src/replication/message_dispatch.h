#pragma once

#include <string_view>

#include "replication/layers.h"
#include "replication/reconfiguration/map_applier.h"
#include "replication/stream/stream_receiver.h"

namespace slotkv::replication {

// Passes each message of a peer to its handler. The table in message_dispatch.cc has one row for
// each MessageType.
struct MessageDispatcher {
  // Validates, fences and handles `message`. A malformed or outdated message is ignored. Returns
  // false to postpone the message.
  bool DispatchMessage(const io::PeerSender& sender, std::string_view message);

  // Continues the commits, or the seal, that have awaited a grantee of `replica`.
  void ResumeAfterGrantees(Replica& replica) const;
  void HandleDeliveryMessage(std::string_view message) const;

  const CoreServices core;
  LogLayer& log;
  LeaseLayer& leases;
  RoleLayer& roles;
  MapApplier& map_applier;
  StreamReceiver& stream_receiver;
  // Until then, a client may retry a write whose ID the restart has lost. As its leader, this core
  // could only report an unknown outcome, so it postpones planned transfers.
  Instant forgotten_retry_expiry = Instant::min();
};

}  // namespace slotkv::replication
