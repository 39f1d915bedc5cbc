#pragma once

#include "io/loop/scheduler.h"
#include "tests/simulation/world/machine.h"

namespace slotkv::simulation {

// Runs the jobs of one simulated loop through the production io::Scheduler.
//
// Tasks take no simulated time. The scheduler therefore has a clock of its own, which each reading
// advances by up to Machine::GetMaxTaskTimeStep(). So tasks yield at random points.
class SimulatedCpu {
 public:
  SimulatedCpu(Machine& machine, EventGroup& events)
      : machine_(machine), events_(events), run_event_(events, [this] { RunJobs(); }) {}

  io::Scheduler& GetScheduler() { return scheduler_; }
  EventGroup& GetEvents() const { return events_; }

  void Enqueue(io::Job& job, io::WorkClass work_class) {
    scheduler_.Enqueue(job, work_class);
    run_event_.ScheduleIfIdle(Duration::zero());
  }

 private:
  void RunJobs() {
    constexpr Duration kQuotaPeriod = std::chrono::milliseconds(100);
    const Duration phase = machine_.GetScheduler().GetTime().time_since_epoch() % kQuotaPeriod;
    if (phase >= kQuotaPeriod * machine_.GetCpuPercent() / 100) {
      return run_event_.Schedule(kQuotaPeriod - phase);
    }
    scheduler_.UpdateTime();
    // Stands in for the completions of a real poll. Simulated reads are too few to make a core
    // busy.
    scheduler_.FinishTask(io::WorkClass::kRead);
    if (scheduler_.RunJobs()) run_event_.ScheduleIfIdle(Duration::zero());
  }

  Instant DrawTaskTime() {
    if (const Duration max_step = machine_.GetMaxTaskTimeStep(); max_step > Duration::zero()) {
      time_offset_ += machine_.GetScheduler().GetRandom().DrawDuration({.maximum = max_step});
    }
    return machine_.GetScheduler().GetTime() + time_offset_;
  }

  Machine& machine_;
  EventGroup& events_;
  Event run_event_;
  Duration time_offset_{};
  io::LoopStatistics statistics_;
  io::Scheduler scheduler_{[this] { return DrawTaskTime(); }, statistics_};
};

// An event whose action waits for its turn on a SimulatedCpu.
class SimulatedJob final : private io::Job {
 public:
  SimulatedJob(SimulatedCpu& cpu, Callback<void()> action)
      : cpu_(cpu), action_(std::move(action)), event_(cpu.GetEvents(), [this] {
          if (!IsQueued()) cpu_.Enqueue(*this, work_class_);
        }) {}

  Event& GetEvent() { return event_; }
  void SetWorkClass(io::WorkClass work_class) { work_class_ = work_class; }

  // Replaces any earlier schedule.
  void Schedule(Duration delay) {
    Dequeue();
    event_.Schedule(delay);
  }
  void ScheduleIfIdle(Duration delay) {
    if (!IsScheduled()) Schedule(delay);
  }
  void Cancel() {
    Dequeue();
    event_.Dequeue();
  }
  bool IsScheduled() const { return IsQueued() || event_.IsQueued(); }

 private:
  // An earlier job of the same event may have crashed the process.
  void Run() override {
    if (!cpu_.GetEvents().IsStopped()) action_();
  }

  SimulatedCpu& cpu_;
  io::WorkClass work_class_ = io::WorkClass::kCommit;
  Callback<void()> action_;
  Event event_;
};

}  // namespace slotkv::simulation
