#include "storage/retained_log.h"

#include <algorithm>

namespace slotkv::storage {

void RetainedLog::Add(Chain& chain, Sequence sequence, const Entry& entry) {
  if (sequence != chain.last_sequence + 1) chain = {};
  const uint64_t id = ++last_id_;
  const auto get_distance = [&](uint64_t other_id) -> uint32_t {
    return Contains(other_id) ? id - other_id : 0;
  };
  if (nodes_.size() < capacity_) nodes_.emplace_back();
  nodes_[(id - 1) % capacity_] = {entry.frame.offset, entry.frame.size, entry.ordinal,
                                  get_distance(chain.last_id), get_distance(chain.skip_id)};
  chain.last_sequence = sequence;
  chain.last_id = id;
  if (sequence % kSkipDistance == 0) chain.skip_id = id;
}

std::vector<RetainedLog::Entry> RetainedLog::Find(const Chain& chain, Sequence first_sequence,
                                                  size_t max_count) const {
  if (first_sequence > chain.last_sequence) return {};
  const Sequence last_sequence = std::min(chain.last_sequence, first_sequence + max_count - 1);
  std::vector<Entry> entries(last_sequence - first_sequence + 1);
  Sequence sequence = chain.last_sequence;
  for (uint64_t id = chain.last_id; Contains(id);) {
    const Node& node = nodes_[(id - 1) % capacity_];
    if (sequence <= last_sequence) {
      entries[sequence - first_sequence] = {{node.offset, node.size}, node.ordinal};
    }
    if (sequence == first_sequence) return entries;
    const Sequence skip_sequence = (sequence - 1) / kSkipDistance * kSkipDistance;
    const bool should_skip = skip_sequence >= last_sequence;
    const uint32_t distance = should_skip ? node.skip_distance : node.previous_distance;
    if (distance == 0) break;
    id -= distance;
    sequence = should_skip ? skip_sequence : sequence - 1;
  }
  return {};
}

}  // namespace slotkv::storage
