#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "frontend/connection/pipeline_history.h"
#include "io/net/stream.h"
#include "protocol/write_origin.h"
#include "replication/resend/delivery_messages.h"

namespace slotkv::frontend {

class Connection;
class Core;
struct PendingWrite;

// Gives RESP writes their origins, and tells the replicas which of the replies have reached the
// clients (docs/commands.md). It reads a socket's state only when it is asked. It forgets a
// connection that has ended with all replies delivered, and remembers the others, so an unknown
// connection of this process counts as closed. Threads: its core.
class DeliveryTracker final : public replication::DeliveryReporter {
 public:
  explicit DeliveryTracker(Core& core);

  // Call it once for each write command, in the order of the replies.
  void StartWrite(Connection& connection, PendingWrite& write,
                  std::span<const std::string_view> arguments);
  // See PipelineHistory.
  void SkipCommands(Connection& connection, size_t count);

  // Returns whether `connection`, which has sent all replies and is about to close, should wait for
  // their acknowledgement, or for the reset of a client that has not read them.
  bool ShouldLinger(Connection& connection);
  bool HasWritten(Connection& connection) const {
    return writers_.contains(GetConnectionId(connection));
  }
  // Returns whether `connection` has started a write within replication::kMinResendWindow.
  bool HasRecentWrite(Connection& connection) const;
  // Call it before the stream of `connection` is destroyed.
  void RecordClose(Connection& connection);
  // Call these before `connection` is sent to `target`, and when it has arrived.
  void RecordDeparture(Connection& connection, Core& target);
  void RecordArrival(Connection& connection);

  LoopIndex ReportDelivery(uint64_t connection_id, uint8_t flags, std::string& reports) override;
  void ProbeClient(uint64_t connection_id, uint64_t sequence, uint8_t flags) override;
  void PostDeliveryMessage(LoopIndex core, std::string message) override;

 private:
  // Sequences and times are as in replication::DeliveryReport.
  struct Writer {
    replication::ConnectionReport BuildReport() const {
      return {report, pipelines.BuildReports(), pipelines.GetWriteCount(), series_sequence};
    }

    Connection* connection = nullptr;  // Null while it moves to this core.
    replication::DeliveryReport report;
    PipelineHistory pipelines;
    uint64_t last_sequence = 0;
    uint64_t series_sequence = 0;
    // The replies through `sent_sequence` are acknowledged once `sent_offset` bytes are.
    uint64_t sent_sequence = 0;
    uint64_t sent_offset = 0;
    uint64_t probe_sequence = 0;  // The write whose acknowledgement next advances `alive_time`.
    // The replies through `checkpoint_sequence` were acknowledged by `checkpoint_time`, if not
    // zero.
    uint64_t checkpoint_sequence = 0;
    uint64_t checkpoint_time = 0;
    uint64_t prompt_end_time = 0;  // See io::Stream::SetPromptAcknowledgement().
    uint64_t linger_start_time = 0;
    // The last write before a link outage. Its client may have given up meanwhile, and a proxy
    // then takes the late replies and closes cleanly.
    uint64_t outage_sequence = 0;
    uint64_t outage_time = 0;             // When it was last seen.
    std::vector<LoopIndex> former_cores;  // Each knows where the connection went from there.
    // Output beyond `mark_offset` is from after `mark_time`.
    uint64_t mark_offset = 0;
    uint64_t mark_time = 0;
    uint64_t open_check_time = 0;  // Of the last UpdateOpenTime().
    // At `confirmation_time`, `unconfirmed_open_time` becomes `report.confirmed_open_time`.
    uint64_t unconfirmed_open_time = 0;
    uint64_t confirmation_time = 0;
  };

  uint64_t GetConnectionId(Connection& connection) const;
  uint64_t GetTimeNs() const;
  // Returns the state of the socket, from which it has advanced the report's open times.
  io::DeliveryState UpdateOpenTime(Writer& writer) const;
  // Returns protocol::WriteOrigin::silence for the last write of `writer`.
  uint16_t MeasureSilence(Writer& writer) const;
  void UpdateReport(Writer& writer) const;
  // Every core that has had the connection gets its final `report`.
  void RecordEnd(const replication::ConnectionReport& report);

  Core& core_;
  absl::flat_hash_map<uint64_t, Writer> writers_;
  absl::flat_hash_map<uint64_t, LoopIndex> next_cores_;  // Of the open connections that have left.
  absl::flat_hash_map<uint64_t, replication::ConnectionReport> final_reports_;
  std::deque<uint64_t> ended_ids_;  // Of `final_reports_`, oldest first.
  // An unknown connection with at most this ClientState::id may have been lost, and then forgotten.
  uint64_t max_forgotten_client_id_ = 0;
};

}  // namespace slotkv::frontend
