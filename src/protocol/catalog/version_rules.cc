#include "protocol/catalog/version_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {
namespace {

using enum CatalogStatus;

template <typename... Arguments>
CommandResult Refuse(CatalogStatus status, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
  return CommandResult::Refuse(status, fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::string DescribeVersion(const TableRecord& table) {
  return fmt::format("version {} of table {}", table.id, QuoteText(table.definition.name));
}

// Returns the pending publication that has a version of `name`, or null.
const PendingPublication* FindPublication(std::string_view name, const Catalog& catalog) {
  for (const PendingPublication& publication : catalog.GetPendingPublications()) {
    for (const VersionChange& change : publication.changes) {
      if (catalog.FindTable(change.table_id)->definition.name == name) return &publication;
    }
  }
  return nullptr;
}

// Returns whether the names have switched to the versions of `command` since its start. A version
// that is already published must switch too, which invalidates every earlier command for its name.
bool HasTakenEffect(const Publish& command, const Catalog& catalog) {
  bool are_published = true;
  std::set<CatalogVersion> switch_versions;
  for (const VersionChange& change : command.changes) {
    const TableRecord* const table = catalog.FindTable(change.table_id);
    if (table == nullptr) return false;
    are_published &= table->IsPublished() && table->state == TableState::kLive;
    switch_versions.insert(table->switch_version);
  }
  return *switch_versions.begin() > command.start_version &&
         (are_published || switch_versions.size() == 1);
}

// Returns the refusal of `change`, unless its name has pointed to `replaced_id` ever since
// `start_version`. Requires: the catalog has the table of `change`.
std::optional<CommandResult> CheckReplacedVersion(const VersionChange& change,
                                                  CatalogVersion start_version,
                                                  const Catalog& catalog) {
  const std::string& name = catalog.FindTable(change.table_id)->definition.name;
  const TableRecord* const published = catalog.FindPublishedTable(name);
  if (published == nullptr) {
    if (change.replaced_id == 0) return std::nullopt;
    return Refuse(kConflict, "table {} has no published version; expected {}", QuoteText(name),
                  change.replaced_id);
  }
  if (published->state == TableState::kImporting) {
    return Refuse(kConflict, "table {} is being imported; finish that import, or drop the table",
                  QuoteText(name));
  }
  if (published->id != change.replaced_id && !SLOTKV_PLANTED_BUG("publish_ignores_condition")) {
    return Refuse(kConflict, "{} is published; expected {}", DescribeVersion(*published),
                  change.replaced_id == 0 ? "none" : std::to_string(change.replaced_id));
  }
  if (published->switch_version > start_version &&
      !SLOTKV_PLANTED_BUG("late_publish_is_executed")) {
    return Refuse(kConflict, "{} was published during this call", DescribeVersion(*published));
  }
  return std::nullopt;
}

std::optional<CommandResult> CheckPublication(const Publish& command, const Catalog& catalog) {
  std::set<std::string_view> names;
  for (const VersionChange& change : command.changes) {
    const TableRecord* const table = catalog.FindTable(change.table_id);
    if (table == nullptr || !table->IsServed()) {
      return Refuse(kNotFound, "version {} does not exist", change.table_id);
    }
    const std::string& name = table->definition.name;
    if (!names.insert(name).second) {
      return Refuse(kInvalidArgument, "table {} occurs twice in the publication", QuoteText(name));
    }
    const bool has_job = std::ranges::count(catalog.GetJobs(), table->id, &JobRecord::table_id) > 0;
    if ((table->state == TableState::kImporting || (has_job && !table->IsPublished())) &&
        !SLOTKV_PLANTED_BUG("publish_unfinished_import")) {
      return Refuse(kConflict, "{} has an unfinished import; repeat it, or drop the version",
                    DescribeVersion(*table));
    }
    if (auto refusal = CheckReplacedVersion(change, command.start_version, catalog)) return refusal;
    if (FindPublication(name, catalog) != nullptr) {
      return Refuse(kConflict, "another publication of table {} is in progress", QuoteText(name));
    }
  }
  if (catalog.GetAbortVersion() <= command.start_version) return std::nullopt;
  return Refuse(kAborted, "{}", Catalog::kAbortMessage);
}

// Returns the refusal of `command` if one of its staged versions was unfinished at its start.
std::optional<CommandResult> CheckImportsOfPublication(const Publish& command,
                                                       const Catalog& catalog) {
  for (const EndedJob& job : catalog.GetEndedJobs()) {
    const TableRecord* const table =
        job.end_version > command.start_version ? catalog.FindTable(job.table_id) : nullptr;
    if (table != nullptr && table->IsServed() && table->role == VersionRole::kStaged &&
        std::ranges::count(command.changes, table->id, &VersionChange::table_id) > 0) {
      return Refuse(kConflict, "{} had an unfinished import during this call",
                    DescribeVersion(*table));
    }
  }
  return std::nullopt;
}

}  // namespace

CommandResult ExecuteCommand(const CreateVersion& command, Catalog& catalog) {
  if (const auto error = CheckTableDefinition(command.definition)) {
    return CommandResult::Refuse(kInvalidArgument, *error);
  }
  if (command.creation_id == 0) return Refuse(kInvalidArgument, "creation_id must not be 0");
  for (const TableRecord* const table : catalog.ListTables(command.definition.name)) {
    if (table->creation_id == command.creation_id &&
        !SLOTKV_PLANTED_BUG("repeated_create_adds_version")) {
      return {{.tables = {*table}}};
    }
  }
  if (catalog.GetLastForgottenTableId() > command.last_table_id) {
    return Refuse(kConflict, "the version may have been created and dropped since the query");
  }
  if (auto refusal = catalog.CheckCapacity(1)) return *std::move(refusal);
  return {{.tables = {catalog.AddTable({.id = catalog.GetLastTableId() + 1,
                                        .definition = command.definition,
                                        .role = VersionRole::kStaged,
                                        .creation_id = command.creation_id})}}};
}

CommandResult ExecuteCommand(const Publish& command, Catalog& catalog) {
  if (command.changes.empty() || command.changes.size() > kMaxPageTableCount) {
    return Refuse(kInvalidArgument, "the publication has {} tables; expected 1 to {}",
                  command.changes.size(), kMaxPageTableCount);
  }
  const auto& publications = catalog.GetPendingPublications();
  const auto pending =
      std::ranges::find(publications, command.changes, &PendingPublication::changes);
  if (pending != publications.end()) return {.freeze_version = pending->freeze_version};
  if (HasTakenEffect(command, catalog) && !SLOTKV_PLANTED_BUG("late_publish_is_executed")) {
    CommandResult result;
    for (const VersionChange& change : command.changes) {
      result.awaited_barrier_version = std::max(result.awaited_barrier_version,
                                                catalog.FindTable(change.table_id)->switch_version);
    }
    return result;
  }
  if (auto refusal = CheckPublication(command, catalog)) return *std::move(refusal);
  catalog.AddPublication(command.changes);
  if (!SLOTKV_PLANTED_BUG("switch_before_barrier")) return {.freeze_version = catalog.GetVersion()};
  catalog.EndFirstPublication(std::nullopt);
  return {.awaited_barrier_version = catalog.GetVersion()};
}

uint64_t ComputeDropChecksum(const TableRecord& table,
                             std::span<const TableRecord* const> versions) {
  std::string bytes;
  for (const TableRecord* const version : versions) {
    if (version->id != table.id &&
        !(version->IsServed() && table.IsPublished() && table.state == TableState::kLive)) {
      continue;
    }
    AppendField(bytes, version->id);
    AppendField(bytes, version->state);
    AppendField(bytes, version->role);
    AppendField(bytes, version->switch_version);
  }
  return ComputeChecksum(bytes) | 1;
}

std::optional<CommandResult> CheckCallerState(const ClientCommand& command,
                                              const RequestIdentity& identity,
                                              const Catalog& catalog) {
  if (SLOTKV_PLANTED_BUG("command_ignores_caller_state")) return std::nullopt;
  if (const auto* const publish = std::get_if<Publish>(&command)) {
    return CheckImportsOfPublication(*publish, catalog);
  }
  const auto* const version_drop = std::get_if<DropVersion>(&command);
  const auto* const drop =
      version_drop != nullptr ? &version_drop->drop : std::get_if<DropTable>(&command);
  const TableRecord* const table = drop != nullptr ? catalog.FindTable(drop->table_id) : nullptr;
  if (table == nullptr || !table->IsServed() || identity.drop_checksum == 0 ||
      identity.drop_checksum ==
          ComputeDropChecksum(*table, catalog.ListTables(table->definition.name))) {
    return std::nullopt;
  }
  return Refuse(kOutdated, "table {} has changed during this call",
                QuoteText(table->definition.name));
}

void SwitchPublications(Catalog& catalog) {
  while (!catalog.GetPendingPublications().empty()) {
    const PendingPublication& publication = catalog.GetPendingPublications().front();
    if (publication.freeze_version > catalog.GetBarrierVersion()) return;
    // A name that had no published version may have got one, which is not frozen.
    std::optional<CommandResult> refusal;
    for (const VersionChange& change : publication.changes) {
      if (!refusal) refusal = CheckReplacedVersion(change, publication.freeze_version, catalog);
    }
    catalog.EndFirstPublication(refusal);
  }
}

std::optional<CommandResult> CheckDrop(const TableRecord& table, bool is_version_drop,
                                       const Catalog& catalog) {
  const std::string& name = table.definition.name;
  if (const PendingPublication* const publication = FindPublication(name, catalog)) {
    for (const VersionChange& change : publication->changes) {
      if (change.table_id != table.id && change.replaced_id != table.id) continue;
      return Refuse(kConflict, "a publication of table {} is in progress", QuoteText(name));
    }
  }
  if (is_version_drop) {
    if (!table.IsPublished() || SLOTKV_PLANTED_BUG("drop_published_version")) return std::nullopt;
    return Refuse(kConflict, "{} is published; publish another version first",
                  DescribeVersion(table));
  }
  if (!table.IsPublished()) return Refuse(kConflict, "{} is not published", DescribeVersion(table));
  if (table.state == TableState::kImporting) return std::nullopt;
  const auto version_count =
      std::ranges::count_if(catalog.ListTables(name), &TableRecord::IsServed);
  if (version_count == 1) return std::nullopt;
  return Refuse(kConflict,
                "table {} has {} versions; name the version to drop, or drop all versions",
                QuoteText(name), version_count);
}

}  // namespace slotkv::protocol
