// The command groups of the `slotkv` program. A command runs in its CLI11 callback and reports a
// failure by throwing.
#pragma once

#include <CLI/CLI.hpp>
#include <stdexcept>

namespace slotkv::tools {

inline constexpr int kFailureExitCode = 1;
inline constexpr int kNotFoundExitCode = 2;
inline constexpr int kConditionFailedExitCode = 3;

class KeyNotFoundError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ConditionFailedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void AddLocalCommands(CLI::App& app);      // slotkv local ...
void AddClusterCommands(CLI::App& app);    // slotkv cluster ...
void AddVerifyCommand(CLI::App& cluster);  // slotkv cluster verify
void AddKeyCommands(CLI::App& app);        // slotkv get|put|del
void AddImportCommand(CLI::App& app);      // slotkv import
void AddExportCommand(CLI::App& app);      // slotkv export
void AddDumpCommands(CLI::App& app);       // slotkv dump|restore
void AddTableCommands(CLI::App& app);      // slotkv table ...
void AddTopCommand(CLI::App& app);         // slotkv top

}  // namespace slotkv::tools
