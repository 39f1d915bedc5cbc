#pragma once

#include <array>

#include "io/loop/event_loop.h"
#include "io/loop/job_queue.h"

namespace slotkv::io {

// Divides the time of one event loop between the classes of work
// (journal/decisions/frontend/scheduler.md).
//
// The jobs of one class run in order. A class has priority over the later classes until it is ahead
// of its share by a bounded lead. So a burst of reads overtakes all other work, and classes that
// all have a backlog get their shares. Threads: the loop's, unless noted.
class Scheduler {
 public:
  // `get_time` is the clock by which tasks are timed.
  Scheduler(Callback<Instant()> get_time, LoopStatistics& statistics)
      : get_time_(std::move(get_time)), statistics_(statistics) {}

  // Keeps the time before the loop runs out of its statistics.
  void Start() { time_ = get_time_(); }

  // Returns whether the running task has used up its time slice. A task with more work then
  // restarts its timer with a zero delay and returns. Call it after a step of work, since it may
  // hold from the start. It reads the clock, so steps should take a microsecond or more.
  bool ShouldYield();
  Duration MeasureTaskDuration() { return get_time_() - time_; }
  // Returns for how long to collect entries between two commits, or two sends to a peer. It is zero
  // unless reads and commits have taken about half of the last few milliseconds, and reads a
  // substantial part of that. Batching then saves time that reads need.
  Duration GetBatchInterval() const { return batch_interval_; }
  // Returns the total time of the tasks of `work_class`. Threads: any.
  Duration GetClassDuration(WorkClass work_class) const {
    return Duration(statistics_.class_busy_ns[static_cast<size_t>(work_class)].Get());
  }
  // Returns the total time of reads, commits and polls. The other classes expand into idle time, so
  // they are no measure of load. Threads: any.
  Duration GetForegroundDuration() const {
    return GetClassDuration(WorkClass::kRead) + GetClassDuration(WorkClass::kCommit) +
           Duration(statistics_.poll_ns.Get());
  }

  // `read_count` is the number of this loop's lookups in the device while further ones wait for
  // them, and otherwise 0. The loop then sleeps instead of polling.
  void SetSaturatingReadCount(uint32_t read_count) { saturating_read_count_ = read_count; }

  // The remaining methods are for the loop.

  uint32_t GetSaturatingReadCount() const { return saturating_read_count_; }
  // Takes `job` out of any queue, and appends it to that of `work_class`.
  void Enqueue(Job& job, WorkClass work_class) { GetState(work_class).jobs.Push(job); }
  // Runs some jobs of the class whose turn it is. Returns false if there is no job.
  bool RunJobs();
  // Returns whether the loop should ask the kernel for new events before it runs further jobs.
  // `has_submissions` is whether I/O waits to be submitted by that poll.
  bool IsPollDue(bool has_submissions) const;
  void RecordPoll() { next_poll_time_ = time_ + poll_interval_; }

  // Returns when the running task began, or the last one ended.
  Instant GetTime() const { return time_; }
  // Reads the clock. The next task is timed from now.
  void UpdateTime();
  // Like UpdateTime(), and charges the elapsed time to `work_class`.
  void FinishTask(WorkClass work_class);
  // Like UpdateTime(), after a poll that had work for the kernel. That is busy time of no class.
  void FinishPoll();

 private:
  struct ClassState {
    JobQueue jobs;
    Duration lead{};                   // The time that this class owes to the later ones.
    Duration window_start_duration{};  // GetClassDuration() at `window_start_time_`.
  };

  ClassState& GetState(WorkClass work_class) { return classes_[static_cast<size_t>(work_class)]; }
  // Returns kWorkClassCount if there is no job.
  size_t SelectClass() const;
  void UpdateLeads(size_t class_index, Duration duration);
  void UpdateUtilization();

  Callback<Instant()> get_time_;
  LoopStatistics& statistics_;
  std::array<ClassState, kWorkClassCount> classes_;
  Instant time_;
  Instant backlog_start_time_;  // When the core last had neither reads nor commits.
  Instant window_start_time_;
  Duration poll_interval_{};
  Instant next_poll_time_;
  Duration batch_interval_{};
  bool has_run_reads_ = false;  // In the last turn.
  uint32_t saturating_read_count_ = 0;
};

}  // namespace slotkv::io
