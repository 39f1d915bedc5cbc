// slotkv dump and slotkv restore.
#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <random>
#include <thread>

#include "client/table/table_catalog.h"
#include "client/table/table_format.h"
#include "tools/bulk/dump_format.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/scan_output.h"
#include "tools/bulk/write_checkpoint.h"
#include "tools/bulk/write_pipeline.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct DumpFlags : BulkFlags {
  std::string path;
  bool is_check_only = false;
  bool should_merge = false;
};

// Writes the header of a new dump, or reads that of a resumed one. Returns the dump's ID.
uint64_t BeginDump(File& file) {
  if (file.GetSize() > 0) return ReadDumpId(file);
  std::random_device device;
  const uint64_t dump_id = std::uniform_int_distribution<uint64_t>()(device);
  file.Write(0, EncodeDumpHeader(dump_id));
  return dump_id;
}

void RunDump(const DumpFlags& flags) {
  Client client(flags.MakeClientOptions());
  ScanOutput output({.paths = {flags.path},
                     .source = flags.FetchClusterId(),
                     .should_overwrite = flags.should_overwrite,
                     .should_restart = flags.should_restart,
                     .max_rate = flags.max_rate});
  File& file = output.GetFile(0);
  const uint64_t dump_id = BeginDump(file);
  std::string payload;
  const auto write_block = [&](DumpBlockType type) {
    if (payload.empty()) return;
    const uint64_t offset = file.GetSize();
    const std::string header = EncodeDumpBlockHeader(dump_id, offset, type, payload);
    file.Write(offset, header);
    file.Write(offset + header.size(), payload);
    payload.clear();
  };
  const auto write_record = [&](const ScanEntry& entry) {
    if (entry.key.starts_with(kCheckpointKeyPrefix)) return false;
    AppendDumpRecord(payload, entry);
    if (payload.size() >= kDumpBlockBytes) write_block(DumpBlockType::kRecords);
    return true;
  };
  output.RunScan(client, {}, "records", write_record,
                 [&] { write_block(DumpBlockType::kRecords); });
  payload = EncodeDumpTrailer(output.GetRecordCount(), output.GetSupersededRecords());
  write_block(DumpBlockType::kTrailer);
  output.Publish();
  fmt::print("Dumped {} records in {} bytes.\n", output.GetRecordCount(), file.GetSize());
}

DumpReader CheckDump(const std::string& path) {
  Progress progress("Checked", "MiB");
  return {path, [&](uint64_t offset, uint64_t file_size) {
            progress.Update(offset / kMiB,
                            static_cast<double>(offset) / static_cast<double>(file_size));
          }};
}

// The catalog keeps its keys after the last table has been dropped.
bool IsBookkeepingKey(std::string_view key) {
  return key.starts_with(kCheckpointKeyPrefix) || key.starts_with(client::kCatalogKeyPrefix);
}

using CatalogRecords = std::map<std::string, std::string>;  // By key.

// Throws if the cluster has a table, other than those of the shards that equal `restored_records`.
void CheckTablesAreRestored(Client& client, const CatalogRecords& restored_records) {
  for (const TableInfo& info : client::ListCatalogEntries(client)) {
    const auto record = restored_records.find(
        client::GetCatalogShardKey(client::GetCatalogShardIndex(info.schema.name)));
    std::string value;
    if (record == restored_records.end() || client.Get(record->first, value) != Status::kOk ||
        value != record->second) {
      ThrowError(
          "the cluster has the table {}, and a restore replaces the table catalog; drop every "
          "table first",
          info.schema.name);
    }
  }
}

void CheckTargetIsEmpty(Client& client, bool should_merge) {
  CheckTablesAreRestored(client, {});
  for (Scanner scanner(client, {.includes_values = false}); !should_merge && !scanner.IsDone();) {
    ReadPagesOrThrow(scanner);
    for (const ScanItem& page : scanner.GetPages()) {
      const auto entry = std::ranges::find_if_not(page.entries, IsBookkeepingKey, &ScanEntry::key);
      if (entry == page.entries.end()) continue;
      ThrowError(
          "the cluster is not empty: it has the key {:?}; pass --merge to write over its keys",
          entry->key);
    }
  }
}

