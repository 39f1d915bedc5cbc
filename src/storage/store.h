// The storage engine of one node: its partitions, their index and each core's reader.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>

#include "io/disk/file_system.h"
#include "io/loop/event_loop.h"
#include "protocol/limits.h"
#include "storage/index/index.h"
#include "storage/io_scheduler.h"
#include "storage/partition.h"
#include "storage/read/reader.h"

namespace slotkv::storage {

struct StoreOptions {
  size_t partition_count = 1;  // Fixed for a data directory. Core `p % core count` owns `p`.
  size_t memory_bytes = 0;     // For everything that the store allocates.
  // The rest of the memory limit, of which the cache may borrow what is idle.
  size_t outside_memory_bytes = 0;
  uint64_t disk_bytes = 0;  // May grow between restarts.
  // The part of `disk_bytes` that the partition files leave to other files, unless they need it.
  uint64_t reserved_disk_bytes = 0;
  DigestSecret digest_secret{};  // Fixed for a data directory.
  // Orders the keys in the index. Whoever knows it can construct keys that overflow a leaf, so each
  // process draws its own and never stores it.
  DigestSecret hash_secret{};
  // Segments and buffers scale with this limit. Simulations lower it to use tiny segments.
  size_t max_entry_bytes = protocol::kMaxEntryBytes;
  // Tests lower it, so that their small entries exceed MemoryBudget::uncommitted_bytes.
  size_t max_uncommitted_bytes = SIZE_MAX;
  // Limits the index and the cache beyond their minimum size. Simulations lower it to fill them.
  size_t max_extra_index_bytes = SIZE_MAX;
  // The time in which the scrubber verifies every live record once.
  Duration scrub_period = std::chrono::hours(24);
};

// Returns the fewest partitions that can use all of StoreOptions::memory_bytes.
size_t GetMinimumPartitionCount(size_t memory_bytes);

struct Geometry;

// Fails, naming the minimum, if `options.memory_bytes` does not cover the fixed costs.
absl::Status CheckMemoryLimit(const StoreOptions& options, const Geometry& geometry,
                              size_t core_count);

class Store {
 public:
  // Opens or creates the partition files, for the serving cores `loops`. Fails, naming the minimum,
  // if the memory or disk limit is too small. Each owner core then calls Partition::Recover().
  static absl::StatusOr<std::unique_ptr<Store>> Open(const StoreOptions& options,
                                                     io::FileSystem& file_system,
                                                     std::span<io::EventLoop* const> loops);
  virtual ~Store() = default;

  // Both block only if they have something to store. Require: every partition has recovered.
  // Stores a raised disk limit, before which no file grows.
  virtual absl::Status StoreDiskLimit() { return absl::OkStatus(); }
  // Clears Geometry::is_migrating. Call it before any log gets a new entry.
  virtual absl::Status FinishMigration() { return absl::OkStatus(); }

  virtual Partition& GetPartition(size_t partition_index) = 0;
  virtual Reader& GetReader(LoopIndex core) = 0;
  virtual Index& GetIndex() = 0;
  virtual IoScheduler& GetScheduler(LoopIndex core) = 0;
};

}  // namespace slotkv::storage
