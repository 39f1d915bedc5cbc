#include "storage/store.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "storage/format/layout_file.h"
#include "storage/index/layout.h"
#include "storage/log_partition.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMaxReaderBytes = 8 * kMiB;

// How the memory limit is divided. The index gets what the others do not need.
struct MemoryPlan {
  MemoryBudget partition;
  size_t reader_bytes;  // For each core.
  size_t fixed_bytes;
  size_t min_index_bytes;
};

MemoryPlan PlanMemory(const StoreOptions& options, const Geometry& geometry, size_t core_count) {
  const MemoryBudget partition = ComputeMemoryBudget(options, geometry);
  const size_t reader_bytes =
      std::max(GetMinimumReaderBytes(geometry.max_record_bytes),
               std::min(options.memory_bytes / 64 / core_count, kMaxReaderBytes));
  return {partition, reader_bytes,
          options.partition_count * partition.total_bytes + core_count * reader_bytes,
          GetMinimumIndexBytes(options.partition_count)};
}

size_t GetIndexBytes(const StoreOptions& options, const MemoryPlan& plan) {
  const size_t spare_bytes = options.memory_bytes - plan.fixed_bytes - plan.min_index_bytes;
  return plan.min_index_bytes + std::min(spare_bytes, options.max_extra_index_bytes);
}

// Returns a memory limit that suffices. Some of the fixed costs grow with the limit.
size_t FindMinimumMemory(StoreOptions options, const Geometry& geometry, size_t core_count) {
  while (true) {
    const MemoryPlan plan = PlanMemory(options, geometry, core_count);
    if (options.memory_bytes >= plan.fixed_bytes + plan.min_index_bytes)
      return options.memory_bytes;
    options.memory_bytes = plan.fixed_bytes + plan.min_index_bytes;
  }
}

class LogStore final : public Store {
 public:
  LogStore(const StoreOptions& options, const Geometry& geometry, io::FileSystem& file_system,
           std::span<io::EventLoop* const> loops, std::span<const io::FileHandle> files,
           bool is_size_stored)
      : geometry_(geometry),
        file_system_(file_system),
        is_size_stored_(is_size_stored),
        plan_(PlanMemory(options, geometry, loops.size())),
        index_(Index::Create({.partition_count = options.partition_count,
                              .core_count = loops.size(),
                              .memory_bytes = GetIndexBytes(options, plan_),
                              .digest_secret = options.digest_secret,
                              .hash_secret = options.hash_secret,
                              .file_bytes = geometry.GetFileBytes(),
                              .max_loan_bytes = options.outside_memory_bytes + plan_.fixed_bytes})),
        segment_domain_(loops.size()),
        device_(DeviceScheduler::Create(loops)) {
    ReaderContext reader_context{.index = index_.get(),
                                 .digest_secret = options.digest_secret,
                                 .segment_domain = &segment_domain_,
                                 .core_count = loops.size(),
                                 .sector_bytes = geometry.write_block_bytes,
                                 .memory_bytes = plan_.reader_bytes};
    for (size_t i = 0; i < files.size(); ++i) {
      const LoopIndex core = i % loops.size();
      partitions_.push_back(std::make_unique<LogPartition>(
          PartitionEnvironment{i, *loops[core], device_->GetScheduler(core),
                               index_->GetPartition(i), segment_domain_, options.digest_secret,
                               options.hash_secret, geometry, plan_.partition, files[i],
                               is_size_stored_, file_system.GetReadAlignment(files[i]),
                               CountSegmentsWithinLimit(options, geometry)},
          file_system, options.scrub_period));
      reader_context.partitions.push_back(partitions_.back().get());
    }
    for (size_t core = 0; core < loops.size(); ++core) {
      reader_context.scheduler = &device_->GetScheduler(core);
      readers_.push_back(CreateReader(*loops[core], reader_context));
    }
  }

