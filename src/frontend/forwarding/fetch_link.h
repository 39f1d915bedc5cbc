#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "frontend/forwarding/fetch_parser.h"
#include "frontend/forwarding/request_link.h"
#include "protocol/hedge_policy.h"

namespace slotkv::frontend {

class RemoteFetch;

// Carries the gets of a core's RemoteFetch objects to one node, in the batch protocol. It queues
// nothing: while it is not connected or the node is behind, it refuses requests.
class FetchLink final : public RequestLink {
 public:
  struct Receiver {
    RemoteFetch* fetch;
    uint16_t first_attempt;
    uint16_t attempt_count;
  };

  FetchLink(Core& core, NodeId node) : RequestLink(core, node) {}

  // Returns whether the node has stopped answering, so that its followers should take its reads.
  bool IsNodeSilent(Instant now) const;
  // Sends a kGet frame and returns its tag, or nullopt. Until CancelRequest(), `receiver.fetch`
  // gets each result, with `receiver.first_attempt` added to its item index. A failure is not
  // reported.
  std::optional<uint32_t> SendRequest(protocol::FrameHeader header, std::string_view body,
                                      Receiver receiver, Instant now);
  void CancelRequest(uint32_t tag) { receivers_.erase(tag); }

 private:
  bool HasRequests() const override { return parser_.GetPendingCount() > 0; }
  void OnConnected() override { has_failed_ = false; }
  void OnOutputDrained() override { UpdateCharge(); }
  void OnFailure(bool was_silent) override;
  std::optional<size_t> ReceiveReplies(std::string_view input) override;

  absl::flat_hash_map<uint32_t, Receiver> receivers_;  // By tag.
  uint32_t next_tag_ = 0;
  FetchParser parser_;     // It also expects the results of cancelled requests.
  Instant progress_time_;  // Of the last reply, or of the first request since then.
  Instant min_dial_time_ = Instant::min();
  bool has_failed_ = false;
};

// What the RemoteFetch objects of one core share.
class FetchLinks {
 public:
  explicit FetchLinks(Core& core) : core_(core) {}

  FetchLink& GetLink(NodeId node) { return links_.try_emplace(node, core_, node).first->second; }
  protocol::HedgePolicy& GetHedgePolicy() { return hedge_policy_; }
  void CheckNodeStates() {
    for (auto& [node, link] : links_) link.CheckNodeState();
  }

 private:
  Core& core_;
  std::map<NodeId, FetchLink> links_;
  protocol::HedgePolicy hedge_policy_;
};

}  // namespace slotkv::frontend
