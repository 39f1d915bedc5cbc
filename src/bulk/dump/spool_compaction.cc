#include "bulk/dump/spool_compaction.h"

#include <algorithm>

#include "bulk/format/slot_merger.h"

namespace slotkv::bulk {
namespace {

// A caller that wants the cut waits for a running sync.
constexpr uint64_t kMaxUnsyncedBytes = 16 * kMiB;

}  // namespace

void SpoolFile::AppendChanges(std::span<const Record> changes, ChunkChain& chain) {
  for (const Record& change : changes) chunks.AppendRecord(change, chain);
  chunks.FinishChunk(chain);
  chain.change_count += changes.size();
}

SpoolCompaction::SpoolCompaction(BlockWriter& spool, const std::filesystem::path& new_path)
    : spool_(spool),
      reader_(std::make_shared<BlockReader>(spool.GetFile().GetPath())),
      new_spool_(std::make_unique<SpoolFile>(new_path)) {
  new_spool_->blocks.Restart(spool.GetState().file_id);
}

SpoolCompaction::~SpoolCompaction() {
  if (new_spool_ == nullptr) return;
  const File& file = new_spool_->blocks.GetFile();
  // A failure after the rename leaves the only spool. After any other, the dump's end tries again.
  if (file.GetPath() != spool_.GetFile().GetPath()) file.TryRemove();
}

void SpoolCompaction::AddSlot(const ChunkChain& chain, absl::FunctionRef<void()> on_chunk) {
  Slot& slot = slots_.emplace_back();
  spool_.Flush();
  const auto append_change = [&](const Record& change) {
    new_spool_->chunks.AppendRecord(change, slot.chain);
    ++slot.chain.change_count;
    slot.min_cut_sequence = std::max(slot.min_cut_sequence, change.sequence);
  };
  SlotMerger merger({{reader_, chain, BlockType::kSpooledChunk}}, {});
  while (merger.ReadChunk(append_change)) {
    LimitUnsyncedBytes();
    on_chunk();
  }
  new_spool_->chunks.FinishChunk(slot.chain);
}

void SpoolCompaction::AppendChanges(size_t slot_index, std::span<const Record> changes) {
  if (slot_index < slots_.size()) new_spool_->AppendChanges(changes, slots_[slot_index].chain);
}

std::unique_ptr<SpoolFile> SpoolCompaction::ReplaceSpool() {
  new_spool_->blocks.Sync();
  new_spool_->blocks.GetFile().Rename(spool_.GetFile().GetPath());
  return std::move(new_spool_);
}

void SpoolCompaction::LimitUnsyncedBytes() {
  const uint64_t size = new_spool_->blocks.GetState().size;
  if (size - synced_bytes_ < kMaxUnsyncedBytes) return;
  new_spool_->blocks.Sync();
  synced_bytes_ = size;
}

}  // namespace slotkv::bulk
