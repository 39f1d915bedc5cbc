#pragma once

#include "storage/extent_reader.h"
#include "storage/index/key_hasher.h"
#include "storage/retained_log.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Reads what a lagging replica needs. The methods are those of Partition.
class SlotReader {
 public:
  SlotReader(PartitionContext& context, const SegmentTable& segments, const SlotTable& slots,
             const RetainedLog& retained, ExtentReader& reader)
      : context_(context),
        segments_(segments),
        slots_(slots),
        retained_(retained),
        reader_(reader),
        hasher_(context.digest_secret) {}

  void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                           Callback<void(std::span<const protocol::LogEntry>)> on_done);
  void ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source, Partition::ScanCallback on_done);

 private:
  struct RetainedRead {
    SlotId slot;
    ReplicaGeneration generation;
    Sequence first_sequence;
    size_t max_bytes;
    Callback<void(std::span<const protocol::LogEntry>)> on_done;
    std::vector<Location> frames;
  };

  struct Scan {
    SlotId slot;
    ReplicaGeneration generation;
    ScanCursor cursor;
    ScanSource source;
    Partition::ScanCallback on_done;
    std::vector<IndexEntry> entries;  // By offset.
    std::string cached_puts;
  };

  std::vector<Location> Select(RetainedRead& read) const;
  void Finish(RetainedRead& read, std::span<const std::span<char>> frames) const;
  std::vector<Location> Select(Scan& scan) const;
  void Finish(Scan& scan, std::span<const std::span<char>> records) const;

  template <typename Request>
  void Submit(Request request);

  PartitionContext& context_;
  const SegmentTable& segments_;
  const SlotTable& slots_;
  const RetainedLog& retained_;
  ExtentReader& reader_;
  const KeyHasher hasher_;
};

}  // namespace slotkv::storage
