#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/counter.h"
#include "benchmarks/load/batch.h"
#include "benchmarks/load/driver.h"
#include "benchmarks/load/statistics.h"

namespace slotkv::bench {

// A sweep visits each key once, in a closed loop.
enum class Activity : uint8_t { kRunWorkload, kSweepPuts, kSweepLookups, kSweepDeletes };

using DriverFactory = std::function<decltype(CreateDriver)>;

// What the workers of one run share, apart from the dataset.
struct Schedule {
  Activity activity;
  const std::atomic<bool>& is_interrupted;
  Clock::time_point start{};
  Clock::time_point measurement_start{};
  Clock::time_point end{};
  std::atomic<uint64_t> next_sweep_index{0};
};

// The load generator of one thread.
class Worker {
 public:
  // Creates the drivers. The arguments must outlive the worker.
  Worker(const Dataset& dataset, Schedule& schedule, const DriverFactory& create_driver);

  // Sends batches until the schedule ends, then waits for those in flight.
  void Run();

  const Statistics& GetStatistics() const { return statistics_; }  // Requires: Run() has returned.
  uint64_t GetFinishedKeyCount() const { return finished_key_count_.Get(); }  // Threads: any.

 private:
  struct Channel {
    std::unique_ptr<Driver> driver;
    size_t in_flight_count = 0;
  };

  // Lookups and updates have one each, so that stalled updates delay no lookup.
  struct Stream {
    OperationStatistics& statistics;
    std::vector<Channel> channels;
    size_t next_channel_index = 0;
    size_t in_flight_count = 0;
    std::deque<Clock::time_point> backlog;  // Intended send times.
    UnavailabilityTracker unavailability;
  };

  struct Request {
    Batch batch;
    Stream* stream = nullptr;
    Channel* channel = nullptr;
    size_t repeat_count = 0;  // Keys that were drawn but not sent, because they repeat another.
    Clock::time_point intended_time;
    Clock::time_point completion_time;
  };

  // Each returns whether the schedule has more batches.
  bool AdmitArrivals(Clock::time_point now);
  bool FillClosedLoop(Clock::time_point now);

  void DrainBacklog(Stream& stream, Clock::time_point now);
  void AddToTimeline(Stream& stream, Clock::time_point intended_time,
                     Clock::duration latency) const;
  Stream& ChooseStream();
  void AdvanceArrivalTime();
  // Sets `keys_` and returns the number of repeats that it omits.
  size_t DrawKeys(const Stream& stream, Clock::time_point intended_time);
  void TakeSweepKeys(size_t max_count);
  // Returns false if a sweep has no keys left.
  bool StartRequest(Stream& stream, Clock::time_point intended_time);
  void PollChannels(Clock::duration max_wait);
  void FinishRequest(Request& request);
  bool IsMeasured(Clock::time_point time) const {
    return time >= schedule_.measurement_start && time < schedule_.end;
  }

  Dataset dataset_;
  const Workload& workload_;
  Schedule& schedule_;
  RandomGenerator random_;
  KeySampler sampler_;
  double update_batch_share_;
  double batches_per_second_;  // 0 in a closed loop.
  Clock::time_point next_arrival_time_;

  Statistics statistics_;
  Counter finished_key_count_;
  uint64_t event_count_ = 0;  // Requests started plus requests finished.
  std::vector<BatchKey> keys_;
  std::vector<uint32_t> drawn_indexes_;  // An open-addressing set of the key indexes of a batch.
  std::vector<WrongAnswer> wrong_answers_;

  std::deque<Request> requests_;
  std::vector<Request*> idle_requests_;
  std::vector<Request*> completed_requests_;
  std::vector<Channel*> active_channels_;
  // Last, because the destructor of a driver completes its requests.
  Stream lookups_{statistics_.lookups};
  Stream updates_{statistics_.updates};
};

}  // namespace slotkv::bench
