// Keeps a node marked down while its disk is slow, but not stuck. No I/O.
//
// Such a node answers heartbeats, while the writes to its slots queue up without bound. It cannot
// decide to fail by itself, since all disks may be slow at once. See journal/failure-detection.md.
#pragma once

#include <map>

#include "protocol/slot_map.h"

namespace slotkv::control {

// A node is suspended after this many consecutive reports of a slow disk.
inline constexpr int kMinSlowReportCount = 3;
// The suspension doubles if the disk is slow again within kMaxSuspension of its end. A disk that
// stays slow thus ends up in a suspension that outlasts the default repair delay.
inline constexpr Duration kMinSuspension = std::chrono::seconds(10);
inline constexpr Duration kMaxSuspension = std::chrono::seconds(320);

class SlowDiskPolicy {
 public:
  // `member` reports that its disk was slow during its last kLoadReportInterval.
  void RecordSlowInterval(Member member, Instant now);

  // Marks suspended nodes down. A suspension begins and lasts only while every other node of the
  // node's slots is up and has a normal disk.
  void UpdateNodeStates(protocol::SlotMap& map, Instant now);

 private:
  struct DiskState {
    int report_count = 0;
    Instant report_time = Instant::min();
    Duration suspension{};
    Instant suspension_end_time = Instant::min();
  };

  bool CanSuspend(const protocol::SlotMap& map, Member member, Instant now) const;

  std::map<Member, DiskState> disks_;
};

}  // namespace slotkv::control
