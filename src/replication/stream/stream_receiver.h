#pragma once

#include <string_view>
#include <vector>

#include "replication/core_services.h"
#include "replication/reconfiguration/map_applier.h"
#include "replication/stream/follower.h"
#include "replication/stream/stream_sender.h"

namespace slotkv::replication {

// The follower's end of one core's streams. See stream_sender.h.
class StreamReceiver {
 public:
  StreamReceiver(const CoreServices& core, StreamSender& stream_sender, Follower& follower,
                 MapApplier& map_applier)
      : core_(core),
        stream_sender_(stream_sender),
        follower_(follower),
        map_applier_(map_applier) {}

  // Ignores a malformed block. Returns false to postpone it.
  bool HandleBlock(Peer& peer, Member sender, std::string_view message);
  void HandleCommittedRange(Peer& peer, const StreamRange& range);
  // Call it when entries have become durable on this node.
  void OnDurable();

  // Acknowledges the durable entries.
  void Poll();
  // See StreamSender::Tick().
  void Tick();

 private:
  AcceptResult AcceptEntry(Member sender, const AppendMessage& message, std::string_view payload);
  // Returns each stream's share of Partition::GetFollowerCredit().
  size_t ComputeCredit() const;
  void CollectDurableEntries(Peer& peer);

  const CoreServices core_;
  StreamSender& stream_sender_;
  Follower& follower_;
  MapApplier& map_applier_;
  std::vector<Peer*> active_peers_;  // Includes those with entries in flight.
  bool has_durable_entries_ = false;
};

}  // namespace slotkv::replication
