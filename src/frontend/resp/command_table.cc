#include "frontend/resp/command_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "frontend/resp/commands.h"
#include "frontend/resp/conditional_commands.h"
#include "frontend/resp/monitor_commands.h"
#include "frontend/resp/scan_command.h"

namespace slotkv::frontend {
namespace {

using protocol::RespWriter;
using enum CommandSpec::Access;

// Bounds the replies of commands that answer each argument.
constexpr size_t kMaxKeylessArgumentCount = 256;
constexpr size_t kMaxEscapedBytes = 128;

void ExecuteCommandInfo(CommandCall& call);
void ExecuteCommandCount(CommandCall& call);
void ExecuteCommandDocs(CommandCall& call);
void ExecuteCommandGetKeys(CommandCall& call);

constexpr CommandSpec kClientCommands[] = {
    {"client|setname", 3, ExecuteClientSetName, "connection", "Names the connection.", kAnyRole},
    {"client|getname", 2, ExecuteClientGetName, "connection", "Returns the connection's name.",
     kAnyRole},
    {"client|setinfo", 4, ExecuteClientSetInfo, "connection", "Records the client library.",
     kAnyRole},
    {"client|id", 2, ExecuteClientId, "connection", "Returns the connection's ID.", kAnyRole},
    {"client|info", 2, ExecuteClientInfo, "connection", "Describes the connection.", kAnyRole},
};

constexpr CommandSpec kClusterCommands[] = {
    {"cluster|slots", 2, ExecuteTopology<TopologyFormat::kSlots>, "cluster",
     "Lists the nodes of each slot range.", kAnyRole},
    {"cluster|shards", 2, ExecuteTopology<TopologyFormat::kShards>, "cluster",
     "Lists the slots and nodes of each shard.", kAnyRole},
    {"cluster|nodes", 2, ExecuteTopology<TopologyFormat::kNodes>, "cluster",
     "Lists the nodes and their slots as text.", kAnyRole},
    {"cluster|info", 2, ExecuteTopology<TopologyFormat::kInfo>, "cluster",
     "Summarizes the slot map.", kAnyRole},
    {"cluster|myid", 2, ExecuteClusterMyId, "cluster", "Returns this node's name.", kAnyRole},
    {"cluster|keyslot", 3, ExecuteClusterKeySlot, "cluster", "Returns the slot of a key.",
     kAnyRole},
};

constexpr CommandSpec kCommandCommands[] = {
    {"command|count", 2, ExecuteCommandCount, "server", "Counts the commands.", kAnyRole},
    {"command|info", -2, ExecuteCommandInfo, "server", "Returns the arity and keys of commands.",
     kAnyRole},
    {"command|docs", -2, ExecuteCommandDocs, "server", "Returns the summaries of commands.",
     kAnyRole},
    {"command|getkeys", -3, ExecuteCommandGetKeys, "server", "Returns the keys of a command.",
     kAnyRole},
};

constexpr CommandSpec kConfigCommands[] = {
    {"config|get", -3, ExecuteConfigGet, "server", "Returns the parameters that match patterns.",
     kAnyRole},
};

// Those that show keys need the permission to read.
constexpr CommandSpec kSlowLogCommands[] = {
    {"slowlog|get", -2, ExecuteSlowLogGet, "server", "Lists the latest slow requests.", kRead},
    {"slowlog|len", 2, ExecuteSlowLogLength, "server", "Counts the slow requests.", kAnyRole},
    {"slowlog|reset", 2, ExecuteSlowLogReset, "server", "Clears the slow-request log.", kAdmin},
};

constexpr CommandSpec kSlotkvCommands[] = {
    {"slotkv|getrows", -4, ExecuteGetRows, "string", "Reads rows of a table.", kRead},
    {"slotkv|hotkeys", 2, ExecuteHotKeys, "server", "Lists this node's busiest keys.", kRead},
    {"slotkv|hotslots", 2, ExecuteHotSlots, "server", "Lists this node's busiest slots.", kAnyRole},
    {"slotkv|leaders", 2, ExecuteTopology<TopologyFormat::kSlots, /*kShowsLeaders=*/true>,
     "cluster", "Lists the leader of each slot range.", kAnyRole},
    {"slotkv|status", 2, ExecuteStatus, "cluster", "Describes the cluster in JSON.", kAnyRole},
    {"slotkv|admin", 3, ExecuteAdmin, "cluster", "Executes a JSON administration request.", kAdmin},
};

// For a command whose only key is its first argument.
constexpr CommandSpec MakeKeyCommand(std::string_view name, int arity,
                                     void (*handler)(CommandCall&), std::string_view group,
                                     std::string_view summary, CommandSpec::Access access) {
  return {name, arity, handler, group, summary, access, {1, 1, 1}};
}

// Searched in order, so the most frequent commands are first.
constexpr CommandSpec kCommands[] = {
    {"get", 2, ExecuteGet, "string", "Reads one key.", kRead, {1, 1, 1}},
    {"set", -3, ExecuteSet, "string", "Durably writes one key.", kWrite, {1, 1, 1}},
    {"mget", -2, ExecuteMultiGet, "string", "Reads keys of any slots.", kRead, {1, -1, 1}},
    {"mset", -3, ExecuteMultiSet, "string", "Writes keys of one slot.", kWrite, {1, -1, 2}},
    {"del", -2, ExecuteDelete, "generic", "Deletes keys of one slot.", kWrite, {1, -1, 1}},
    {"unlink", -2, ExecuteDelete, "generic", "Is equivalent to DEL.", kWrite, {1, -1, 1}},
    {"exists", -2, ExecuteExists, "generic", "Counts the keys that exist.", kRead, {1, -1, 1}},
    MakeKeyCommand("setnx", 3, ExecuteSetIfAbsent, "string", "Writes a key that is absent.",
                   kWrite),
    MakeKeyCommand("setex", 4, ExecuteInFormat<SetWithTimeToLive, kSeconds>, "string",
                   "Writes a key that expires.", kWrite),
    MakeKeyCommand("psetex", 4, ExecuteInFormat<SetWithTimeToLive, kMilliseconds>, "string",
                   "Is SETEX in milliseconds.", kWrite),
    MakeKeyCommand("getset", 3, ExecuteGetAndSet, "string", "Exchanges a key's value.", kWrite),
    MakeKeyCommand("getdel", 2, ExecuteGetAndDelete, "string", "Reads and deletes a key.", kWrite),
    MakeKeyCommand("getex", -2, ExecuteGetAndExpire, "string", "Reads a key and sets its expiry.",
                   kWrite),
    MakeKeyCommand("delifeq", 3, ExecuteDeleteIfEqual, "string", "Deletes a key that has a value.",
                   kWrite),
    MakeKeyCommand("expire", -3, ExecuteInFormat<ChangeExpiry, kSeconds>, "generic",
                   "Sets a key's time to live.", kWrite),
    MakeKeyCommand("pexpire", -3, ExecuteInFormat<ChangeExpiry, kMilliseconds>, "generic",
                   "Is EXPIRE in milliseconds.", kWrite),
    MakeKeyCommand("expireat", -3, ExecuteInFormat<ChangeExpiry, kUnixSeconds>, "generic",
                   "Sets a key's expiry time.", kWrite),
    MakeKeyCommand("pexpireat", -3, ExecuteInFormat<ChangeExpiry, kUnixMilliseconds>, "generic",
                   "Is EXPIREAT in milliseconds.", kWrite),
    MakeKeyCommand("persist", 2, ExecutePersist, "generic", "Removes a key's expiry time.", kWrite),
    MakeKeyCommand("ttl", 2, ExecuteInFormat<ReadExpiry, ReplyFormat::kSecondsToLive>, "generic",
                   "Returns a key's time to live.", kRead),
    MakeKeyCommand("pttl", 2, ExecuteInFormat<ReadExpiry, ReplyFormat::kMillisecondsToLive>,
                   "generic", "Is TTL in milliseconds.", kRead),
    MakeKeyCommand("expiretime", 2, ExecuteInFormat<ReadExpiry, ReplyFormat::kExpirySeconds>,
                   "generic", "Returns a key's expiry time.", kRead),
    MakeKeyCommand("pexpiretime", 2, ExecuteInFormat<ReadExpiry, ReplyFormat::kExpiryMilliseconds>,
                   "generic", "Is EXPIRETIME in milliseconds.", kRead),
    {"msetnx", -3, ExecuteMultiSetIfAbsent, "string", "Writes absent keys.", kWrite, {1, -1, 2}},
    {"ping", -1, ExecutePing, "connection", "Returns PONG or its argument.", kAnyRole},
    {"echo", 2, ExecuteEcho, "connection", "Returns its argument.", kAnyRole},
    {"quit", -1, ExecuteQuit, "connection", "Closes the connection.", kBeforeAuthentication},
    {"auth", -2, ExecuteAuth, "connection", "Authenticates.", kBeforeAuthentication},
    {"hello", -1, ExecuteHello, "connection", "Selects RESP2 or RESP3.", kBeforeAuthentication},
    {"select", 2, ExecuteSelect, "connection", "Accepts database 0.", kAnyRole},
    {"readonly", 1, ExecuteReadOnly, "cluster", "Lets followers answer reads, linearizably.",
     kAnyRole},
    {"readwrite", 1, ExecuteReadWrite, "cluster", "Reverts READONLY.", kAnyRole},
    {"multi", 1, ExecuteMulti, "transactions", "Refuses every command up to EXEC or DISCARD.",
     kAnyRole},
    {"exec", 1, ExecuteExec, "transactions", "Ends MULTI with an error.", kAnyRole},
    {"discard", 1, ExecuteDiscard, "transactions", "Ends MULTI.", kAnyRole},
    {"role", 1, ExecuteRole, "server", "Describes this node as a primary.", kAnyRole},
    {"info", -1, ExecuteInfo, "server", "Returns this node's statistics.", kAnyRole},
    {"dbsize", 1, ExecuteDatabaseSize, "server", "Counts the keys of this node's shard.", kRead},
    {"scan", -2, ExecuteScan, "generic", "Lists the keys of this node's shard.", kRead},
    {"client", -2, nullptr, "connection", "Connection commands.", kAnyRole, {}, kClientCommands},
    {"cluster", -2, nullptr, "cluster", "Slot map commands.", kAnyRole, {}, kClusterCommands},
    {"command",
     -1,
     ExecuteCommandInfo,
     "server",
     "Lists commands.",
     kAnyRole,
     {},
     kCommandCommands},
    {"config", -2, nullptr, "server", "Parameter commands.", kAnyRole, {}, kConfigCommands},
    {"slowlog", -2, nullptr, "server", "Slow-request commands.", kAnyRole, {}, kSlowLogCommands},
    {"slotkv", -2, nullptr, "cluster", "Administration commands.", kAnyRole, {}, kSlotkvCommands},
};

constexpr bool StatesAccess(const CommandSpec& spec) {
  return spec.access != kUnspecified && std::ranges::all_of(spec.subcommands, StatesAccess);
}
static_assert(std::ranges::all_of(kCommands, StatesAccess), "a command's row lacks its access");

// `prefix_size` is the number of bytes of each name in `specs` that `name` omits.
const CommandSpec* FindSpec(std::span<const CommandSpec> specs, size_t prefix_size,
                            std::string_view name) {
  const auto spec = std::ranges::find_if(specs, [&](const CommandSpec& candidate) {
    return MatchesKeyword(name, candidate.name.substr(prefix_size));
  });
  return spec == specs.end() ? nullptr : &*spec;
}

// Returns the commands that the arguments of COMMAND INFO or DOCS name, with null for an unknown
// name, or all commands if there are no names.
std::vector<const CommandSpec*> SelectCommands(Arguments arguments) {
  std::vector<const CommandSpec*> specs;
  if (arguments.size() <= 2) {
    for (const CommandSpec& spec : kCommands) specs.push_back(&spec);
    return specs;
  }
  for (const std::string_view name : arguments.subspan(2)) {
    const size_t separator = name.find('|');
    const CommandSpec* const spec = FindCommand(name.substr(0, separator));
    const bool is_subcommand = spec != nullptr && separator != std::string_view::npos;
    specs.push_back(is_subcommand ? FindSpec(spec->subcommands, 0, name) : spec);
  }
  return specs;
}

// Adds a set that is empty if `element` is.
void AddSingletonSet(RespWriter& reply, std::string_view element) {
  reply.BeginSet(element.empty() ? 0 : 1);
  if (!element.empty()) reply.AddSimpleString(element);
}

void AddKeySpecification(RespWriter& reply, const CommandSpec& spec) {
  reply.BeginMap(3);
  reply.AddBulkString("flags");
  AddSingletonSet(reply, spec.access == kRead ? "RO" : "RW");
  reply.AddBulkString("begin_search");
  reply.BeginMap(2);
  reply.AddField("type", "index");
  reply.AddBulkString("spec");
  reply.BeginMap(1);
  reply.AddField("index", spec.keys.first);
  reply.AddBulkString("find_keys");
  reply.BeginMap(2);
  reply.AddField("type", "range");
  reply.AddBulkString("spec");
  reply.BeginMap(3);
  reply.AddField("lastkey", spec.keys.last < 0 ? -1 : spec.keys.last - spec.keys.first);
  reply.AddField("keystep", spec.keys.step);
  reply.AddField("limit", int64_t{0});
}

void AddCommandRow(RespWriter& reply, const CommandSpec& spec) {
  constexpr std::string_view kFlags[] = {"", "no_auth", "", "readonly", "write", "admin"};
  constexpr std::string_view kCategories[] = {"", "@connection", "", "@read", "@write", "@admin"};
  reply.BeginArray(10);
  reply.AddBulkString(spec.name);
  reply.AddInteger(spec.arity);
  AddSingletonSet(reply, kFlags[static_cast<size_t>(spec.access)]);
  reply.AddInteger(spec.keys.first);
  reply.AddInteger(spec.keys.last);
  reply.AddInteger(spec.keys.step);
  AddSingletonSet(reply, kCategories[static_cast<size_t>(spec.access)]);
  reply.BeginSet(0);  // Tips.
  reply.BeginSet(spec.keys.first > 0 ? 1 : 0);
  if (spec.keys.first > 0) AddKeySpecification(reply, spec);
  reply.BeginArray(spec.subcommands.size());
  for (const CommandSpec& subcommand : spec.subcommands) AddCommandRow(reply, subcommand);
}

void AddCommandDocs(RespWriter& reply, const CommandSpec& spec) {
  reply.AddBulkString(spec.name);
  reply.BeginMap(spec.subcommands.empty() ? 2 : 3);
  reply.AddField("summary", spec.summary);
  reply.AddField("group", spec.group);
  if (spec.subcommands.empty()) return;
  reply.AddBulkString("subcommands");
  reply.BeginMap(spec.subcommands.size());
  for (const CommandSpec& subcommand : spec.subcommands) AddCommandDocs(reply, subcommand);
}

void ExecuteCommandInfo(CommandCall& call) {
  const std::vector<const CommandSpec*> specs = SelectCommands(call.arguments);
  call.reply.BeginArray(specs.size());
  for (const CommandSpec* const spec : specs) {
    if (spec == nullptr) {
      call.reply.AddNull();
    } else {
      AddCommandRow(call.reply, *spec);
    }
  }
}

void ExecuteCommandCount(CommandCall& call) { call.reply.AddInteger(std::size(kCommands)); }

void ExecuteCommandDocs(CommandCall& call) {
  std::vector<const CommandSpec*> specs = SelectCommands(call.arguments);
  std::erase(specs, nullptr);
  call.reply.BeginMap(specs.size());
  for (const CommandSpec* const spec : specs) AddCommandDocs(call.reply, *spec);
}

void ExecuteCommandGetKeys(CommandCall& call) {
  const Arguments arguments = call.arguments.subspan(2);
  const CommandSpec* const spec = FindCommand(arguments.front());
  if (spec == nullptr) return call.reply.AddError("ERR Invalid command specified");
  if (spec->keys.first == 0) return call.reply.AddError("ERR The command has no key arguments");
  if (!spec->AcceptsArgumentCount(arguments.size())) {
    return call.reply.AddError("ERR Invalid number of arguments specified for command");
  }
  call.reply.BeginArray(spec->keys.CountKeys(arguments.size()));
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (spec->keys.IsKey(index)) call.reply.AddBulkString(arguments[index]);
  }
}

std::string FormatUnknownCommandError(Arguments arguments) {
  std::string quoted_arguments;
  for (const std::string_view argument : arguments.subspan(1)) {
    if (quoted_arguments.size() >= kMaxEscapedBytes) break;
    quoted_arguments += fmt::format("'{}' ", EscapeArgument(argument));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}",
                     EscapeArgument(arguments.front()), quoted_arguments);
}

}  // namespace

