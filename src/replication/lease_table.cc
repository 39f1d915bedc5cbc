#include "replication/lease_table.h"

#include "base/instrumentation.h"

namespace slotkv::replication {

Instant LeaseTable::GetGivenSupportExpiry(NodeId node) const {
  const Instant given_time = given_times_[node].load();
  if (SLOTKV_PLANTED_BUG("forget_support_on_restart")) return given_time + kLeaseDuration;
  return std::max(start_time_, given_time) + kLeaseDuration;
}

}  // namespace slotkv::replication
