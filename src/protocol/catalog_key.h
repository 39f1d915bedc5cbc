// The keys of the table catalog. See docs/formats/tables.md.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "protocol/mutation.h"

namespace slotkv::protocol {

inline constexpr std::string_view kCatalogKeyPrefix = "slotkv:tables:";
inline constexpr size_t kCatalogShardCount = 1024;
inline constexpr size_t kMaxCatalogShardBytes = 16384;

// Returns the index of the catalog shard that `key` stores, or nullopt for any other key.
inline std::optional<size_t> ParseCatalogShardKey(std::string_view key) {
  if (!key.starts_with(kCatalogKeyPrefix)) return std::nullopt;
  key.remove_prefix(kCatalogKeyPrefix.size());
  size_t shard_index = 0;
  const auto [end, error] = std::from_chars(key.begin(), key.end(), shard_index);
  if (error != std::errc() || end != key.end() || shard_index >= kCatalogShardCount ||
      (key.size() > 1 && key.front() == '0')) {
    return std::nullopt;
  }
  return shard_index;
}

// Returns whether the well-formed `mutations` are one write of a catalog shard. A table drop begins
// with such a put, so a full disk admits it like a delete. The size of all shards is bounded.
inline bool IsCatalogUpdate(std::string_view mutations) {
  if (mutations.empty()) return false;
  ByteReader reader(mutations);
  const Mutation mutation = ReadMutation(reader);
  return reader.IsAtEnd() && mutation.value.size() <= kMaxCatalogShardBytes &&
         ParseCatalogShardKey(mutation.key).has_value();
}

}  // namespace slotkv::protocol
