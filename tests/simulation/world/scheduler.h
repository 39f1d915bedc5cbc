// Simulated time and the events that advance it.
#pragma once

#include <array>
#include <list>

#include "io/loop/deadline_queue.h"
#include "tests/simulation/world/random.h"

namespace slotkv::simulation {

class EventGroup;

// A callback that can be scheduled repeatedly. Destroying it, even in its callback, cancels it.
class Event : public io::DeadlineQueue::Entry {
 public:
  Event(EventGroup& group, Callback<void()> action) : group_(group), action_(std::move(action)) {}

  // Replaces any earlier schedule. Does nothing in a stopped group.
  void Schedule(Duration delay);
  void ScheduleIfIdle(Duration delay) {
    if (!IsQueued()) Schedule(delay);
  }

 private:
  friend class Scheduler;

  EventGroup& group_;
  Callback<void()> action_;
};

class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Instant GetTime() const { return time_; }
  Random& GetRandom() { return random_; }
  uint64_t GetEventCount() const { return event_count_; }

  // Runs the next event. If none is due by `deadline`, advances to `deadline` and returns false.
  bool RunNextEvent(Instant deadline);

 private:
  friend Event;

  Random random_;
  Instant time_;
  uint64_t event_count_ = 0;
  // By the delay of their events: long, short and zero. Most events have no long delay, and most
  // queued ones do, so a single heap would take a fifth of the run time.
  std::array<io::DeadlineQueue, 3> queues_;
};

// The events of one simulated thread, which pause and stop together.
class EventGroup {
 public:
  explicit EventGroup(Scheduler& scheduler) : scheduler_(scheduler) {}

  Scheduler& GetScheduler() const { return scheduler_; }

  void ScheduleOnce(Duration delay, Callback<void()> action);

  void Pause() { is_paused_ = true; }
  // Runs the events that became due during the pause, in a random order.
  void Resume();
  // No event of this group runs again.
  void Stop() { is_stopped_ = true; }
  bool IsStopped() const { return is_stopped_; }
  // Destroys the callbacks that were passed to ScheduleOnce().
  void DiscardCallbacks();

 private:
  friend Scheduler;

  struct SingleEvent {
    SingleEvent(EventGroup& group, Callback<void()> callback);

    Callback<void()> action;
    std::list<SingleEvent>::iterator position;
    Event event;
  };

  Scheduler& scheduler_;
  bool is_paused_ = false;
  bool is_stopped_ = false;
  io::DeadlineQueue overdue_events_;
  std::list<SingleEvent> single_events_;
};

}  // namespace slotkv::simulation
