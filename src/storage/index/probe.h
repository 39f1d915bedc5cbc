// The stages of a batch of table searches. Each stage prefetches what the next one loads, so the
// cache misses of a batch overlap. They tolerate stale references. Threads: any.
#pragma once

#include <array>
#include <span>
#include <utility>

#include "base/prefetch.h"
#include "storage/index/layout.h"
#include "storage/index/leaf_search.h"

namespace slotkv::storage {

inline constexpr size_t kMaxProbeCount = 128;  // Of one batch.

// The state of one search between stages. Trivial, so that an array of them needs no
// initialization.
struct Probe {
  void SetChild(ChildRef new_child) {
    child = new_child;
    __builtin_prefetch(memory.GetLine(child));
    __builtin_prefetch(memory.GetLine(child + static_cast<uint32_t>(!IsNode(child))));
  }

  const Leaf& GetLeaf() const { return memory.GetLeaf(child); }

  // Returns the word that SearchLeaves() has found, or zero.
  EntryWord LoadWord(PageFormat page_format) const {
    if (!search.IsFound()) return {};
    return memory.GetEntries(page_format).LoadWord(search.GetEntry());
  }

  LeafSearch search;
  KeyCode code;
  PartitionMemory memory;
  ChildRef child;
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
                         ? node.children[Node::GetChildIndex(probe.code.hash, level)].Load()
                         : 0);
      combined_children |= probe.child;
    }
  }
}

// Completes each `search` in its leaf, one entry of all unfinished probes at a time.
inline void SearchLeaves(std::span<Probe> probes, PageFormat page_format) {
  DispatchPageFormat(page_format, [probes]<PageFormat kFormat> {
    std::array<Probe*, kMaxProbeCount> unfinished;
    size_t unfinished_count = 0;
    const auto continue_if = [&](Probe& probe, bool is_unfinished) {
      unfinished[unfinished_count] = &probe;
      unfinished_count += static_cast<size_t>(is_unfinished);
    };
    const auto take_unfinished = [&] {
      return std::span(unfinished).first(std::exchange(unfinished_count, 0));
    };
    for (Probe& probe : probes) {
      const EntryArray entries = probe.memory.GetEntries(kFormat);
      continue_if(probe, probe.search.Start(probe.GetLeaf(), entries, probe.code));
      entries.Prefetch(probe.search.GetEntry());
    }
    while (unfinished_count > 0) {
      for (Probe* const probe : take_unfinished()) {
        continue_if(*probe, !probe->search.MatchEntry(probe->memory.GetEntries(kFormat)));
      }
      for (Probe* const probe : take_unfinished()) {
        const EntryArray entries = probe->memory.GetEntries(kFormat);
        continue_if(*probe, probe->search.Advance(probe->GetLeaf(), entries));
        entries.Prefetch(probe->search.GetEntry());
      }
    }
  });
}

}  // namespace slotkv::storage
