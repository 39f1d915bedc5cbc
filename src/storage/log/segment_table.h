#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "storage/format/footer.h"
#include "storage/format/manifest.h"
#include "storage/log/liveness_map.h"
#include "storage/partition_context.h"

namespace slotkv::storage {

struct Segment {
  // What the next manifest will say. The log must already be durable as far as it relies on that.
  ManifestEntry entry;
  uint32_t written_bytes = 0;  // The charges of all footer entries.
  uint32_t tombstone_count = 0;
  SegmentOrdinal max_tombstone_origin = 0;
  uint32_t pin_count = 0;  // Background reads in flight.
  // If not zero, the footer is corrupt, and only lower generations can have entries in it.
  ReplicaGeneration damage_generation = 0;

  // For log segments that are not sealed. `entry.body_bytes` is their durable size.
  uint32_t record_count = 0;  // The footer entries for which space is reserved.
  uint32_t uncommitted_fragment_count = 0;
  std::unique_ptr<FooterWriter> footer;

  uint64_t max_timestamp_ms = 0;  // Of the requests in a log segment.
};

// The state of a partition's segments, and the manifest that makes it durable.
// Threads: the owner core only, except for GetGeneration().
class SegmentTable {
 public:
  explicit SegmentTable(PartitionContext& context);

  // Replaces the whole state. Commit() will overwrite the copy `first_copy` first.
  void Load(const Manifest& manifest, uint32_t first_copy);

  // Makes `header` and every segment's `entry` durable, in both copies, one after the other: a torn
  // write leaves one intact, and a copy that decays later never exposes an older manifest.
  void Commit(Callback<void()> on_done);

  Segment& operator[](SegmentIndex index) { return segments_[index]; }
  const Segment& operator[](SegmentIndex index) const { return segments_[index]; }
  // The charges of the records that the index refers to. Every overwrite changes those of a random
  // segment, so they are in a dense array.
  uint32_t& GetLiveBytes(SegmentIndex index) { return live_bytes_[index]; }
  uint32_t GetLiveBytes(SegmentIndex index) const { return live_bytes_[index]; }
  LivenessMap& GetLivenessMap() { return liveness_map_; }
  // Returns the number of segments that have been prepared.
  SegmentIndex GetCount() const { return segments_.size(); }
  size_t GetFreeCount() const { return free_.size(); }

  // Returns how much of the log's current segment only marks may use. They need half a segment, and
  // one mark for each entry that can still commit. The log's next segments count towards that.
  uint64_t GetMarkReserveBytes() const {
    const uint64_t segment_bytes = context_.geometry.segment_bytes;
    const uint64_t mark_bytes = segment_bytes / 2 + uncommitted_fragment_count * sizeof(SlotMark);
    if (spare_log.empty()) return mark_bytes;
    if (mark_bytes <= segment_bytes) return 0;
    // The last free segment is the cleaner's.
    const size_t next_count = spare_log.size() + std::max<size_t>(free_.size(), 1) - 1;
    return mark_bytes - std::min(mark_bytes, next_count * segment_bytes);
  }

  // Returns the log segments whose bodies recovery reads, oldest first.
  std::vector<SegmentIndex> ListReplayWindow() const;

  // Returns zero for a free segment.
  SegmentOrdinal GetOrdinal(SegmentIndex index) const {
    return static_cast<SegmentOrdinal>(GetGeneration(index));
  }
  SegmentGeneration GetGeneration(SegmentIndex index) const {
    return generations_[index].load(std::memory_order_acquire);
  }
  SegmentGeneration GetFooterGeneration(SegmentIndex index) const {
    return GetGeneration(index) ^ uint64_t { segments_[index].entry.footer_nonce } << 48;
  }
  Salt GetSalt(uint64_t offset) const {
    return {GetGeneration(context_.geometry.GetSegmentIndex(offset)), offset};
  }

  // Returns the disk space that a record of `record_bytes` and its footer entry take.
  uint32_t GetCharge(uint32_t record_bytes) const { return record_bytes + entry_charge_; }
  uint32_t GetCharge(Location location) const {
    return GetCharge(location.size) + (location.has_expiry ? entry_charge_ : 0);
  }
  // The part of PartitionStats::live_bytes that is from Geometry::GetExpectedGapBytes().
  uint64_t& GetGapBytes() { return gap_bytes_; }
  // Accounts for `entry` in the footer of `index`.
  void CountFooterEntry(SegmentIndex index, const FooterEntry& entry);
  // Adds `entry` to the footer of the unsealed log segment `index`.
  void AddLogFooterEntry(SegmentIndex index, const FooterEntry& entry);

  // Adds the next segment of the file, which has been prepared, as a free one.
  void AddSegment();
  // Gives the `entry` of a free segment a new ordinal and nonce. Its kind stays kFree.
  // Requires: GetFreeCount() > 0.
  SegmentIndex Allocate();
  // Invalidates the bytes that earlier processes have written to `index`.
  void RenewNonce(SegmentIndex index);
  // Requires: a durable manifest lists `index` as free, and nothing refers to it.
  void Release(SegmentIndex index);

  ManifestHeader header;
  // The log segments from `header.replay_ordinal` on, oldest first. The cleaner skips them.
  std::deque<SegmentIndex> sealed_log;
  std::deque<SegmentIndex> unsealed_log;  // The last is the one that is appended to.
  std::deque<SegmentIndex> spare_log;     // Empty so far.

  uint64_t uncommitted_fragment_count = 0;  // Of all segments.

  std::vector<SegmentIndex> damaged_segments;  // Those with a `damage_generation`, lowest first.

 private:
  void StartCommit();
  void WriteCopy(uint32_t written_count);
  void UpdateUsedBytes();
  void StoreGeneration(SegmentIndex index);

  PartitionContext& context_;
  const uint32_t entry_charge_;
  std::vector<Segment> segments_;
  std::vector<std::atomic<SegmentGeneration>> generations_;
  uint32_t nonce_ = 0;  // Of the segments that this process allocates.
  std::vector<uint32_t> live_bytes_;
  LivenessMap liveness_map_;
  uint64_t gap_bytes_ = 0;
  std::deque<SegmentIndex> free_;

  DirectBuffer manifest_buffer_;
  uint32_t first_copy_ = 0;
  std::vector<Callback<void()>> committing_callbacks_;
  std::vector<Callback<void()>> waiting_callbacks_;
};

}  // namespace slotkv::storage
