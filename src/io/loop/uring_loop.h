#pragma once

#include <list>

#include "io/disk/disk_queue.h"
#include "io/loop/deadline_queue.h"
#include "io/loop/runtime.h"
#include "io/loop/scheduler.h"
#include "io/loop/spin_policy.h"
#include "io/loop/task_router.h"
#include "io/net/uring_listener.h"
#include "io/net/uring_stream.h"

namespace slotkv::io {

// The production event loop. Each round polls for I/O completions, tasks and expired timers, queues
// their work in the scheduler, and lets that run some of it.
class UringLoop final : public EventLoop, CompletionHandler {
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
  Scheduler& GetScheduler() override { return scheduler_; }
  Instant GetTime() const override;
  uint64_t GetUnixTimeMs() const override;
  uint64_t GetRandom() override;
  using EventLoop::CreateTimer;
  std::unique_ptr<Timer> CreateTimer(WorkClass work_class, Callback<void()> on_expiry) override;
  void Send(LoopIndex target, Task& task) override;
  void Post(LoopIndex target, Callback<void()> function) override;
  void Read(FileHandle file, uint64_t offset, std::span<char> buffer, IoCallback on_done) override;
  void Write(FileHandle file, uint64_t offset, std::span<const char> buffer, WriteMode mode,
             IoCallback on_done) override;
  void Sync(FileHandle file, IoCallback on_done) override;
  void Allocate(FileHandle file, uint64_t offset, uint64_t size, IoCallback on_done) override;
  absl::Status Listen(const std::string& address, Callback<void(Socket)> on_accept) override;
  void StopListening(const std::string& address) override;
  std::unique_ptr<Stream> Connect(const std::string& address, StreamHandler& handler) override;
  std::unique_ptr<Stream> ConnectWithSmallPackets(const std::string& address,
                                                  StreamHandler& handler) override;
  std::unique_ptr<Stream> Adopt(Socket socket, StreamHandler& handler) override;
  BufferPool& GetBufferPool() override { return stream_context_.pool; }

 private:
  std::unique_ptr<Stream> ConnectStream(const std::string& address, StreamHandler& handler,
                                        int max_segment_bytes);
  class LoopTimer;

  struct TaskJob final : Job {
    explicit TaskJob(UringLoop& owner) : loop(owner) {}
    void Run() override { loop.RunTasks(); }

    UringLoop& loop;
  };

  void OnCompletion(int result, bool is_last) override;  // Of the poll for wake-ups.
  void StartWakePoll();

  void RunCompletions();
  void QueueTasksAndTimers();
  void RunTasks();
  void SpinOrSleep();

  LoopIndex index_;
  size_t position_;
  TaskRouter& router_;
  Resolver& resolver_;
  SpinPolicy spin_policy_;
  LoopStatistics statistics_;
  Scheduler scheduler_{[this] { return GetTime(); }, statistics_};
  TaskJob task_job_{*this};
  Instant idle_start_time_;   // Of the last traffic or the last sched_yield().
  bool has_traffic_ = false;  // Whether this round has handled a completion or a task.
  bool is_stop_requested_ = false;
  size_t timer_count_ = 0;
  DeadlineQueue timers_;
  JobQueue deferred_timers_;  // Those with a zero delay.
  Ring ring_;
  DiskQueue disk_queue_{ring_};
  StreamContext stream_context_{scheduler_, ring_};
  std::list<std::pair<std::string, UringListener>> listeners_;  // With their addresses.
};

}  // namespace slotkv::io
