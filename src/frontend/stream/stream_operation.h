#pragma once

#include <bitset>
#include <string>

#include "frontend/execution/operation.h"
#include "protocol/stream_format.h"
#include "storage/partition.h"

namespace slotkv::frontend {

class Core;

// One item of a kStream frame. As a task, it visits the owner cores of its slots and then returns.
struct StreamOperation final : Operation, io::Task {
  void Run() override;

  size_t GetMemoryBytes() const { return sizeof(*this) + request.capacity() + result.capacity(); }

  std::string request;
  protocol::StreamItem item;               // Refers to `request`.
  ReadStatus status = ReadStatus::kReady;  // Or kMoved or kUnavailable.
  NodeId leader = kNoNode;                 // For kMoved.
  std::string result;

  Core* origin = nullptr;
  Core* owner = nullptr;  // The core that it visits, or null on the way back.
  replication::ReadTime time;
  Instant deadline;
  std::bitset<protocol::kMaxPositionQueryCount> unanswered_queries;
  storage::LogCursor log_cursor;
};

// Sends `operation` from `sender` to the owner core of its next step. Threads: `sender`.
void SendToOwner(StreamOperation& operation, Core& sender);

}  // namespace slotkv::frontend
