#pragma once

#include <optional>

#include "protocol/write_origin.h"
#include "replication/resend/delivery_messages.h"

namespace slotkv::frontend {

// The writes of one RESP connection with which its client's current pipeline may have started. A
// client that sends more slowly than the node answers seems to start one after each piece of its
// input, but it has paused for longer before the real start.
class PipelineHistory {
 public:
  // `pause` is set for the first write of a pipeline; see Connection::TakePipelinePause().
  protocol::WritePosition AddWrite(const protocol::WriteOrigin& origin,
                                   std::optional<Duration> pause);
  // Counts commands that were refused before they started, and that a resend may start as writes.
  void SkipCommands(size_t count) { write_count_ += count; }
  // The client has all replies and sends nothing, so it is not between two pieces of a pipeline.
  void RecordIdleClient() { is_idle_ = true; }
  uint64_t GetSeriesSequence() const { return starts_.back().sequence; }
  uint32_t GetWriteCount() const { return write_count_; }
  replication::PipelineReports BuildReports() const;

 private:
  struct Start {
    void AddWrite(uint32_t hash);

    uint64_t sequence = 0;
    protocol::PipelineId id;
    uint32_t index = 0;
    uint32_t hashed_count = 0;
  };

  uint32_t write_count_ = 0;
  bool is_idle_ = false;  // Until the next write.
  Start connection_start_;
  // The last start after a pause of at least each of kMinPauses.
  std::array<Start, std::tuple_size_v<replication::PipelineReports>> starts_;
};

}  // namespace slotkv::frontend
