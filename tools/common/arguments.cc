#include "tools/common/arguments.h"

#include <algorithm>
#include <string>
#include <vector>

#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

const CLI::App* FindSubcommand(const CLI::App& command, const std::string& name) {
  const auto matches = command.get_subcommands(
      [&](const CLI::App* candidate) { return candidate->check_name(name); });
  return matches.empty() ? nullptr : matches.front();
}

bool IsOptionWithValue(const CLI::App& command, const std::string& name) {
  const CLI::Option* const option =
      name.starts_with("--") ? command.get_option_no_throw(name) : nullptr;
  return option != nullptr && option->get_items_expected_min() > 0;
}

}  // namespace

void ParseArguments(CLI::App& app, std::span<char* const> arguments) {
  std::vector<std::string> result;
  const CLI::App* command = &app;
  bool expects_value = false;
  bool has_separator = false;
  for (const std::string argument : arguments.subspan(1)) {
    result.push_back(argument);
    if (std::exchange(expects_value, false) || has_separator) continue;
    // CLI11 takes "++" for the end of a subcommand, and "-hTEXT" for "-h -TEXT".
    if (argument == "++" || (argument.starts_with("-h") && argument != "-h")) {
      ThrowError("the argument {} must follow --, as in: slotkv put -- KEY {}", argument, argument);
    }
    if (argument == "--") {
      has_separator = true;
    } else if (const CLI::App* const subcommand = FindSubcommand(*command, argument)) {
      command = subcommand;
    } else if (argument.ends_with('=') &&
               IsOptionWithValue(*command, argument.substr(0, argument.size() - 1))) {
      result.back().pop_back();
      result.emplace_back();
    } else {
      expects_value = IsOptionWithValue(*command, argument);
    }
  }
  // Otherwise `put KEY --` would store standard input.
  if (has_separator && result.back() == "--" && std::ranges::count(result, "--") == 1) {
    ThrowError("no argument follows --; to pass the text --, write it twice");
  }
  std::ranges::reverse(result);
  app.parse(std::move(result));
}

}  // namespace slotkv::tools
