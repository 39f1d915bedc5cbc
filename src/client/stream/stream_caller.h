#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/core/call.h"
#include "protocol/stream_format.h"
#include "slotkv/changes.h"

namespace slotkv::client {

// The request for the committed position of one slot, and its result.
struct PositionItem {
  protocol::PositionQuery query;
  NodeId node = kNoNode;  // A voter, or kNoNode for a linearizable read at the leader.
  uint64_t cut_token = 0;

  Status status = Status::kTimeout;
  protocol::SlotPosition position;
};

struct StreamEntry {
  protocol::StreamEntryHeader header;
  std::string_view mutations;  // Valid ones.
};

struct StreamPage {
  protocol::StreamPageHeader header;
  std::vector<StreamEntry> entries;
};

// Returns nullopt if `result` is malformed. The page refers to it.
std::optional<StreamPage> DecodeStreamPage(std::string_view result);

// Sends the kStream requests of one blocking call, in *rounds* that share its deadline.
class StreamCaller {
 public:
  StreamCaller(Client& client, ChangeOptions options, Client::Timeout timeout);

  Instant GetTime() const;
  Instant GetDeadline() const { return deadline_; }
  // Returns kOk while the call may continue, and otherwise kTimeout or kCancelled.
  Status CheckDeadline() const;
  // It ends early at the deadline.
  void SleepFor(Duration duration) const;

  StreamRequest MakeRequest(NodeId node, protocol::StreamItemHeader header,
                            std::string_view list = {}) const;
  // Waits for a part of the timeout, so that one silent node leaves time for the others' slots.
  void ExecuteRound(std::span<StreamRequest> requests) const;
  // An item that is left with kTimeout may succeed in another call.
  void ReadPositions(std::span<PositionItem> items) const;
  // Repeats ReadPositions() until the deadline. Returns the first item that has failed, or null.
  const PositionItem* AwaitPositions(std::span<PositionItem> items) const;

 private:
  // Sends the items that have kTimeout, up to `max_query_count` in each request.
  void ExecutePositionRound(std::span<PositionItem> items, size_t max_query_count) const;

  Client& client_;
  const ChangeOptions options_;
  const Duration timeout_;
  const Instant deadline_;
};

}  // namespace slotkv::client
