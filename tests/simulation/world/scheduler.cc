#include "tests/simulation/world/scheduler.h"

#include <algorithm>

namespace slotkv::simulation {

using namespace std::chrono_literals;

void Event::Schedule(Duration delay) {
  if (group_.IsStopped()) return;
  Scheduler& scheduler = group_.GetScheduler();
  const size_t queue_index = static_cast<size_t>(delay < 1ms) + static_cast<size_t>(delay <= 0ns);
  scheduler.queues_[queue_index].Insert(*this, scheduler.time_ + std::max(delay, 0ns));
}

bool Scheduler::RunNextEvent(Instant deadline) {
  // Among equal deadlines, the event with the longest delay was scheduled first.
  const io::DeadlineQueue::Node* next = nullptr;
  for (const io::DeadlineQueue& queue : queues_) {
    if (!queue.IsEmpty() && (next == nullptr || queue.GetFirst().deadline < next->deadline)) {
      next = &queue.GetFirst();
    }
  }
  if (next == nullptr || next->deadline > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  time_ = next->deadline;
  auto& event = static_cast<Event&>(*next->entry);
  event.Dequeue();
  if (event.group_.is_stopped_) return true;
  if (event.group_.is_paused_) {
    event.group_.overdue_events_.Insert(event, time_);
  } else {
    ++event_count_;
    event.action_();
  }
  return true;
}

EventGroup::SingleEvent::SingleEvent(EventGroup& group, Callback<void()> callback)
    : action(std::move(callback)), event(group, [this, &group] {
        Callback<void()> running_action = std::move(action);
        group.single_events_.erase(position);
        running_action();
      }) {}

void EventGroup::ScheduleOnce(Duration delay, Callback<void()> action) {
  const auto position = single_events_.emplace(single_events_.end(), *this, std::move(action));
  position->position = position;
  position->event.Schedule(delay);
}

void EventGroup::Resume() {
  is_paused_ = false;
  while (!overdue_events_.IsEmpty()) {
    auto& event = static_cast<Event&>(*overdue_events_.GetFirst().entry);
    event.Dequeue();
    event.Schedule(scheduler_.GetRandom().DrawDuration({0us, 20us}));
  }
}

void EventGroup::DiscardCallbacks() {
  std::list<SingleEvent> discarded_events;  // Their destructors may schedule other events.
  discarded_events.swap(single_events_);
}

}  // namespace slotkv::simulation
