#include "frontend/execution/expiry_clock.h"

#include "base/instrumentation.h"

namespace slotkv::frontend {

using replication::SlotRoute;
using replication::SlotTimeStamp;

uint64_t ExpiryClock::GetExpiredByMs(SlotId slot, SlotRoute route, Instant time) const {
  if (route.access != SlotRoute::Access::kFollowerRead)
    return ReadClock(slot, time).GetExpiredByMs();
  if (SLOTKV_PLANTED_BUG("expire_by_follower_clock")) return loop_.GetUnixTimeMs();
  const std::optional<SlotTimeStamp> stamp = gate_.GetSlotClocks().ReadSenderClock(slot, time);
  return stamp ? stamp->GetExpiredByMs() : UINT64_MAX;
}

uint64_t ExpiryClock::GetTimeToLiveMs(SlotId slot, uint64_t expiry_time_ms) const {
  return expiry_time_ms - std::min(expiry_time_ms, ReadClock(slot, loop_.GetTime()).GetTimeMs());
}

replication::UnixTimeConverter ExpiryClock::GetConverter(SlotId slot) const {
  return {ReadClock(slot, loop_.GetTime()).GetTimeMs(), gate_.GetUnixTimeMs(loop_)};
}

SlotTimeStamp ExpiryClock::ReadClock(SlotId slot, Instant time) const {
  const SlotTimeStamp stamp = gate_.GetSlotClocks().ReadClock(slot, time);
  if (stamp.IsSet()) return stamp;
  return {std::chrono::milliseconds(gate_.GetUnixTimeMs(loop_)), time};
}

}  // namespace slotkv::frontend
