#pragma once

#include "io/loop/event_loop.h"
#include "replication/lease/read_gate.h"

namespace slotkv::frontend {

// Reads the slot clocks for the reads and scans of one core. Its results never remove a key: the
// owner core decides that by its own reading. Threads: that of `loop`.
class ExpiryClock {
 public:
  ExpiryClock(const replication::ReadGate& gate, const io::EventLoop& loop)
      : gate_(gate), loop_(loop) {}

  // Returns the highest expiry time that may have passed at the leader of `slot` by `time`.
  uint64_t GetExpiredByMs(SlotId slot, replication::SlotRoute route, Instant time) const;
  // Requires: this node serves `slot` without a grant.
  uint64_t GetTimeToLiveMs(SlotId slot, uint64_t expiry_time_ms) const;
  replication::UnixTimeConverter GetConverter(SlotId slot) const;

 private:
  // Returns the Unix time in place of an unset clock.
  replication::SlotTimeStamp ReadClock(SlotId slot, Instant time) const;

  const replication::ReadGate& gate_;
  const io::EventLoop& loop_;
};

}  // namespace slotkv::frontend
