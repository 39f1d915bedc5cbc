#include "benchmarks/load/statistics.h"

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::bench {

void OperationStatistics::AddToTimeline(size_t index, std::span<const float> latencies_us) {
  timeline.resize(std::max(timeline.size(), index + 1));
  timeline[index].insert(timeline[index].end(), latencies_us.begin(), latencies_us.end());
}

void OperationStatistics::Merge(const OperationStatistics& other) {
  latency_ns.Merge(other.latency_ns);
  key_count += other.key_count;
  distinct_key_count += other.distinct_key_count;
  not_found_count += other.not_found_count;
  for (const auto& [status, count] : other.error_counts) error_counts[status] += count;
  dropped_batch_count += other.dropped_batch_count;
  longest_unavailability = std::max(longest_unavailability, other.longest_unavailability);
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    AddToTimeline(index, other.timeline[index]);
  }
}

void Statistics::AddWrongAnswer(const WrongAnswer& answer) {
  ++wrong_answer_counts[answer.verdict];
  if (wrong_answer_examples.size() < kMaxExampleCount) {
    wrong_answer_examples.push_back(answer.description);
  }
}

void Statistics::Merge(const Statistics& other) {
  lookups.Merge(other.lookups);
  updates.Merge(other.updates);
  for (const auto& [verdict, count] : other.wrong_answer_counts) {
    wrong_answer_counts[verdict] += count;
  }
  for (const std::string& example : other.wrong_answer_examples) {
    if (wrong_answer_examples.size() < kMaxExampleCount) wrong_answer_examples.push_back(example);
  }
  lag_ns.Merge(other.lag_ns);
  max_busy_time = std::max(max_busy_time, other.max_busy_time);
}

bool Statistics::HasFailures() const {
  return !lookups.error_counts.empty() || !updates.error_counts.empty() ||
         lookups.dropped_batch_count + updates.dropped_batch_count > 0;
}

Clock::duration UnavailabilityTracker::RecordFailure(std::string_view key, Clock::time_point start,
                                                     Clock::time_point end) {
  return end - first_failure_times_.try_emplace(protocol::ComputeSlot(key), start).first->second;
}

void UnavailabilityTracker::RecordSuccess(std::string_view key) {
  if (!first_failure_times_.empty()) first_failure_times_.erase(protocol::ComputeSlot(key));
}

}  // namespace slotkv::bench
