#pragma once

#include <bitset>

#include "base/rate_limiter.h"
#include "bulk/dump/base_scanner.h"
#include "bulk/dump/search_progress.h"
#include "bulk/dump/sweep_schedule.h"

namespace slotkv::bulk {

// Reads the bases and the streams of a part's slots into a PartOutput.
//
// A *sweep* reads every started stream to its end. Sweeps alternate with the scans, and continue
// until the cut, since the nodes retain changes only for a while. For that reason no sweep waits
// for a few slow searches of the nodes' logs: their reads are *carried* into the next one. Every
// method throws if a slot stays unavailable.
class PartCapture {
 public:
  PartCapture(Client& client, PartOutput& output, const DumpOptions& options);

  // Limits the dump to `tables`, which are in order of ID. A limited dump calls it before
  // Advance().
  void SelectTables(std::span<const protocol::TableRecord> tables);

  // Discards the requests in progress, after one of them has thrown.
  void RestartReads();

  // Makes one request. Returns false if none is due.
  bool Advance();
  // Returns zero while a base is unfinished or the streams are far behind. Otherwise returns a
  // random ID, which lasts until a slot is reset. A cut can be covered only if it has begun after
  // the present ID was returned.
  uint64_t GetReadyId() const { return ready_id_; }
  // Reads every stream up to `cut`, which is by slot. Returns whether all slots cover it.
  bool CoverCut(std::span<const StreamPosition> cut, absl::FunctionRef<void()> on_request);

 private:
  Instant GetTime() const;
  void QueueScans();
  void StartSweep();
  void FinishSweep();
  void FindChangedSlots();  // Adds to `stream_reads_` for the next slots of the sweep.
  void RemoveReads(absl::FunctionRef<bool(const ChangeItem&)> predicate);
  // Calls ReadChanges() for `stream_reads_`. An abandoned search gets kCursorExpired.
  void FetchChanges();
  uint64_t ReadStreams();  // Advances `stream_reads_`, and returns the count of the stored records.

  Client& client_;
  PartOutput& output_;
  const DumpOptions& options_;
  BaseScanner scanner_;
  RateLimiter limiter_;
  SearchProgress search_progress_;                  // Since the last sweep that carried no read.
  std::vector<SlotCapture*> captures_{kSlotCount};  // By slot. Null for those of other parts.
  size_t next_swept_slot_ = kSlotCount;
  std::vector<ChangeItem> stream_reads_;   // Each has the `position` of its slot as its cursor.
  std::bitset<kSlotCount> carried_slots_;  // Each has an element of `stream_reads_`.
  bool has_only_slow_reads_ = false;       // The sweep may carry all of `stream_reads_`.
  bool is_first_sweep_ = true;
  bool has_backlog_ = true;  // Until a sweep has ended all of its reads.
  bool needs_sweep_ = true;  // Before the part is ready. A cut that is not covered sets it too.
  SweepSchedule schedule_;
  std::vector<uint8_t> reset_counts_ = std::vector<uint8_t>(kSlotCount);  // By slot.
  uint64_t ready_id_ = 0;
  uint64_t record_count_;
  Instant sweep_time_ = Instant::min();
  Instant sweep_start_time_;
  Instant checkpoint_time_;
};

}  // namespace slotkv::bulk
