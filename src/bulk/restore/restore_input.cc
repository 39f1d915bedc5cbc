#include "bulk/restore/restore_input.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "client/table/table_format.h"
#include "protocol/catalog/job_names.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {
namespace {

using protocol::TableRecord;

bool IsLive(const TableRecord& table) { return table.state == protocol::TableState::kLive; }

const TableRecord& FindDumpedTable(std::span<const TableRecord> tables, const std::string& text) {
  const protocol::TableReference reference = protocol::ParseTableReference(text);
  const auto table = std::ranges::find_if(tables, [&](const TableRecord& record) {
    return IsLive(record) && record.definition.name == reference.name &&
           (reference.table_id == 0 ? record.IsPublished() : record.id == reference.table_id);
  });
  if (table == tables.end()) ThrowError("the dump has no table {}", protocol::QuoteText(text));
  return *table;
}

}  // namespace

RestoreInput::RestoreInput(const RestoreOptions& options,
                           const std::function<void()>& poll_interrupt)
    : source_(OpenRecordSource(options.paths, options.part, options.reporter)),
      has_selection_(!options.tables.empty() || source_->GetDescription().has_only_tables),
      input_id_(std::max<uint64_t>(source_->GetDescription().dump_id, 1)) {
  if (const std::string& omission = source_->GetDescription().omission;
      options.tables.empty() && !omission.empty()) {
    ThrowError("{}; select those with --table, or omit the increments that lack the rest",
               omission);
  }
  // In order of ID, each table can keep its ID.
  for (const TableRecord& table : source_->GetDescription().tables) {
    key_classes_.try_emplace(table.id, kSkippedKey);
    if (has_selection_ || !IsLive(table)) continue;
    key_classes_[table.id] = tables_.size();
    tables_.push_back({table.definition, table.id, table.role, table.id});
  }
  if (has_selection_) SelectTables(options.tables);
  source_->CheckRecords([&](std::string_view key) {
    constexpr uint64_t kRecordCountPerPoll = 64;
    if (record_count_ % kRecordCountPerPoll == 0) poll_interrupt();
    const size_t key_class = ClassifyKey(key);
    ++record_count_;
    restored_count_ += key_class == kSkippedKey ? 0 : 1;
    has_other_keys_ |= key_class == kOtherKey;
  });
}

void RestoreInput::SelectTables(std::span<const std::string> references) {
  const std::vector<TableRecord>& dumped_tables = source_->GetDescription().tables;
  std::map<std::string_view, const TableRecord*> tables_by_name;
  const auto select_table = [&](const TableRecord& table) {
    if (tables_by_name.try_emplace(table.definition.name, &table).first->second == &table) return;
    ThrowError("two versions of table {} are selected; pass one, such as --table {}@{}",
               table.definition.name, table.definition.name, table.id);
  };
  if (references.empty()) std::ranges::for_each(dumped_tables, select_table);
  for (const std::string& text : references) select_table(FindDumpedTable(dumped_tables, text));
  if (tables_by_name.size() > protocol::kMaxPageTableCount) {
    ThrowError("{} tables are selected; the limit is {}", tables_by_name.size(),
               protocol::kMaxPageTableCount);
  }
  std::vector<std::string_view> names;
  for (const auto& [name, table] : tables_by_name) {
    names.push_back(name);
    input_id_ = std::max<uint64_t>(ComputeChecksum(AsBytes(table->id), input_id_), 1);
  }
  job_name_ = protocol::FormatRestoreName(names);
  for (const auto& [name, table] : tables_by_name) {
    key_classes_[table->id] = tables_.size();
    tables_.push_back({.definition = table->definition,
                       .role = protocol::VersionRole::kStaged,
                       .dumped_id = input_id_});
  }
}

bool RestoreInput::HasTableName(std::string_view name) const {
  return std::ranges::any_of(tables_,
                             [&](const auto& table) { return table.definition.name == name; });
}

size_t RestoreInput::ClassifyKey(std::string_view key) const {
  const std::optional<uint64_t> table_id = client::DecodeTableId(key);
  const auto entry = table_id ? key_classes_.find(*table_id) : key_classes_.end();
  if (entry != key_classes_.end()) return entry->second;
  return has_selection_ ? kSkippedKey : kOtherKey;
}

std::vector<const TableRecord*> RestoreInput::MatchTables(
    std::span<const TableRecord> catalog_tables) const {
  using Identity = std::tuple<std::string_view, protocol::VersionRole, uint64_t>;
  // A selected table keeps its `creation_id` when it is published or replaced.
  const auto make_identity = [this](const auto& table, uint64_t dumped_id) {
    const auto role = has_selection_ ? protocol::VersionRole::kStaged : table.role;
    return Identity(table.definition.name, role,
                    role == protocol::VersionRole::kPublished ? 0 : dumped_id);
  };
  absl::flat_hash_map<Identity, const TableRecord*> served_tables;
  for (const TableRecord& table : catalog_tables) {
    if (table.IsServed()) served_tables[make_identity(table, table.creation_id)] = &table;
  }
  std::vector<const TableRecord*> matches;
  matches.reserve(tables_.size());
  for (const auto& table : tables_) {
    matches.push_back(served_tables[make_identity(table, table.dumped_id)]);
  }
  return matches;
}

uint64_t RestoreInput::ComputeContentsId(std::span<const TableRecord> catalog_tables) const {
  uint64_t checksum = 0;
  for (const TableRecord* const table : MatchTables(catalog_tables)) {
    checksum = ComputeChecksum(AsBytes(table != nullptr ? table->id : 0), checksum);
  }
  return std::max<uint64_t>(checksum, 1);
}

uint64_t ComputeCheckpointId(uint64_t input_id, const Part& part) {
  return part.count == 1 ? input_id : ComputeChecksum(AsBytes(part), input_id);
}

}  // namespace slotkv::bulk
