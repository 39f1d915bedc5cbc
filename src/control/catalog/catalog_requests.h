#pragma once

#include <map>

#include "control/catalog/catalog_context.h"
#include "protocol/catalog/catalog_request.h"

namespace slotkv::control {

// The catalog requests of this node's clients. A query waits until the node's map is known to be
// the latest. A command goes to the controller, and gets its result once this node has executed any
// attempt of it.
// Threads: the control loop. Each method may call `on_done` before it returns.
class CatalogRequests {
 public:
  using ReplyCallback = Callback<void(const protocol::CatalogReply&)>;

  static constexpr Duration kTimeout = std::chrono::seconds(2);
  static constexpr Duration kResendInterval = std::chrono::milliseconds(250);

  explicit CatalogRequests(const CatalogContext& context);

  void StartRequest(protocol::CatalogRequest body, ReplyCallback on_done);
  void RecordResult(uint64_t request_id, const protocol::CommandResult& result);
  // Call it after each change of the map or the replica.
  void Update();

 private:
  struct Request {
    protocol::CatalogRequest body;
    ReplyCallback on_done;
    Instant deadline;
    bool is_synchronized = false;  // For a query.
    // For a command.
    std::optional<protocol::RequestIdentity> identity;
    Instant next_send_time = Instant::min();
    std::optional<protocol::CommandResult> result;
  };

  // Returns the reply to `request` if it is due.
  std::optional<protocol::CatalogReply> AdvanceRequest(uint64_t request_id, Request& request) const;
  std::optional<protocol::CatalogReply> AnswerQuery(const protocol::CatalogQuery& query) const;
  std::optional<protocol::CatalogReply> AdvanceCommand(uint64_t request_id, Request& request) const;
  std::string_view DescribeDelay(const Request& request) const;

  const CatalogContext& context_;
  std::multimap<uint64_t, Request> requests_;  // By request ID, which is random for a query.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::control
