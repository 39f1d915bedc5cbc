#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "bulk/format/chunk.h"

namespace slotkv::bulk {

// A file of spooled chunks. Every method throws an error that names the file.
struct SpoolFile {
  explicit SpoolFile(const std::filesystem::path& path) : blocks(path) {}

  void AppendChanges(std::span<const Record> changes, ChunkChain& chain);

  BlockWriter blocks;
  ChunkWriter chunks{blocks, BlockType::kSpooledChunk};
};

// Writes a new spool, slot by slot, that omits the overwritten changes of the present one. The
// present one stays complete, so a compaction can be abandoned at any time.
class SpoolCompaction {
 public:
  struct Slot {
    ChunkChain chain;
    uint64_t min_cut_sequence = 0;  // An earlier cut may need an omitted change.
  };

  // `spool` must outlive this object. Requires: it has flushed its header.
  SpoolCompaction(BlockWriter& spool, const std::filesystem::path& new_path);
  SpoolCompaction(const SpoolCompaction&) = delete;
  SpoolCompaction& operator=(const SpoolCompaction&) = delete;
  ~SpoolCompaction();  // Removes the new spool, unless it has replaced the present one.

  std::span<const Slot> GetSlots() const { return slots_; }  // In the order of their addition.
  // Copies the last change of each key of `chain`, which is in the present spool.
  void AddSlot(const ChunkChain& chain, absl::FunctionRef<void()> on_chunk);
  // Call it for all changes that the present spool gets. Ignores those of a slot not yet added.
  void AppendChanges(size_t slot_index, std::span<const Record> changes);
  // Durably gives the new spool the path of the present one, and returns it.
  std::unique_ptr<SpoolFile> ReplaceSpool();

 private:
  void LimitUnsyncedBytes();

  BlockWriter& spool_;
  const std::shared_ptr<const BlockReader> reader_;
  std::unique_ptr<SpoolFile> new_spool_;
  uint64_t synced_bytes_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace slotkv::bulk
