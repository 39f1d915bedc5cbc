#include "bulk/dump/dump_plan.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/throw_error.h"
#include "bulk/dump/part_output.h"
#include "bulk/format/record_file.h"
#include "client/core/batch_access.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {

using client::BatchAccess;
using protocol::TableRecord;

namespace {

constexpr std::string_view kReplacedSuffix = ".replaced";

// The files that only the manifest names which the dump `new_dump_id` replaces.
struct ReplacedParts {
  struct PartId {
    static auto GetFields(auto& self) { return std::tie(self.index, self.file_id); }

    uint32_t index = 0;
    uint64_t file_id = 0;
  };

  static auto GetFields(auto& self) { return std::tie(self.new_dump_id, self.files); }

  uint64_t new_dump_id = 0;
  std::vector<PartId> files;
};

// Returns nullopt if `path` is absent, or is not an intact dump.
std::optional<StoredDump> TryOpenDump(const std::filesystem::path& path) {
  try {
    return StoredDump(path);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// Returns nullopt unless `path` is a finished file of part 0.
std::optional<Manifest> TryReadManifest(const std::filesystem::path& path) {
  try {
    return ReadManifest(path);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// Returns the other files in the directory of `dump` that have its header and its size.
std::vector<std::filesystem::path> ListManifestCopies(const StoredDump& dump) {
  const std::filesystem::path path = absolute(dump.GetPath());
  const std::string header = EncodeFileHeader(kDumpVersion, dump.GetDumpId());
  const uintmax_t size = file_size(path);
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(path.parent_path())) {
    std::error_code error;
    if (entry.path() == path || entry.is_symlink(error) || entry.file_size(error) != size) continue;
    if (access(entry.path().c_str(), R_OK) != 0 ||
        ReadFilePrefix(entry.path(), header.size()) == header) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

// The nodes refuse to publish such a version, and a restored cluster has no jobs.
void MarkUnfinishedImports(protocol::CatalogReply& catalog) {
  for (const protocol::JobRecord& job : catalog.jobs) {
    const auto table = std::ranges::find(catalog.tables, job.table_id, &TableRecord::id);
    if (table != catalog.tables.end() && table->IsServed() && !table->IsPublished()) {
      table->state = protocol::TableState::kImporting;
    }
  }
}

// Returns whether a job of an unpublished version has ended between the two reads.
bool HasImportEnded(const protocol::CatalogReply& before, const protocol::CatalogReply& after) {
  return std::ranges::any_of(after.ended_jobs, [&](const protocol::EndedJob& job) {
    if (job.end_version <= before.version) return false;
    const auto table = std::ranges::find(after.tables, job.table_id, &TableRecord::id);
    return table != after.tables.end() && table->state == protocol::TableState::kLive &&
           !table->IsPublished();
  });
}

}  // namespace

DumpPlan::DumpPlan(Client& client, const DumpOptions& options)
    : client_(client), options_(options), table_references_(options.tables) {
  ValidatePart(options.part);
  CheckOutputPath(options.path, /*should_overwrite=*/true);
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
    if (table_references_.empty() && !manifest.table_references.empty()) {
      table_references_ = manifest.table_references;
      options.reporter.on_notice(fmt::format("Like {}, the increment has only the tables {}.",
                                             options.previous_path->string(),
                                             fmt::join(table_references_, ", ")));
    }
  }
  std::ranges::sort(table_references_);
  CheckOutputPath(options.path,
                  options.should_overwrite || FindAcceptedFileId() || FindPublishedOutput());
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
  if (!HasSelection()) {
    protocol::CatalogReply catalog = client::ReadCatalog(client_, {.includes_jobs = true});
    MarkUnfinishedImports(catalog);
    return catalog;
  }
  protocol::CatalogReply selection{.version = UINT64_MAX};
  std::vector<TableRecord>& tables = selection.tables;
  for (const std::string& text : table_references_) {
    const protocol::TableReference reference = protocol::ParseTableReference(text);
    client::ValidateTableName(reference.name);
    protocol::CatalogReply reply = client::ReadCatalog(
        client_, {.name = std::string(reference.name), .includes_jobs = reference.table_id != 0});
    MarkUnfinishedImports(reply);
    selection.version = std::min(selection.version, reply.version);
    std::ranges::copy_if(
        reply.ended_jobs, std::back_inserter(selection.ended_jobs),
        [&](const protocol::EndedJob& job) { return job.table_id == reference.table_id; });
    const TableRecord* const table = client::FindServedTable(reply, reference.table_id);
    client::OpenRecord(client_, text, table);
    if (std::ranges::count(tables, table->id, &TableRecord::id) == 0) tables.push_back(*table);
  }
  std::ranges::sort(tables, {}, &TableRecord::id);
  return selection;
}

// A table's state, its `switch_version` and `last_table_id` only increase. So if two reads are
// equal and no import has ended, the catalog had those tables at every time between them.
CatalogCut DumpPlan::TakeCatalogCut() const {
  const Instant deadline = BatchAccess::GetTime(client_) + BatchAccess::GetDefaultTimeout(client_);
  for (protocol::CatalogReply before = ReadCatalog();;) {
    CutResult result = TakeCut(client_);
    if (result.status != Status::kOk) {
      ThrowError("{}. To continue, repeat the command with --resume.", result.message);
    }
    protocol::CatalogReply after = ReadCatalog();
    if ((before.tables == after.tables && before.last_table_id == after.last_table_id &&
         !HasImportEnded(before, after)) ||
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

std::filesystem::path DumpPlan::GetStem(uint32_t part_index) const {
  if (part_index == 0) return options_.path;
  return AppendSuffix(options_.path, fmt::format(".part{}", part_index));
}

bool DumpPlan::IsPartOfOutput(uint64_t file_id) const {
  const std::optional<StoredDump> dump = TryOpenDump(options_.path);
  return dump &&
         std::ranges::count(dump->GetManifest().other_parts, file_id, &PartFile::file_id) > 0;
}

std::optional<uint64_t> DumpPlan::FindAcceptedFileId() const {
  if (options_.part.index == 0 || !is_regular_file(options_.path)) return std::nullopt;
  const auto file_id = PartOutput::ReadSpooledFileId(GetStem(options_.part.index));
  return file_id && IsPartOfOutput(*file_id) ? file_id : std::nullopt;
}

std::optional<StoredDump> DumpPlan::FindPublishedOutput() const {
  // A caller that chooses the cut needs a new one.
  if (options_.part.index != 0 || !options_.should_resume || options_.is_cut_due ||
      !is_regular_file(options_.path)) {
    return std::nullopt;
  }
  const std::optional<uint64_t> file_id = PartOutput::ReadSpooledFileId(options_.path);
  std::optional<StoredDump> dump = file_id ? TryOpenDump(options_.path) : std::nullopt;
  if (!dump || dump->GetDumpId() != file_id) return std::nullopt;
  Manifest source = dump->GetManifest();
  source.other_parts.clear();
  source.last_row_table_id = 0;
  source.tables.clear();
  if (ComputeChecksum(EncodeRecord(source), dump->GetPartCount()) != GetSourceId()) {
    return std::nullopt;
  }
  return dump;
}

void DumpPlan::RemoveUnpublishedParts() const {
  const std::filesystem::path path = PartOutput::GetPartialPath(options_.path);
  // The spool proves that the partial file is no dump of that name.
  if (options_.part.index != 0 || !exists(path) || !PartOutput::ReadSpooledFileId(options_.path)) {
    return;
  }
  const File lock = File::OpenLocked(path);  // A running part 0 is about to publish the manifest.
  const std::vector<PartFile> parts = TryReadManifest(path).value_or(Manifest{}).other_parts;
  for (uint32_t index = 1; index <= parts.size(); ++index) {
    const uint64_t file_id = parts[index - 1].file_id;
    // A part that still has its checkpoint continues with the file.
    if (PartOutput::ReadFileId(GetStem(index)) == file_id || IsPartOfOutput(file_id)) continue;
    remove(MakePartPath(options_.path, index, file_id));
  }
}

void DumpPlan::PrepareReplacement(uint64_t dump_id) const {
  CheckOutputPath(options_.path, options_.should_overwrite);
  ReplacedParts parts{.new_dump_id = dump_id};
  const std::optional<StoredDump> replaced = TryOpenDump(options_.path);
  if (!replaced || replaced->GetPartCount() == 1) return;
  const std::vector<std::filesystem::path> copies = ListManifestCopies(*replaced);
  for (uint32_t index = 1; index < replaced->GetPartCount(); ++index) {
    const uint64_t file_id = replaced->GetManifest().other_parts[index - 1].file_id;
    const std::filesystem::path path = MakePartPath(options_.path, index, file_id);
    const auto lacks_own_part = [&](const std::filesystem::path& copy) {
      return !is_regular_file(symlink_status(MakePartPath(copy, index, file_id)));
    };
    if (!exists(path)) continue;
    if (const auto copy = std::ranges::find_if(copies, lacks_own_part); copy != copies.end()) {
      options_.reporter.on_notice(
          fmt::format("Keeping {}: {} needs it.", path.string(), copy->filename().string()));
    } else {
      parts.files.push_back({index, file_id});
    }
  }
  WriteRecordFile(AppendSuffix(options_.path, kReplacedSuffix), parts);
}

void DumpPlan::RemoveReplacedParts() const {
  if (options_.part.index != 0) return;
  const std::filesystem::path path = AppendSuffix(options_.path, kReplacedSuffix);
  CheckRecordFile(path);
  const std::optional<ReplacedParts> parts = ReadRecordFile<ReplacedParts>(path);
  if (parts && ReadFilePrefix(options_.path, kFileHeaderBytes) ==
                   EncodeFileHeader(kDumpVersion, parts->new_dump_id)) {
    SyncParentDirectory(options_.path);  // Otherwise a power loss could bring back their manifest.
    for (const auto [index, file_id] : parts->files)
      remove(MakePartPath(options_.path, index, file_id));
  }
  RemoveRecordFile(path);
}

}  // namespace slotkv::bulk
