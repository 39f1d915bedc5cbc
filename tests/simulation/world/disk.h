#pragma once

#include <absl/status/status.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tests/simulation/world/scheduler.h"
#include "tests/simulation/world/sparse_file.h"
#include "tests/simulation/world/throttle.h"

namespace slotkv::simulation {

// A test may change these at any time.
struct DiskConditions {
  DurationRange latency{std::chrono::microseconds(50), std::chrono::microseconds(500)};
  double read_error_probability = 0;
  std::string unreadable_small_file;      // Its reads fail until it is written.
  std::set<uint64_t> unreadable_offsets;  // The same for these bytes of any other file.
  double write_error_probability = 0;     // A failed write may still change any of its sectors.
  double sync_error_probability = 0;
  double lost_write_probability = 0;  // Such a write succeeds, but changes nothing.
  // A write that would allocate more than this in total fails with kResourceExhausted.
  uint64_t capacity_bytes = UINT64_MAX;
  // If this exceeds the sector size, the disk emulates its sectors, as a 512e drive does. A power
  // loss can then destroy all of each physical sector that has a write which is not durable.
  uint32_t physical_sector_bytes = 0;
  bool reports_physical_sectors = true;
};

enum class CrashKind : uint8_t {
  kProcess,    // Completed writes stay visible, but those that were not synced are not durable.
  kPowerLoss,  // Each sector of each write that is not durable is old, new or destroyed.
};

// A copy of a disk, including which of its writes are not durable yet.
struct DiskSnapshot {
  std::map<std::string, SparseFile> files;
  std::map<std::string, std::string> small_files;
};

// Returns a copy in which each small file is from one of `snapshots`, and each other file has
// consecutive parts from successive ones. Requires: `snapshots` is not empty.
DiskSnapshot MixSnapshots(std::span<const DiskSnapshot> snapshots, Random& random);

// The data directory of one machine.
class Disk {
 public:
  Disk(Scheduler& scheduler, uint32_t sector_bytes)
      : scheduler_(scheduler), sector_bytes_(sector_bytes) {}

  uint32_t GetSectorBytes() const { return sector_bytes_; }
  uint32_t GetReportedPhysicalSectorBytes() const {
    return conditions_.reports_physical_sectors
               ? std::max(sector_bytes_, conditions_.physical_sector_bytes)
               : sector_bytes_;
  }
  DiskConditions& GetConditions() { return conditions_; }
  // An operation counts as at least 4 KiB.
  Throttle& GetThrottle() { return throttle_; }

  // No operation that starts within `duration` completes before it has elapsed.
  void Stall(Duration duration) { stall_end_ = scheduler_.GetTime() + duration; }

  // Crashes the process that starts the `operation_count`-th operation from now, while that
  // operation is in flight. Its current callback runs to the end, with no further effect. A count
  // of 0 cancels the request.
  void CrashAtOperation(uint64_t operation_count, CrashKind kind);
  // Counts reads, writes, syncs, renames and writes of small files.
  uint64_t GetOperationCount() const { return operation_count_; }
  uint64_t GetAllocatedBytes() const;

  // A snapshot can be restored on any machine. Requires for Restore() and Wipe(): no process that
  // has opened a file is running.
  DiskSnapshot TakeSnapshot() const;
  void Restore(const DiskSnapshot& snapshot);
  void Wipe() { Restore({}); }

  // Durably inverts the byte at `offset`. Requires: the file `name` exists.
  void CorruptByte(const std::string& name, uint64_t offset);
  // Durably overwrites one random non-zero sector with zeros or random bytes, or inverts one of its
  // bytes. Returns false if there is no such sector.
  bool CorruptRandomSector();
  // Calls CorruptByte() for the first occurrence of `pattern` in each sector.
  void CorruptOccurrences(std::string_view pattern);

  std::map<std::string, std::shared_ptr<SparseFile>>& GetFiles() { return files_; }
  std::map<std::string, std::string>& GetSmallFiles() { return small_files_; }

  // The remaining methods are for the simulator.

  // Counts an operation, and returns the crash that is due during it.
  std::optional<CrashKind> CountOperation();
  Duration DrawLatency(size_t size);
  // Returns an I/O error with `probability`.
  absl::Status DrawError(double probability);
  bool DrawLostWrite() {
    return conditions_.lost_write_probability > 0 &&
           scheduler_.GetRandom().DrawBool(conditions_.lost_write_probability);
  }
  absl::Status CheckCapacity(const SparseFile& file, uint64_t offset, size_t size) const;
  // Stores a random subset of the sectors of an interrupted write.
  void WriteRandomSectors(SparseFile& file, uint64_t offset, std::string_view bytes);
  void LoseUnsyncedWrites();

 private:
  double DrawSectorProbability();

  Scheduler& scheduler_;
  uint32_t sector_bytes_;
  DiskConditions conditions_;
  Throttle throttle_;
  Instant stall_end_;
  uint64_t operation_count_ = 0;
  uint64_t crash_operation_count_ = 0;
  CrashKind crash_kind_ = CrashKind::kProcess;
  std::map<std::string, std::shared_ptr<SparseFile>> files_;
  std::map<std::string, std::string> small_files_;
};

}  // namespace slotkv::simulation
