#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <optional>

#include "protocol/limits.h"
#include "slotkv/client.h"
#include "tools/cli/commands.h"
#include "tools/cli/connection_flags.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"

namespace slotkv::tools {
namespace {

struct KeyFlags {
  ConnectionFlags connection;
  double timeout_seconds = 10;
  bool is_hex_key = false;
  std::string key;
  std::optional<std::string> value;
  std::string value_file = "-";
  std::optional<std::string> time_to_live;
  bool should_keep_expiry = false;
  Condition condition = Condition::kNone;
  std::string expected_value;
};

std::string DecodeKey(const KeyFlags& flags) {
  if (!flags.is_hex_key) return flags.key;
  if (flags.key.size() % 2 != 0 || !std::ranges::all_of(flags.key, absl::ascii_isxdigit)) {
    ThrowError("key {:?} is not an even number of hexadecimal digits", flags.key);
  }
  return absl::HexStringToBytes(flags.key);
}

Client CreateClient(const KeyFlags& flags) {
  return Client(flags.connection.LoadClientOptions(flags.timeout_seconds));
}

void CheckStatus(Status status) {
  if (status == Status::kNotFound) throw KeyNotFoundError("key not found");
  if (status == Status::kConditionFailed) throw ConditionFailedError(DescribeStatus(status).data());
  if (status != Status::kOk) ThrowError("{}", DescribeStatus(status));
}

void RunGet(const KeyFlags& flags) {
  const std::string key = DecodeKey(flags);
  std::string value;
  CheckStatus(CreateClient(flags).Get(key, value));
  if (isatty(STDOUT_FILENO) != 0) value.push_back('\n');
  if (std::fwrite(value.data(), 1, value.size(), stdout) != value.size() ||
      std::fflush(stdout) != 0) {
    ThrowSystemError("cannot write the value to standard output");
  }
}

void WriteKey(const KeyFlags& flags, std::string_view key, std::optional<std::string_view> value) {
  using std::chrono::milliseconds;
  WriteItem item{.key = key,
                 .value = value,
                 .condition = flags.condition,
                 .should_keep_expiry = flags.should_keep_expiry,
                 .expected_value = flags.expected_value};
  if (flags.time_to_live) {
    item.time_to_live =
        std::chrono::ceil<milliseconds>(ParseDuration(*flags.time_to_live, milliseconds(1)));
  }
  CreateClient(flags).WriteBatch({&item, 1});
  CheckStatus(item.status);
}

void RunPut(const KeyFlags& flags) {
  const std::string key = DecodeKey(flags);
  // One byte more than the limit suffices for the client to refuse the value.
  const std::string value =
      flags.value ? *flags.value : ReadFile(flags.value_file, protocol::kMaxValueBytes + 1);
  WriteKey(flags, key, value);
}

void RunDelete(const KeyFlags& flags) { WriteKey(flags, DecodeKey(flags), std::nullopt); }

}  // namespace

void AddKeyCommands(CLI::App& app) {
  const auto flags = std::make_shared<KeyFlags>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* const command = app.add_subcommand(name, description);
    command->add_option("key", flags->key, "The key")->required();
    command->add_flag("--hex-key", flags->is_hex_key, "The key is given in hexadecimal");
    command->add_option("--timeout", flags->timeout_seconds, "Timeout in seconds")
        ->check(CLI::Range(0.001, 86400.0))
        ->capture_default_str();
    flags->connection.AddTo(*command);
    return command->callback([flags, run] { run(*flags); });
  };
  add_command("get", "Write a value to standard output; exit with 2 if the key is absent", RunGet);
  CLI::App* const put = add_command("put", "Store a value", RunPut);
  CLI::Option* const value = put->add_option_function<std::string>(
      "value", [flags](const std::string& text) { flags->value = text; },
      "The value; default: standard input");
  put->add_option("--value-file", flags->value_file, "File with the value")->excludes(value);
  CLI::Option* const time_to_live = put->add_option_function<std::string>(
      "--ttl", [flags](const std::string& text) { flags->time_to_live = text; },
      "Time to live, such as 90s or 24h; default: the key does not expire");
  put->add_flag("--keep-ttl", flags->should_keep_expiry, "Keep the key's expiry time")
      ->excludes(time_to_live);

  const auto add_if_equal = [flags](CLI::App& command) {
    return command.add_option_function<std::string>(
        "--if-equal",
        [flags](const std::string& text) {
          flags->condition = Condition::kIfEqual;
          flags->expected_value = text;
        },
        "Exit with 3, and change nothing, unless the key has this value");
  };
  CLI::Option* const if_equal = add_if_equal(*put);
  CLI::Option* const if_absent =
      put->add_flag_callback(
             "--if-absent", [flags] { flags->condition = Condition::kIfAbsent; },
             "The same, unless the key is absent")
          ->excludes(if_equal);
  put->add_flag_callback(
         "--if-present", [flags] { flags->condition = Condition::kIfPresent; },
         "The same, unless the key exists")
      ->excludes(if_equal, if_absent);
  add_if_equal(*add_command("del", "Delete a key, whether or not it exists", RunDelete));
}

}  // namespace slotkv::tools
