#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/extent_reader.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Reads and verifies the live records of a segment that has a footer, in short steps. It reports
// the damage that it finds to the partition's listener.
class SegmentWalker {
 public:
  // A record that was live during the step, or a tombstone whose key was absent.
  struct Item {
    FooterEntry entry;
    std::optional<protocol::Mutation> mutation;  // nullopt for a tombstone or a corrupt record.
  };
  using StepCallback = Callback<void(std::span<const Item>)>;

  SegmentWalker(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                ExtentReader& reader, IoClass io_class)
      : context_(context),
        segments_(segments),
        slots_(slots),
        reader_(reader),
        io_class_(io_class) {}

  void Start(SegmentIndex segment);
  // The items are valid during `on_done`. Requires: !IsDone(), and no other step is in progress.
  void Step(StepCallback on_done);

  // A walk also ends if the footer is corrupt or the segment is released.
  bool IsDone() const { return next_page_ == page_count_ && next_entry_index_ == entries_.size(); }
  bool IsFooterDamaged() const { return is_footer_damaged_; }
  // Returns the part of the segment that the latest step covered, from 0 to 1.
  double GetStepFraction() const { return step_fraction_; }

 private:
  std::vector<Location> SelectPages();
  void ParsePages(std::span<const std::span<char>> pages);
  void ReportFooterDamage();
  void ReadRecords();
  std::vector<Location> SelectRecords();
  void ParseRecords(std::span<const std::span<char>> records);
  void Stop();

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  ExtentReader& reader_;
  const IoClass io_class_;

  SegmentIndex segment_ = 0;
  SegmentOrdinal ordinal_ = 0;
  uint32_t page_count_ = 0;
  uint32_t next_page_ = 0;
  bool is_footer_damaged_ = false;
  std::vector<FooterEntry> entries_;  // Of the pages that were read last, by offset.
  size_t next_entry_index_ = 0;
  double entry_fraction_ = 0;
  double step_fraction_ = 0;
  std::vector<Item> items_;
  StepCallback on_step_done_;
};

}  // namespace slotkv::storage
