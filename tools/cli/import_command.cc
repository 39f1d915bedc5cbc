#include <algorithm>
#include <memory>

#include "tools/bulk/import_plan.h"
#include "tools/bulk/progress.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct ImportFlags : BulkFlags {
  std::string table;
  bool creates_version = false;
  std::string ids_path;
  std::string rows_path;
  std::string job_name;
};

void RunImport(const ImportFlags& flags) {
  ImportInput input(flags.ids_path, flags.rows_path);
  Client client(flags.MakeClientOptions());
  Client row_client(flags.MakeWriterOptions(client.GetClusterId()));
  std::optional<Progress> progress;
  const auto report_progress = [&](uint64_t row_count) {
    const double fraction = static_cast<double>(row_count) /
                            static_cast<double>(std::max<uint64_t>(input.GetRowCount(), 1));
    if (!progress) progress.emplace("Imported", "rows", row_count, fraction);
    progress->Update(row_count, fraction);
  };
  const bulk::ImportOptions options{
      .table = flags.table,
      .creates_version = flags.creates_version,
      .job_name = flags.job_name,
      .should_restart = flags.should_restart,
      .should_resume = flags.should_resume,
      .should_overwrite = flags.should_overwrite,
      .max_rate = flags.max_rate,
      .on_notice = [](const std::string& notice) { fmt::print(stderr, "{}\n", notice); },
      .on_progress = report_progress};
  const auto [table, row_count, unfinished_jobs] = ImportFiles(client, row_client, input, options);
  progress.reset();
  fmt::print("Imported {} rows into table {}{} ({}, dimension {}).\n", row_count, flags.table,
             flags.creates_version ? fmt::format("@{}", table.table_id) : "",
             GetDataTypeName(table.schema.dtype), table.schema.dimension);
  for (const protocol::JobRecord& job : unfinished_jobs) {
    fmt::print("The table stays hidden until the import with {} has finished.\n", job.name);
  }
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ImportFlags>();
  CLI::App* const command = app.add_subcommand("import", "Write the rows of .npy files to a table");
  command->add_option("--table", flags->table, "NAME, which is created if absent, or NAME@VERSION")
      ->required();
  command->add_flag("--new-version", flags->creates_version,
                    "Write a new, staged version of the table");
  command
      ->add_option("--ids", flags->ids_path, ".npy file of n integer IDs; default: the row numbers")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  command->add_option("--rows", flags->rows_path, ".npy file of shape (n, dimension)")->required();
  command->add_option(
      "--job", flags->job_name,
      "Replace an unfinished import of this name; default: one from the same files");
  flags->AddResumeFlags(*command);
  command->callback([flags] { RunImport(*flags); });
}

}  // namespace slotkv::tools
