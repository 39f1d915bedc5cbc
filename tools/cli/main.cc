#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>
#include <span>
#include <string_view>

#include "tools/cli/commands.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace {

// CLI11 takes "++" for the end of a subcommand, so `put KEY ++` would store standard input.
void RefuseSubcommandTerminator(std::span<char*> arguments) {
  std::string_view previous_argument;
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument == "++" && previous_argument != "--if-equal") {
      slotkv::tools::ThrowError("the argument ++ must follow --, as in: slotkv put -- KEY ++");
    }
    previous_argument = argument;
  }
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
  try {
    slotkv::tools::ReserveStandardDescriptors();
    RefuseSubcommandTerminator(std::span(argv, argc));
    app.parse(argc, argv);
    if (std::fflush(stdout) != 0)
      slotkv::tools::ThrowSystemError("cannot write to standard output");
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : slotkv::tools::kFailureExitCode;
  } catch (const slotkv::tools::KeyNotFoundError& error) {
    return ReportError(error, slotkv::tools::kNotFoundExitCode);
  } catch (const slotkv::tools::ConditionFailedError& error) {
    return ReportError(error, slotkv::tools::kConditionFailedExitCode);
  } catch (const std::exception& error) {
    return ReportError(error, slotkv::tools::kFailureExitCode);
  }
}
