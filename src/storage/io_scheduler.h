// Shares the node's one device between lookups, commits, catch-up and cleaning.
#pragma once

#include <memory>
#include <span>

#include "io/event_loop.h"

namespace slotkv::storage {

// In order of priority. Each class has a floor, so none starves.
enum class IoClass : uint8_t {
  kLookup,
  kCommit,
  kCatchUp,   // Retained log reads and slot copies.
  kCleaning,  // Also footers and the pre-writing of segments.
  kScan,      // For clients.
  kScrub,
};

// The part of the device's budget that one core spends. The operations are those of io::EventLoop.
// Those of the background classes are split into small pieces and paced by the lookup latency that
// any core observes; a kDurable background write is synced once, after its last piece.
// While the node has no lookups on flash, they are not paced. Commits are never delayed.
// Threads: its core only.
class IoScheduler {
 public:
  virtual ~IoScheduler() = default;

  virtual void Read(IoClass io_class, io::FileHandle file, uint64_t offset, std::span<char> buffer,
                    io::IoCallback on_done) = 0;
  virtual void Write(IoClass io_class, io::FileHandle file, uint64_t offset,
                     std::span<const char> buffer, io::WriteMode mode, io::IoCallback on_done) = 0;

  // Sets how short of free space `partition_index` is, from 0 to 1. The highest urgency of a core's
  // partitions raises the floor of kCleaning; at 1, cleaning is not paced.
  virtual void SetCleaningUrgency(size_t partition_index, double urgency) = 0;

  // Returns for how long the oldest operation that the device has not completed has been in it.
  virtual Duration GetOldestOperationAge() const = 0;
};

// The defaults suit a device that completes about 100,000 small reads per second.
struct DeviceLimits {
  // The lookups of all cores in the device. More would add latency but hardly any throughput.
  uint32_t lookup_depth = 96;
  // Replaces `lookup_depth` while a commit is in the device, which would otherwise starve it.
  uint32_t lookup_depth_during_commit = 48;
  // Background I/O slows down, to its floors, while over 1% of lookups spend longer in the device.
  Duration lookup_latency = std::chrono::microseconds(500);
};

// The schedulers of all cores and the state that they share.
class DeviceScheduler {
 public:
  static std::unique_ptr<DeviceScheduler> Create(std::span<io::EventLoop* const> loops,
                                                 const DeviceLimits& limits = {});
  virtual ~DeviceScheduler() = default;

  virtual IoScheduler& GetScheduler(LoopIndex core) = 0;
};

}  // namespace slotkv::storage
