#include "storage/read/extent_reader.h"

#include <algorithm>
#include <numeric>

#include "io/loop/scheduler.h"

namespace slotkv::storage {
namespace {

// Reading this many unneeded bytes costs the device less than another operation.
constexpr uint64_t kMaxGapBytes = 16 * kKiB;

}  // namespace

bool ExtentReader::Quota::Consume(uint32_t size, bool is_adjacent) {
  // An unaligned location takes one more block, on average.
  const size_t cost = size + (is_adjacent ? 0 : context_.geometry.block_bytes);
  if (used_bytes_ > 0 && used_bytes_ + cost > 2 * context_.budget.transfer_bytes) return false;
  used_bytes_ += cost;
  return true;
}

ExtentReader::ExtentReader(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      start_call_(context.loop, [this](io::WorkClass) { StartJobs(); }) {}

void ExtentReader::Submit(Job job) {
  const bool is_cleaning = job.io_class == IoClass::kCleaning;
  waiting_jobs_.insert(is_cleaning ? waiting_jobs_.begin() : waiting_jobs_.end(), std::move(job));
  ScheduleNextJob();
}

// The jobs of a paced class keep their buffers while they wait, and must not set another's pace.
ExtentReader::WaitingJobIterator ExtentReader::FindStartableJob() {
  const size_t read_bytes = context_.budget.read_bytes;
  if (buffer_bytes_ < read_bytes) return waiting_jobs_.begin();
  if (buffer_bytes_ >= 2 * read_bytes + context_.geometry.max_record_bytes) {
    return waiting_jobs_.end();
  }
  return std::ranges::find_if(waiting_jobs_, [this](const Job& job) {
    return active_job_counts_[static_cast<size_t>(job.io_class)] == 0;
  });
}

// Jobs start in order, so the first one inherits the highest priority among them.
void ExtentReader::ScheduleNextJob() {
  if (FindStartableJob() == waiting_jobs_.end()) return;
  io::WorkClass work_class = io::WorkClass::kMaintenance;
  for (const Job& job : waiting_jobs_)
    work_class = std::min(work_class, GetWorkClass(job.io_class));
  start_call_.Schedule(work_class);
}

void ExtentReader::StartJobs() {
  for (size_t count = waiting_jobs_.size(); count > 0; --count) {
    const auto job = FindStartableJob();
    if (job == waiting_jobs_.end()) return;
    StartJob(job);
    if (context_.loop.GetScheduler().ShouldYield()) return;
  }
}

void ExtentReader::StartJob(const WaitingJobIterator& job) {
  const auto active = active_jobs_.insert(active_jobs_.end(), {std::move(*job)});
  waiting_jobs_.erase(job);
  ++active_job_counts_[static_cast<size_t>(active->job.io_class)];
  active->locations = active->job.select();
  if (active->locations.empty()) return FinishJob(active);
  for (const Location& location : active->locations) {
    ++segments_[context_.geometry.GetSegmentIndex(location.offset)].pin_count;
  }
  active->order.resize(active->locations.size());
  std::iota(active->order.begin(), active->order.end(), 0);
  std::ranges::sort(active->order, {}, [&](uint32_t i) { return active->locations[i].offset; });
  active->results.resize(active->locations.size());

  const std::vector<Extent> extents = PlanExtents(*active);
  size_t size = 0;
  for (const Extent& extent : extents) size += extent.end_offset - extent.offset;
  active->buffer = context_.buffers.Acquire(size);
  buffer_bytes_ += size;
  char* destination = active->buffer.data();
  for (const Extent& extent : extents) {
    ReadExtent(active, extent, destination);
    destination += extent.end_offset - extent.offset;
  }
  ScheduleNextJob();
}

ExtentReader::Extent ExtentReader::GetExtent(const ActiveJob& active, size_t index) const {
  const Location& location = active.locations[active.order[index]];
  const uint32_t block_bytes = context_.geometry.block_bytes;
  return {index, index + 1, location.offset - location.offset % block_bytes,
          RoundUp(location.offset + location.size, block_bytes)};
}

std::vector<ExtentReader::Extent> ExtentReader::PlanExtents(const ActiveJob& active) const {
  std::vector<Extent> extents = {GetExtent(active, 0)};
  uint64_t gap_quota = context_.budget.transfer_bytes;
  for (size_t index = 1; index < active.order.size(); ++index) {
    const Extent next = GetExtent(active, index);
    Extent& last = extents.back();
    const uint64_t gap_bytes = next.offset - std::min(next.offset, last.end_offset);
    if (gap_bytes > std::min(gap_quota, kMaxGapBytes)) {
      extents.push_back(next);
      continue;
    }
    gap_quota -= gap_bytes;
    last.end_index = next.end_index;
    last.end_offset = std::max(last.end_offset, next.end_offset);
  }
  return extents;
}

void ExtentReader::ReadExtent(ActiveJobIterator active, const Extent& extent, char* destination) {
  ++active->read_count;
  const auto on_done = [this, active, extent, destination](const absl::Status& status) {
    for (size_t index = extent.first_index; index < extent.end_index; ++index) {
      if (status.ok()) {
        const Location& location = active->locations[active->order[index]];
        active->results[active->order[index]] = {destination + (location.offset - extent.offset),
                                                 location.size};
      } else if (extent.end_index - extent.first_index > 1) {
        // One bad sector must not make its neighbors unreadable.
        const Extent part = GetExtent(*active, index);
        ReadExtent(active, part, destination + (part.offset - extent.offset));
      }
    }
    if (--active->read_count == 0) FinishJob(active);
  };
  context_.Read(active->job.io_class, extent.offset,
                {destination, extent.end_offset - extent.offset}, on_done);
}

void ExtentReader::FinishJob(ActiveJobIterator active) {
  active->job.on_done(active->results);
  for (const Location& location : active->locations) {
    --segments_[context_.geometry.GetSegmentIndex(location.offset)].pin_count;
  }
  buffer_bytes_ -= active->buffer.size();
  --active_job_counts_[static_cast<size_t>(active->job.io_class)];
  active_jobs_.erase(active);
  ScheduleNextJob();
}

}  // namespace slotkv::storage
