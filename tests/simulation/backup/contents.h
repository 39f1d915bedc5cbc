#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>

#include "protocol/catalog/catalog_records.h"
#include "slotkv/client.h"

namespace slotkv::simulation {

// Keys that only make the cleaner run. Contents omit them.
inline constexpr std::string_view kFillerPrefix = "filler";

// What a cluster or a dump holds, independent of table IDs.
struct Contents {
  struct Version {
    bool operator==(const Version&) const = default;

    std::string name;
    protocol::VersionRole role{};
    std::map<uint64_t, std::string> rows;
  };

  bool operator==(const Contents&) const = default;
  // Keeps only the published versions of `names`, unless that is empty.
  Contents SelectTables(std::span<const std::string> names) const;
  std::string Describe() const;

  std::map<std::string, std::pair<std::string, bool>> keys;  // Each value, and whether it expires.
  std::map<uint64_t, Version> versions;  // The live ones, by the seed of their initializer.
};

// Each throws if it fails. ReadDumpContents() also throws if a key has two records.
Contents ReadClusterContents(Client& client, bool includes_unpublished_versions = true);
Contents ReadDumpContents(std::span<const std::filesystem::path> paths, uint32_t part_count);

}  // namespace slotkv::simulation
