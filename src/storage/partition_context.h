#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "base/huge_page_memory.h"
#include "io/loop/event_loop.h"
#include "io/loop/scheduler.h"
#include "protocol/slot_hash.h"
#include "storage/direct_buffer_pool.h"
#include "storage/format/geometry.h"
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
  DigestSecret hash_secret;
  Geometry geometry;
  MemoryBudget budget;
  io::FileHandle file;
  const std::atomic<bool>& is_size_stored;  // The layout file has `geometry.segment_count`.
  uint32_t read_alignment;                  // Of `file`. At most `geometry.write_block_bytes`.
  // Clients fill only this many, so that an empty node with equal settings can take over the data.
  uint32_t leader_segment_count;
};

// What all components of one partition share. Threads: the owner core only.
struct PartitionContext : PartitionEnvironment {
  DirectBufferPool buffers{geometry, budget};
  HugePageMemory write_memory{budget.write_memory_bytes};  // For the tables that each write visits.
  PartitionStats stats;
  PartitionListener* listener = nullptr;
  Callback<void(const absl::Status&)> on_failure;
  std::function<void(TableId, const IndexKey&)> on_corrupt_record;
  // Gets a file offset at which any bytes of a segment that is in use have failed verification.
  std::function<void(uint64_t)> on_corrupt_bytes;
  bool has_failed = false;
  // Polls every component after a change of the segments or of the free space.
  std::unique_ptr<io::Timer> poll_timer;
  bool is_progress_awaited = false;

  void SchedulePoll() const { poll_timer->Start(Duration::zero()); }
  // A group commit or a step of the cleaner is too frequent to cause a poll by itself. It calls
  // ReportProgress(), and a component that waits for one calls AwaitProgress().
  void AwaitProgress() { is_progress_awaited = true; }
  void ReportProgress() {
    if (std::exchange(is_progress_awaited, false)) SchedulePoll();
  }

  // Returns whether the partition can go on after a write that ended with `status`.
  bool CheckWriteStatus(const absl::Status& status) {
    if (!status.ok() && !std::exchange(has_failed, true)) on_failure(status);
    return !has_failed;
  }

  bool ShouldYield() const { return loop.GetScheduler().ShouldYield(); }

  bool OwnsSlot(SlotId slot) const {
    return protocol::GetPartitionIndex(slot, geometry.partition_count) == partition_index;
  }

  // Requires: `offset` and `buffer` are aligned to `geometry.block_bytes`.
  void Read(IoClass io_class, uint64_t offset, std::span<char> buffer, io::IoCallback on_done) {
    if ((offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % read_alignment ==
        0) {
      return scheduler.Read(io_class, file, offset, buffer, std::move(on_done));
    }
    // The directory was created on a device with smaller sectors.
    const size_t skipped_bytes = offset % read_alignment;
    DirectBuffer sectors(RoundUp(skipped_bytes + buffer.size(), read_alignment));
    const std::span<char> destination = sectors.GetSpan();
    scheduler.Read(io_class, file, offset - skipped_bytes, destination,
                   [=, sectors = std::move(sectors),
                    on_done = std::move(on_done)](const absl::Status& status) mutable {
                     if (status.ok())
                       StoreBytes(buffer.data(),
                                  sectors.GetView().substr(skipped_bytes, buffer.size()));
                     on_done(status);
                   });
  }

  // Reports that the record at `location` is corrupt. It damages `table` if that refers to it.
  void ReportDamage(TableId table, const IndexKey& key, Location location) const {
    on_corrupt_bytes(location.offset);
    if (index.Find(table, key) == location) on_corrupt_record(table, key);
  }
};

}  // namespace slotkv::storage
