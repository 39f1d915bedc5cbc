// Waits until this node's published map includes every map that has taken effect on any node.
//
// It asks the nodes of the quorum sets for their stored maps, and needs no etcd. If a quorum has
// stored nothing beyond the published map, no later one was confirmed when the request was sent.
#pragma once

#include "control/agent.h"
#include "control/messages.h"

namespace slotkv::control {

class MapSynchronizer {
 public:
  MapSynchronizer(Member self, const AgentContext& context);

  void SetStoredMap(protocol::MapStamp stamp) { stored_version_ = stamp.version; }
  void SetPublishedMap(MapPointer map);

  // Calls `on_done` later, with kUnavailable if no quorum answers. Concurrent calls share rounds.
  void SynchronizeMap(Callback<void(absl::Status)> on_done);
  void HandleRequest(Member sender, const VersionRequest& request);
  void HandleReply(Member sender, const VersionReply& reply);

 private:
  using Callbacks = std::vector<Callback<void(absl::Status)>>;

  // Begins a round, repeats its requests, or ends it by a timeout.
  void SendRequests();
  void CheckReplies();
  void FinishRound(const absl::Status& status);

  Member self_;
  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  MapVersion stored_version_ = 0;
  MapPointer published_map_;
  Callbacks round_callbacks_;   // Empty between rounds.
  Callbacks queued_callbacks_;  // They arrived after the round began.
  uint64_t round_id_ = 0;
  Instant round_deadline_;
  absl::btree_map<NodeId, std::pair<Member, MapVersion>> replies_;  // Of the round.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::control
