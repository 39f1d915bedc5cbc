#pragma once

#include "base/boot_id.h"
#include "base/types.h"

namespace slotkv::storage {

// The time of a slot was at least `slot_time` at `monotonic_time` of the boot `boot_id`. Storage
// keeps it for replication, and does not interpret it.
struct StoredClock {
  SlotId slot = 0;
  BootId boot_id = 0;
  Duration slot_time{};
  Instant monotonic_time;

  bool operator==(const StoredClock&) const = default;
};

}  // namespace slotkv::storage
