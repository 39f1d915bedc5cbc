// The commands that describe or administer the node.
#include <fmt/core.h>
#include <fnmatch.h>

#include <vector>

#include "frontend/core.h"
#include "frontend/forwarding/key_count.h"
#include "frontend/monitoring/node_info.h"
#include "frontend/resp/commands.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using protocol::RespWriter;

// Bounds the arguments of INFO and CONFIG GET.
constexpr size_t kMaxNameBytes = 64;
constexpr size_t kMaxAdminRequestBytes = 512 * kKiB;

NodeState& GetNode(CommandCall& call) { return call.session.GetConnection().GetCore().GetNode(); }

// Returns the arguments from `first_index` on, without those that are too long to match a name.
std::vector<std::string> CopyNames(Arguments arguments, size_t first_index) {
  std::vector<std::string> names;
  for (const std::string_view name : arguments.subspan(first_index)) {
    const bool can_match = name.size() <= kMaxNameBytes && name.find('\0') == std::string::npos;
    names.emplace_back(can_match ? name : "");
  }
  return names;
}

void StartAdminRequest(CommandCall& call, std::string_view request) {
  call.session.StartControlOperation(
      [&host = GetNode(call).context.host, request = std::string(request)](
          RespWriter reply, Callback<void()> on_done) {
        host.ExecuteAdminRequest(request, [reply, on_done = std::move(on_done)](
                                              absl::StatusOr<std::string> result) mutable {
          if (result.ok()) {
            reply.AddBulkString(*result);
          } else {
            const bool is_retryable = absl::IsUnavailable(result.status());
            reply.AddError((is_retryable ? "TRYAGAIN " : "ERR ") +
                           std::string(result.status().message()));
          }
          on_done();
        });
      },
      /*is_administrative=*/true);
}

void StartKeyCount(CommandCall& call, ReplyFormat format) {
  const KeyCount count;
  call.session.StartQuery(OperationType::kKeyCount, /*slot=*/0, std::array{AsBytes(count)}, format);
}

}  // namespace

void ExecuteInfo(CommandCall& call) {
  // Any other INFO must not depend on other nodes.
  if (GetNode(call).ForwardsCommands() && call.arguments.size() == 2 &&
      MatchesKeyword(call.arguments[1], "keyspace")) {
    return StartKeyCount(call, ReplyFormat::kKeyspaceSection);
  }
  call.session.StartControlOperation(
      [&node = GetNode(call), sections = CopyNames(call.arguments, 1)](RespWriter reply,
                                                                       Callback<void()> on_done) {
        reply.AddText(FormatNodeInfo(node, sections));
        on_done();
      });
}

void ExecuteRole(CommandCall& call) {
  call.reply.BeginArray(3);
  call.reply.AddBulkString("master");
  call.reply.AddInteger(0);  // The replication offset.
  call.reply.BeginArray(0);  // The replicas.
}

void ExecuteDatabaseSize(CommandCall& call) {
  if (call.session.GetConnection().GetCore().GetMap().version == 0) {
    return call.reply.AddError(kNoMapError);
  }
  if (GetNode(call).ForwardsCommands()) return StartKeyCount(call, ReplyFormat::kDefault);
  call.session.StartControlOperation(
      [&node = GetNode(call)](RespWriter reply, Callback<void()> on_done) {
        reply.AddInteger(CountLedKeys(node));
        on_done();
      });
}

void ExecuteConfigGet(CommandCall& call) {
  const NodeState& node = GetNode(call);
  std::vector<std::pair<std::string, std::string>> parameters = {
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"cluster-enabled", "yes"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxclients", std::to_string(node.max_connection_count)},
      {"maxmemory", std::to_string(node.options.node_memory_bytes)},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(protocol::kMaxValueBytes)},
      {"save", ""},
      {"slowlog-log-slower-than",
       std::to_string(node.options.slow_request_threshold / std::chrono::microseconds(1))},
      {"slowlog-max-len", std::to_string(SlowLog::kCapacity)},
      {"timeout", "0"},
  };
  const std::vector<std::string> patterns = CopyNames(call.arguments, 2);
  std::erase_if(parameters, [&](const auto& parameter) {
    return std::ranges::none_of(patterns, [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), parameter.first.c_str(), FNM_CASEFOLD) == 0;
    });
  });
  call.reply.BeginMap(parameters.size());
  for (const auto& [name, value] : parameters) call.reply.AddField(name, value);
}

void ReplyWithTopology(CommandCall& call, TopologyFormat format, bool shows_leaders) {
  Connection& connection = call.session.GetConnection();
  Core& core = connection.GetCore();
  if (core.IsIsolated()) {
    if (format != TopologyFormat::kInfo) return call.reply.AddError(kIsolationError);
    format = TopologyFormat::kIsolatedInfo;
  } else if (core.GetMap().version == 0 && format != TopologyFormat::kInfo) {
    return call.reply.AddError(kNoMapError);
  }
  if (!shows_leaders && core.GetNode().ForwardsCommands() && format <= TopologyFormat::kNodes) {
    const PrimarySearch search = StartPrimarySearch(core.GetMap(), core.GetNode().options.node,
                                                    connection.GetClient().source_id, format);
    return call.session.StartQuery(OperationType::kPrimarySearch, /*slot=*/0,
                                   std::array{AsBytes(search)});
  }
  const std::string* const reply = connection.AdmitTopology(format);
  if (reply != nullptr) call.session.WriteReply(*reply);
}

void ExecuteClusterMyId(CommandCall& call) {
  const Core& core = call.session.GetConnection().GetCore();
  if (core.GetMap().version == 0) return call.reply.AddError(kNoMapError);
  call.reply.AddBulkString(FormatNodeName(core.GetMap(), core.GetNode().options.node));
}

void ExecuteClusterKeySlot(CommandCall& call) {
  call.reply.AddInteger(protocol::ComputeSlot(call.arguments[2]));
}

void ExecuteStatus(CommandCall& call) { StartAdminRequest(call, R"({"command":"status"})"); }

void ExecuteAdmin(CommandCall& call) {
  const std::string_view request = call.arguments[2];
  if (request.size() > kMaxAdminRequestBytes) {
    return call.reply.AddError(
        fmt::format("ERR an administration request of {} bytes exceeds the limit of {} bytes",
                    request.size(), kMaxAdminRequestBytes));
  }
  StartAdminRequest(call, request);
}

}  // namespace slotkv::frontend
