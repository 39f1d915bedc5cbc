#pragma once

#include <deque>
#include <memory>
#include <variant>
#include <vector>

#include "base/fifo_queue.h"
#include "storage/contents.h"
#include "storage/format/batch_builder.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Group commit: formats what has been queued into a batch and makes it durable with one write.
// One batch is in flight at a time, so an intact batch proves that all before it were durable.
// A small entry that need not wait joins the next batch at once, while it is in the CPU's cache.
// A write costs the core as much as dozens of entries, so a busy core spaces its writes.
//
// Queued items reach the log in order. Marks, which state a slot's generation and commit position,
// overtake them: the cleaner needs marks to be durable in order to free the space that items need.
// For the same reason only marks may use the end of the log's space.
class LogWriter {
 public:
  LogWriter(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
            Contents& contents);

  // Takes a spare segment if it needs one, and resumes writing.
  void Poll();

  // Writes the last uncommitted entry of `state`, which has just been copied from `mutations`.
  // A small batch of only delayable entries waits for SyncDelayedEntries().
  void QueueEntry(SlotState& state, std::string_view mutations, bool is_delayable);
  void SyncDelayedEntries();
  // Writes `mutations` and applies them to the staging table of `state`.
  void QueueCopy(SlotState& state, std::string_view mutations, const Reservation& reservation);
  void QueueInstall(SlotState& state, LogPosition position, uint64_t max_timestamp_ms,
                    Callback<void()> on_done);
  void QueueClock(SlotState& state, const ClockFrame& clock);
  // Writes the uncommitted entries of `state` again, so that their segments can be sealed.
  void QueueRelog(SlotState& state);

  // Writes a mark for `state` into the padding of a batch, or else after a delay.
  void QueueMark(SlotState& state);
  // Writes encoded protocol::WriteOrigins like marks. While only the space for marks is left, they
  // wait without delaying those.
  void QueueOrigins(std::string_view origins);
  // Makes the marks that have been queued durable no later than any item that is queued from now
  // on. Recovery would otherwise need index memory for both the removed keys and the new ones.
  void OrderMarksBeforeItems() { ordered_mark_count_ = queued_mark_count_; }
  // Calls `on_done` once the marks that have been queued are durable.
  void FlushMarks(Callback<void()> on_done);

  // Ends the current segment, so that it can be sealed. Does nothing while a batch is in progress
  // or the log has no spare segment.
  void SwitchSegmentIfIdle();

  // Returns whether every queued item is durable.
  bool IsIdle() const { return queue_.IsEmpty() && batch_items_.empty() && written_items_.empty(); }
  // Returns whether no queued item becomes durable until the cleaner has freed a segment.
  bool AwaitsSegment() const {
    return is_waiting_for_spare_ && !is_registering_spare_ && batch_items_.empty() &&
           written_items_.empty();
  }
  bool IsWriting() const { return is_writing_; }
  bool IsRelogging() const { return relog_count_ > 0; }

 private:
  // The entry may be discarded and its sequence reused while this item waits.
  struct EntryItem {
    Sequence sequence;
    uint64_t id;
  };
  struct CopyItem {
    ReplicaGeneration generation;
    std::unique_ptr<PendingEntry> data;
  };
  struct Install {
    LogPosition position;
    uint64_t max_timestamp_ms;
    Callback<void()> on_done;
  };
  struct Relog {
    struct Entry {
      EntryItem item;
      Placement placement;
    };

    ReplicaGeneration generation = 0;
    LogAddress start_address = 0;
    std::vector<Entry> entries;
    size_t formatted_count = 0;
  };
  struct Item {
    SlotState* state;
    std::variant<EntryItem, CopyItem, std::unique_ptr<Install>, std::unique_ptr<Relog>,
                 std::unique_ptr<ClockFrame>>
        operation;
  };
  struct Flush {
    uint64_t mark_count;
    Callback<void()> on_done;
  };

