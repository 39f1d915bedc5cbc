#include "tools/recorder/workload.h"

#include <fmt/core.h>

#include "protocol/slot_hash.h"

namespace slotkv::recorder {

const std::string& Workload::DrawKey(Random& random) const {
  const size_t key_count = random() % 2 == 0 ? kHotKeyCount : keys.size();
  return keys[random() % key_count];
}

std::vector<std::string> GenerateKeys(SlotId last_slot) {
  std::vector<std::string> keys;
  for (uint64_t index = 0; keys.size() < kKeyCount; ++index) {
    std::string key = fmt::format("{}-{}", keys.size() % 2 == 0 ? "key" : "key-with-digest", index);
    if (protocol::ComputeSlot(key) <= last_slot) keys.push_back(std::move(key));
  }
  return keys;
}

OperationType DrawOperationType(Random& random) {
  const uint64_t percentile = random() % 100;
  if (percentile < 50) return OperationType::kGet;
  return percentile < 85 ? OperationType::kPut : OperationType::kDelete;
}

}  // namespace slotkv::recorder
