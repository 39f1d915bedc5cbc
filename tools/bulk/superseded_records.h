#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "base/types.h"
#include "protocol/slot_hash.h"

namespace slotkv::tools {

// The records of a scan's output that a restart of their slot has made obsolete.
struct SupersededRecords {
  bool Contains(std::string_view key, uint64_t record_index) const {
    if (restart_indexes.empty()) return false;
    const auto restart = restart_indexes.find(protocol::ComputeSlot(key));
    return restart != restart_indexes.end() && record_index < restart->second;
  }

  // By slot: the number of records, of all slots, that precede its last restart.
  std::map<SlotId, uint64_t> restart_indexes;
};

}  // namespace slotkv::tools
