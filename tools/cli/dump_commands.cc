// slotkv dump and slotkv restore.
#include <absl/strings/numbers.h>

#include <memory>

#include "bulk/dump/dump.h"
#include "bulk/restore/restore.h"
#include "tools/bulk/progress.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct DumpFlags : BulkFlags {
  std::string path;
  std::optional<std::string> previous_path;
  std::vector<std::string> increment_paths;
  std::vector<std::string> tables;
  bulk::Part part;
  bool is_check_only = false;
  bool should_merge = false;
};

// Prints to standard error. The last progress line lasts as long as a copy of the result.
bulk::Reporter MakeReporter() {
  struct Task {
    std::string_view verb;
    std::optional<Progress> progress;
  };
  const auto task = std::make_shared<Task>();
  const auto print_notice = [task](const std::string& notice) {
    task->progress.reset();
    fmt::print(stderr, "{}\n", notice);
  };
  const auto print_progress = [task](const bulk::TaskProgress& update) {
    if (std::exchange(task->verb, update.verb) != update.verb || !task->progress) {
      task->progress.emplace(std::string(update.verb), std::string(update.unit), update.count,
                             update.fraction);
    }
    task->progress->Update(update.count, update.fraction);
  };
  return {print_notice, print_progress};
}

void RunDump(const DumpFlags& flags) {
  Client client(flags.MakeClientOptions());
  const bulk::DumpResult result =
      bulk::ExecuteDump(client, {.path = flags.path,
                                 .previous_path = flags.previous_path,
                                 .tables = flags.tables,
                                 .part = flags.part,
                                 .should_overwrite = flags.should_overwrite,
                                 .should_resume = flags.should_resume,
                                 .max_rate = flags.max_rate,
                                 .reporter = MakeReporter()});
  fmt::print("Dumped {} records in {} bytes{}.\n", result.record_count, result.byte_count,
             flags.part.index == 0 ? "" : fmt::format(" as part {}", flags.part.index));
}

bulk::RestoreOptions MakeRestoreOptions(const DumpFlags& flags) {
  std::vector<std::filesystem::path> paths = {flags.path};
  paths.insert(paths.end(), flags.increment_paths.begin(), flags.increment_paths.end());
  return {.paths = std::move(paths),
          .tables = flags.tables,
          .part = flags.part,
          .should_merge = flags.should_merge,
          .should_restart = flags.should_restart,
          .should_resume = flags.should_resume,
          .should_overwrite = flags.should_overwrite,
          .max_rate = flags.max_rate,
          .reporter = MakeReporter()};
}

void RunRestore(const DumpFlags& flags) {
  if (flags.is_check_only) {
    const uint64_t record_count = bulk::CheckDump(MakeRestoreOptions(flags));
    fmt::print("{} is intact and has {} records.\n",
               flags.part.count == 1 ? "The dump" : "This part of the dump", record_count);
    return;
  }
  Client client(flags.MakeClientOptions());
  Client record_client(flags.MakeWriterOptions(client.GetClusterId()));
  const bulk::RestoreResult result =
      bulk::ExecuteRestore(client, record_client, MakeRestoreOptions(flags));
  fmt::print("Restored {} records.\n", result.record_count);
  if (flags.part.count == 1) return;
  fmt::print("{}\n", result.is_complete
                         ? "All parts have finished, and the restore is complete."
                         : "The restore is complete once its other parts have finished.");
}

void AddSharedFlags(CLI::App& command, DumpFlags& flags, const std::string& table_description) {
  command.add_option("--table", flags.tables, table_description)->allow_extra_args(false);
  const auto parse_part = [&flags](const std::string& text) {
    const size_t separator = text.find('/');
    if (separator == std::string::npos ||
        !absl::SimpleAtoi(text.substr(0, separator), &flags.part.index) ||
        !absl::SimpleAtoi(text.substr(separator + 1), &flags.part.count)) {
      throw CLI::ValidationError("--part",
                                 fmt::format("{:?} is not INDEX/COUNT, such as 0/4", text));
    }
  };
  command
      .add_option_function<std::string>(
          "--part", parse_part,
          "The share of this process; run the command once for each INDEX from 0 to COUNT - 1")
      ->type_name("INDEX/COUNT");
}

}  // namespace

void AddDumpCommands(CLI::App& app) {
  const auto flags = std::make_shared<DumpFlags>();
  CLI::App* const dump =
      app.add_subcommand("dump", "Write the keys and tables of one point in time to a file");
  dump->add_option("file", flags->path, "The dump")->required();
  dump->add_option("--since", flags->previous_path,
                   "Write only the changes since this dump or increment");
  AddSharedFlags(*dump, *flags, "Write only this table; may be repeated");
  flags->AddOutputFlags(*dump);
  dump->get_option("--resume")->description("Continue an interrupted run");
  dump->callback([flags] { RunDump(*flags); });

  CLI::App* const restore = app.add_subcommand(
      "restore", "Write a dump to an empty cluster, or some of its tables to any cluster");
  restore->add_option("file", flags->path, "The dump")->required();
  restore->add_option("increments", flags->increment_paths, "Its increments, oldest first");
  AddSharedFlags(*restore, *flags, "Publish only this table, as a new version; may be repeated");
  restore->add_flag("--check", flags->is_check_only, "Only check the files; needs no cluster");
  restore->add_flag("--merge", flags->should_merge, "Accept a cluster with keys, but no tables");
  flags->AddResumeFlags(*restore);
  restore->callback([flags] { RunRestore(*flags); });
}

}  // namespace slotkv::tools
