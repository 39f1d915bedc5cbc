// The two ways in which a replica supplies entries (journal/decisions/streams/change-streams.md).
#pragma once

#include <map>

#include "client/stream/slot_read.h"

namespace slotkv::client {

// A series of requests to the `source` of some slots.
class EntryFetch {
 public:
  virtual ~EntryFetch() = default;

  bool IsDone() const { return reads_.empty(); }
  size_t GetPageBytes() const { return page_bytes_; }
  uint64_t CountMissingEntries() const;

  // Requires: not IsDone().
  virtual StreamRequest MakeRequest(const StreamCaller& caller) const = 0;
  // Returns by how many bytes the results of its slots have grown.
  size_t HandleResult(const StreamRequest& request);
  void RecordFailure(Status status);

 protected:
  // Requires: the sources of `reads` are one partition. A repeated slot is deferred.
  EntryFetch(std::span<SlotRead* const> reads, size_t page_bytes);

  virtual void HandlePage(const StreamPage& page) = 0;
  // Removes the slots that `page` completes, and those whose next entry it shows to be missing.
  void AddEntries(const StreamPage& page);
  SlotRead& GetFirstRead() const { return *reads_.begin()->second; }

  std::map<SlotId, SlotRead*> reads_;
  size_t page_bytes_;

 private:
  size_t added_bytes_ = 0;
};

// Reads the retained entries of one slot. Each costs its node a random read.
class SlotFetch final : public EntryFetch {
 public:
  explicit SlotFetch(SlotRead* read);

  StreamRequest MakeRequest(const StreamCaller& caller) const override;

 private:
  void HandlePage(const StreamPage& page) override;
};

// Reads the log of one partition sequentially, for many slots at once. It also reaches entries that
// are no longer retained.
class LogFetch final : public EntryFetch {
 public:
  // Requires: all or none of `reads` have a retained entry, and the same for `has_found_start`.
  explicit LogFetch(std::span<SlotRead* const> reads);

  StreamRequest MakeRequest(const StreamCaller& caller) const override;

 private:
  void HandlePage(const StreamPage& page) override;
  void ContinueSearch(const StreamPage& page);
  // Returns whether random reads cost less than `remaining_log_bytes` of sequential ones.
  bool IsSparse(uint64_t remaining_log_bytes) const;
  // Moves `address_` to the first retained entry, if no slot can have an earlier one.
  void SkipToRetainedEntry();

  const bool is_retained_;
  uint64_t address_ = 0;
  // While it is not zero, an exponential search looks for the last segment that begins before the
  // cursors. The next page is from this far after `address_`.
  uint64_t search_distance_ = 0;
  bool is_search_narrowing_ = false;
};

}  // namespace slotkv::client
