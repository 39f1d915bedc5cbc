// The catalog as text in ordinary keys: that of data formats 1 to 3, and of dumps.
#pragma once

#include <absl/status/statusor.h>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::protocol {

inline constexpr std::string_view kLegacyShardKeyPrefix = "slotkv:tables:";
inline constexpr std::string_view kLegacyImportListKeyPrefix = "slotkv:tables:imports:";
inline constexpr size_t kLegacyShardCount = 1024;

std::string GetLegacyShardKey(size_t shard_index);
// Returns the index of the shard that `key` stores, or nullopt for any other key.
std::optional<size_t> ParseLegacyShardKey(std::string_view key);
// The value of this key has the names of the table's unfinished imports, one per line.
std::string GetLegacyImportListKey(TableId table_id);
// Returns the ID of the dump, if `import_name` is the name of a restore.
std::optional<uint64_t> ParseLegacyRestoreName(std::string_view import_name);

struct LegacyShard {
  // The highest ID that the shard has assigned is `last_sequence` * kLegacyShardCount + its index.
  uint64_t last_sequence = 0;
  std::vector<TableRecord> tables;  // With an ID, a definition and a state other than kDropped.
};

// The error is kInvalidArgument, with a message for the user.
absl::StatusOr<LegacyShard> DecodeLegacyShard(std::string_view value);

}  // namespace slotkv::protocol
