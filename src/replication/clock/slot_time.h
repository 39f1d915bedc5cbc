// Expiry times are *slot times*. The time of a slot starts at the Unix time, and then advances only
// by monotonic clocks. See slot_clock_table.h.
#pragma once

#include <algorithm>

#include "base/types.h"
#include "protocol/limits.h"

namespace slotkv::replication {

// Within these limits, no arithmetic on the times in a peer's message overflows.
inline constexpr Duration kMaxUptime = std::chrono::years(60);
inline constexpr Duration kMaxSlotTime = std::chrono::years(160);  // At which a clock starts.

inline bool IsValidMonotonicTime(Instant time) {
  return time >= Instant() && time <= Instant(kMaxUptime);
}

// A reading of one replica's slot clock.
struct SlotTimeStamp {
  // A slot without expiry times needs no clock.
  bool IsSet() const { return slot_time != Duration::zero(); }
  bool IsValid() const {
    return slot_time >= Duration::zero() && slot_time <= kMaxSlotTime + kMaxUptime &&
           IsValidMonotonicTime(monotonic_time);
  }
  uint64_t GetTimeMs() const { return slot_time / std::chrono::milliseconds(1); }
  // Returns the highest expiry time that has passed. Expiry times are rounded down, so a key lives
  // through the millisecond that its time names.
  uint64_t GetExpiredByMs() const { return std::max<uint64_t>(GetTimeMs(), 1) - 1; }
  Duration GetOffset() const { return slot_time - monotonic_time.time_since_epoch(); }

  Duration slot_time{};
  Instant monotonic_time;  // Of the replica, at the reading.
};

// Converts between the time of one slot and the Unix time.
//
// The difference counts in whole seconds, so it is zero unless a wall clock has stepped or the slot
// has lost time, and a client reads back exactly the Unix time that it has written.
class UnixTimeConverter {
 public:
  UnixTimeConverter() = default;
  UnixTimeConverter(uint64_t slot_time_ms, uint64_t unix_time_ms)
      : offset_(std::chrono::floor<std::chrono::seconds>(
            std::chrono::milliseconds(unix_time_ms - slot_time_ms) + kMaxSlotTimeLead)) {}

  // Both keep zero, which stands for no expiry time.
  uint64_t ToUnixTimeMs(uint64_t slot_time_ms) const { return AddOffset(slot_time_ms, offset_); }
  uint64_t ToSlotTimeMs(uint64_t unix_time_ms) const { return AddOffset(unix_time_ms, -offset_); }

 private:
  static constexpr std::chrono::milliseconds kMaxSlotTimeLead{250};

  static uint64_t AddOffset(uint64_t time_ms, std::chrono::milliseconds offset) {
    if (time_ms == 0 || offset.count() == 0) return time_ms;
    return std::clamp<int64_t>(static_cast<int64_t>(time_ms) + offset.count(), 1,
                               protocol::kMaxExpiryMs);
  }

  std::chrono::milliseconds offset_{};
};

}  // namespace slotkv::replication
