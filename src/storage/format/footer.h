// A footer lists the changes to the index that a segment holds, in the order in which they apply.
// Its pages are allocated from the end of the segment towards the body.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/direct_buffer.h"
#include "storage/format/log_format.h"
#include "storage/partition_context.h"

namespace slotkv::storage {

// A put, which refers to a record in the body, or a tombstone, which needs none. The put of a
// record with an expiry time is followed by an entry that holds the time.
struct FooterEntry {
  enum class Kind : uint8_t { kPlain, kExpiringPut, kExpiryTime };

  std::array<uint64_t, 2> key_words{};
  // A put's offset in the segment, or the ordinal of the log segment that held the delete.
  uint32_t offset_or_origin = 0;
  uint32_t record_bytes = 0;  // Zero for a tombstone.
  ReplicaGeneration generation = 0;
  SlotId slot = 0;
  uint8_t key_size_code = 0;
  Kind kind = Kind::kPlain;

  bool IsTombstone() const { return record_bytes == 0 && kind == Kind::kPlain; }
  bool IsExpiryTime() const { return kind == Kind::kExpiryTime; }
  IndexKey GetKey() const { return {key_words, key_size_code}; }
  Location GetLocation(uint64_t segment_offset) const {
    return {segment_offset + offset_or_origin, record_bytes, kind == Kind::kExpiringPut};
  }

  // Returns the entry that follows this put. The time takes the place of the location.
  FooterEntry MakeExpiryEntry(uint64_t time_ms) const {
    return {key_words,
            static_cast<uint32_t>(time_ms),
            static_cast<uint32_t>(time_ms >> 32),
            generation,
            slot,
            key_size_code,
            Kind::kExpiryTime};
  }
  uint64_t GetExpiryTime() const { return uint64_t{record_bytes} << 32 | offset_or_origin; }
};

struct FooterPageHeader {
  uint64_t checksum = 0;  // Of the rest of the page.
  // The entries apply after every log segment with a lower ordinal, and before all others.
  SegmentOrdinal stamp = 0;
  uint32_t entry_count = 0;
};
static_assert(sizeof(FooterEntry) == 32 && sizeof(FooterPageHeader) == 16);

inline uint32_t GetEntriesPerPage(const Geometry& geometry) {
  return (geometry.page_bytes - sizeof(FooterPageHeader)) / sizeof(FooterEntry);
}

inline uint64_t GetFooterBytes(const Geometry& geometry, uint32_t entry_count) {
  const uint32_t entries_per_page = GetEntriesPerPage(geometry);
  return uint64_t{(entry_count + entries_per_page - 1) / entries_per_page} * geometry.page_bytes;
}

// Returns how many pages are read together while the node serves.
inline uint32_t GetPagesPerTransfer(const Geometry& geometry) {
  return std::clamp<uint32_t>(geometry.segment_bytes / 64 / geometry.page_bytes, 1, 8);
}

// Appends the entries of `page` to `entries` and returns its stamp, or nullopt if it is not intact.
std::optional<SegmentOrdinal> ParseFooterPage(std::string_view page, const Geometry& geometry,
                                              Salt salt, std::vector<FooterEntry>& entries);

// Completes `page`, which holds `header.entry_count` entries after the space for the header.
void StoreFooterPageHeader(std::span<char> page, FooterPageHeader header, Salt salt);

// Writes the footer of one segment while it grows, so that only its newest pages take memory.
// Pages count only once the manifest says so. Must not be destroyed while IsWriting().
class FooterWriter {
 public:
  // Continues after `page_count` existing pages. Only writes of IoClass::kCommit are durable.
  FooterWriter(PartitionContext& context, IoClass io_class, SegmentIndex segment,
               SegmentGeneration generation, uint32_t page_count);

  // Requires: the entries between two calls of Flush() have the same `stamp`.
  void Add(const FooterEntry& entry, SegmentOrdinal stamp);
  // Ends the current page and starts writing all pages.
  void Flush();

  bool IsWriting() const { return write_count_ > 0; }
  uint32_t GetPageCount() const { return page_count_; }
  // Returns the size of the footer after `entry_count` more calls of Add().
  uint64_t GetBytesAfterAdd(uint32_t entry_count = 1) const {
    return uint64_t{page_count_} * context_.geometry.page_bytes +
           GetFooterBytes(context_.geometry, header_.entry_count + entry_count);
  }

 private:
  std::span<char> GetCurrentPage() const;
  void EndPage();
  void WritePages();

  PartitionContext& context_;
  const IoClass io_class_;
  const SegmentIndex segment_;
  const SegmentGeneration generation_;
  const uint32_t entries_per_page_;
  DirectBuffer buffer_;  // Filled from its end, like the segment.
  FooterPageHeader header_;
  uint32_t page_count_;  // Without the current page.
  uint32_t buffered_page_count_ = 0;
  uint32_t write_count_ = 0;
};

}  // namespace slotkv::storage
