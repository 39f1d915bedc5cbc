// Confirms between serving cores that a node still leads its slots, without relying on a clock.
//
// A voter replies with the highest map version that its node has given to any core, so it has
// answered no seal of a later epoch. If all cores of the leader have applied that version, and a
// slot's route still counts the voter's support, no successor had been activated when the request
// was sent. One reply therefore covers the earlier reads of all slots that the voter supports.
// It also has the voter's monotonic time, which shows whether the leader's clock has stopped.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string_view>

#include "base/types.h"
#include "protocol/slot_map.h"
#include "replication/lease/lease_table.h"
#include "replication/replicator_host.h"

namespace slotkv::replication {

// Threads: one core.
class ConfirmationChannel {
 public:
  using Handler = Callback<void(NodeId node, Instant request_time)>;

  virtual ~ConfirmationChannel() = default;

  // Call it before the loops start. `handler` receives each confirmation.
  virtual void SetConfirmationHandler(Handler handler) = 0;
  // The request may be lost.
  virtual void SendConfirmationRequest(NodeId node, Instant now) = 0;
};

class ConfirmationExchange final : public ConfirmationChannel {
 public:
  // The node raises `published_version` before it gives a map to any core.
  ConfirmationExchange(NodeId node, LoopIndex core, ReplicatorHost& host, LeaseTable& leases,
                       const std::atomic<MapVersion>& published_version)
      : self_{node},
        core_(core),
        host_(host),
        leases_(leases),
        published_version_(published_version) {}

  void SetMap(std::shared_ptr<const protocol::SlotMap> map);
  // Every core of the node has applied `version`.
  void SetAppliedVersion(MapVersion version);
  // Returns false if `message` is neither a confirmation request nor its reply.
  bool HandleMessage(const io::PeerSender& sender, std::string_view message);
  // See ReplicatorHost::ConfirmClock().
  bool IsClockConfirmed(std::span<const NodeId> voters, Instant arrival_time);

  void SetConfirmationHandler(Handler handler) override { handler_ = std::move(handler); }
  void SendConfirmationRequest(NodeId node, Instant now) override;

 private:
  struct Reply {
    Member sender;
    Instant request_time;
    MapVersion required_version = 0;
  };

  // Returns false if the reply has to wait for its map version.
  bool DeliverReply(const Reply& reply);

  Member self_;
  const LoopIndex core_;
  ReplicatorHost& host_;
  LeaseTable& leases_;
  const std::atomic<MapVersion>& published_version_;
  Handler handler_;
  std::shared_ptr<const protocol::SlotMap> map_;
  MapVersion applied_version_ = 0;
  // Only the first of each node is kept, so that a series of map versions cannot starve reads.
  std::map<NodeId, Reply> deferred_replies_;
  Instant max_unconfirmed_time_ = Instant::min();  // For which IsClockConfirmed() lacked a sample.
};

}  // namespace slotkv::replication
