#include "replication/resend/pipeline_table.h"

#include <algorithm>

namespace slotkv::replication {
namespace {

constexpr size_t kEvictionCandidateCount = 4;

}  // namespace

std::span<const PipelineTable::Pipeline> PipelineTable::GetPipelines(uint64_t connection_id) const {
  const auto entry = pipelines_.find(connection_id);
  return entry == pipelines_.end() ? std::span<const Pipeline>() : entry->second;
}

void PipelineTable::AddPipeline(uint64_t connection_id, const Pipeline& pipeline) {
  if (pipeline.write_count <= protocol::PipelineId::kPrefixWriteCount) return;
  Pipeline merged = pipeline;
  RemovePipelines(connection_id, [&](const Pipeline& other) {
    if (other.id != pipeline.id || other.resend_index != pipeline.resend_index) return false;
    merged.sequence = std::min(merged.sequence, other.sequence);
    merged.write_count = std::max(merged.write_count, other.write_count);
    merged.time = std::max(merged.time, other.time);
    merged.is_protected |= other.is_protected;
    return true;
  });
  if (count_ >= capacity_ && !EvictShorterPipeline(merged.write_count)) return;
  pipelines_[connection_id].push_back(merged);
  index_.emplace(merged.id.first_hash, connection_id);
  ++count_;
}

bool PipelineTable::EvictShorterPipeline(uint64_t write_count) {
  for (size_t count = 0; count < kEvictionCandidateCount; ++count) {
    auto entry = pipelines_.upper_bound(eviction_cursor_);
    if (entry == pipelines_.end()) entry = pipelines_.begin();
    eviction_cursor_ = entry->first;
    bool has_evicted = false;
    RemovePipelines(eviction_cursor_, [&](const Pipeline& pipeline) {
      return !pipeline.is_protected && pipeline.write_count < write_count &&
             !std::exchange(has_evicted, true);
    });
    if (has_evicted) return true;
  }
  return false;
}

void PipelineTable::RemovePipelines(uint64_t connection_id,
                                    absl::FunctionRef<bool(const Pipeline&)> should_remove) {
  const auto entry = pipelines_.find(connection_id);
  if (entry == pipelines_.end()) return;
  std::vector<Pipeline>& pipelines = entry->second;
  const size_t removed_count = std::erase_if(pipelines, [&](const Pipeline& pipeline) {
    if (!should_remove(pipeline)) return false;
    index_.erase({pipeline.id.first_hash, connection_id});
    return true;
  });
  if (removed_count == 0) return;
  count_ -= removed_count;
  for (const Pipeline& pipeline : pipelines) index_.emplace(pipeline.id.first_hash, connection_id);
  if (pipelines.empty()) pipelines_.erase(entry);
}

void PipelineTable::ProtectPipelines(absl::FunctionRef<bool(uint64_t)> has_ended) {
  size_t protected_count = 0;
  for (auto& [connection_id, pipelines] : pipelines_) {
    for (Pipeline& pipeline : pipelines) {
      pipeline.is_protected =
          protected_count < capacity_ / 2 && (pipeline.resend_index || has_ended(connection_id));
      protected_count += pipeline.is_protected ? 1 : 0;
    }
  }
}

void PipelineTable::VisitMatches(
    const protocol::WritePosition& position,
    absl::FunctionRef<void(uint64_t connection_id, Pipeline&, uint32_t start_index)> visit) {
  for (const auto& [id, start_index] : position.starts) {
    const uint32_t offset = position.index - start_index;
    for (auto entry = index_.lower_bound({id.first_hash, 0});
         entry != index_.end() && entry->first == id.first_hash; ++entry) {
      for (Pipeline& pipeline : pipelines_.at(entry->second)) {
        const bool has_equal_start =
            pipeline.id.first_hash == id.first_hash &&
            ((pipeline.id.prefix_hash ^ id.prefix_hash) & GetPrefixMask(offset)) == 0;
        if (has_equal_start && offset < pipeline.write_count) {
          visit(entry->second, pipeline, start_index);
        }
      }
    }
  }
}

}  // namespace slotkv::replication
