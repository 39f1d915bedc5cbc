#pragma once

#include "storage/index/key_hasher.h"
#include "storage/log/retained_log.h"
#include "storage/read/extent_reader.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Reads what a lagging replica or a client's scan needs. The methods are those of Partition.
class SlotReader {
 public:
  SlotReader(PartitionContext& context, const SegmentTable& segments, const SlotTable& slots,
             const RetainedLog& retained, ExtentReader& reader)
      : context_(context),
        segments_(segments),
        slots_(slots),
        retained_(retained),
        reader_(reader),
        hasher_(context.hash_secret),
        order_id_(ComputeKeyDigest("key order 2", context.hash_secret)[1] | 1) {}

  void ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes, IoClass io_class,
                           Callback<void(std::span<const protocol::LogEntry>)> on_done);
  void ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source, Partition::ScanCallback on_done);
  void QuerySlot(SlotId slot, ScanCursor cursor, const ScanQuery& query,
                 Callback<void(const ScanResult&)> on_done);
  uint64_t GetScanOrderId() const { return order_id_; }

 private:
  struct RetainedRead {
    SlotId slot;
    ReplicaGeneration generation;
    Sequence first_sequence;
    size_t max_bytes;
    Callback<void(std::span<const protocol::LogEntry>)> on_done;
    std::vector<Location> frames;  // Of whole entries, in log order.
  };

  struct Scan {
    SlotId slot;
    ReplicaGeneration generation;
    ScanQuery query;
    ScanResult result;  // Until Select(), `next_cursor` is where the step begins.
    Callback<void(const ScanResult&)> on_done;
    std::vector<IndexEntry> entries;  // Those to read, by offset.
    std::string copied_puts;          // Those that are not assembled in the read buffer.
  };

  std::vector<Location> Select(RetainedRead& read) const;
  void Finish(RetainedRead& read, std::span<const std::span<char>> frames) const;
  std::vector<Location> Select(Scan& scan) const;
  std::optional<protocol::Mutation> FindPutInMemory(const Scan& scan,
                                                    const IndexEntry& entry) const;
  void Finish(Scan& scan, std::span<const std::span<char>> records) const;

  template <typename Request>
  void Submit(IoClass io_class, Request request);

  PartitionContext& context_;
  const SegmentTable& segments_;
  const SlotTable& slots_;
  const RetainedLog& retained_;
  ExtentReader& reader_;
  const KeyHasher hasher_;
  const uint64_t order_id_;  // Says nothing about the seed of `hasher_`.
};

}  // namespace slotkv::storage
