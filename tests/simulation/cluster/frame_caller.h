#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/loop/event_loop.h"
#include "protocol/batch_format.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

// Sends batch frames of at most one item to chosen nodes, any number at once, and none twice.
class FrameCaller {
 public:
  // Gets the body of the reply, or nullopt after kError, a timeout or the end of the connection.
  using ReplyCallback = Callback<void(std::optional<std::string>)>;

  FrameCaller(RunContext& context, io::EventLoop& loop);
  ~FrameCaller();

  // Sets the size and the tag of `header`. Calls `on_reply` once, later.
  void SendFrame(NodeId node, protocol::FrameHeader header, std::string_view body,
                 ReplyCallback on_reply);

 private:
  struct NodeConnection;

  void CloseConnection(NodeId node);

  RunContext& context_;
  io::EventLoop& loop_;
  std::map<NodeId, std::unique_ptr<NodeConnection>> connections_;
  uint32_t last_tag_ = 0;
};

}  // namespace slotkv::simulation
