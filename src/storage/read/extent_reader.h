#pragma once

#include <array>
#include <deque>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "io/loop/deferred_call.h"
#include "storage/direct_buffer.h"
#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Performs a partition's background reads within one memory budget. It merges neighboring
// locations into one read, and keeps their segments from being reused meanwhile.
class ExtentReader {
 public:
  struct Job {
    IoClass io_class;
    // Called when there is memory for the job. Chooses locations in segments that are not free.
    Callback<std::vector<Location>()> select;
    // Gets the bytes of each location, or an empty span if it is unreadable. They are valid during
    // the call, and lie in one buffer in the order of their offsets.
    Callback<void(std::span<const std::span<char>>)> on_done;
  };

  // Limits the locations of one job.
  class Quota {
   public:
    explicit Quota(const PartitionContext& context) : context_(context) {}

    // Returns whether a location of `size` bytes may be added. The first always may.
    // `is_adjacent` tells that it begins where the previous one ends.
    bool Consume(uint32_t size, bool is_adjacent = false);

   private:
    const PartitionContext& context_;
    size_t used_bytes_ = 0;
  };

  ExtentReader(PartitionContext& context, SegmentTable& segments);

  // The cleaner's jobs overtake the others. A class without an active job does not wait for the
  // memory of other classes.
  void Submit(Job job);

 private:
  struct ActiveJob {
    Job job;
    std::vector<Location> locations;
    std::vector<uint32_t> order;  // The indexes of `locations`, by offset.
    std::vector<std::span<char>> results;
    DirectBuffer buffer;
    size_t read_count = 0;
  };
  using WaitingJobIterator = std::deque<Job>::iterator;
  using ActiveJobIterator = std::list<ActiveJob>::iterator;

  // Consecutive elements of ActiveJob::order, and the whole blocks that contain them.
  struct Extent {
    size_t first_index;
    size_t end_index;
    uint64_t offset;
    uint64_t end_offset;
  };

  WaitingJobIterator FindStartableJob();
  void ScheduleNextJob();
  void StartJobs();
  void StartJob(const WaitingJobIterator& job);
  Extent GetExtent(const ActiveJob& active, size_t index) const;
  std::vector<Extent> PlanExtents(const ActiveJob& active) const;
  void ReadExtent(ActiveJobIterator active, const Extent& extent, char* destination);
  void FinishJob(ActiveJobIterator active);

  PartitionContext& context_;
  SegmentTable& segments_;
  io::DeferredCall start_call_;
  std::deque<Job> waiting_jobs_;
  std::list<ActiveJob> active_jobs_;
  std::array<size_t, kIoClassCount> active_job_counts_{};
  size_t buffer_bytes_ = 0;
};

}  // namespace slotkv::storage
