// Versions of tables, and their atomic publication. See docs/training.md.
//
// Every Table is one version of its name, and keeps that version. A *staged* version has never been
// published. A *replaced* one is read-only, and stays until it is dropped.
// The functions block, throw TableError, and are safe in any number of processes at once.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/table.h"

namespace slotkv {

// Returns a new, empty, staged version. Its schema may differ from those of other versions.
Table CreateVersion(Client& client, const TableSchema& schema);

// Atomically makes 1 to 512 `versions` the published ones of their names. Once any client can open
// them, no write to a version that they replace takes effect. Repeating the call does no harm.
//
// Throws kConflict if a version has an unfinished import, if another publication of one of the
// names overlaps the call, or if `expected` is given and is not what these names have published.
// After kRequestFailed, the publication may still take effect, but never after a later one.
void PublishVersions(Client& client, std::span<const Table> versions,
                     std::optional<std::span<const Table>> expected = std::nullopt);

// Returns the versions that up to 512 `names` had published at one instant during the call.
std::vector<Table> OpenTables(Client& client, std::span<const std::string> names);

// Returns the versions of `name` that are not dropped, oldest first. Includes importing ones.
std::vector<TableInfo> ListVersions(Client& client, std::string_view name);

// Returns once the rows of `version` are deleted. Throws kConflict if it is published.
void DropVersion(Client& client, const Table& version);

inline constexpr double kDefaultWarmingRate = 20'000;

// Loads those rows of `version` into the nodes' caches that are cached for the published version of
// its name, at up to `max_rate` rows per second. Returns their count.
uint64_t WarmVersion(Client& client, const Table& version, double max_rate = kDefaultWarmingRate);

}  // namespace slotkv
