// The stages of a batch of table searches. Each stage prefetches what the next one loads, so the
// cache misses of a batch overlap. They tolerate stale references. Threads: any.
#pragma once

#include <span>

#include "base/prefetch.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// The state of one search between stages. Trivial, so that an array of them needs no
// initialization.
struct Probe {
  // Copies word by word: a wider load would stall on the stores that have just built `key`.
  void SetKey(const IndexKey& key) {
    first_key_word = key.words[0];
    size_code = key.size_code;
    second_key_word = key.words[1];
  }

  void SetChild(ChildRef new_child) {
    child = new_child;
    __builtin_prefetch(memory.GetLine(child));
  }

  // Requires: MatchTags().
  std::optional<LeafMatch> FindEntry() const {
    return FindInLeaf(memory, memory.GetLeaf(child), matches,
                      {{first_key_word, second_key_word}, size_code});
  }

  uint64_t first_key_word;
  uint64_t hash;
  uint64_t second_key_word;
  uint64_t matches;
  PartitionMemory memory;
  ChildRef child;
  uint8_t size_code;
};

// Advances each `child` from the root of a table to a leaf, one level of all probes at a time.
inline void DescendToLeaves(std::span<Probe> probes) {
  ChildRef combined_children = kNodeFlag;
  for (uint32_t level = 0; IsNode(combined_children); ++level) {
    combined_children = 0;
    for (Probe& probe : probes) {
      if (!IsNode(probe.child)) continue;
      const Node& node = probe.memory.GetNode(probe.child);
      // Stale references can form a cycle.
      probe.SetChild(level < Node::kMaxLevelCount
                         ? node.children[Node::GetChildIndex(probe.hash, level)].Load()
                         : 0);
      combined_children |= probe.child;
    }
  }
}

inline void MatchTags(std::span<Probe> probes) {
  for (Probe& probe : probes) {
    const Leaf& leaf = probe.memory.GetLeaf(probe.child);
    probe.matches = leaf.MatchTag(probe.hash);
    for (uint64_t matches = probe.matches; matches != 0; matches &= matches - 1) {
      PrefetchBytes(&probe.memory.GetEntry(GetEntryRef(leaf, Leaf::GetMatchPosition(matches))),
                    sizeof(Entry));
    }
  }
}

}  // namespace slotkv::storage
