#include "io/loop/scheduler.h"

#include <algorithm>
#include <utility>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

struct ClassPolicy {
  int share;
  Duration max_lead;
  Duration turn_duration;  // After it, RunJobs() starts no further job.
};

constexpr std::array<ClassPolicy, kWorkClassCount> kPolicies = {{
    {.share = 7, .max_lead = 1ms, .turn_duration = 100us},
    {.share = 10, .max_lead = 200us, .turn_duration = 10us},
    {.share = 4, .max_lead = 200us, .turn_duration = 10us},
    {.share = 6, .max_lead = 200us, .turn_duration = 10us},
    {.share = 1, .max_lead = 0us, .turn_duration = 10us},
}};
// Reads that get less time than they need miss their deadlines, whereas writes can wait out a
// burst. So reads have a larger share until the core has had a backlog for this long.
constexpr Duration kOverloadDuration = 250ms;
constexpr int kBurstReadShare = 40;
// Bounds the wait of a class after one task that was long, or that the kernel preempted.
constexpr Duration kMaxDeferral = 400us;
// After one long task, each earlier class may run for as long, up to this limit. Otherwise a class
// of long tasks would take nearly the whole core.
constexpr Duration kMaxCredit = 10ms;

constexpr Duration kTimeSlice = 20us;
constexpr Duration kLongTaskDuration = 50us;

constexpr Duration kUtilizationWindow = 16ms;
// Batching lowers the utilization, so a core stays busy down to a lower one than made it busy.
constexpr int kBusyStartPercent = 50;
constexpr int kBusyEndPercent = 35;
// Writers alone batch by themselves once they saturate a core, and a delay would only leave it
// idle.
constexpr int kMinReadPercent = 15;

// Between these utilizations, the two intervals below grow from their minimum to their maximum. So
// each operation gets cheaper as the core approaches saturation.
constexpr int kSpacingStartPercent = 62;
constexpr int kSpacingEndPercent = 87;
// The requests that reach one connection between two polls share a receive and a send.
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 400us;
constexpr Duration kMinBatchInterval = 1ms;
constexpr Duration kMaxBatchInterval = 3ms;

Duration ScaleInterval(int64_t utilization_percent, Duration min_interval, Duration max_interval) {
  return std::clamp(max_interval * (utilization_percent - kSpacingStartPercent) /
                        (kSpacingEndPercent - kSpacingStartPercent),
                    min_interval, max_interval);
}

}  // namespace

bool Scheduler::ShouldYield() { return MeasureTaskDuration() >= kTimeSlice; }

bool Scheduler::RunJobs() {
  if (GetState(WorkClass::kRead).jobs.IsEmpty() && GetState(WorkClass::kCommit).jobs.IsEmpty()) {
    backlog_start_time_ = time_;
  }
  const size_t index = SelectClass();
  if (index == kWorkClassCount) {
    for (ClassState& state : classes_) state.lead = 0ns;
    return false;
  }
  JobQueue& jobs = classes_[index].jobs;
  const Instant end_time = time_ + kPolicies[index].turn_duration;
  do {
    jobs.Pop().Run();
    FinishTask(static_cast<WorkClass>(index));
  } while (!jobs.IsEmpty() && time_ < end_time);
  has_run_reads_ = static_cast<WorkClass>(index) == WorkClass::kRead;
  return true;
}

bool Scheduler::IsPollDue(bool has_submissions) const {
  // Spacing the polls of reads saves time for waiting commits, but must not delay flash reads.
  const bool has_commits = !classes_[static_cast<size_t>(WorkClass::kCommit)].jobs.IsEmpty();
  return time_ >= next_poll_time_ || (has_run_reads_ && (has_submissions || !has_commits)) ||
         SelectClass() == kWorkClassCount;
}

void Scheduler::UpdateTime() {
  time_ = get_time_();
  UpdateUtilization();
}

void Scheduler::FinishTask(WorkClass work_class) {
  const Instant start_time = std::exchange(time_, get_time_());
  const Duration duration = time_ - start_time;
  const auto duration_ns = static_cast<uint64_t>(duration.count());
  statistics_.task_count.Add();
  statistics_.busy_ns.Add(duration_ns);
  statistics_.class_busy_ns[static_cast<size_t>(work_class)].Add(duration_ns);
  if (duration > kLongTaskDuration) statistics_.long_task_count.Add();
  if (duration_ns > statistics_.longest_task_ns.Get()) statistics_.longest_task_ns.Set(duration_ns);
  UpdateLeads(static_cast<size_t>(work_class), duration);
  UpdateUtilization();
}

void Scheduler::FinishPoll() {
  const Instant start_time = std::exchange(time_, get_time_());
  const auto duration_ns = static_cast<uint64_t>((time_ - start_time).count());
  statistics_.busy_ns.Add(duration_ns);
  statistics_.poll_ns.Add(duration_ns);
  UpdateUtilization();
}

size_t Scheduler::SelectClass() const {
  size_t selected_index = kWorkClassCount;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    if (classes_[index].jobs.IsEmpty()) continue;
    selected_index = index;
    if (classes_[index].lead <= kPolicies[index].max_lead) break;
  }
  return selected_index;
}

void Scheduler::UpdateLeads(size_t class_index, Duration duration) {
  for (size_t index = 0; index < class_index; ++index) {
    Duration& lead = classes_[index].lead;
    lead = std::min(lead, std::max(lead - duration, -std::min(duration, kMaxCredit)));
  }
  int waiting_share = 0;
  for (size_t index = class_index + 1; index < kWorkClassCount; ++index) {
    if (!classes_[index].jobs.IsEmpty()) waiting_share += kPolicies[index].share;
  }
  if (waiting_share == 0) return;
  const ClassPolicy& policy = kPolicies[class_index];
  const bool is_read_burst = static_cast<WorkClass>(class_index) == WorkClass::kRead &&
                             time_ - backlog_start_time_ < kOverloadDuration;
  const int share = is_read_burst ? kBurstReadShare : policy.share;
  Duration& lead = classes_[class_index].lead;
  lead = std::min(lead + duration * waiting_share / share, policy.max_lead + kMaxDeferral);
}

void Scheduler::UpdateUtilization() {
  const Duration window_duration = time_ - window_start_time_;
  if (window_duration < kUtilizationWindow) return;
  window_start_time_ = time_;
  const auto finish_window = [&](WorkClass work_class) {
    const Duration total_duration = GetClassDuration(work_class);
    return (total_duration -
            std::exchange(GetState(work_class).window_start_duration, total_duration)) /
           (window_duration / 100);
  };
  const int64_t read_percent = finish_window(WorkClass::kRead);
  const int64_t percent = read_percent + finish_window(WorkClass::kCommit);
  const bool is_busy = read_percent >= kMinReadPercent &&
                       percent >= (batch_interval_ > 0ns ? kBusyEndPercent : kBusyStartPercent);
  poll_interval_ =
      is_busy ? ScaleInterval(percent, kMinPollInterval, kMaxPollInterval) : kMinPollInterval;
  batch_interval_ = is_busy ? ScaleInterval(percent, kMinBatchInterval, kMaxBatchInterval) : 0ns;
}

}  // namespace slotkv::io
