#include "benchmarks/load/worker.h"

#include <algorithm>
#include <bit>
#include <random>
#include <thread>

#include "base/split_mix.h"

namespace slotkv::bench {
namespace {

using std::chrono::microseconds;

// After the schedule ends, the backlog is sent for this long and then dropped.
constexpr auto kBacklogDrainTimeout = std::chrono::seconds(1);
constexpr auto kMaxSleep = microseconds(1000);
// Bounds the delay that waiting for one channel adds to the replies of the others.
constexpr auto kMaxSharedSleep = microseconds(50);

double GetMeanLookupCount(const Workload& workload) {
  if (workload.batch_min_size == 0) return workload.batch_size;
  return (workload.batch_min_size + workload.batch_size) / 2.0;
}

double GetUpdateBatchShare(const Workload& workload, Activity activity) {
  if (activity != Activity::kRunWorkload) return activity == Activity::kSweepLookups ? 0 : 1;
  return 1 / (1 + workload.lookups_per_update * workload.write_batch_size /
                      GetMeanLookupCount(workload));
}

}  // namespace

Worker::Worker(const Dataset& dataset, Schedule& schedule, const DriverFactory& create_driver)
    : dataset_(dataset),
      workload_(dataset.workload),
      schedule_(schedule),
      random_(std::seed_seq{std::random_device()(), std::random_device()()}),
      sampler_(workload_, dataset.keys),
      update_batch_share_(GetUpdateBatchShare(workload_, schedule.activity)) {
  const bool is_sweep = schedule.activity != Activity::kRunWorkload;
  const double keys_per_batch = workload_.HasLookups()
                                    ? GetMeanLookupCount(workload_) * (1 - update_batch_share_)
                                    : workload_.write_batch_size;
  batches_per_second_ = is_sweep ? 0 : workload_.rate / keys_per_batch / workload_.threads;
  const auto connect = [&](Stream& stream, size_t connection_count) {
    while (connection_count > 0) {
      stream.channels.push_back({create_driver(workload_, connection_count)});
      connection_count -= stream.channels.back().driver->GetConnectionCount();
    }
  };
  if (update_batch_share_ < 1) connect(lookups_, is_sweep ? 1 : workload_.connections);
  if (update_batch_share_ > 0) connect(updates_, 1);
}

void Worker::Run() {
  next_arrival_time_ = schedule_.start;
  if (batches_per_second_ > 0) AdvanceArrivalTime();
  bool has_arrivals = true;
  Clock::time_point now = Clock::now();
  while (has_arrivals || !active_channels_.empty() || !lookups_.backlog.empty() ||
         !updates_.backlog.empty()) {
    const uint64_t first_event_count = event_count_;
    has_arrivals = has_arrivals && !schedule_.is_interrupted.load(std::memory_order_relaxed) &&
                   (batches_per_second_ > 0 ? AdmitArrivals(now) : FillClosedLoop(now));
    DrainBacklog(lookups_, now);
    DrainBacklog(updates_, now);

    Clock::duration max_wait{};
    if (workload_.cpus.empty() && event_count_ == first_event_count) {
      max_wait = kMaxSleep;
      if (has_arrivals && batches_per_second_ > 0) {
        max_wait = std::min(max_wait, next_arrival_time_ - now);
      }
    }
    PollChannels(max_wait);

    const Clock::time_point iteration_start = std::exchange(now, Clock::now());
    if (event_count_ != first_event_count && max_wait.count() == 0 && IsMeasured(now)) {
      statistics_.max_busy_time += now - iteration_start;
    }
  }
}

bool Worker::AdmitArrivals(Clock::time_point now) {
  for (; next_arrival_time_ <= now && next_arrival_time_ < schedule_.end; AdvanceArrivalTime()) {
    if (IsMeasured(next_arrival_time_)) {
      statistics_.lag_ns.Record(Duration(now - next_arrival_time_).count());
    }
    Stream& stream = ChooseStream();
    if (stream.backlog.size() < workload_.max_backlog) {
      stream.backlog.push_back(next_arrival_time_);
    } else {
      ++stream.statistics.dropped_batch_count;
    }
  }
  return now < schedule_.end;
}

bool Worker::FillClosedLoop(Clock::time_point now) {
  if (now >= schedule_.end) return false;
  while (lookups_.in_flight_count + updates_.in_flight_count < workload_.depth) {
    if (!StartRequest(ChooseStream(), Clock::now())) return false;
  }
  return true;
}

void Worker::DrainBacklog(Stream& stream, Clock::time_point now) {
  if (schedule_.is_interrupted.load(std::memory_order_relaxed)) stream.backlog.clear();
  if (now - kBacklogDrainTimeout > schedule_.end) {
    stream.statistics.dropped_batch_count += stream.backlog.size();
    stream.backlog.clear();
  }
  const Clock::duration timeout = ToDuration(workload_.timeout_seconds);
  while (!stream.backlog.empty() && now - stream.backlog.front() >= timeout) {
    ++stream.statistics.dropped_batch_count;
    AddToTimeline(stream, stream.backlog.front(), timeout);
    stream.backlog.pop_front();
  }
  while (!stream.backlog.empty() && stream.in_flight_count < workload_.max_in_flight) {
    StartRequest(stream, stream.backlog.front());
    stream.backlog.pop_front();
  }
}

void Worker::AddToTimeline(Stream& stream, Clock::time_point intended_time,
                           Clock::duration latency) const {
  if (workload_.timeline_seconds == 0 || !IsMeasured(intended_time)) return;
  const double seconds = ToSeconds(intended_time - schedule_.measurement_start);
  const auto latency_us = static_cast<float>(1e6 * ToSeconds(latency));
  stream.statistics.AddToTimeline(static_cast<size_t>(seconds / workload_.timeline_seconds),
                                  {&latency_us, 1});
}

Worker::Stream& Worker::ChooseStream() {
  return absl::Bernoulli(random_, update_batch_share_) ? updates_ : lookups_;
}

void Worker::AdvanceArrivalTime() {
  constexpr double kMaxGapSeconds = 1e8;  // Keeps the sum within the clock's range.
  const Clock::duration period = ToDuration(workload_.burst_period_seconds);
  const Clock::duration burst = ToDuration(workload_.burst_seconds);
  // Gaps are memoryless, so one that crosses a change of the rate is drawn again from there.
  while (next_arrival_time_ < schedule_.end) {
    const Clock::duration phase = (next_arrival_time_ - schedule_.start) % period;
    const bool is_in_burst = phase < burst;
    const double rate = batches_per_second_ * (is_in_burst ? workload_.burst_factor : 1);
    const Clock::duration gap =
        ToDuration(std::min(absl::Exponential(random_, rate), kMaxGapSeconds));
    const Clock::duration remaining_time = (is_in_burst ? burst : period) - phase;
    next_arrival_time_ += std::min(gap, remaining_time);
    if (gap < remaining_time) return;
  }
}

size_t Worker::DrawKeys(const Stream& stream, Clock::time_point intended_time) {
  const bool is_lookup = &stream == &lookups_;
  uint32_t draw_count = is_lookup ? workload_.batch_size : workload_.write_batch_size;
  if (is_lookup && workload_.batch_min_size > 0) {
    draw_count = absl::Uniform(absl::IntervalClosed, random_, workload_.batch_min_size, draw_count);
  }
  sampler_.SetTime(ToSeconds(intended_time - schedule_.start));
  drawn_indexes_.assign(std::bit_ceil(4 * draw_count), BatchKey::kAbsentIndex);
  const size_t mask = drawn_indexes_.size() - 1;
  for (uint32_t draw = 0; draw < draw_count; ++draw) {
    const uint32_t index = sampler_.DrawKeyIndex(random_);
    size_t position = MixBits(index) & mask;
    while (drawn_indexes_[position] != BatchKey::kAbsentIndex &&
           drawn_indexes_[position] != index) {
      position = (position + 1) & mask;
    }
    if (std::exchange(drawn_indexes_[position], index) != index) keys_.push_back({index, 0});
  }
  // A separate pass lets the cache misses of GetKeyId() overlap.
  const bool has_absent_keys = is_lookup && workload_.absent_share > 0;
  for (BatchKey& key : keys_) {
    key.id = dataset_.keys.GetKeyId(key.index);
    if (has_absent_keys && absl::Bernoulli(random_, workload_.absent_share)) {
      key = {BatchKey::kAbsentIndex, dataset_.keys.GetAbsentKeyId(key.id)};
    }
  }
  return draw_count - keys_.size();
}

void Worker::TakeSweepKeys(size_t max_count) {
  const uint64_t first_index = schedule_.next_sweep_index.fetch_add(max_count);
  const uint64_t end_index = std::min<uint64_t>(first_index + max_count, workload_.key_count);
  for (uint64_t index = first_index; index < end_index; ++index) {
    keys_.push_back({static_cast<uint32_t>(index), dataset_.keys.GetKeyId(index)});
  }
}

bool Worker::StartRequest(Stream& stream, Clock::time_point intended_time) {
  keys_.clear();
  size_t repeat_count = 0;
  double delete_share = workload_.delete_share;
  if (schedule_.activity == Activity::kRunWorkload) {
    repeat_count = DrawKeys(stream, intended_time);
  } else {
    TakeSweepKeys(workload_.write_batch_size);
    delete_share = schedule_.activity == Activity::kSweepDeletes ? 1 : 0;
  }
  if (keys_.empty()) return false;

  if (idle_requests_.empty()) {
    idle_requests_.push_back(&requests_.emplace_back(Request{Batch(dataset_)}));
  }
  Request& request = *idle_requests_.back();
  idle_requests_.pop_back();
  Channel& channel = stream.channels[stream.next_channel_index++ % stream.channels.size()];
  request.stream = &stream;
  request.channel = &channel;
  request.repeat_count = repeat_count;
  request.intended_time = intended_time;
  ++event_count_;
  ++stream.in_flight_count;
  if (channel.in_flight_count++ == 0) active_channels_.push_back(&channel);

  const auto on_done = [this, &request] {
    request.completion_time = Clock::now();
    completed_requests_.push_back(&request);
  };
  if (&stream == &lookups_) {
    channel.driver->StartLookups(request.batch.PrepareLookups(keys_), on_done);
  } else {
    channel.driver->StartUpdates(request.batch.PrepareUpdates(keys_, delete_share, random_),
                                 on_done);
  }
  return true;
}

void Worker::PollChannels(Clock::duration max_wait) {
  auto wait = std::chrono::duration_cast<microseconds>(max_wait);
  if (active_channels_.empty()) std::this_thread::sleep_for(wait);
  if (active_channels_.size() > 1) {
    wait = std::min(wait, kMaxSharedSleep) / active_channels_.size();
  }
  for (Channel* channel : active_channels_) {
    channel->driver->Poll(completed_requests_.empty() ? wait : microseconds(0));
  }
  if (completed_requests_.empty()) return;
  for (Request* request : completed_requests_) FinishRequest(*request);
  completed_requests_.clear();
  std::erase_if(active_channels_, [](Channel* channel) { return channel->in_flight_count == 0; });
}

void Worker::FinishRequest(Request& request) {
  Batch& batch = request.batch;
  batch.Finish(wrong_answers_);
  for (const WrongAnswer& answer : wrong_answers_) statistics_.AddWrongAnswer(answer);
  wrong_answers_.clear();

  Stream& stream = *request.stream;
  OperationStatistics& statistics = stream.statistics;
  const Clock::duration latency = request.completion_time - request.intended_time;
  Clock::duration unavailability = latency;
  size_t answered_count = 0;
  size_t not_found_count = 0;
  for (size_t index = 0; index < batch.GetItemCount(); ++index) {
    const Status status = batch.GetStatus(index);
    if (IsError(status)) {
      ++statistics.error_counts[status];
      unavailability = std::max(
          unavailability, stream.unavailability.RecordFailure(
                              batch.GetKey(index), request.intended_time, request.completion_time));
    } else {
      ++answered_count;
      not_found_count += status == Status::kNotFound;
      stream.unavailability.RecordSuccess(batch.GetKey(index));
    }
  }
  if (request.completion_time >= schedule_.measurement_start) {
    statistics.longest_unavailability = std::max(statistics.longest_unavailability, unavailability);
  }
  if (IsMeasured(request.intended_time)) {
    statistics.latency_ns.Record(Duration(latency).count());
  }
  AddToTimeline(stream, request.intended_time, latency);
  if (IsMeasured(request.completion_time)) {
    const bool is_complete = answered_count == batch.GetItemCount();
    statistics.key_count += answered_count + (is_complete ? request.repeat_count : 0);
    statistics.distinct_key_count += answered_count;
    statistics.not_found_count += not_found_count;
  }

  finished_key_count_.Add(batch.GetItemCount());
  ++event_count_;
  --stream.in_flight_count;
  --request.channel->in_flight_count;
  idle_requests_.push_back(&request);
}

}  // namespace slotkv::bench
