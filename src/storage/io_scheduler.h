// Shares the node's one device between lookups, commits, catch-up and cleaning.
#pragma once

#include <memory>
#include <span>

#include "io/loop/event_loop.h"

namespace slotkv::storage {

// In order of priority. Each class has a floor, so none starves.
enum class IoClass : uint8_t {
  kLookup,
  kBulkLookup,  // Of a large batch or a large value.
  kCommit,
  kRejoin,    // Retained log reads, and copies that a slot with two voters or a write waits for.
  kCatchUp,   // Other copies and internal scans.
  kCleaning,  // Also footers and the pre-writing of segments.
  kScan,      // For clients.
  kScrub,
};
inline constexpr size_t kIoClassCount = 8;

// Returns the class of the tasks that prepare and complete operations of `io_class`.
io::WorkClass GetWorkClass(IoClass io_class);

// The part of the device's budget that one core spends. The operations are those of io::EventLoop.
// Those of the background classes are split into small pieces and paced by the lookup latency that
// any core observes; a kDurable background write is synced once, after its last piece.
// While the node has no lookups on flash, they are not paced. Commits are never delayed.
// Threads: its core only.
class IoScheduler {
 public:
  virtual ~IoScheduler() = default;

  // Retries a failed read three times within about 250 ms, since callers treat a failure as damage.
  virtual void Read(IoClass io_class, io::FileHandle file, uint64_t offset, std::span<char> buffer,
                    io::IoCallback on_done) = 0;
  virtual void Write(IoClass io_class, io::FileHandle file, uint64_t offset,
                     std::span<const char> buffer, io::WriteMode mode, io::IoCallback on_done) = 0;
  // Like Write(), for a range that has had disk space. A hole or a block that a reflink shares
  // needs space again. While the file system is full, the write is repeated and counts as a stalled
  // one.
  virtual void Overwrite(IoClass io_class, io::FileHandle file, uint64_t offset,
                         std::span<const char> buffer, io::WriteMode mode,
                         io::IoCallback on_done) = 0;
  // These transfer no data, so they are not paced. They count for GetOldestOperationAge().
  virtual void Sync(IoClass io_class, io::FileHandle file, io::IoCallback on_done) = 0;
  virtual void Allocate(IoClass io_class, io::FileHandle file, uint64_t offset, uint64_t size,
                        io::IoCallback on_done) = 0;

  // Sets how short of free space `partition_index` is, from 0 to 1. The highest urgency of a core's
  // partitions raises the floor of kCleaning; at 1, cleaning is not paced.
  virtual void SetCleaningUrgency(size_t partition_index, double urgency) = 0;

  // Lets the background class `io_class` transfer `bytes` more on this core, whatever the lookups'
  // latency. Only a few MiB accumulate.
  virtual void GrantCredit(IoClass io_class, size_t bytes) = 0;

  // Returns for how long the oldest operation that the device has not completed has been in it.
  virtual Duration GetOldestOperationAge() const = 0;
  // Returns the longest wait of a lookup or a commit since the previous call, whether or not it has
  // ended. A small lookup's includes its time in the queue.
  virtual Duration TakeLongestWait() = 0;
};

// The schedulers of all cores and the state that they share.
class DeviceScheduler {
 public:
  static std::unique_ptr<DeviceScheduler> Create(std::span<io::EventLoop* const> loops);
  virtual ~DeviceScheduler() = default;

  virtual IoScheduler& GetScheduler(LoopIndex core) = 0;
};

}  // namespace slotkv::storage
