#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "storage/read/extent_reader.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Reads and verifies the live records of a segment that has a footer, in short steps. It reads the
// footer ahead of the records, and several parts of the segment at once. It reports the damage that
// it finds to the partition's listener. With IoClass::kCleaning, it takes the records that are in
// the cache from there.
class SegmentWalker {
 public:
  // A record that was live during a step, or a tombstone whose key was absent.
  struct Item {
    SegmentIndex segment;
    FooterEntry entry;
    std::optional<protocol::Mutation> mutation;  // nullopt for a tombstone or a corrupt record.
    ValueHandle handle;                          // If `mutation` is from the cache.
  };
  // Is called after each read, and by Step() for cached records. The items, which may be none, are
  // valid during the call. It must not change the index.
  using ReadCallback = Callback<void(std::span<const Item>)>;

  SegmentWalker(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                ExtentReader& reader, IoClass io_class, ReadCallback on_read)
      : context_(context),
        segments_(segments),
        slots_(slots),
        reader_(reader),
        io_class_(io_class),
        on_read_(std::move(on_read)) {}

  // Requires: IsFooterDone(); unless IsDone(), the previous segment is not released before that.
  void Start(SegmentIndex segment);
  // Looks up some footer entries and starts some reads. Returns the part of the footer that it has
  // covered, from 0 to 1, or nullopt if nothing can be done until a read has finished.
  std::optional<double> Step();

  // A walk also ends if the footer is corrupt or the segment is released.
  bool IsFooterDone() const {
    return next_page_ == page_count_ && !is_reading_pages_ && next_entries_.empty() &&
           next_fraction_ == 0 && entries_.empty();
  }
  bool IsDone() const { return IsFooterDone() && unread_items_.empty() && reading_bytes_ == 0; }
  bool IsFooterDamaged() const { return is_footer_damaged_; }

 private:
  void SkipFooter();
  // Returns whether the segment still has the contents with which the walk began; stops it if not.
  bool CheckSegment();

  void ReadPages();
  std::vector<Location> SelectPages();
  void ParsePages(std::span<const std::span<char>> pages);
  void ReportFooterDamage();

  // Returns the part of the footer that it has looked up.
  double SelectLiveEntries();
  // Looks up the next group of entries. Returns the size of the records that it took from the
  // cache.
  size_t SelectNextGroup();
  std::optional<protocol::Mutation> FindCachedRecord(TableId table, const IndexKey& key) const;
  void ReadRecords();
  void ParseRecords(std::span<Item> items, std::span<const std::span<char>> records);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  ExtentReader& reader_;
  const IoClass io_class_;
  ReadCallback on_read_;

  SegmentIndex segment_ = 0;
  SegmentOrdinal ordinal_ = 0;
  uint32_t page_count_ = 0;
  uint32_t next_page_ = 0;
  bool is_reading_pages_ = false;
  bool is_footer_damaged_ = false;

  std::vector<FooterEntry> next_entries_;  // Of the pages that were read last.
  double next_fraction_ = 0;               // The part of the footer that those pages are.
  // Those of the pages before, until all have been looked up. The ones to read among those before
  // `next_entry_index_` are the first `live_entry_count_`.
  std::vector<FooterEntry> entries_;
  double entry_fraction_ = 0;
  size_t next_entry_index_ = 0;
  size_t live_entry_count_ = 0;

  std::vector<Item> cached_items_;
  std::deque<Item> unread_items_;
  size_t reading_bytes_ = 0;  // The charges of the entries whose records are being read.
};

}  // namespace slotkv::storage