const CommandSpec* FindCommand(std::string_view name) { return FindSpec(kCommands, 0, name); }

protocol::KeyLayout GetKeyLayout(std::string_view name) {
  const CommandSpec* const spec = FindCommand(name);
  return spec == nullptr ? protocol::KeyLayout{} : spec->keys;
}

const CommandSpec* ResolveCommand(Arguments arguments, RespWriter& reply) {
  const CommandSpec* spec = FindCommand(arguments.front());
  if (spec == nullptr) {
    reply.AddError(FormatUnknownCommandError(arguments));
    return nullptr;
  }
  if (!spec->subcommands.empty() && arguments.size() > 1) {
    const CommandSpec& container = *spec;
    spec = FindSpec(container.subcommands, container.name.size() + 1, arguments[1]);
    if (spec == nullptr) {
      reply.AddError(fmt::format("ERR unknown subcommand '{}'. Try COMMAND DOCS {}.",
                                 EscapeArgument(arguments[1]), container.name));
      return nullptr;
    }
  }
  if (!spec->AcceptsArgumentCount(arguments.size())) {
    reply.AddError(FormatArityError(spec->name));
    return nullptr;
  }
  if (spec->keys.first == 0 && spec->handler != ExecuteGetRows &&
      arguments.size() > kMaxKeylessArgumentCount) {
    reply.AddError(fmt::format("ERR '{}' with {} arguments exceeds the limit of {} arguments",
                               spec->name, arguments.size(), kMaxKeylessArgumentCount));
    return nullptr;
  }
  return spec;
}

bool IsAllowedInTransaction(const CommandSpec& spec) {
  return spec.group == "transactions" || spec.handler == ExecuteQuit;
}

std::string FormatArityError(std::string_view name) {
  return fmt::format("ERR wrong number of arguments for '{}' command", name);
}

std::string EscapeArgument(std::string_view argument) {
  return absl::CHexEscape({argument.data(), std::min(argument.size(), kMaxEscapedBytes)});
}

bool MatchesKeyword(std::string_view argument, std::string_view lower_case) {
  return std::ranges::equal(argument, lower_case, {},
                            [](char byte) { return absl::ascii_tolower(byte); });
}

}  // namespace slotkv::frontend
