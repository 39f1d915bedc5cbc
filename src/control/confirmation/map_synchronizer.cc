#include "control/confirmation/map_synchronizer.h"

#include "control/confirmation/map_quorum.h"

namespace slotkv::control {
namespace {

constexpr Duration kRoundTimeout = std::chrono::seconds(1);

}  // namespace

MapSynchronizer::MapSynchronizer(Member self, const AgentContext& context)
    : self_(self),
      loop_(context.loop),
      transport_(context.transport),
      timer_(loop_.CreateTimer([this] { SendRequests(); })) {}

void MapSynchronizer::SetPublishedMap(MapPointer map) {
  published_map_ = std::move(map);
  CheckReplies();
}

void MapSynchronizer::SynchronizeMap(Callback<void(absl::Status)> on_done) {
  queued_callbacks_.push_back(std::move(on_done));
  timer_->StartIfInactive(Duration::zero());
}

void MapSynchronizer::SendRequests() {
  if (round_callbacks_.empty()) {
    round_callbacks_.swap(queued_callbacks_);
    round_id_ = loop_.GetRandom();
    round_deadline_ = loop_.GetTime() + kRoundTimeout;
    replies_ = {{self_.node, {self_, stored_version_}}};
  } else if (loop_.GetTime() >= round_deadline_) {
    return FinishRound(absl::UnavailableError("no quorum of the nodes confirms the slot map"));
  }
  timer_->Start(replication::kHeartbeatInterval);
  if (!published_map_) return;
  // A node that has replied is asked again, because it may since have an acknowledgement to send.
  for (const NodeId node : protocol::ListNodes(GetQuorumNodes(*published_map_))) {
    if (node != self_.node) SendMessage(transport_, node, VersionRequest{round_id_});
  }
  CheckReplies();
}

void MapSynchronizer::HandleRequest(Member sender, const VersionRequest& request) {
  SendMessage(transport_, sender.node, VersionReply{request.round_id, stored_version_});
}

void MapSynchronizer::HandleReply(Member sender, const VersionReply& reply) {
  if (reply.round_id != round_id_) return;
  replies_.try_emplace(sender.node, sender, reply.stored_version);
  CheckReplies();
}

void MapSynchronizer::CheckReplies() {
  if (round_callbacks_.empty() || !published_map_) return;
  protocol::NodeSet nodes;
  protocol::NodeSet restarted_nodes;
  for (const auto& [node, reply] : replies_) {
    const auto& [member, stored_version] = reply;
    nodes[node] = stored_version <= published_map_->version;
    restarted_nodes[node] = !published_map_->IsCurrent(member);
  }
  if (HasQuorum(*published_map_, nodes, restarted_nodes)) FinishRound(absl::OkStatus());
}

void MapSynchronizer::FinishRound(const absl::Status& status) {
  timer_->Cancel();
  if (!queued_callbacks_.empty()) timer_->Start(Duration::zero());
  for (auto& on_done : std::exchange(round_callbacks_, {})) on_done(status);
}

}  // namespace slotkv::control