  absl::Status FinishMigration() override {
    if (std::exchange(geometry_.is_migrating, 0) == 0) return absl::OkStatus();
    return WriteLayoutFile(file_system_, geometry_);
  }

  absl::Status StoreDiskLimit() override {
    if (is_size_stored_) return absl::OkStatus();
    absl::Status status = WriteLayoutFile(file_system_, geometry_);
    if (!status.ok()) {
      return absl::FailedPreconditionError(
          fmt::format("cannot store the new disk limit: {}", std::string(status.message())));
    }
    is_size_stored_ = true;
    return status;
  }

  Partition& GetPartition(size_t partition_index) override { return *partitions_[partition_index]; }
  Reader& GetReader(LoopIndex core) override { return *readers_[core]; }
  Index& GetIndex() override { return *index_; }
  IoScheduler& GetScheduler(LoopIndex core) override { return device_->GetScheduler(core); }

 private:
  Geometry geometry_;
  io::FileSystem& file_system_;
  std::atomic<bool> is_size_stored_;
  const MemoryPlan plan_;
  const std::unique_ptr<Index> index_;
  EpochDomain segment_domain_;
  const std::unique_ptr<DeviceScheduler> device_;
  std::vector<std::unique_ptr<LogPartition>> partitions_;
  std::vector<std::unique_ptr<Reader>> readers_;
};

}  // namespace

size_t GetMinimumPartitionCount(size_t memory_bytes) {
  return memory_bytes / kMaxPartitionMemoryBytes + 1;
}

absl::Status CheckMemoryLimit(const StoreOptions& options, const Geometry& geometry,
                              size_t core_count) {
  const size_t min_memory_bytes = FindMinimumMemory(options, geometry, core_count);
  if (options.memory_bytes >= min_memory_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the store's share of the memory limit, {} bytes, is below the minimum of {} bytes for {} "
      "partitions on {} cores",
      options.memory_bytes, min_memory_bytes, options.partition_count, core_count));
}

absl::StatusOr<std::unique_ptr<Store>> Store::Open(const StoreOptions& options,
                                                   io::FileSystem& file_system,
                                                   std::span<io::EventLoop* const> loops) {
  if (options.partition_count == 0 || options.partition_count > kSlotCount) {
    return absl::InvalidArgumentError(fmt::format("partition_count {} is not between 1 and {}",
                                                  options.partition_count, kSlotCount));
  }
  const auto geometry = LoadGeometry(options, file_system);
  SLOTKV_RETURN_IF_ERROR(geometry.status());
  SLOTKV_RETURN_IF_ERROR(CheckMemoryLimit(options, *geometry, loops.size()));
  // A larger disk limit cannot be undone, so it is stored only once recovery has succeeded.
  const auto stored = ReadLayoutFile(file_system, geometry->directory_id);
  SLOTKV_RETURN_IF_ERROR(stored.status());
  Geometry initial_geometry = *geometry;
  initial_geometry.segment_count = stored->value_or(*geometry).segment_count;
  SLOTKV_RETURN_IF_ERROR(WriteLayoutFile(file_system, initial_geometry));
  std::vector<io::FileHandle> files;
  for (size_t i = 0; i < options.partition_count; ++i) {
    const auto file = file_system.OpenFile(GetPartitionFileName(i), geometry->GetFileBytes());
    SLOTKV_RETURN_IF_ERROR(file.status());
    if (const uint32_t alignment = file_system.GetReadAlignment(*file);
        alignment > geometry->write_block_bytes) {
      return absl::FailedPreconditionError(
          fmt::format("{} has blocks of {} bytes, but its direct I/O needs an alignment of {}",
                      GetPartitionFileName(i), geometry->write_block_bytes, alignment));
    }
    files.push_back(*file);
  }
  return std::make_unique<LogStore>(options, *geometry, file_system, loops, files,
                                    initial_geometry.segment_count == geometry->segment_count);
}

}  // namespace slotkv::storage
