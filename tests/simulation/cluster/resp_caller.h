#pragma once

#include <memory>
#include <span>
#include <string>

#include "io/loop/event_loop.h"
#include "protocol/resp_reply.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

// Sends one RESP command at a time, and never sends one twice.
class RespCaller {
 public:
  // Receives no values if the connection failed or the timeout expired. Must not send a command.
  using ReplyCallback = Callback<void(std::span<const protocol::RespValue>)>;

  RespCaller(RunContext& context, io::EventLoop& loop, bool sends_readonly = false);
  ~RespCaller();

  void SendCommand(const std::string& address, std::span<const std::string_view> arguments,
                   Duration timeout, ReplyCallback on_reply);
  bool SendsReadOnly() const { return sends_readonly_; }
  bool IsIdle() const { return on_reply_ == nullptr; }

 private:
  struct NodeConnection;

  void FinishCommand(std::span<const protocol::RespValue> values);
  void CloseConnection(const std::string& address);

  RunContext& context_;
  io::EventLoop& loop_;
  bool sends_readonly_;  // At the start of each connection.
  std::map<std::string, std::unique_ptr<NodeConnection>> connections_;  // By address.
  std::unique_ptr<io::Timer> timer_;
  std::string address_;  // Of the latest command.
  ReplyCallback on_reply_;
};

}  // namespace slotkv::simulation
