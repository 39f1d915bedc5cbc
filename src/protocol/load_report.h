// The request rates of a node and of its busiest slots, over one measurement interval.
#pragma once

#include <vector>

#include "base/types.h"

namespace slotkv::protocol {

inline constexpr Duration kLoadReportInterval = std::chrono::seconds(1);
inline constexpr size_t kMaxReportedSlotCount = 256;

// Keys per second that one node served, estimated from a sample.
struct RequestRates {
  // The leader's CPU time for a write that its followers do not spend, in cached reads.
  static constexpr uint64_t kWriteCost = 4;

  uint32_t read_rate = 0;
  uint32_t write_rate = 0;

  // Returns the work that moves with the leadership, in reads per second.
  uint64_t GetCost() const { return read_rate + kWriteCost * write_rate; }
  bool operator==(const RequestRates&) const = default;
};

struct SlotLoad {
  SlotId slot = 0;
  RequestRates rates;

  bool operator==(const SlotLoad&) const = default;
};

struct LoadReport {
  static constexpr uint32_t kShortOfSpacePercent = 80;

  uint32_t busy_percent = 0;   // The mean of the serving cores, without idle polling.
  uint32_t space_percent = 0;  // The live data of the fullest partition, relative to its capacity.
  RequestRates rates;          // Of all slots.
  // At most kMaxReportedSlotCount, by descending cost. Slots without requests are omitted.
  std::vector<SlotLoad> slots;

  bool IsShortOfSpace() const { return space_percent >= kShortOfSpacePercent; }
  bool operator==(const LoadReport&) const = default;
};

}  // namespace slotkv::protocol
