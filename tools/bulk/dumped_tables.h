#pragma once

#include <map>
#include <string>
#include <string_view>

#include "client/table/table_format.h"

namespace slotkv::tools {

// Chooses the tables of a dump: those that are live both before and after its scan, and so have all
// of their rows in it. Every method throws if the cluster fails.
class DumpedTables {
 public:
  using Records = std::map<std::string, std::string>;  // Of the catalog, by key.

  static Records ReadCatalogRecords(Client& client);

  // `start_records` were read before the scan began.
  DumpedTables(Client& client, const Records& start_records);

  // Returns whether `key`, which the scan has just returned, belongs to the catalog or to a table
  // that was not live at the start.
  bool ShouldOmit(std::string_view key);

  // Returns the catalog of the dump, and names each omitted table on standard error. A table that
  // was dropped during the scan has rows in the dump, so it is listed as dropped.
  Records FinishCatalog();

 private:
  Client& client_;
  client::Catalog start_catalog_;
  std::map<uint64_t, bool> omits_by_table_id_;
};

}  // namespace slotkv::tools
