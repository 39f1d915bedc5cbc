// The storage engine of one node: its partitions, their index and each core's reader.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>

#include "io/event_loop.h"
#include "io/file_system.h"
#include "protocol/limits.h"
#include "storage/index/index.h"
#include "storage/io_scheduler.h"
#include "storage/partition.h"
#include "storage/reader.h"

namespace slotkv::storage {

struct StoreOptions {
  size_t partition_count = 1;    // Fixed for a data directory. Core `p % core count` owns `p`.
  size_t memory_bytes = 0;       // For everything that the store allocates.
  uint64_t disk_bytes = 0;       // For all partition files. May grow between restarts.
  DigestSecret digest_secret{};  // Fixed for a data directory.
  // Segments and buffers scale with this limit. Simulations lower it to use tiny segments.
  size_t max_entry_bytes = protocol::kMaxEntryBytes;
  // Limits the index and the cache beyond their minimum size. Simulations lower it to fill them.
  size_t max_extra_index_bytes = SIZE_MAX;
  // The time in which the scrubber verifies every live record once.
  Duration scrub_period = std::chrono::hours(24);
  // Protects lookup latency from bulk writers. Without it, a write-heavy mix has up to twice the
  // closed-loop throughput (journal/write-pacing.md).
  bool should_pace_writes = true;
};

class Store {
 public:
  // Opens or creates the partition files, for the serving cores `loops`. Fails, naming the minimum,
  // if the memory or disk limit is too small. Each owner core then calls Partition::Recover().
  static absl::StatusOr<std::unique_ptr<Store>> Open(const StoreOptions& options,
                                                     io::FileSystem& file_system,
                                                     std::span<io::EventLoop* const> loops);
  virtual ~Store() = default;

  virtual Partition& GetPartition(size_t partition_index) = 0;
  virtual Reader& GetReader(LoopIndex core) = 0;
  virtual Index& GetIndex() = 0;
  virtual IoScheduler& GetScheduler(LoopIndex core) = 0;
};

}  // namespace slotkv::storage
