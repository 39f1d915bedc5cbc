#include "tests/simulation/backup/contents.h"

#include <fmt/ranges.h>

#include "base/throw_error.h"
#include "bulk/format/reserved_keys.h"
#include "bulk/restore/record_source.h"
#include "client/table/table_catalog.h"

namespace slotkv::simulation {
namespace {

using protocol::TableRecord;

void AddVersions(Contents& contents, std::span<const TableRecord> tables) {
  for (const TableRecord& table : tables) {
    if (table.state != protocol::TableState::kLive) continue;
    contents.versions.insert(
        {table.definition.initializer.seed, {table.definition.name, table.role}});
  }
}

// Returns false if `contents` has the key already.
bool AddEntry(Contents& contents, std::span<const TableRecord> tables, const ScanEntry& entry) {
  if (entry.key.starts_with(kFillerPrefix) || bulk::IsReservedKey(entry.key)) return true;
  const auto table =
      std::ranges::find(tables, protocol::DecodeRowKeyPrefix(entry.key), &TableRecord::id);
  if (table == tables.end()) {
    return contents.keys
        .try_emplace(std::string(entry.key), entry.value, entry.expiry_time != ExpiryTime{})
        .second;
  }
  if (table->state != protocol::TableState::kLive) return true;
  const uint64_t row_id = client::MakeTableInfo(*table).DecodeKey(entry.key).value();
  return contents.versions[table->definition.initializer.seed]
      .rows.emplace(row_id, entry.value)
      .second;
}

}  // namespace

Contents Contents::SelectTables(std::span<const std::string> names) const {
  if (names.empty()) return *this;
  Contents selection{.versions = versions};
  std::erase_if(selection.versions, [&](const auto& entry) {
    return entry.second.role != protocol::VersionRole::kPublished ||
           std::ranges::count(names, entry.second.name) == 0;
  });
  return selection;
}

std::string Contents::Describe() const {
  std::string text = fmt::format("{}", keys);
  for (const auto& [seed, version] : versions) {
    text += fmt::format(" {} #{} in role {}: {}", version.name, seed,
                        static_cast<int>(version.role), version.rows);
  }
  return text;
}

Contents ReadClusterContents(Client& client, bool includes_unpublished_versions) {
  Contents contents;
  std::vector<TableRecord> tables = client::ReadCatalog(client).tables;
  for (TableRecord& table : tables) {
    if (!includes_unpublished_versions && !table.IsPublished())
      table.state = protocol::TableState::kDropping;
  }
  AddVersions(contents, tables);
  for (Scanner scanner(client, {}); !scanner.IsDone();) {
    const Status status = scanner.ReadPages();
    if (status != Status::kOk) ThrowError("a scan failed: {}", DescribeStatus(status));
    for (const ScanItem& page : scanner.GetPages()) {
      for (const ScanEntry& entry : page.entries) AddEntry(contents, tables, entry);
    }
  }
  return contents;
}

Contents ReadDumpContents(std::span<const std::filesystem::path> paths, uint32_t part_count) {
  Contents contents;
  const bulk::Reporter reporter;
  for (uint32_t index = 0; index < part_count; ++index) {
    const auto source = bulk::OpenRecordSource(paths, {index, part_count}, reporter);
    AddVersions(contents, source->GetDescription().tables);
    source->CheckRecords([](std::string_view) {});
    source->SeekRecord(0);
    for (bulk::RecordBlock block; source->ReadRecords(block);) {
      for (const ScanEntry& entry : block.entries) {
        if (AddEntry(contents, source->GetDescription().tables, entry)) continue;
        ThrowError("the key {:?} has two records", entry.key);
      }
    }
    // A restore skips the other keys, which are from an earlier dump of more tables.
    if (source->GetDescription().has_only_tables) contents.keys.clear();
  }
  return contents;
}

}  // namespace slotkv::simulation
