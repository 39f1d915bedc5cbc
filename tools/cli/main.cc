#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <exception>
#include <iostream>
#include <span>
#include <string>

#include "tools/cli/commands.h"
#include "tools/common/arguments.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace {

// CLI11 converts an empty argument to zero, and most commands take empty text for an absent option.
// An unset shell variable would then stop node 0, or skip a check.
void RefuseEmptyArguments(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    const std::string name = option->get_name();
    if (name == "key" || name == "value" || name == "--if-equal") continue;
    option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* const subcommand : command.get_subcommands({})) RefuseEmptyArguments(*subcommand);
}

bool HasPositionalArgument(const CLI::App& command) {
  const auto is_given = [](const CLI::Option* option) {
    return option->get_positional() && option->count() > 0;
  };
  return !command.get_options(is_given).empty() ||
         std::ranges::any_of(command.get_subcommands(), [](const CLI::App* subcommand) {
           return HasPositionalArgument(*subcommand);
         });
}

int ReportError(const std::exception& error, int exit_code) {
  std::fputs(fmt::format("slotkv: {}\n", error.what()).c_str(), stderr);
  return exit_code;
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Runs, administers and queries slotkv clusters", "slotkv");
  app.set_version_flag("--version", SLOTKV_VERSION);
  app.require_subcommand(1);
  slotkv::tools::AddLocalCommands(app);
  slotkv::tools::AddClusterCommands(app);
  slotkv::tools::AddKeyCommands(app);
  slotkv::tools::AddImportCommand(app);
  slotkv::tools::AddExportCommand(app);
  slotkv::tools::AddDumpCommands(app);
  slotkv::tools::AddTableCommands(app);
  slotkv::tools::AddTopCommand(app);
  RefuseEmptyArguments(app);
  try {
    slotkv::tools::ReserveStandardDescriptors();
    slotkv::tools::ParseArguments(app, std::span(argv, argc));
    if (std::fflush(stdout) != 0)
      slotkv::tools::ThrowSystemError("cannot write to standard output");
    return 0;
  } catch (const CLI::ParseError& error) {
    // In `put KEY -h`, the request for help may have been meant as the value.
    if (HasPositionalArgument(app)) {
      app.exit(error, std::cerr);
      return slotkv::tools::kFailureExitCode;
    }
    return app.exit(error) == 0 ? 0 : slotkv::tools::kFailureExitCode;
  } catch (const slotkv::tools::KeyNotFoundError& error) {
    return ReportError(error, slotkv::tools::kNotFoundExitCode);
  } catch (const slotkv::tools::ConditionFailedError& error) {
    return ReportError(error, slotkv::tools::kConditionFailedExitCode);
  } catch (const std::exception& error) {
    return ReportError(error, slotkv::tools::kFailureExitCode);
  }
}
