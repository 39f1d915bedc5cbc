#include "storage/log/retained_log.h"

#include <algorithm>

#include "base/prefetch.h"

namespace slotkv::storage {

void RetainedLog::Add(Chain& chain, Sequence sequence, std::span<const Fragment> fragments) {
  if (sequence != chain.last_sequence + 1) chain = {};
  for (const Fragment& fragment : fragments) {
    const SegmentIndex index = geometry_.GetSegmentIndex(fragment.frame.offset);
    if (index >= segment_uses_.size()) segment_uses_.resize(index + 1);
    SegmentUse& use = segment_uses_[index];
    if (use.ordinal != fragment.ordinal) use = {fragment.ordinal, last_id_ + 1};
    AddNode(Node::PackFrame(fragment.frame, &fragment == fragments.data()), chain.last_id);
  }
  chain.last_sequence = sequence;
  chain.last_id = last_id_;
  if (sequence % kSkipDistance == 0) AddNode(0, std::exchange(chain.skip_id, last_id_));
}

std::vector<RetainedLog::Entry> RetainedLog::Find(const Chain& chain, Sequence first_sequence,
                                                  size_t max_count) const {
  if (first_sequence > chain.last_sequence) return {};
  const Sequence last_sequence = std::min(chain.last_sequence, first_sequence + max_count - 1);
  Sequence sequence = chain.last_sequence;
  uint64_t id = chain.last_id;
  if (sequence - sequence % kSkipDistance >= last_sequence) {
    sequence -= sequence % kSkipDistance;
    id = chain.skip_id;
    for (; Contains(id) && sequence >= last_sequence + kSkipDistance; sequence -= kSkipDistance) {
      id = GetLinkedId(id + 1);
    }
  }
  std::vector<Entry> entries(last_sequence - first_sequence + 1);
  for (; Contains(id); id = GetLinkedId(id), --sequence) {
    if (sequence > last_sequence) continue;
    Entry& entry = entries[sequence - first_sequence];
    entry = GetEntry(id);
    if (entry.empty()) break;
    if (sequence == first_sequence) return entries;
  }
  return {};
}

SegmentOrdinal RetainedLog::GetOldestOrdinal() const {
  for (uint64_t id = last_id_ - nodes_.size() + 1; id <= last_id_; ++id) {
    const Node& node = GetNode(id);
    if (node.frame_bits == 0) continue;
    const SegmentUse& use = segment_uses_[geometry_.GetSegmentIndex(node.GetFrame().offset)];
    return id < use.first_id ? 0 : use.ordinal;
  }
  return 0;
}

void RetainedLog::AddNode(uint64_t frame_bits, uint64_t linked_id) {
  if (nodes_.size() < capacity_) nodes_.emplace_back();
  ++last_id_;
  const size_t index = (last_id_ - 1) % capacity_;
  nodes_[index].frame_bits = frame_bits;
  nodes_[index].distance = Contains(linked_id) ? last_id_ - linked_id : 0;
  PrefetchObject<Access::kWrite>(nodes_.data() +
                                 std::min(index + kPrefetchBatchSize, capacity_ - 1));
}

RetainedLog::Entry RetainedLog::GetEntry(uint64_t id) const {
  for (Entry entry; Contains(id); --id) {
    const Node& node = GetNode(id);
    const Location frame = node.GetFrame();
    const SegmentUse& use = segment_uses_[geometry_.GetSegmentIndex(frame.offset)];
    if (id < use.first_id) break;
    entry.insert(entry.begin(), {frame, use.ordinal});
    if (node.IsFirstFragment()) return entry;
  }
  return {};
}

}  // namespace slotkv::storage
