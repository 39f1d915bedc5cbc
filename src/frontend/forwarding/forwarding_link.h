#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "frontend/forwarding/forwarding_wire.h"
#include "io/peer/request_channel.h"

namespace slotkv::frontend {

class Core;

// One connection over which all RESP clients of a core reach a node. It makes single attempts: each
// operation gets the status of one, and then Connection::CompleteOperation().
//
// The link never stops reading, since each operation has reserved the memory for its reply. It
// copies a request only as fast as the socket takes it. So it holds little memory, and no client
// can block it. Threads: its core.
class ForwardingLink final : private io::StreamHandler {
 public:
  ForwardingLink(Core& core, NodeId node);

  // Completes no operation before it returns.
  void SendRun(std::span<Operation* const> run);
  // Ends the attempts in flight if the core's map has given up the node.
  void CheckNodeState();

 private:
  struct Request {
    Operation* operation;
    bool continues_run;
  };

  size_t OnReceive(std::string_view input) override;
  void OnOutputDrained() override { send_timer_->StartIfInactive(Duration::zero()); }
  void OnClose(const absl::Status& /*status*/) override { FailLink(); }

  bool IsNodeDown() const;
  void RecordSilence();
  void SendRequests();
  void StartDial();
  void OnDialDone(absl::StatusOr<io::Socket> socket);
  void EncodeRequest(const Request& request, Instant now);
  void AssignRequestId(PendingWrite& write);
  // Returns whether the stream has taken all of `pieces_`.
  bool WritePieces();
  // Removes what it handles from `input`. Returns false if the reply is malformed.
  bool ReceiveReply(std::string_view& input);
  void CheckProgress();
  void RefuseUnsentRequests();
  void FailLink();
  void UpdateCharge();

  Core& core_;
  const NodeId node_;
  uint64_t nonce_state_;
  std::unique_ptr<io::PendingDial> dial_;
  std::unique_ptr<io::Stream> stream_;
  Instant silence_end_time_ = Instant::min();  // Until then, requests do not wait for a dial.
  size_t charged_bytes_ = 0;

  std::deque<Request> unsent_requests_;
  std::string request_prefix_;
  // What the stream has not taken of the first unsent request, once that is encoded.
  std::optional<std::array<std::string_view, 3>> pieces_;
  uint32_t next_tag_ = 0;
  absl::btree_map<uint32_t, Operation*> sent_operations_;  // By tag.
  std::optional<ForwardedReply> reply_;  // `body_size` counts the bytes that are still to come.

  int silent_tick_count_ = 0;
  int idle_tick_count_ = 0;
  std::unique_ptr<io::Timer> send_timer_;
  std::unique_ptr<io::Timer> tick_timer_;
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
