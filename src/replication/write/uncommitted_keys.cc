#include "replication/write/uncommitted_keys.h"

#include "base/checksum.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// Searching this many mutations costs about as much as allocating an index.
constexpr size_t kMaxSearchedMutationCount = 8;

using SearchResult = UncommittedKeys::SearchResult;

SearchResult SearchEntries(const storage::Partition& partition, SlotId slot,
                           storage::SlotLogState log, std::string_view key, size_t max_count) {
  SearchResult result;
  for (Sequence sequence = log.last.sequence; sequence > log.committed.sequence && !result.mutation;
       --sequence) {
    for (ByteReader reader(partition.GetUncommittedEntry(slot, sequence).mutations);
         !reader.IsAtEnd();) {
      if (max_count-- == 0) return {.is_complete = false};
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      if (mutation.key == key) result.mutation = mutation;
    }
  }
  return result;
}

}  // namespace

SearchResult UncommittedKeys::SearchLastEntries(const storage::Partition& partition, SlotId slot,
                                                std::string_view key) {
  return SearchEntries(partition, slot, partition.GetLogState(slot), key,
                       kMaxSearchedMutationCount);
}

std::optional<protocol::Mutation> UncommittedKeys::FindLastMutation(
    const storage::Partition& partition, SlotId slot, std::string_view key) {
  const storage::SlotLogState log = partition.GetLogState(slot);
  if (indexed_sequence_ <= log.committed.sequence) {
    const SearchResult result = SearchEntries(partition, slot, log, key, kMaxSearchedMutationCount);
    if (result.is_complete) return result.mutation;
  }
  IndexNewEntries(partition, slot, log);
  const auto found = positions_.find(ComputeChecksum(key));
  if (found == positions_.end() || found->second.sequence <= log.committed.sequence) {
    return std::nullopt;
  }
  const auto [sequence, offset] = found->second;
  ByteReader reader(partition.GetUncommittedEntry(slot, sequence).mutations.substr(offset));
  const protocol::Mutation mutation = protocol::ReadMutation(reader);
  if (mutation.key == key) return mutation;
  return SearchEntries(partition, slot, log, key, SIZE_MAX).mutation;  // The hashes collide.
}

void UncommittedKeys::IndexNewEntries(const storage::Partition& partition, SlotId slot,
                                      storage::SlotLogState log) {
  SLOTKV_PROBE("replication.uncommitted_keys_indexed");
  const Sequence committed = log.committed.sequence;
  // Starts again once most of the indexed entries are committed.
  if (indexed_sequence_ <= committed ||
      committed - base_sequence_ > log.last.sequence - committed) {
    positions_.clear();
    base_sequence_ = indexed_sequence_ = committed;
  }
  while (indexed_sequence_ < log.last.sequence) {
    const std::string_view mutations =
        partition.GetUncommittedEntry(slot, ++indexed_sequence_).mutations;
    for (ByteReader reader(mutations); !reader.IsAtEnd();) {
      const size_t offset = mutations.size() - reader.GetRemainder().size();
      positions_[ComputeChecksum(protocol::ReadMutation(reader).key)] = {indexed_sequence_, offset};
    }
  }
}

}  // namespace slotkv::replication
