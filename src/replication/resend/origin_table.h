#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <tuple>

#include "protocol/write_origin.h"
#include "replication/resend/delivery_messages.h"
#include "replication/resend/fingerprint_filter.h"
#include "replication/resend/pipeline_table.h"
#include "replication/resend/write_sketch.h"

namespace slotkv::replication {

// A write whose reply may be lost is remembered for this long, or for kMinResendWindow if memory is
// short. Linux gives up a connection after 15.4 min of retransmissions.
inline constexpr Duration kResendWindow = std::chrono::minutes(20);
inline constexpr Duration kMinResendWindow = std::chrono::seconds(60);

// The writes of one connection that are in series (protocol::kSeriesFlag). Its client may resend
// from any of them, even after they are settled.
struct OriginSeries {
  bool IsEmpty() const { return last_sequence == 0; }

  uint64_t first_sequence = UINT64_MAX;
  uint64_t last_sequence = 0;
  Instant time;  // When the connection was last known to be open.
  uint64_t write_count = 0;
  bool is_inherited = false;  // The WriteSketch has some of its writes under another connection.
  // Set if the connection resends another one's pipeline, which ends before this write index. It
  // has then taken over that series.
  std::optional<uint32_t> resend_end_index;
  // Until then, or until a report shows that end, other connections may send the rest.
  Instant resend_deadline = Instant::min();
};

// What a replica knows about the connection of a RESP client.
struct OriginConnection {
  bool HasSummary() const { return summarized_sequence > settled_sequence; }
  bool HasEnded() const { return liveness >= ClientLiveness::kClosed; }

  uint64_t id = 0;
  io::PeerEndpoint reporter;  // Without a node, the connection stands for any number of others.
  uint16_t source = 0;        // See protocol::WriteOrigin::GetSource().
  bool is_settlement_unsaved = false;
  bool has_had_pipeline = false;
  bool is_requested = false;     // For DeliveryPoller, as are the times below.
  bool is_awaited = false;       // Another connection's write waits for the requested report.
  uint32_t reference_count = 0;  // Its records, and the queues of its parked writes.
  ClientLiveness liveness = ClientLiveness::kOpen;
  uint64_t acknowledged_sequence = 0;
  uint64_t answered_sequence = 0;     // The same, but before the client's last pipeline.
  uint64_t saved_sequence = 0;        // The log has an `answered_sequence` of this value.
  uint64_t last_sequence = 0;         // Of its records.
  uint64_t settled_sequence = 0;      // The writes through it are forgotten.
  uint64_t summarized_sequence = 0;   // Of the last write that is only in the filter.
  uint64_t pipeline_report_time = 0;  // Of the report that has set its pipelines.
  Instant summary_time;
  Instant write_time;  // When its last write was added.
  Instant poll_time;
  // Of the last awaited report. The reporter's clock plus an offset from `min_clock_offset` to
  // `max_clock_offset` is this node's.
  Instant query_time = Instant::min();
  Duration min_clock_offset{};
  Duration max_clock_offset{};
  ClockPause pause;
  uint64_t alive_time = 0;
  uint64_t open_time = 0;
  uint64_t confirmed_open_time = 0;
  bool has_long_input = false;
  // When the first query with `is_awaited` was sent since a report last showed that the client's
  // host had acknowledged another reply, or all output.
  Instant wait_start_time = Instant::max();
  Instant unanswered_query_time = Instant::max();  // The first awaited one since the last report.
  Instant repeat_time;                             // When that query may be sent again.
  OriginSeries series;
  // The write that was probed last, and the awaited report that preceded its first probe. A later
  // time of the reporter is after `probe_query_time`, however long the reporter has paused.
  uint64_t probe_sequence = 0;
  Instant probe_query_time = Instant::min();
  uint64_t probe_report_time = 0;
  uint64_t finished_series_sequence = 0;  // No series through it has to be remembered.
  // Of the first and the last of its latest writes with protocol::kNewWriteFlag, without a pause.
  uint64_t new_write_sequence = UINT64_MAX;
  Instant new_write_time = Instant::min();
};

// The RESP writes of one core's slots whose replies may not have been delivered. A write is
// *settled*, and forgotten, once its client has consumed the reply or the window has passed. Under
// memory pressure, an acknowledgement by the client's host suffices, last of all for the
// final pipeline of a connection with few writes. A write that still does not
// fit is *summarized*: its connection then stands for every fingerprint of its address in a filter.
// A client may resend a settled write with the rest of its pipeline, which a PipelineTable detects.
// That knows only a few of the writes with which a resend may begin, so a WriteSketch also has
// every write of a series. More such writes make it match more new ones, but never miss a resend.
class OriginTable {
 public:
  // The oldest unsettled write of one connection that equals another connection's write.
  struct Match {
    OriginConnection& connection;
    uint64_t fingerprint;
    uint64_t sequence;  // Of the record, if the match has one. Zero if a refusal needs none.
    // Lower bounds for the oldest such write whose reply is unacknowledged: its sequence, and when
    // it was added.
    uint64_t unacknowledged_sequence = 0;
    Instant unacknowledged_time = Instant::max();
    bool is_in_sketch = false;  // Only the WriteSketch matches, so the write is probably settled.
  };

