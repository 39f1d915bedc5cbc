#pragma once

#include <memory>
#include <optional>

#include "io/loop/event_loop.h"
#include "io/peer/request_channel.h"

namespace slotkv::frontend {

class Core;

// Connects to the peer port of `node`. Returns null, and never calls `on_done`, if the map of
// `core` lacks that node or this one has not registered.
std::unique_ptr<io::PendingDial> DialNode(Core& core, NodeId node,
                                          io::RequestChannel::DialCallback on_done);

// The lifetime of a connection over which the RESP clients of a core reach another node. It is
// dialed on demand, and closed when it is silent or idle. A subclass has the protocol.
// Threads: its core.
class RequestLink : protected io::StreamHandler {
 public:
  // Ends the requests in flight if the core's map has given up the node.
  void CheckNodeState();

 protected:
  RequestLink(Core& core, NodeId node);

  virtual bool HasRequests() const = 0;
  virtual void OnConnected() = 0;
  // The dial or the connection has ended. `was_silent` is whether the node did not answer in time.
  virtual void OnFailure(bool was_silent) = 0;

  bool IsNodeDown() const;
  bool IsDialing() const { return dial_ != nullptr; }
  void StartDial();
  void FailLink(bool was_silent = false);
  // Charges the buffers of `stream_` and `extra_bytes` to the memory of forwarded requests.
  void UpdateCharge(size_t extra_bytes = 0);

  Core& core_;
  std::unique_ptr<io::Stream> stream_;  // Null unless it is connected.

 private:
  // Returns how many bytes are consumed, or nullopt if `input` is malformed.
  virtual std::optional<size_t> ReceiveReplies(std::string_view input) = 0;

  size_t OnReceive(std::string_view input) final;
  void OnClose(const absl::Status& /*status*/) final { FailLink(); }
  void OnDialDone(absl::StatusOr<io::Socket> socket);
  void CheckProgress();

  const NodeId node_;
  std::unique_ptr<io::PendingDial> dial_;
  size_t charged_bytes_ = 0;
  int silent_tick_count_ = 0;
  int idle_tick_count_ = 0;
  std::unique_ptr<io::Timer> tick_timer_;
};

}  // namespace slotkv::frontend
