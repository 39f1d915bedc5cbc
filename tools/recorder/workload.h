// The keys and the mix of operations that the recorded clients share.
#pragma once

#include <chrono>
#include <random>
#include <string>
#include <vector>

#include "base/types.h"
#include "tools/common/client_access.h"
#include "tools/recorder/history.h"

namespace slotkv::recorder {

using Random = std::mt19937_64;

inline constexpr size_t kKeyCount = 2048;
inline constexpr size_t kHotKeyCount = 8;

struct Workload {
  std::vector<std::string> seeds;
  tools::ClientAccess access;
  std::vector<std::string> keys;                  // The first kHotKeyCount are hot.
  std::chrono::microseconds request_interval{0};  // Of each client.

  // Returns a hot key half of the time.
  const std::string& DrawKey(Random& random) const;
};

// Returns kKeyCount keys of the slots from 0 to `last_slot`. Every other key is too long
// to be stored in an index entry.
std::vector<std::string> GenerateKeys(SlotId last_slot);

// Returns 50% gets, 35% puts and 15% deletes.
OperationType DrawOperationType(Random& random);

}  // namespace slotkv::recorder
