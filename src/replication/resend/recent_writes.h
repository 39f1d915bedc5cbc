#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "protocol/write_origin.h"

namespace slotkv::replication {

// When each recent RESP write was last seen, whether or not its reply was delivered. A first
// attempt that its resend has overtaken is recognized by this. It keeps two generations, and drops
// the older when the newer is full.
class RecentWrites {
 public:
  explicit RecentWrites(size_t memory_bytes)
      : generation_size_(
            std::bit_floor(std::max<size_t>(memory_bytes / 2 / kSlotBytes, 8)) / 8 * 7 - 1) {}

  void AddWrite(const protocol::WriteOrigin& origin, Instant now) {
    if (newer_.size() >= generation_size_) {
      dropped_summary_ = std::exchange(older_summary_, newer_summary_);
      older_.swap(newer_);
      newer_.clear();
      newer_.reserve(generation_size_);
    }
    newer_[origin.GetCommandHash() & ~protocol::WriteOrigin::kNoEffectBit].AddWrite(
        origin.connection_id, now);
    Entry& summary = newer_summary_[origin.GetSource() % kSourceGroupCount];
    summary.AddWrite(origin.connection_id, std::max(now, summary.time));
  }
  // Records that writes through `time` may be missing.
  void RecordGap(Instant time) { gap_end_time_ = std::max(gap_end_time_, time); }
  // Returns the time through which FindTimeOfOthers(origin) may miss a write.
  Instant GetGapEndTime(const protocol::WriteOrigin& origin) const {
    const Entry& summary = dropped_summary_[origin.GetSource() % kSourceGroupCount];
    return std::max(gap_end_time_, summary.GetTimeOfOthers(origin.connection_id));
  }

  // Returns when another connection last sent the write of `origin`, or Instant::min().
  Instant FindTimeOfOthers(const protocol::WriteOrigin& origin) const {
    Instant time = Instant::min();
    for (const Generation* const generation : {&newer_, &older_}) {
      const auto entry = generation->find(origin.GetCommandHash());
      if (entry == generation->end()) continue;
      time = std::max(time, entry->second.GetTimeOfOthers(origin.connection_id));
    }
    return time;
  }

 private:
  struct Entry {
    Instant GetTimeOfOthers(uint64_t id) const { return id == connection_id ? other_time : time; }
    void AddWrite(uint64_t id, Instant now) { *this = {id, now, GetTimeOfOthers(id)}; }

    uint64_t connection_id = 0;
    Instant time = Instant::min();
    Instant other_time = Instant::min();  // Of the last write that was not from `connection_id`.
  };
  using Generation = absl::flat_hash_map<uint64_t, Entry>;
  // For each group of client addresses, one entry for all writes through the end of a generation.
  static constexpr size_t kSourceGroupCount = 64;
  using Summary = std::array<Entry, kSourceGroupCount>;
  static constexpr size_t kSlotBytes = sizeof(Generation::value_type) + 1;

  size_t generation_size_;
  Generation newer_;
  Generation older_;
  Summary newer_summary_;
  Summary older_summary_;
  Summary dropped_summary_;
  Instant gap_end_time_ = Instant::min();
};

}  // namespace slotkv::replication
