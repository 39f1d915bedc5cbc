#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace slotkv::tools {

// Like CLI::App::parse(), but `--option=` has an empty value instead of the next argument, and an
// argument that CLI11 would misread is refused. `arguments` begins with the program's name.
void ParseArguments(CLI::App& app, std::span<char* const> arguments);

}  // namespace slotkv::tools
