#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <span>

#include "io/event_loop.h"
#include "protocol/slot_hash.h"
#include "storage/direct_buffer_pool.h"
#include "storage/geometry.h"
#include "storage/io_scheduler.h"
#include "storage/partition.h"

namespace slotkv::storage {

// PartitionIndex::Prefetch() overlaps the cache misses of this many keys.
inline constexpr size_t kPrefetchGroupSize = 32;

// What the store provides to a partition.
struct PartitionEnvironment {
  size_t partition_index;
  io::EventLoop& loop;
  IoScheduler& scheduler;
  PartitionIndex& index;
  EpochDomain& segment_domain;
  DigestSecret digest_secret;
  Geometry geometry;
  MemoryBudget budget;
  io::FileHandle file;
  bool should_pace_writes;
  std::function<uint64_t()> get_lookup_count;  // Returns the total of the owner core.
};

// What all components of one partition share. Threads: the owner core only.
struct PartitionContext : PartitionEnvironment {
  DirectBufferPool buffers{geometry, budget};
  PartitionStats stats;
  PartitionListener* listener = nullptr;
  Callback<void(const absl::Status&)> on_failure;
  bool has_failed = false;
  // Polls every component, so that they need not know who waits for the changes they make.
  std::unique_ptr<io::Timer> poll_timer;

  void SchedulePoll() const { poll_timer->Start(Duration::zero()); }

  // Returns whether the partition can go on after a write that ended with `status`.
  bool CheckWriteStatus(const absl::Status& status) {
    if (!status.ok() && !std::exchange(has_failed, true)) on_failure(status);
    return !has_failed;
  }

  bool OwnsSlot(SlotId slot) const {
    return protocol::GetPartitionIndex(slot, geometry.partition_count) == partition_index;
  }

  // Retries a failed read, because the caller treats its failure as damage.
  void Read(IoClass io_class, uint64_t offset, std::span<char> buffer, io::IoCallback on_done,
            int retry_count = 2) {
    scheduler.Read(io_class, file, offset, buffer,
                   [=, this, on_done = std::move(on_done)](const absl::Status& status) mutable {
                     if (status.ok() || retry_count == 0) return on_done(status);
                     Read(io_class, offset, buffer, std::move(on_done), retry_count - 1);
                   });
  }

  // Tells the listener that the record at `location` is corrupt, if the index still refers to it.
  void ReportDamage(TableId table, const IndexKey& key, Location location) const {
    if (index.Find(table, key) == location) listener->OnDamage(table.slot);
  }
};

}  // namespace slotkv::storage
