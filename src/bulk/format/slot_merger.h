#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "bulk/format/chunk.h"

namespace slotkv::bulk {

// The records of one slot in one file.
struct SlotLayer {
  std::shared_ptr<const BlockReader> file;
  ChunkChain chain;
  BlockType type = BlockType::kChunk;
};

// Reduces the layers of one slot to the newest record of each key, in a deterministic order.
//
// It reads from the newest record to the oldest, and remembers the keys of the changes. If those
// exceed `max_key_memory_bytes`, it makes several passes, each for the keys of one hash residue.
// The constructor and ReadChunk() throw if a layer is damaged.
class SlotMerger {
 public:
  static constexpr size_t kDefaultKeyMemoryBytes = 32 * kMiB;

  struct Options {
    uint64_t max_sequence = UINT64_MAX;  // Later records are ignored.
    bool checks_obsolete_chunks = false;
    size_t max_key_memory_bytes = kDefaultKeyMemoryBytes;
  };

  // `layers` begins with the newest.
  SlotMerger(std::vector<SlotLayer> layers, const Options& options);

  // Reads one chunk, and passes its newest records, deletes included, to `on_record`. Returns false
  // if no chunk was left.
  bool ReadChunk(absl::FunctionRef<void(const Record&)> on_record);
  size_t GetPeakKeyMemoryBytes() const { return peak_key_memory_bytes_; }

 private:
  using RecordVisitor = absl::FunctionRef<void(const Record&, bool is_change)>;

  void PlanPasses();
  void StartPass();
  // Omits only the obsolete records. Returns false at the end of the pass.
  bool VisitChunk(RecordVisitor visit);
  bool IsInPass(std::string_view key) const;
  bool RememberKey(std::string_view key);  // Returns whether it is new.

  const std::vector<SlotLayer> layers_;
  const Options options_;
  uint64_t pass_count_ = 1;  // A power of two.
  uint64_t pass_index_ = 0;
  size_t started_layer_count_ = 0;
  ChunkChain unread_chain_;         // Of the layer that was started last.
  bool is_layer_obsolete_ = false;  // Whether a newer layer has a base.
  Chunk chunk_;
  absl::flat_hash_set<std::string> changed_keys_;
  size_t key_memory_bytes_ = 0;
  size_t peak_key_memory_bytes_ = 0;
};

}  // namespace slotkv::bulk
