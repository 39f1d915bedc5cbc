#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/read/extent_reader.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Reads the committed entries of all slots sequentially, in the order in which they were written.
// It needs no memory per entry, so it reaches back as far as the cleaner has left the log.
class LogReader {
 public:
  LogReader(const PartitionContext& context, const SegmentTable& segments, const SlotTable& slots,
            const RetainedLog& retained, ExtentReader& reader)
      : context_(context),
        segments_(segments),
        slots_(slots),
        retained_(retained),
        reader_(reader) {}

  // Call it after recovery. The recovered log is never read, since its discarded entries are
  // unknown.
  void Start();

  // See the methods of Partition with these names.
  std::optional<LogCursor> FindLogCursor(SlotId slot, Sequence sequence) const;
  LogCursor GetRetainedLogCursor() const {
    return {MakeLogAddress(retained_.GetOldestOrdinal(), 0)};
  }
  uint64_t CountLogBytes(LogCursor cursor) const;
  void ReadLog(LogCursor cursor, IoClass io_class, Partition::LogCallback on_done);

 private:
  // The fragments so far of an entry that exceeds a batch.
  struct PartialEntry {
    SlotId slot;
    LogPosition position;
    std::string mutations;
    LogAddress end_address = 0;  // Of the last batch that was read. The next must follow it.
  };

  // An entry belongs to the read that has its first fragment. That read continues beyond its extent
  // only to complete the entry, and the next one skips those fragments.
  struct Read {
    LogCursor cursor;
    Partition::LogCallback on_done;
    uint64_t offset = 0;  // Of the cursor, in the file.
    std::vector<std::pair<SlotMark, protocol::LogEntry>> entries;
    std::deque<std::string> copies;  // What `entries` refer to, apart from the present extent.
    std::optional<PartialEntry> partial_entry;
    std::optional<LogReadResult> result;  // Of the first extent, without its entries.
  };

  void SubmitRead(std::unique_ptr<Read> owner, IoClass io_class);

  // Returns how many durable bytes of the log the segment `index` has from `cursor` on.
  uint32_t CountRemainingBytes(SegmentIndex index, LogCursor cursor) const;
  std::vector<Location> SelectLocations(Read& read) const;
  // Collects the entries of the extent `bytes`, and moves the cursor past its whole batches.
  void ParseBatches(Read& read, std::span<char> bytes) const;
  // Moves the mutations of each committed entry of `frames` together, and adds it to `read`.
  void CollectEntries(std::span<char> frames, Salt salt, Read& read) const;
  // Returns whether the frame with `mark` is of an entry of its slot's committed log.
  bool IsCommittedEntry(const SlotMark& mark) const;

  const PartitionContext& context_;
  const SegmentTable& segments_;
  const SlotTable& slots_;
  const RetainedLog& retained_;
  ExtentReader& reader_;
  LogAddress start_address_ = 0;
};

}  // namespace slotkv::storage
