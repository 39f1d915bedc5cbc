// The part of the slot map that identifies the table catalog. Its size does not depend on the count
// of tables.
#pragma once

#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/types.h"
#include "protocol/catalog/row_key.h"

namespace slotkv::protocol {

// Identifies the contents of a catalog. That of the empty catalog is zero.
struct CatalogStamp {
  static auto GetFields(auto& self) { return std::tie(self.version, self.checksum); }
  bool operator==(const CatalogStamp&) const = default;

  CatalogVersion version = 0;
  uint64_t checksum = 0;  // Of all batches so far.
};

// Commands that take the catalog `base` to `result`.
struct CatalogBatch {
  static auto GetFields(auto& self) { return std::tie(self.base, self.result, self.commands); }
  bool operator==(const CatalogBatch&) const = default;

  CatalogStamp base;
  CatalogStamp result;
  std::vector<std::string> commands;  // Each is an encoded LoggedCommand.
};

// The progress of moving a catalog of data formats 1 to 3 out of its keys. Nodes serve no table
// until it is kDone.
enum class MigrationStage : uint8_t { kDone, kDeletingKeys, kCopying, kMaxValue = kCopying };

// What an operator's forced recovery requires of the catalog.
enum class CatalogRecovery : uint8_t {
  kNone,
  kIfLost,  // If no node has the current catalog, the newest one takes its place.
  // The same. The quorum was overridden too, so lost maps may have had later heads, and the next
  // batch skips the table IDs and versions of those.
  kAfterLostMaps,
  kMaxValue = kAfterLostMaps,
};

// A change takes two maps. The first *proposes* a batch. Once that map has taken effect, the second
// *confirms* the batch, and only then do the nodes execute it. A merge of forked maps keeps every
// proposal whose confirmation has taken effect, and a forced restore confirms it again.
struct CatalogHead {
  static auto GetFields(auto& self) {
    return std::tie(self.map_version, self.batch, self.is_confirmed, self.base_last_table_id,
                    self.migration_stage);
  }
  bool operator==(const CatalogHead&) const = default;

  const CatalogStamp& GetStamp() const { return is_confirmed ? batch.result : batch.base; }
  void ConfirmBatch(MapVersion version) {
    if (!std::exchange(is_confirmed, true)) map_version = version;
  }

  MapVersion map_version = 0;  // Of the map that last changed the head.
  // The latest change. It is replaced, or emptied, only once most voters have stored its result.
  CatalogBatch batch;
  bool is_confirmed = true;
  TableId base_last_table_id = 0;  // Of the catalog `batch.base`, for a forced recovery.
  MigrationStage migration_stage = MigrationStage::kDone;
  // It is not in GetFields(), because maps have it only from format version 4 on.
  CatalogRecovery recovery = CatalogRecovery::kNone;
};

}  // namespace slotkv::protocol
