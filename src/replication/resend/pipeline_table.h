#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <span>
#include <vector>

#include "replication/resend/delivery_messages.h"

namespace slotkv::replication {

// Returns the bits of PipelineId::prefix_hash that the writes through `offset` determine. Earlier
// writes have more, since fewer bits precede them.
constexpr uint32_t GetPrefixMask(uint32_t offset) {
  constexpr std::array<uint8_t, protocol::PipelineId::kPrefixWriteCount> kBitCounts = {
      0, 8, 12, 16, 18, 20, 22, 24, 25, 26, 27, 28, 29, 30, 31, 32};
  return (uint64_t{1} << kBitCounts[std::min<size_t>(offset, kBitCounts.size() - 1)]) - 1;
}

// The pipelines that the connections of an OriginTable may have in progress. A client resends a
// pipeline from its start, so the start and the length stand for any number of its writes.
class PipelineTable {
 public:
  struct Pipeline : PipelineReport {
    Instant time;  // When its connection was last open, or a write has matched it.
    // Set if it is another connection's pipeline, whose resend begins at this write index.
    std::optional<uint32_t> resend_index;
    // The writes of the prefix that have had their refusal. They do not identify the pipeline yet.
    // Writes from the connection's address use the first set, and all others the second.
    std::array<std::bitset<protocol::PipelineId::kPrefixWriteCount>, 2> refused_offsets;
    bool has_foreign_claim = false;  // A resend from another address has had its refusals.
    bool is_protected = false;       // From eviction; see ProtectPipelines().
  };

  // Beyond `capacity`, a pipeline replaces a shorter, unprotected one, or is dropped.
  explicit PipelineTable(size_t capacity) : capacity_(capacity) {}

  size_t GetCapacity() const { return capacity_; }
  size_t GetCount() const { return count_; }
  const std::map<uint64_t, std::vector<Pipeline>>& GetPipelines() const { return pipelines_; }
  std::span<const Pipeline> GetPipelines(uint64_t connection_id) const;

  void AddPipeline(uint64_t connection_id, const Pipeline& pipeline);
  void RemovePipelines(uint64_t connection_id,
                       absl::FunctionRef<bool(const Pipeline&)> should_remove);
  // Protects the pipelines whose resend is due or running: those of ended connections, and claims.
  // They take at most half of the capacity, so that one failure leaves room for the next.
  void ProtectPipelines(absl::FunctionRef<bool(uint64_t connection_id)> has_ended);
  // Calls `visit` for each pipeline that has a write at the offset of `position` from an equal
  // start, with the index of that start. It must not add or remove one.
  void VisitMatches(
      const protocol::WritePosition& position,
      absl::FunctionRef<void(uint64_t connection_id, Pipeline&, uint32_t start_index)> visit);

 private:
  // Examines the next few connections. Returns whether it has removed a pipeline.
  bool EvictShorterPipeline(uint64_t write_count);

  size_t capacity_;
  size_t count_ = 0;
  uint64_t eviction_cursor_ = 0;                          // A connection ID.
  std::map<uint64_t, std::vector<Pipeline>> pipelines_;   // By connection ID.
  absl::btree_set<std::pair<uint32_t, uint64_t>> index_;  // First hashes and connection IDs.
};

}  // namespace slotkv::replication
