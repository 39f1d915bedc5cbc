#include "io/loop/scheduler.h"

#include <gtest/gtest.h>

#include <list>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using enum WorkClass;

constexpr Duration kStepDuration = 20us;
constexpr Duration kEndlessWork = 1h;

class SchedulerTest : public testing::Test {
 protected:
  // Does its work in steps that advance the clock.
  struct Worker final : Job {
    Worker(SchedulerTest& test, WorkClass work_class) : test(test), work_class(work_class) {}

    void AddWork(Duration duration) {
      backlog += duration;
      if (!IsQueued() && backlog > 0ns) test.scheduler_.Enqueue(*this, work_class);
    }
    void Run() override {
      test.time_ += step_duration;
      total_duration += step_duration;
      AddWork(-step_duration);
    }

    SchedulerTest& test;
    WorkClass work_class;
    Duration step_duration = kStepDuration;
    Duration backlog{};
    Duration total_duration{};
  };

  Worker& StartWorker(WorkClass work_class, Duration work) {
    workers_.emplace_back(*this, work_class).AddWork(work);
    return workers_.back();
  }

  void RunFor(Duration duration) {
    end_time_ += duration;
    while (time_ < end_time_) {
      scheduler_.UpdateTime();
      if (!scheduler_.RunJobs()) time_ += 10us;
    }
  }

  // Offers `work` in each of 1,000 milliseconds, and returns the largest backlog at the end of one.
  Duration OfferSteadyLoad(Worker& worker, Duration work) {
    Duration max_backlog{};
    for (int count = 0; count < 1000; ++count) {
      worker.AddWork(work);
      RunFor(1ms);
      max_backlog = std::max(max_backlog, worker.backlog);
    }
    return max_backlog;
  }

  Instant time_;
  Instant end_time_;
  LoopStatistics statistics_;
  Scheduler scheduler_{[this] { return time_; }, statistics_};
  std::list<Worker> workers_;
};

TEST_F(SchedulerTest, BurstOfReadsOvertakesAllOtherWork) {
  for (const WorkClass work_class : {kCommit, kTransfer, kMaintenance}) {
    StartWorker(work_class, kEndlessWork);
  }
  RunFor(1s);
  const Worker& reads = StartWorker(kRead, 500us);
  RunFor(500us);
  EXPECT_EQ(reads.backlog, 0ns);
}

TEST_F(SchedulerTest, ClassesWithBacklogsGetTheirShares) {
  for (const WorkClass work_class : {kRead, kCommit, kReconfiguration, kTransfer, kMaintenance}) {
    StartWorker(work_class, kEndlessWork);
  }
  RunFor(1s);
  for (Counter& counter : statistics_.class_busy_ns) counter.Set(0);
  RunFor(2800ms);
  constexpr std::array<int, kWorkClassCount> kExpectedMs = {700, 1000, 400, 600, 100};
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    EXPECT_NEAR(Duration(statistics_.class_busy_ns[index].Get()) / 1.0ms, kExpectedMs[index], 10);
  }
}

TEST_F(SchedulerTest, LongTasksDoNotStarveEarlierClasses) {
  StartWorker(kTransfer, kEndlessWork).step_duration = 5ms;
  const Worker& commits = StartWorker(kCommit, kEndlessWork);
  RunFor(1s);
  EXPECT_GT(commits.total_duration, 500ms);
}

TEST_F(SchedulerTest, WriteBacklogDoesNotDelayReadsWithinTheirShare) {
  StartWorker(kCommit, kEndlessWork);
  EXPECT_EQ(OfferSteadyLoad(StartWorker(kRead, 0ns), 400us), 0ns);
}

TEST_F(SchedulerTest, BurstOfWritesDoesNotDelayReadsAboveTheirShare) {
  Worker& commits = StartWorker(kCommit, 0ns);
  Worker& reads = StartWorker(kRead, 0ns);
  for (int count = 0; count < 3; ++count) {
    commits.AddWork(60ms);
    EXPECT_EQ(OfferSteadyLoad(reads, 700us), 0ns);
    EXPECT_EQ(commits.backlog, 0ns);
  }
}