  static PendingEntry* FindEntry(const SlotState& state, const EntryItem& item);

  bool FormatAtOnce(SlotState& state, PendingEntry& entry, std::string_view mutations);
  void QueueOriginFrames();
  void Schedule();
  void PrefetchNextFrames() const;
  static void PrefetchStates(std::span<const Item> items);
  void FormatBatch();
  // Returns whether the batch should wait for more entries.
  bool ShouldDelayBatch() const;
  bool HasDueMark() const { return formatted_mark_count_ < due_mark_count_; }
  bool HasWork() const;
  bool SwitchSegment();
  void SubmitBatch();
  // `end_offset` is that of the BatchBuilder::Write, or zero if nothing had to be written.
  void CompleteBatch(uint32_t end_offset);
  void CompleteFlushes();

  // Each returns false if the batch is full before it has finished, and continues when called
  // again.
  bool FormatMark();
  bool FormatOrigins();
  bool FormatItem();
  bool FormatOperation(SlotState& state, EntryItem& item);
  bool FormatOperation(SlotState& state, CopyItem& item);
  bool FormatOperation(SlotState& state, std::unique_ptr<Install>& install);
  bool FormatOperation(SlotState& state, std::unique_ptr<Relog>& relog);
  bool FormatOperation(SlotState& state, std::unique_ptr<ClockFrame>& clock);
  bool FormatEntry(FrameType type, const SlotState& state, const PendingEntry& entry,
                   Placement& placement);
  template <typename Visitor>
  std::optional<Location> FormatFragment(FrameHeader header, const PendingEntry& entry,
                                         Visitor visit_record);
  bool FormatEmptyFrame(const FrameHeader& header);
  // Requires: the batch has room.
  void AddClock(const SlotState& state, const ClockFrame& clock);

  // Each is called once the item is durable.
  void CompleteOperation(SlotState& state, EntryItem& item);
  void CompleteOperation(SlotState& state, CopyItem& item);
  void CompleteOperation(SlotState& state, std::unique_ptr<Install>& install);
  void CompleteOperation(SlotState& state, std::unique_ptr<Relog>& relog);
  static void CompleteOperation(SlotState& /*state*/, std::unique_ptr<ClockFrame>& /*clock*/) {}

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  Contents& contents_;
  const std::unique_ptr<io::Timer> format_timer_;
  const std::unique_ptr<io::Timer> spacing_timer_;  // Active after the write of a busy core.
  const std::unique_ptr<io::Timer> mark_timer_;

  BatchBuilder batch_;
  size_t unpolled_bytes_ = 0;  // The space that batches have used since they last caused a poll.
  size_t delayed_item_count_ = 0;  // Of `batch_items_`.
  bool is_writing_ = false;
  bool is_registering_spare_ = false;  // No durable manifest lists the last spare segment yet.

  FifoQueue<Item> queue_;
  bool is_waiting_for_spare_ = false;
  size_t formatted_bytes_ = 0;       // Of the mutations that are being split into fragments.
  std::vector<Item> batch_items_;    // Those whose last frame is in `batch_`.
  std::vector<Item> written_items_;  // The same for the batch in flight.
  size_t relog_count_ = 0;
  std::vector<SlotId> durable_slots_;
  std::vector<Callback<void()>> install_callbacks_;

  FifoQueue<SlotState*> marks_;  // Null stands for the first of `origin_frames_`.
  std::deque<std::string> origin_frames_;
  size_t queued_origin_frame_count_ = 0;  // The nulls in `marks_`.
  uint64_t queued_mark_count_ = 0;
  uint64_t due_mark_count_ = 0;
  uint64_t ordered_mark_count_ = 0;  // These become due with the next item.
  uint64_t formatted_mark_count_ = 0;
  uint64_t durable_mark_count_ = 0;
  std::deque<Flush> flushes_;
};

}  // namespace slotkv::storage
