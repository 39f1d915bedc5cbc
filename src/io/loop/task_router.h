#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/spsc_queue.h"
#include "io/loop/event_loop.h"

namespace slotkv::io {

// Carries tasks between the loops of a Runtime, over one SPSC queue per ordered pair of loops.
// A loop is named by its position: serving loops in order, then the control loop.
// Threads: a method with a `source` runs on that loop; otherwise one with a `target` on that loop.
class TaskRouter {
 public:
  explicit TaskRouter(size_t loop_count);

  size_t GetPosition(LoopIndex index) const;

  // These stage a task until the next Publish().
  void Send(size_t source, size_t target, Task& task);
  void Post(size_t source, size_t target, Callback<void()> function);
  // Delivers the staged tasks, and wakes those of their targets that sleep.
  void Publish(size_t source);

  // Threads: any.
  void PostFromAnyThread(size_t target, Callback<void()> function);

  // Returns the oldest task of the next source that has one, in rotation, or null.
  Task* Receive(size_t target);
  bool HasTasks(size_t target);

  // Returns false if a task is waiting. Otherwise, until EndSleep(), the arrival of a task signals
  // the eventfd that GetWakeDescriptor() returns.
  bool BeginSleep(size_t target);
  void EndSleep(size_t target) { mailboxes_[target].is_sleeping.store(false); }
  const FileDescriptor& GetWakeDescriptor(size_t target) const {
    return mailboxes_[target].wake_descriptor;
  }

  // Destroys the posted functions that have not run. Requires: no loop runs again.
  void DiscardFunctions();

 private:
  // The sender owns and frees it, so that shutdown never has to follow the links of a queue.
  struct PostedTask final : Task {
    explicit PostedTask(Callback<void()> callback) : function(std::move(callback)) {}
    void Run() override;

    Callback<void()> function;
    std::atomic<bool> has_started{false};
  };

  using TaskQueue = SpscQueue<Task, &Task::next_task>;

  struct Mailbox {
    std::vector<TaskQueue> queues;  // By source. The last source is any other thread.
    FileDescriptor wake_descriptor;
    alignas(kCacheLineBytes) std::atomic<bool> is_sleeping{false};
    alignas(kCacheLineBytes) size_t next_source = 0;
  };

  struct alignas(kCacheLineBytes) Outbox {
    std::vector<size_t> staged_targets;
    std::vector<std::list<PostedTask>> posted_tasks;  // By target, oldest first.
  };

  std::vector<Mailbox> mailboxes_;
  std::vector<Outbox> outboxes_;
  std::mutex external_mutex_;  // Serializes the threads that share the last source.
};

}  // namespace slotkv::io
