// The measurements of a run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "benchmarks/load/batch.h"

namespace slotkv::bench {

constexpr bool IsError(Status status) {
  return status != Status::kOk && status != Status::kNotFound;
}

// The latencies, in us, of the batches that were to be sent during one interval of
// Workload::timeline_seconds.
using TimelineInterval = std::vector<float>;

// For lookups or for updates. Latencies and rates cover the measured interval; failures cover the
// warm-up too.
struct OperationStatistics {
  Histogram latency_ns;             // Of whole batches, from their intended send times.
  uint64_t key_count = 0;           // Answered without an error, counting repeats within a batch.
  uint64_t distinct_key_count = 0;  // The same without those repeats, which are sent once.
  uint64_t not_found_count = 0;
  std::map<Status, uint64_t> error_counts;
  uint64_t dropped_batch_count = 0;  // Never sent: the backlog overflowed, or they expired in it.
  Clock::duration longest_unavailability{};
  std::vector<TimelineInterval> timeline;

  void AddToTimeline(size_t index, std::span<const float> latencies_us);
  void Merge(const OperationStatistics& other);
};

struct Statistics {
  static constexpr size_t kMaxExampleCount = 10;

  OperationStatistics lookups;
  OperationStatistics updates;
  std::map<Verdict, uint64_t> wrong_answer_counts;
  std::vector<std::string> wrong_answer_examples;
  Histogram lag_ns;  // From a batch's intended send time until the generator noticed it.
  Clock::duration max_busy_time{};  // Of the busiest thread, in iterations that handled a batch.

  void AddWrongAnswer(const WrongAnswer& answer);
  void Merge(const Statistics& other);
  bool HasFailures() const;
};

// Finds the longest interval in which one slot served no request: a single request's latency, or a
// series of failures with no success between them.
class UnavailabilityTracker {
 public:
  // Returns the length of the interval that a request from `start` to `end` extends.
  Clock::duration RecordFailure(std::string_view key, Clock::time_point start,
                                Clock::time_point end);
  void RecordSuccess(std::string_view key);

 private:
  absl::flat_hash_map<SlotId, Clock::time_point> first_failure_times_;
};

}  // namespace slotkv::bench
