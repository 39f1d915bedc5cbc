#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "storage/partition.h"

namespace slotkv::replication {

// Finds keys in the uncommitted entries of one slot, in amortized constant time. A short suffix is
// searched directly. A long one is indexed on demand, so other writes pay nothing.
// Requires: entries are only appended and committed, as during one leadership.
class UncommittedKeys {
 public:
  struct SearchResult {
    std::optional<protocol::Mutation> mutation;
    bool is_complete = true;
  };

  // Like FindLastMutation(), but incomplete if that would need the index.
  static SearchResult SearchLastEntries(const storage::Partition& partition, SlotId slot,
                                        std::string_view key);
  // Returns the last uncommitted mutation of `key`, which is valid until the partition changes.
  std::optional<protocol::Mutation> FindLastMutation(const storage::Partition& partition,
                                                     SlotId slot, std::string_view key);
  void FreeIndex() { *this = UncommittedKeys(); }

 private:
  struct Position {
    Sequence sequence;
    size_t offset;  // In the entry's mutations.
  };

  void IndexNewEntries(const storage::Partition& partition, SlotId slot, storage::SlotLogState log);

  absl::flat_hash_map<uint64_t, Position> positions_;  // By the hash of the key.
  Sequence base_sequence_ = 0;  // The index covers the entries after it, through the next field.
  Sequence indexed_sequence_ = 0;
};

}  // namespace slotkv::replication