// Writes the records from `first_index` on, except those of the catalog, all of which it returns.
CatalogRecords WriteRecords(DumpReader& reader, uint64_t first_index, WritePipeline& pipeline,
                            WriteCheckpoint& checkpoint) {
  CatalogRecords catalog;
  const auto get_fraction = [&](uint64_t index) {
    return static_cast<double>(index) /
           static_cast<double>(std::max<uint64_t>(reader.GetRecordCount(), 1));
  };
  Progress progress("Restored", "records", first_index, get_fraction(first_index));
  uint64_t index = 0;
  for (auto block = std::make_shared<DumpBlock>(); reader.ReadRecords(*block);
       block = std::make_shared<DumpBlock>()) {
    const size_t mean_item_bytes =
        block->payload.size() / std::max<size_t>(block->entries.size(), 1);
    size_t batch_size = pipeline.PlanBatch(mean_item_bytes);
    std::vector<WriteItem> items;
    for (const ScanEntry& entry : block->entries) {
      const bool is_catalog = entry.key.starts_with(client::kCatalogKeyPrefix);
      if ((is_catalog || index >= first_index) &&
          !reader.GetSupersededRecords().Contains(entry.key, index)) {
        if (is_catalog) {
          catalog.emplace(entry.key, entry.value);
        } else {
          items.push_back(
              {.key = entry.key, .value = entry.value, .expiry_time = entry.expiry_time});
        }
      }
      ++index;
      const bool is_last = &entry == &block->entries.back();
      if (items.size() < (is_last ? 1 : batch_size)) continue;
      if (checkpoint.IsSaveDue()) checkpoint.Save(pipeline.GetWrittenPosition());
      pipeline.SubmitItems(std::exchange(items, {}), index, block);
      batch_size = pipeline.PlanBatch(mean_item_bytes);
      progress.Update(index, get_fraction(index));
    }
  }
  pipeline.WaitUntilWritten();
  return catalog;
}

// The tables appear only once they have all their rows. From then on they can be dropped, which
// deletes rows before the checkpoint, so a repeated restore must write every record again.
void WriteCatalog(Client& client, const CatalogRecords& catalog, WritePipeline& pipeline,
                  WriteCheckpoint& checkpoint) {
  if (catalog.empty()) return;
  CheckTablesAreRestored(client, catalog);
  checkpoint.Save(0);
  std::vector<WriteItem> items;
  for (const auto& [key, value] : catalog) items.push_back({.key = key, .value = value});
  pipeline.SubmitItems(std::move(items), pipeline.GetWrittenPosition(), nullptr);
  pipeline.WaitUntilWritten();
}

void RunRestore(const DumpFlags& flags) {
  if (flags.is_check_only) {
    fmt::print("The dump is intact and has {} records.\n", CheckDump(flags.path).GetRecordCount());
    return;
  }
  Client client(flags.MakeClientOptions());
  DumpReader reader = CheckDump(flags.path);
  WriteCheckpoint checkpoint(client, "restore", std::to_string(reader.GetDumpId()));
  const uint64_t first_index = flags.should_restart ? 0 : checkpoint.GetLoadedPosition();
  if (checkpoint.GetLoadedState() != WriteCheckpoint::State::kResumable) {
    // A table ID contains the second of its creation, so later tables differ from the dump's.
    std::this_thread::sleep_until(
        std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()));
    CheckTargetIsEmpty(client, flags.should_merge);
  } else if (!flags.should_restart) {
    fmt::print(stderr, "Resuming after {} records.\n", first_index);
  }
  WritePipeline pipeline(client, flags.max_rate, first_index);
  const CatalogRecords catalog = WriteRecords(reader, first_index, pipeline, checkpoint);
  WriteCatalog(client, catalog, pipeline, checkpoint);
  checkpoint.Remove();
  fmt::print("Restored {} records.\n", reader.GetRecordCount());
}

}  // namespace

void AddDumpCommands(CLI::App& app) {
  const auto flags = std::make_shared<DumpFlags>();
  CLI::App* const dump = app.add_subcommand("dump", "Write all keys and tables to a file");
  dump->add_option("file", flags->path, "The dump")->required();
  flags->AddOutputFlags(*dump);
  dump->callback([flags] { RunDump(*flags); });

  CLI::App* const restore = app.add_subcommand("restore", "Write a dump to an empty cluster");
  restore->add_option("file", flags->path, "The dump")->required();
  restore->add_flag("--check", flags->is_check_only, "Only check the file; needs no cluster");
  restore->add_flag("--merge", flags->should_merge, "Accept a cluster with keys, but no tables");
  flags->AddResumeFlags(*restore);
  restore->callback([flags] { RunRestore(*flags); });
}

}  // namespace slotkv::tools
