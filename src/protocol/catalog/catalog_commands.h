// Executes commands and queries on a catalog. Every node replays the same commands, also from its
// file, so the effect of a command is part of the stored format: a new rule needs a new command.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/catalog_head.h"

namespace slotkv::protocol {

// Only nodes issue the following commands.

struct CompleteBarrier {
  static auto GetFields(auto& self) { return std::tie(self.version); }

  CatalogVersion version = 0;
};

struct CompleteDrop {
  static auto GetFields(auto& self) { return std::tie(self.table_id, self.deleted_row_count); }

  TableId table_id = 0;
  uint64_t deleted_row_count = 0;
};

// Adds those entries of a LegacyShard that the catalog lacks.
struct MigrateTables {
  static auto GetFields(auto& self) { return std::tie(self.tables, self.last_table_id); }

  std::vector<TableRecord> tables;
  TableId last_table_id = 0;
};

// Adds one line of a migrated table's list of unfinished imports as a job, unless that exists.
struct MigrateJob {
  static auto GetFields(auto& self) { return std::tie(self.table_id, self.name); }

  TableId table_id = 0;
  std::string name;
};

// Continues from an outdated catalog, after every replica of the current one was lost.
struct RecoverCatalog {
  static auto GetFields(auto& self) { return std::tie(self.last_table_id); }

  TableId last_table_id = 0;
};

// Ends the publications up to this one, so that an unavailable slot does not keep tables frozen.
struct AbortPublications {
  static auto GetFields(auto& self) { return std::tie(self.freeze_version); }

  CatalogVersion freeze_version = 0;
};

// One attempt of a client's request.
struct IdentifiedCommand {
  static auto GetFields(auto& self) { return std::tie(self.identity, self.command); }

  RequestIdentity identity;
  ClientCommand command;
};

// Only batches of 0.4.0 have a bare ClientCommand.
using CatalogCommand =
    std::variant<ClientCommand, CompleteBarrier, CompleteDrop, MigrateTables, MigrateJob,
                 RecoverCatalog, AbortPublications, IdentifiedCommand>;

struct LoggedCommand {
  static auto GetFields(auto& self) { return std::tie(self.request_id, self.command); }

  uint64_t request_id = 0;  // Of a bare ClientCommand. It seeds the table IDs.
  CatalogCommand command;
};

// Returns the batch of `commands` on the catalog `base`. Their versions follow `previous_version`.
CatalogBatch MakeBatch(CatalogStamp base, CatalogVersion previous_version,
                       std::vector<std::string> commands);

// Returns false if `batch` has a command that this release does not know.
bool IsBatchDecodable(const CatalogBatch& batch);

// Executes the commands of `batch`, and calls `on_result` with the request ID, or zero, and the
// result of each. Requires: `catalog` is `batch.base`, and IsBatchDecodable().
void ExecuteBatch(const CatalogBatch& batch, Catalog& catalog,
                  absl::FunctionRef<void(uint64_t, CommandResult)> on_result);

// Returns the version of the last drop of a published table of `name`, or zero. One name never has
// two published tables that accept writes, so a new one appears after that barrier.
CatalogVersion FindLastDropVersion(std::string_view name, const Catalog& catalog);

CatalogReply ExecuteQuery(const CatalogQuery& query, const Catalog& catalog);

}  // namespace slotkv::protocol
