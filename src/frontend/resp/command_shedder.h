#pragma once

#include <string_view>

#include "io/net/stream.h"
#include "protocol/resp_request.h"

namespace slotkv::frontend {

class Connection;

// Frees the input of a stalled RESP connection that must stay open, because its client would resend
// its writes (journal/bugs/frontend/eviction-causes-a-resend.md). While active, it discards each
// command, and keeps only the count of the errors that are due. Threads: the connection's core.
class CommandShedder {
 public:
  void Start() { is_active_ = true; }
  // For a node that is stopping.
  void StartPermanently() { is_active_ = is_permanent_ = true; }
  bool IsPermanent() const { return is_permanent_; }
  bool IsActive() const { return is_active_; }
  size_t GetRefusalCount() const { return refusal_count_; }
  bool HasRefusals() const { return refusal_count_ > 0; }

  // Takes the place of Session::ProcessInput() while IsActive().
  size_t DiscardCommands(Connection& connection, protocol::RespRequestParser& parser,
                         std::string_view input);
  // Writes up to kGuaranteedBytes of errors, which take no memory from the budget.
  // Requires: the replies of all earlier commands are sent.
  void WriteRefusals(io::Stream& stream);
  // Commands run again once the socket has taken the last error.
  void OnOutputDrained() { is_active_ = is_permanent_ || HasRefusals(); }

 private:
  bool is_active_ = false;
  bool is_permanent_ = false;
  size_t refusal_count_ = 0;  // Zero unless `is_active_`.
};

}  // namespace slotkv::frontend