  explicit OriginTable(size_t memory_bytes);

  size_t GetCapacity() const { return capacity_; }  // In records, like GetUsage().
  size_t GetUsage() const {
    return records_.size() + kPipelineCost * pipelines_.GetCount() +
           kConnectionCost * (connections_.size() - series_only_count_);
  }
  size_t GetMaxUsage() const;  // Without the connections that only have parked writes.
  std::map<uint64_t, OriginConnection>& GetConnections() { return connections_; }
  // The result may exceed the capacity, and is valid until FinishInterval().
  OriginConnection& GetConnection(const protocol::WriteOrigin& origin);

  // `ordinal` is at most that of the log segment that will hold `origin`.
  void AddOrigin(const protocol::WriteOrigin& origin, uint32_t ordinal, Instant now);
  void ApplyReport(OriginConnection& connection, const DeliveryReport& report);
  void ApplyPipelines(OriginConnection& connection, const ConnectionReport& report, Instant now);

  // Returns false only if no connection has the write of `origin`.
  bool MayContain(const protocol::WriteOrigin& origin) const;
  // Calls `visit` for the other connections with the write of `origin`, until it returns false.
  // Writes that had no effect count only if `includes_ineffective`.
  void VisitMatches(const protocol::WriteOrigin& origin, bool includes_ineffective,
                    absl::FunctionRef<bool(const Match&)> visit);
  // Replaces one write of `match` by `origin`, which is refused as its resend. If that reply is
  // lost too, the next resend matches `origin`.
  void RecordRefusal(const protocol::WriteOrigin& origin, const Match& match, Instant now);
  bool HasRefusal(const protocol::WriteOrigin& origin) const;

  // Returns the other connections that have a partly settled pipeline which the write may repeat.
  // It includes the write's own connection if ClaimPipelines() was called for the same resend.
  std::vector<Match> FindPipelineMatches(const protocol::WriteOrigin& origin,
                                         const protocol::WritePosition& position, Instant now);
  // Like RecordRefusal(), for the pipelines of `connection` that the write may repeat.
  void ClaimPipelines(const protocol::WriteOrigin& origin, const protocol::WritePosition& position,
                      OriginConnection& connection, Instant now);

  // Like VisitMatches(), for the connections of the write's address that have a partly settled
  // series which it may repeat. A resend consists of old writes, so none matches after a new one.
  void VisitSeriesMatches(const protocol::WriteOrigin& origin,
                          const protocol::WritePosition& position, Instant now,
                          absl::FunctionRef<bool(const Match&)> visit);
  // Returns whether an equal write has had its reply in an earlier pipeline of the same connection,
  // or its refusal on a connection of that address that has closed.
  bool IsDeliberateRepetition(const protocol::WriteOrigin& origin,
                              const protocol::WritePosition& position) const;

