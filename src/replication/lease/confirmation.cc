#include "replication/lease/confirmation.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/instrumentation.h"
#include "replication/messages.h"

namespace slotkv::replication {

void ConfirmationExchange::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_ = std::move(map);
  self_ = map_->GetCurrentMember(self_.node);
}

void ConfirmationExchange::SetAppliedVersion(MapVersion version) {
  applied_version_ = version;
  std::erase_if(deferred_replies_,
                [this](const auto& entry) { return DeliverReply(entry.second); });
}

bool ConfirmationExchange::HandleMessage(const io::PeerSender& sender, std::string_view message) {
  if (message.size() < sizeof(ConfirmationMessage)) return false;
  auto confirmation = LoadFixed<ConfirmationMessage>(message.data());
  MessageHeader& header = confirmation.header;
  if (header.type == MessageType::kConfirmationRequest) {
    header = {.type = MessageType::kConfirmationReply, .epoch = published_version_.load()};
    confirmation.commit_offer_id = leases_.GetCommitOfferId(sender.member.node);
    confirmation.reply_time_ns = host_.GetTime().time_since_epoch().count();
    host_.GetLink({sender.member.node, sender.loop}).Send(AsBytes(confirmation), {});
    return true;
  }
  if (header.type != MessageType::kConfirmationReply) return false;
  // The times of an earlier process are unrelated to this one's.
  if (confirmation.incarnation != self_.incarnation) return true;
  leases_.RecordCommitOfferId(sender.member.node, confirmation.commit_offer_id, host_.GetTime());
  // This node's newest map may have replaced the sender's process.
  const Reply reply{sender.member, Instant(Duration(confirmation.request_time_ns)),
                    std::max({header.epoch, sender.member.incarnation, published_version_.load()})};
  PeerClocks& clocks = leases_.GetPeerClocks();
  const ClockSample sample{reply.request_time, Instant(Duration(confirmation.reply_time_ns)),
                           host_.GetTime()};
  // A sample is written to shared memory, which the confirmations of reads avoid.
  if (clocks.HasSampleAfter(sender.member.node, max_unconfirmed_time_)) {
    clocks.DetectPause(sender.member, sample.peer_time, sample.reply_time);
  } else {
    clocks.RecordSample(sender.member, sample);
  }
  if (!DeliverReply(reply)) {
    SLOTKV_PROBE("replication.confirmation_awaits_map");
    deferred_replies_.emplace(sender.member.node, reply);
    host_.RequestMap(reply.required_version, sender.member.node);
  }
  return true;
}

void ConfirmationExchange::SendConfirmationRequest(NodeId node, Instant now) {
  const protocol::NodeInfo* const info = map_ == nullptr ? nullptr : map_->FindNode(node);
  // The route of a slot with two voters names this node in place of the third.
  if (info == nullptr || node == self_.node) return;
  const ConfirmationMessage request{.header = {MessageType::kConfirmationRequest},
                                    .request_time_ns = now.time_since_epoch().count(),
                                    .incarnation = self_.incarnation};
  // Between nodes of equal size, replication uses the same connection.
  const auto peer_core = static_cast<LoopIndex>(core_ % info->core_count);
  host_.GetLink({node, peer_core}).Send(AsBytes(request), {});
}

bool ConfirmationExchange::IsClockConfirmed(std::span<const NodeId> voters, Instant arrival_time) {
  const PeerClocks& clocks = leases_.GetPeerClocks();
  const auto has_sample = [&](NodeId node) { return clocks.HasSampleAfter(node, arrival_time); };
  if (std::ranges::any_of(voters, has_sample)) {
    return !clocks.IsPauseUnconfirmed(arrival_time, host_.GetTime());
  }
  max_unconfirmed_time_ = std::max(max_unconfirmed_time_, arrival_time);
  return false;
}

bool ConfirmationExchange::DeliverReply(const Reply& reply) {
  if (reply.required_version > applied_version_ &&
      !SLOTKV_PLANTED_BUG("confirm_before_map_applied")) {
    return false;
  }
  if (map_->IsCurrent(reply.sender)) handler_(reply.sender.node, reply.request_time);
  return true;
}

}  // namespace slotkv::replication
