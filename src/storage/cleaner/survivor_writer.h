#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/fifo_queue.h"
#include "storage/cleaner/segment_walker.h"
#include "storage/contents.h"

namespace slotkv::storage {

// Appends what the cleaner keeps to survivor segments, and repoints the index at it. One pass adds
// the survivors of its victims. They fit in the open segment and at most one new segment.
class SurvivorWriter {
 public:
  SurvivorWriter(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                 Contents& contents)
      : context_(context), segments_(segments), slots_(slots), contents_(contents) {}

  // Closes the newest survivor segment of a recovered partition, unless no segment is free.
  void Resume();
  bool IsOpen(SegmentIndex index) const {
    return !outputs_.empty() && outputs_.back().index == index;
  }
  // Returns whether a pass over `victim` that keeps `kept_bytes` of charges has space.
  bool HasSpace(SegmentIndex victim, uint64_t kept_bytes) const;

  void BeginPass();
  // Requires: no record has been added in this pass.
  void CloseIfOpen(SegmentIndex victim) {
    if (IsOpen(victim)) outputs_.clear();
  }
  // A corrupt record is copied as zeros, so that its key stays unreadable instead of absent.
  void Add(const SegmentWalker::Item& item);
  // Starts writing everything that has been added. Sectors written here are never written again.
  void Flush();
  bool IsWriting() const;
  // Returns whether Add() should wait, so that the buffers in flight stay bounded.
  bool IsCongested() const { return writing_bytes_ > 2 * context_.budget.survivor_write_bytes; }
  // Repoints some of the keys whose records have been written. Returns false if there are none.
  bool RelocateKeys();
  // Enters the pass in the manifest entries. Requires: its keys are relocated, and the file was
  // synced after its last write.
  void Publish();

 private:
  struct Output {
    SegmentIndex index;
    uint32_t body_bytes;
    std::unique_ptr<FooterWriter> footer;
  };

  // An entry of a victim.
  struct Relocation : FooterEntry {
    Location GetSource() const { return GetLocation(victim_offset); }
    Location GetDestination() const { return GetLocation(new_offset - offset_or_origin); }

    uint64_t victim_offset;
    uint64_t new_offset;
    ValueHandle handle;
  };

  struct BodyWrite {
    size_t relocation_count;  // Of the records that end in it.
    bool is_done = false;
  };

  void Open(SegmentIndex index);
  // Returns space for a record of `size` bytes at the end of the body.
  char* ExtendBody(uint32_t size);
  // Writes the whole blocks of `buffer_`, and moves the rest to a new one of `new_size` bytes.
  void WriteBlocks(size_t new_size);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  Contents& contents_;

  SegmentOrdinal stamp_ = 0;
  std::vector<Output> outputs_;  // The last is open.
  DirectBuffer buffer_;          // The end of its body.
  size_t buffered_bytes_ = 0;
  std::deque<BodyWrite> writes_;
  size_t writing_bytes_ = 0;
  FifoQueue<Relocation> relocations_;
  size_t buffered_relocation_count_ = 0;
};

}  // namespace slotkv::storage
