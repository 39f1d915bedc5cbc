#pragma once

#include <string>
#include <vector>

#include "protocol/resp_reply.h"
#include "tests/simulation/world/connection.h"
#include "tests/simulation/world/machine.h"

namespace slotkv::simulation {

using Command = std::vector<std::string>;

// A RESP connection that reads its socket only when it is told to, like a blocking client.
class ScriptedConnection {
 public:
  ScriptedConnection(Machine& client, const Machine& server)
      : endpoint_(Connection::Open(client.GetNetwork(), client, server, 7000)) {}

  void QueueCommands(const std::vector<Command>& commands) {
    for (const Command& command : commands) {
      protocol::AppendRespCommand(output_,
                                  std::vector<std::string_view>(command.begin(), command.end()));
    }
    command_count_ += commands.size();
  }
  // Returns whether the socket has taken all commands.
  bool SendCommands() {
    const size_t size = std::min(output_.size(), endpoint_->GetSendCapacity());
    if (size > 0) endpoint_->Send(std::string_view(output_).substr(0, size));
    return output_.erase(0, size).empty();
  }
  // Also reads. Returns whether every command has its reply.
  bool ReceiveReplies() {
    SendCommands();
    if (endpoint_->HasInput()) input_ += endpoint_->TakeInput();
    while (parser_.Parse(input_) == protocol::RespReplyParser::Result::kComplete) {
      const protocol::RespValue& value = parser_.GetValues().front();
      const bool is_error = value.type == protocol::RespValue::Type::kError;
      replies_.emplace_back(is_error ? "-" : "").append(value.text);
      input_.erase(0, parser_.GetSize());
    }
    return replies_.size() == command_count_;
  }
  // Returns the text of each reply. That of an error begins with '-', and a null has none.
  const std::vector<std::string>& GetReplies() const { return replies_; }
  bool HasEnded() const { return endpoint_->HasInputEnded() || !endpoint_->GetFailure().ok(); }

 private:
  EndpointHandle endpoint_;
  std::string output_;
  std::string input_;
  protocol::RespReplyParser parser_;
  size_t command_count_ = 0;
  std::vector<std::string> replies_;
};

}  // namespace slotkv::simulation