TEST_F(SchedulerTest, MaintenanceUsesIdleTimeWithoutDelayingReads) {
  const Worker& maintenance = StartWorker(kMaintenance, kEndlessWork);
  EXPECT_EQ(OfferSteadyLoad(StartWorker(kRead, 0ns), 800us), 0ns);
  EXPECT_EQ(maintenance.total_duration, 200ms);
}

TEST_F(SchedulerTest, PreemptedReadDefersLaterReadsOnlyBriefly) {
  const Worker& commits = StartWorker(kCommit, kEndlessWork);
  Worker& reads = StartWorker(kRead, 2s);
  reads.step_duration = 1s;
  while (reads.backlog > 0ns) scheduler_.RunJobs();
  EXPECT_GT(commits.total_duration, 0ns);
  EXPECT_LT(commits.total_duration, 1ms);
}

TEST_F(SchedulerTest, BatchIntervalGrowsWithForegroundWorkThatIncludesReads) {
  StartWorker(kMaintenance, kEndlessWork);
  OfferSteadyLoad(StartWorker(kCommit, 0ns), 800us);
  EXPECT_EQ(scheduler_.GetBatchInterval(), 0ns);
  Worker& reads = StartWorker(kRead, 0ns);
  RunFor(100ms);
  for (const auto& [work, expected_interval] :
       {std::pair(400us, 0ms), std::pair(600us, 1ms), std::pair(960us, 3ms), std::pair(400us, 1ms),
        std::pair(200us, 0ms)}) {
    OfferSteadyLoad(reads, work);
    EXPECT_EQ(scheduler_.GetBatchInterval(), expected_interval) << work.count();
  }
}

TEST_F(SchedulerTest, SpacesPollsOnlyWhileReadsShareASaturatedCore) {
  StartWorker(kCommit, kEndlessWork);
  Worker& reads = StartWorker(kRead, 0ns);
  for (const auto& [work, expected_interval] : {std::pair(100us, 20us), std::pair(400us, 400us)}) {
    OfferSteadyLoad(reads, work);
    scheduler_.RecordPoll();
    const Instant poll_time = time_;
    while (!scheduler_.IsPollDue(/*has_submissions=*/false)) scheduler_.RunJobs();
    EXPECT_EQ(time_ - poll_time, expected_interval);
  }
}

TEST_F(SchedulerTest, ReadsEndThePollIntervalOnlyWithSubmissionsOrWithoutCommits) {
  Worker& commits = StartWorker(kCommit, kEndlessWork);
  Worker& reads = StartWorker(kRead, 0ns);
  OfferSteadyLoad(reads, 400us);
  scheduler_.RecordPoll();
  scheduler_.RunJobs();
  EXPECT_FALSE(scheduler_.IsPollDue(/*has_submissions=*/true));
  reads.AddWork(kStepDuration);
  scheduler_.RunJobs();
  EXPECT_FALSE(scheduler_.IsPollDue(/*has_submissions=*/false));
  EXPECT_TRUE(scheduler_.IsPollDue(/*has_submissions=*/true));
  commits.Dequeue();
  EXPECT_TRUE(scheduler_.IsPollDue(/*has_submissions=*/false));
}

TEST_F(SchedulerTest, PollsWithWorkCountAsBusyTime) {
  time_ += 5us;
  scheduler_.UpdateTime();
  time_ += 30us;
  scheduler_.FinishPoll();
  time_ += 10us;
  scheduler_.FinishTask(kRead);
  EXPECT_EQ(Duration(statistics_.busy_ns.Get()), 40us);
  EXPECT_EQ(scheduler_.GetForegroundDuration(), 40us);
  EXPECT_EQ(scheduler_.GetClassDuration(kRead), 10us);
}

TEST_F(SchedulerTest, TaskYieldsAfterItsTimeSlice) {
  time_ += 5us;
  EXPECT_FALSE(scheduler_.ShouldYield());
  time_ += 45us;
  EXPECT_TRUE(scheduler_.ShouldYield());
  scheduler_.FinishTask(kCommit);
  EXPECT_FALSE(scheduler_.ShouldYield());
}

}  // namespace
}  // namespace slotkv::io
