#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "frontend/forwarding/forwarding_wire.h"
#include "frontend/forwarding/request_link.h"

namespace slotkv::frontend {

// One connection over which all RESP clients of a core reach a node. It makes single attempts: each
// operation gets the status of one, and then Connection::CompleteOperation().
//
// The link never stops reading, since each operation has reserved the memory for its reply. It
// copies a request only as fast as the socket takes it. So it holds little memory, and no client
// can block it. Threads: its core.
class ForwardingLink final : public RequestLink {
 public:
  ForwardingLink(Core& core, NodeId node);

  // Completes no operation before it returns.
  void SendRun(std::span<Operation* const> run);

 private:
  struct Request {
    Operation* operation;
    bool continues_run;
  };

  bool HasRequests() const override {
    return !sent_operations_.empty() || !unsent_requests_.empty();
  }
  void OnConnected() override { SendRequests(); }
  void OnFailure(bool was_silent) override;
  std::optional<size_t> ReceiveReplies(std::string_view input) override;
  void OnOutputDrained() override { send_timer_->StartIfInactive(Duration::zero()); }

  void SendRequests();
  void EncodeRequest(const Request& request, Instant now);
  void AssignRequestId(PendingWrite& write);
  // Returns whether the stream has taken all of `pieces_`.
  bool WritePieces();
  // Removes what it handles from `input`. Returns false if the reply is malformed.
  bool ReceiveReply(std::string_view& input);
  void RefuseUnsentRequests();

  uint64_t nonce_state_;
  Instant silence_end_time_ = Instant::min();  // Until then, requests do not wait for a dial.

  std::deque<Request> unsent_requests_;
  std::string request_prefix_;
  // What the stream has not taken of the first unsent request, once that is encoded.
  std::optional<std::array<std::string_view, 3>> pieces_;
  uint32_t next_tag_ = 0;
  absl::btree_map<uint32_t, Operation*> sent_operations_;  // By tag.
  std::optional<ForwardedReply> reply_;  // `body_size` counts the bytes that are still to come.

  std::unique_ptr<io::Timer> send_timer_;
};

// The links of one core. Reads have their own, because a leader pauses a connection that writes.
class ForwardingLinks {
 public:
  explicit ForwardingLinks(Core& core) : core_(core) {}

  void SendRun(NodeId node, std::span<Operation* const> run) {
    links_.try_emplace({node, IsWrite(run.front()->type)}, core_, node).first->second.SendRun(run);
  }
  void CheckNodeStates() {
    for (auto& [key, link] : links_) link.CheckNodeState();
  }

 private:
  Core& core_;
  std::map<std::pair<NodeId, bool>, ForwardingLink> links_;
};

}  // namespace slotkv::frontend
