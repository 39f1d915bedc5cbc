#include "io/loop/task_router.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"

namespace slotkv::io {

void TaskRouter::PostedTask::Run() {
  Callback<void()> running_function = std::move(function);
  has_started.store(true, std::memory_order_release);
  running_function();
}

TaskRouter::TaskRouter(size_t loop_count) : mailboxes_(loop_count), outboxes_(loop_count + 1) {
  for (Mailbox& mailbox : mailboxes_) {
    mailbox.queues = std::vector<TaskQueue>(outboxes_.size());
    mailbox.wake_descriptor = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  }
  for (Outbox& outbox : outboxes_) {
    outbox.staged_targets.reserve(loop_count);
    outbox.posted_tasks = std::vector<std::list<PostedTask>>(loop_count);
  }
}

size_t TaskRouter::GetPosition(LoopIndex index) const {
  const size_t serving_loop_count = mailboxes_.size() - 1;
  if (index == kControlLoop) return serving_loop_count;
  SLOTKV_CHECK(index < serving_loop_count, "there is no loop {}", index);
  return index;
}

void TaskRouter::Send(size_t source, size_t target, Task& task) {
  TaskQueue& queue = mailboxes_[target].queues[source];
  if (!queue.HasUnpublishedElements()) outboxes_[source].staged_targets.push_back(target);
  queue.Push(task);
}

void TaskRouter::Post(size_t source, size_t target, Callback<void()> function) {
  std::list<PostedTask>& tasks = outboxes_[source].posted_tasks[target];
  while (!tasks.empty() && tasks.front().has_started.load(std::memory_order_acquire)) {
    tasks.pop_front();
  }
  Send(source, target, tasks.emplace_back(std::move(function)));
}

void TaskRouter::Publish(size_t source) {
  std::vector<size_t>& targets = outboxes_[source].staged_targets;
  for (const size_t target : targets) {
    Mailbox& mailbox = mailboxes_[target];
    mailbox.queues[source].Publish();
    // Either this load sees the store in BeginSleep(), or the scan there sees the tasks.
    if (mailbox.is_sleeping.load() && mailbox.is_sleeping.exchange(false)) {
      eventfd_write(mailbox.wake_descriptor.Get(), 1);
    }
  }
  targets.clear();
}

void TaskRouter::PostFromAnyThread(size_t target, Callback<void()> function) {
  const std::lock_guard lock(external_mutex_);
  Post(mailboxes_.size(), target, std::move(function));
  Publish(mailboxes_.size());
}

Task* TaskRouter::Receive(size_t target) {
  Mailbox& mailbox = mailboxes_[target];
  for (size_t count = mailbox.queues.size(); count > 0; --count) {
    Task* const task = mailbox.queues[mailbox.next_source].Pop();
    if (++mailbox.next_source == mailbox.queues.size()) mailbox.next_source = 0;
    if (task != nullptr) return task;
  }
  return nullptr;
}

bool TaskRouter::HasTasks(size_t target) {
  return !std::ranges::all_of(mailboxes_[target].queues, &TaskQueue::IsEmpty);
}

bool TaskRouter::BeginSleep(size_t target) {
  mailboxes_[target].is_sleeping.store(true);
  return !HasTasks(target);
}

void TaskRouter::DiscardFunctions() {
  const std::lock_guard lock(external_mutex_);
  for (Outbox& outbox : outboxes_) {
    for (std::list<PostedTask>& tasks : outbox.posted_tasks) {
      // The tasks stay allocated, because queues still point at them.
      for (PostedTask& task : tasks) task.function = nullptr;
    }
  }
}

}  // namespace slotkv::io
