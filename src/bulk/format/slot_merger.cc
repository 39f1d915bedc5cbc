#include "bulk/format/slot_merger.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/limits.h"

namespace slotkv::bulk {
namespace {

// The memory of an element of `changed_keys_`, besides the bytes of its key.
constexpr size_t kKeyOverheadBytes = 80;
// Keys with equal hashes cannot be divided among passes, so they may exceed the memory limit.
constexpr uint64_t kMaxPassCount = 4096;

absl::string_view ToAbseilView(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

SlotMerger::SlotMerger(std::vector<SlotLayer> layers, const Options& options)
    : layers_(std::move(layers)), options_(options) {
  uint64_t change_count = 0;
  for (const SlotLayer& layer : layers_) change_count += layer.chain.change_count;
  if (change_count > options.max_key_memory_bytes / (protocol::kMaxKeyBytes + kKeyOverheadBytes)) {
    PlanPasses();
  }
}

bool SlotMerger::ReadChunk(absl::FunctionRef<void(const Record&)> on_record) {
  const auto visit = [&](const Record& record, bool is_change) {
    if (!IsInPass(record.key)) return;
    if (!record.value && SLOTKV_PLANTED_BUG("merge_ignores_deletes")) return;
    if (is_change ? RememberKey(record.key)
                  : changed_keys_.empty() || !changed_keys_.contains(ToAbseilView(record.key))) {
      on_record(record);
    }
  };
  while (!VisitChunk(visit)) {
    if (pass_index_ + 1 == pass_count_) return false;
    ++pass_index_;
    StartPass();
  }
  return true;
}

// Doubles `pass_count_` whenever the keys of pass 0 exceed the limit.
void SlotMerger::PlanPasses() {
  const auto visit = [this](const Record& record, bool is_change) {
    if (is_change && IsInPass(record.key)) RememberKey(record.key);
    if (key_memory_bytes_ <= options_.max_key_memory_bytes || pass_count_ == kMaxPassCount) return;
    pass_count_ *= 2;
    absl::erase_if(changed_keys_, [this](const std::string& key) {
      if (IsInPass(key)) return false;
      key_memory_bytes_ -= key.size() + kKeyOverheadBytes;
      return true;
    });
  };
  while (!(unread_chain_.base_count && unread_chain_.change_count == 0) && VisitChunk(visit)) {
  }
  StartPass();
}

void SlotMerger::StartPass() {
  started_layer_count_ = 0;
  unread_chain_ = {};
  is_layer_obsolete_ = false;
  changed_keys_.clear();
  key_memory_bytes_ = 0;
}

bool SlotMerger::VisitChunk(RecordVisitor visit) {
  ChunkChain& chain = unread_chain_;
  const auto has_records = [&] { return chain.change_count > 0 || chain.base_count > 0U; };
  while (chain.last_offset == 0 || !(has_records() || options_.checks_obsolete_chunks)) {
    if (has_records()) {
      layers_[started_layer_count_ - 1].file->ThrowDamage("a slot lacks records of its summary");
    }
    is_layer_obsolete_ |= chain.base_count && !SLOTKV_PLANTED_BUG("merge_new_base_into_old");
    if (started_layer_count_ == layers_.size() ||
        (is_layer_obsolete_ && !options_.checks_obsolete_chunks)) {
      return false;
    }
    chain = layers_[started_layer_count_++].chain;
  }
  const SlotLayer& layer = layers_[started_layer_count_ - 1];
  chunk_.Read(*layer.file, chain.last_offset, layer.type);
  chain.last_offset = chunk_.previous_offset;
  for (size_t index = chunk_.records.size(); index-- > 0 && has_records();) {
    const Record& record = chunk_.records[index];
    const bool is_change = chain.change_count > 0;
    --(is_change ? chain.change_count : *chain.base_count);
    if (!is_layer_obsolete_ && record.sequence <= options_.max_sequence) visit(record, is_change);
  }
  return true;
}

bool SlotMerger::IsInPass(std::string_view key) const {
  return pass_count_ == 1 || ComputeChecksum(key) % pass_count_ == pass_index_;
}

bool SlotMerger::RememberKey(std::string_view key) {
  if (!changed_keys_.emplace(ToAbseilView(key)).second) return false;
  key_memory_bytes_ += key.size() + kKeyOverheadBytes;
  peak_key_memory_bytes_ = std::max(peak_key_memory_bytes_, key_memory_bytes_);
  return true;
}

}  // namespace slotkv::bulk