  // Both encode at most `max_bytes` of unsettled writes for AddOrigin(): those of `slot`, or those
  // of the slots of `includes_slot` that only log segments below `min_ordinal` hold. The latter are
  // from then on in the segment `new_ordinal` or a later one.
  std::string ExportSlot(SlotId slot, size_t max_bytes, Instant now) const;
  std::string CarryOrigins(absl::FunctionRef<bool(SlotId)> includes_slot, uint32_t min_ordinal,
                           uint32_t new_ordinal, size_t max_bytes, Instant now);

  // Returns the settlements and acknowledgements since the last call as encoded origins, and drops
  // unused connections.
  std::string FinishInterval(Instant now);
  // Frees some settled records. Returns whether more may remain.
  bool ContinueSweep(Instant now);

 private:
  struct Record {
    auto GetKey() const { return std::tie(fingerprint, connection_id, sequence); }
    Instant GetTime(Instant now) const;  // When it was added, rounded down.
    bool operator<(const Record& other) const { return GetKey() < other.GetKey(); }

    uint64_t fingerprint = 0;  // See protocol::WriteOrigin::GetCommandHash().
    uint64_t connection_id = 0;
    uint64_t sequence = 0;
    mutable uint32_t ordinal : 29 = 0;
    uint32_t is_refusal : 1 = 0;
    uint32_t is_in_series : 1 = 0;
    // The write has caused its one refusal for other addresses, but not yet for its own.
    mutable uint32_t has_foreign_refusal : 1 = 0;
    uint32_t time_ms = 0;  // Wraps around.
  };
  static constexpr size_t kConnectionCost = 3;
  static constexpr size_t kPipelineCost = 2;

  void AddRecord(const protocol::WriteOrigin& origin, Record record, Instant now);
  // Adds the write to `sketch_` and to the series of its connection.
  void AddSeriesWrite(const protocol::WriteOrigin& origin, Instant now);
  void FinishSeries(OriginConnection& connection);
  // Drops the series that have expired, and the shortest of those that exceed the table.
  void ExpireSeries(Instant now);
  void AddSummary(protocol::WriteOrigin origin, Instant now);
  void AddPipeline(const protocol::WriteOrigin& origin, Instant now);
  void ExpirePipelines(const OriginConnection& connection, Instant now);
  // Returns the origins of the longest pipelines, in at most `max_bytes`.
  std::string EncodePipelines(size_t max_bytes, Instant now) const;
  // Appends origins that replace all pipelines of `connection` in the log.
  void AppendPipelines(std::string& origins, const OriginConnection& connection, Instant now) const;
  bool HasRoomForConnection(uint64_t id) const;
  void Settle(OriginConnection& connection, uint64_t sequence);
  // Returns a record count such that the connections with fewer take a quarter of the table at
  // most.
  size_t ComputeMinBusyCount() const;
  void SweepRecords(size_t count, Instant now);
  bool VisitRecords(uint64_t fingerprint, const protocol::WriteOrigin& origin,
                    absl::FunctionRef<bool(const Match&)> visit);
  bool IsInUnfinishedSeries(const Record& record) const;
  // Leaves in `records` those that are encoded one by one.
  std::string EncodeOrigins(std::vector<const Record*>& records, protocol::OriginKind summary_kind,
                            SlotId slot, size_t max_bytes, Instant now) const;

  size_t capacity_;
  absl::btree_set<Record> records_;  // Includes settled ones until the sweep reaches them.
  std::map<uint64_t, OriginConnection> connections_;
  FingerprintFilter filter_;
  PipelineTable pipelines_;
  WriteSketch sketch_;
  // The connections that had nothing but a series at the last FinishInterval(). They have a limit
  // of their own, so that an idle pool displaces no records.
  size_t series_only_count_ = 0;
  uint64_t overflow_connection_id_ = 0;  // Stands for the connections that did not fit.
  Record sweep_cursor_;
  size_t unswept_count_ = 0;
  size_t added_count_ = 0;
  size_t min_busy_count_ = 0;  // As of the last FinishInterval().
  Instant expiry_sweep_time_;
};

}  // namespace slotkv::replication
