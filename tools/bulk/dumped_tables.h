#pragma once

#include <map>
#include <string>
#include <string_view>

#include "protocol/catalog/legacy_catalog.h"
#include "slotkv/client.h"

namespace slotkv::tools {

// Returns whether `key` is reserved for a checkpoint, or for the catalog's records in a dump.
bool IsReservedKey(std::string_view key);
// Returns the tables of one of the catalog's records. Throws if it is malformed.
std::vector<protocol::TableRecord> DecodeCatalogRecord(std::string_view value);

// Chooses the tables of a dump: those that are live both before and after its scan, and so have all
// of their rows in it. Every method throws if the cluster fails.
class DumpedTables {
 public:
  using Records = std::map<std::string, std::string>;  // Of the catalog, by key.

  static Records ReadCatalogRecords(Client& client);

  // `start_records` were read before the scan began.
  DumpedTables(Client& client, const Records& start_records);

  // Returns whether `key`, which the scan has just returned, is reserved or belongs to a table
  // that was not live at the start.
  bool ShouldOmit(std::string_view key);

  // Returns the catalog of the dump, and names each omitted table on standard error. A table that
  // was dropped during the scan has rows in the dump, so it is listed as dropped.
  Records FinishCatalog();

 private:
  Client& client_;
  std::vector<protocol::TableRecord> start_tables_;  // The live ones.
  std::map<uint64_t, bool> omits_by_table_id_;
};

}  // namespace slotkv::tools
