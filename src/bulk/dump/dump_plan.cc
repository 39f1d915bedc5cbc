#include "bulk/dump/dump_plan.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/throw_error.h"
#include "client/core/batch_access.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {

using client::BatchAccess;
using protocol::TableRecord;

namespace {

// Returns nullopt if `path` is absent, or is not an intact dump.
std::optional<StoredDump> TryOpenDump(const std::filesystem::path& path) {
  try {
    return StoredDump(path);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

DumpPlan::DumpPlan(Client& client, const DumpOptions& options)
    : client_(client), options_(options), table_references_(options.tables) {
  ValidatePart(options.part);
  CheckOutputPath(options.path, options.should_overwrite);
  if (options.previous_path) {
    const Manifest& manifest = previous_.emplace(*options.previous_path).GetManifest();
    const std::optional<StoredDump> replaced = TryOpenDump(options.path);
    if (replaced && replaced->GetFullDumpId() == previous_->GetFullDumpId() &&
        replaced->GetManifest().increment_number <= manifest.increment_number) {
      ThrowError("the increment would replace {}, an earlier file of its own series",
                 options.path.string());
    }
    if (manifest.cluster_id != client.GetClusterId() ||
        manifest.slot_count != BatchAccess::GetSlotCount(client)) {
      ThrowError("{} is of another cluster: it has the cluster ID {:?}; expected {:?}",
                 options.previous_path->string(), manifest.cluster_id, client.GetClusterId());
    }
    if (table_references_.empty()) table_references_ = manifest.table_references;
  }
  std::ranges::sort(table_references_);
  if (HasSelection()) ReadCatalog();
}

uint64_t DumpPlan::GetSourceId() const {
  return ComputeChecksum(EncodeRecord(MakeManifest({})), options_.part.count);
}

Manifest DumpPlan::MakeManifest(std::vector<TableRecord> tables) const {
  return {.cluster_id = client_.GetClusterId(),
          .slot_count = static_cast<uint16_t>(BatchAccess::GetSlotCount(client_)),
          .previous_dump_id = previous_ ? previous_->GetDumpId() : 0,
          .full_dump_id = previous_ ? previous_->GetFullDumpId() : 0,
          .increment_number = previous_ ? previous_->GetManifest().increment_number + 1 : 0,
          .table_references = table_references_,
          .tables = std::move(tables)};
}

protocol::CatalogReply DumpPlan::ReadCatalog() const {
  if (!HasSelection()) return client::ReadCatalog(client_);
  std::vector<TableRecord> tables;
  for (const std::string& text : table_references_) {
    const protocol::TableReference reference = protocol::ParseTableReference(text);
    const protocol::CatalogReply reply = client::ReadTablesOfName(client_, reference.name);
    const TableRecord* const table = client::FindServedTable(reply, reference.table_id);
    client::OpenRecord(client_, text, table);
    if (std::ranges::count(tables, table->id, &TableRecord::id) == 0) tables.push_back(*table);
  }
  std::ranges::sort(tables, {}, &TableRecord::id);
  return {.tables = std::move(tables)};
}

// A table's state, its `switch_version` and `last_table_id` only increase. So if two reads are
// equal, the catalog had those tables at every time between them.
CatalogCut DumpPlan::TakeCatalogCut() const {
  const Instant deadline = BatchAccess::GetTime(client_) + BatchAccess::GetDefaultTimeout(client_);
  for (protocol::CatalogReply before = ReadCatalog();;) {
    CutResult result = TakeCut(client_);
    if (result.status != Status::kOk) {
      ThrowError("{}. To continue, repeat the command with --resume.", result.message);
    }
    protocol::CatalogReply after = ReadCatalog();
    if ((before.tables == after.tables && before.last_table_id == after.last_table_id) ||
        SLOTKV_PLANTED_BUG("dump_catalog_of_another_time")) {
      return {std::move(result.cut), std::move(before.tables)};
    }
    if (BatchAccess::GetTime(client_) >= deadline) {
      ThrowError(
          "the table catalog has changed during every cut until the timeout. To continue, repeat "
          "the command with --resume.");
    }
    before = std::move(after);
  }
}

std::filesystem::path DumpPlan::GetStem() const {
  if (options_.part.index == 0) return options_.path;
  return AppendSuffix(options_.path, fmt::format(".part{}", options_.part.index));
}

std::filesystem::path DumpPlan::GetPartPath(uint32_t part_index, uint64_t file_id) const {
  return AppendSuffix(options_.path, fmt::format(".part{}.{:016x}", part_index, file_id));
}

std::vector<std::filesystem::path> DumpPlan::PrepareReplacement() const {
  CheckOutputPath(options_.path, options_.should_overwrite);
  std::vector<std::filesystem::path> paths;
  const std::optional<StoredDump> replaced = TryOpenDump(options_.path);
  for (uint32_t index = 1; replaced && index < replaced->GetPartCount(); ++index) {
    paths.push_back(replaced->GetPartPath(index));
  }
  return paths;
}

}  // namespace slotkv::bulk
