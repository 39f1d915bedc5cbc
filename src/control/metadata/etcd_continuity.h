#pragma once

#include "base/types.h"

namespace slotkv::control {

// For how long a node can rule out a rollback of etcd. A gap or an outage does not count once
// etcd's uptime has shown that it kept running.
struct EtcdContinuity {
  // No gap in the reads since then could hide a failover and a rollback. It is a few seconds before
  // `first_read_time`.
  Instant start_time;
  Instant first_read_time;  // Of the reads since the last gap; during a gap, the present.
  Instant last_read_time;
  Instant last_outage_time;  // The latest time at which etcd was not available.
  // Map versions up to these may come from a backup that was restored in the last gap, or in the
  // last gap or outage, respectively.
  MapVersion first_read_version = 0;
  MapVersion outage_version = 0;
};

}  // namespace slotkv::control
