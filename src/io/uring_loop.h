#pragma once

#include <list>

#include "io/background_share.h"
#include "io/disk_queue.h"
#include "io/disk_saturation_listener.h"
#include "io/runtime.h"
#include "io/spin_policy.h"
#include "io/task_router.h"
#include "io/uring_listener.h"
#include "io/uring_stream.h"

namespace slotkv::io {

// The production event loop. Each round handles I/O completions, which include the input of urgent
// streams. Its background work follows: the input of other streams, tasks, the expired timers and
// the streams' output. The first four phases have a time limit. New completions are also handled
// between background tasks, so a read waits for about one of them (journal/read-latency.md). In a
// saturated loop, BackgroundShare defers the input of urgent streams for some rounds.
class UringLoop final : public EventLoop, public DiskSaturationListener, CompletionHandler {
 public:
  UringLoop(LoopIndex index, Duration spin_interval, TaskRouter& router, Resolver& resolver);

  absl::Status Initialize();
  // Runs on the calling thread until a task calls RequestStop(), then waits for its I/O to end.
  void Run();
  void RequestStop() { is_stop_requested_ = true; }
  // Closes the listeners and destroys the outstanding callbacks. Requires: Run() is not executing.
  void DiscardCallbacks();

  LoopIndex GetIndex() const override { return index_; }
  const LoopStatistics& GetStatistics() const override { return statistics_; }
  Instant GetTime() const override;
  uint64_t GetUnixTimeMs() const override;
  uint64_t GetRandom() override;
  std::unique_ptr<Timer> CreateTimer(Callback<void()> on_expiry) override;
  void Send(LoopIndex target, Task& task) override;
  void Post(LoopIndex target, Callback<void()> function) override;
  void Read(FileHandle file, uint64_t offset, std::span<char> buffer, IoCallback on_done) override;
  void Write(FileHandle file, uint64_t offset, std::span<const char> buffer, WriteMode mode,
             IoCallback on_done) override;
  void Sync(FileHandle file, IoCallback on_done) override;
  void Allocate(FileHandle file, uint64_t offset, uint64_t size, IoCallback on_done) override;
  absl::Status Listen(const std::string& address, Callback<void(Socket)> on_accept) override;
  std::unique_ptr<Stream> Connect(const std::string& address, StreamHandler& handler) override;
  std::unique_ptr<Stream> Adopt(Socket socket, StreamHandler& handler) override;
  BufferPool& GetBufferPool() override { return stream_context_.pool; }
  void SetSaturatingReadCount(uint32_t read_count) override { saturating_read_count_ = read_count; }

 private:
  class LoopTimer;

  void OnCompletion(int result, bool is_last) override;  // Of the poll for wake-ups.
  void StartWakePoll();

  // Polls the ring and handles its completions for a bounded time.
  void RunCompletions();
  void RunTasks();
  // Runs the entries of `queue` that are or become due, for a bounded time. Returns whether any
  // ran.
  template <typename EntryType>
  bool RunPhase(DeadlineQueue& queue, void (EntryType::*run)());
  // Runs the entries of `queue` that are due, but none that they insert, until `end` at most.
  // Returns whether any ran.
  template <typename EntryType>
  bool RunDueEntries(DeadlineQueue& queue, void (EntryType::*run)(), Instant end = Instant::max());

  // Advances `time_` and returns the elapsed time, which it charges to the task that has ended.
  Duration RecordTask();
  void FinishBackgroundTask();
  void SpinOrSleep();

  LoopIndex index_;
  size_t position_;
  TaskRouter& router_;
  Resolver& resolver_;
  SpinPolicy spin_policy_;
  BackgroundShare background_share_;
  uint32_t saturating_read_count_ = 0;
  Instant time_;              // When the current task began.
  Instant idle_start_time_;   // Of the last traffic or the last sched_yield().
  Instant poll_time_;         // The end of RunCompletions(), plus the urgent work since.
  bool has_traffic_ = false;  // Whether this round has handled a completion or a task.
  bool is_stop_requested_ = false;
  size_t timer_count_ = 0;
  DeadlineQueue timers_;
  Ring ring_;
  DiskQueue disk_queue_{ring_};
  StreamContext stream_context_{*this, ring_};
  std::list<UringListener> listeners_;
  LoopStatistics statistics_;
};

}  // namespace slotkv::io
