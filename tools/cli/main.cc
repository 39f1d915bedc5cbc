#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>

#include "tools/cli/commands.h"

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
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : slotkv::tools::kFailureExitCode;
  } catch (const slotkv::tools::KeyNotFoundError& error) {
    fmt::print(stderr, "slotkv: {}\n", error.what());
    return slotkv::tools::kNotFoundExitCode;
  } catch (const slotkv::tools::ConditionFailedError& error) {
    fmt::print(stderr, "slotkv: {}\n", error.what());
    return slotkv::tools::kConditionFailedExitCode;
  } catch (const std::exception& error) {
    fmt::print(stderr, "slotkv: {}\n", error.what());
    return slotkv::tools::kFailureExitCode;
  }
}
