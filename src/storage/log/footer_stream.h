#pragma once

#include <absl/status/status.h>

#include <deque>
#include <vector>

#include "storage/direct_buffer.h"
#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Reads the footers of all segments of one kind at recovery, oldest first, and ahead of their use.
// The stamps of its pages never decrease.
class FooterStream {
 public:
  struct Page {
    SegmentIndex segment = 0;
    SegmentOrdinal stamp = 0;
    std::vector<FooterEntry> entries;
  };

  // Calls `on_read` whenever a read has completed.
  FooterStream(PartitionContext& context, const SegmentTable& segments, SegmentKind kind,
               Callback<void()> on_read);

  // Returns the current page, or nullptr if it is being read or the stream is done.
  Page* PeekPage();
  void PopPage() { has_page_ = false; }

  // The stream must not be destroyed while it is reading.
  bool IsReading() const { return read_count_ > 0; }
  bool IsDone() const { return !has_page_ && chunks_.empty(); }
  const absl::Status& GetStatus() const { return status_; }

 private:
  // Consecutive pages of one footer.
  struct Chunk {
    SegmentIndex segment;
    uint32_t next_page;
    uint32_t end_page;
    DirectBuffer buffer;
    bool is_read = false;
  };

  void ReadAhead();

  PartitionContext& context_;
  const SegmentTable& segments_;
  Callback<void()> on_read_;
  std::deque<SegmentIndex> unread_segments_;
  uint32_t next_unread_page_ = 0;
  std::deque<Chunk> chunks_;
  size_t read_count_ = 0;
  Page page_;
  bool has_page_ = false;
  absl::Status status_;
};

}  // namespace slotkv::storage
