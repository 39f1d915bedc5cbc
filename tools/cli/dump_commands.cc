// slotkv dump and slotkv restore.
#include <memory>
#include <random>

#include "client/table/table_catalog.h"
#include "tools/bulk/dump_format.h"
#include "tools/bulk/dump_restorer.h"
#include "tools/bulk/dumped_tables.h"
#include "tools/bulk/scan_output.h"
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
                     .start_records = DumpedTables::ReadCatalogRecords(client),
                     .should_overwrite = flags.should_overwrite,
                     .should_resume = flags.should_resume,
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
  const auto append_record = [&](const ScanEntry& entry) {
    AppendDumpRecord(payload, entry);
    if (payload.size() >= kDumpBlockBytes) write_block(DumpBlockType::kRecords);
  };
  DumpedTables tables(client, output.GetStartRecords());
  const auto write_record = [&](const ScanEntry& entry) {
    if (tables.ShouldOmit(entry.key)) return false;
    append_record(entry);
    return true;
  };
  output.RunScan(client, {}, "records", write_record,
                 [&] { write_block(DumpBlockType::kRecords); });
  const DumpedTables::Records catalog_records = tables.FinishCatalog();
  for (const auto& [key, value] : catalog_records) append_record({.key = key, .value = value});
  write_block(DumpBlockType::kRecords);
  const uint64_t record_count = output.GetRecordCount() + catalog_records.size();
  payload = EncodeDumpTrailer(record_count, output.GetSupersededRecords());
  write_block(DumpBlockType::kTrailer);
  output.Publish();
  fmt::print("Dumped {} records in {} bytes.\n", record_count, file.GetSize());
}

void RunRestore(const DumpFlags& flags) {
  if (flags.is_check_only) {
    fmt::print("The dump is intact and has {} records.\n",
               DumpRestorer(flags.path).GetRecordCount());
    return;
  }
  Client client(flags.MakeClientOptions());
  Client record_client(flags.MakeWriterOptions(client.GetClusterId()));
  const protocol::CatalogVersion start_version = client::ReadCatalog(client).version;
  DumpRestorer restorer(flags.path);
  restorer.Restore(client, record_client, start_version,
                   {.max_rate = flags.max_rate,
                    .should_merge = flags.should_merge,
                    .should_restart = flags.should_restart,
                    .should_resume = flags.should_resume,
                    .should_overwrite = flags.should_overwrite});
  fmt::print("Restored {} records.\n", restorer.GetRecordCount());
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
