// The commands that concern only their own connection.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>

#include "frontend/core.h"
#include "frontend/monitoring/node_info.h"
#include "frontend/resp/commands.h"

namespace slotkv::frontend {
namespace {

constexpr size_t kMaxAttributeBytes = 128;
constexpr std::string_view kNameLabel = "Client names";

ClientState& GetClient(CommandCall& call) { return call.session.GetConnection().GetClient(); }

Core& GetCore(CommandCall& call) { return call.session.GetConnection().GetCore(); }

std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// These two add an error to the reply if they return false.

bool Authenticate(CommandCall& call, std::string_view user, std::string_view password) {
  const absl::Status status =
      GetCore(call).GetAccessControl().Authenticate(call.session.GetConnection(), user, password);
  if (absl::IsUnauthenticated(status)) {
    call.reply.AddError("WRONGPASS invalid username-password pair or user is disabled.");
  } else if (!status.ok()) {
    call.reply.AddError(fmt::format("{} {}", absl::IsUnavailable(status) ? "LOADING" : "WRONGPASS",
                                    std::string(status.message())));
  }
  return status.ok();
}

bool CheckAttribute(CommandCall& call, std::string_view label, std::string_view value) {
  if (value.size() > kMaxAttributeBytes) {
    call.reply.AddError(fmt::format("ERR {} cannot exceed the limit of {} bytes; got {} bytes",
                                    label, kMaxAttributeBytes, value.size()));
    return false;
  }
  if (!std::ranges::all_of(value, absl::ascii_isgraph)) {
    call.reply.AddError(
        fmt::format("ERR {} cannot contain spaces, newlines or special characters.", label));
    return false;
  }
  return true;
}

void AddHelloReply(CommandCall& call) {
  call.reply.BeginMap(7);
  call.reply.AddField("server", "slotkv");
  call.reply.AddField("version", kRedisVersion);
  call.reply.AddField("proto", static_cast<int64_t>(GetClient(call).resp_version));
  call.reply.AddField("id", GetClient(call).id);
  call.reply.AddField("mode", "cluster");
  call.reply.AddField("role", "master");
  call.reply.AddBulkString("modules");
  call.reply.BeginArray(0);
}

}  // namespace

void ExecutePing(CommandCall& call) {
  if (call.arguments.size() > 2) return call.reply.AddError(FormatArityError("ping"));
  if (call.arguments.size() == 2) return ExecuteEcho(call);
  call.reply.AddSimpleString("PONG");
}

void ExecuteEcho(CommandCall& call) { call.reply.AddBulkString(call.arguments[1]); }

void ExecuteQuit(CommandCall& call) {
  call.reply.AddSimpleString("OK");
  call.session.GetConnection().Quit();
}

void ExecuteAuth(CommandCall& call) {
  const Arguments arguments = call.arguments;
  if (arguments.size() > 3) return call.reply.AddError("ERR syntax error");
  if (arguments.size() == 2 && !GetCore(call).GetAccessControl().GetPolicy().RequiresPassword() &&
      !ParsePinnedPassword(arguments[1])) {
    // Clients recognize the first sentence of this error.
    return call.reply.AddError(
        "ERR AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  if (Authenticate(call, arguments.size() == 3 ? arguments[1] : kDefaultUser, arguments.back())) {
    call.reply.AddSimpleString("OK");
  }
}

void ExecuteHello(CommandCall& call) {
  // The replies of earlier commands are encoded in the earlier version.
  if (!call.session.AdmitSerialCommand()) return;
  ClientState& client = GetClient(call);
  const Arguments arguments = call.arguments;
  const std::optional<int64_t> version =
      arguments.size() > 1 ? ParseInteger(arguments[1]) : static_cast<int64_t>(client.resp_version);
  if (!version.has_value()) {
    return call.reply.AddError("ERR Protocol version is not an integer or out of range");
  }
  if (*version != 2 && *version != 3) {
    return call.reply.AddError("NOPROTO unsupported protocol version");
  }
  Arguments credentials;
  std::optional<std::string_view> name;
  for (size_t index = 2; index < arguments.size(); ++index) {
    if (MatchesKeyword(arguments[index], "auth") && index + 2 < arguments.size()) {
      credentials = arguments.subspan(index + 1, 2);
      index += 2;
    } else if (MatchesKeyword(arguments[index], "setname") && index + 1 < arguments.size()) {
      name = arguments[++index];
    } else {
      return call.reply.AddError(
          fmt::format("ERR Syntax error in HELLO option '{}'", EscapeArgument(arguments[index])));
    }
  }
  if (name.has_value() && !CheckAttribute(call, kNameLabel, *name)) return;
  if (!credentials.empty() && !Authenticate(call, credentials[0], credentials[1])) return;
  if (!client.is_authenticated) {
    return call.reply.AddError("NOAUTH HELLO requires an earlier AUTH or its own AUTH option");
  }
  if (name.has_value()) client.name = *name;
  client.resp_version = static_cast<protocol::RespVersion>(*version);
  call.reply.SetVersion(client.resp_version);
  AddHelloReply(call);
}

void ExecuteSelect(CommandCall& call) {
  const std::optional<int64_t> database = ParseInteger(call.arguments[1]);
  if (!database.has_value()) {
    return call.reply.AddError("ERR value is not an integer or out of range");
  }
  if (*database != 0) return call.reply.AddError("ERR SELECT is not allowed in cluster mode");
  call.reply.AddSimpleString("OK");
}

void ExecuteReadOnly(CommandCall& call) {
  GetClient(call).allows_follower_reads = true;
  call.reply.AddSimpleString("OK");
}

void ExecuteReadWrite(CommandCall& call) {
  GetClient(call).allows_follower_reads = false;
  call.reply.AddSimpleString("OK");
}

// MULTI succeeds, so that every client goes on to the EXEC or DISCARD that ends the refusals. The
// client then sees a transaction whose commands could not be queued.
void ExecuteMulti(CommandCall& call) {
  if (std::exchange(GetClient(call).is_in_transaction, true)) {
    return call.reply.AddError("ERR MULTI calls can not be nested");
  }
  call.reply.AddSimpleString("OK");
}

void ExecuteExec(CommandCall& call) {
  call.reply.AddError(std::exchange(GetClient(call).is_in_transaction, false)
                          ? "EXECABORT transactions are not supported; no command was executed"
                          : "ERR EXEC without MULTI");
}

void ExecuteDiscard(CommandCall& call) {
  if (!std::exchange(GetClient(call).is_in_transaction, false)) {
    return call.reply.AddError("ERR DISCARD without MULTI");
  }
  call.reply.AddSimpleString("OK");
}

void ExecuteClientSetName(CommandCall& call) {
  if (!CheckAttribute(call, kNameLabel, call.arguments[2])) return;
  GetClient(call).name = call.arguments[2];
  call.reply.AddSimpleString("OK");
}

void ExecuteClientGetName(CommandCall& call) {
  if (GetClient(call).name.empty()) return call.reply.AddNull();
  call.reply.AddBulkString(GetClient(call).name);
}

void ExecuteClientSetInfo(CommandCall& call) {
  const std::string_view label = call.arguments[2];
  const bool is_name = MatchesKeyword(label, "lib-name");
  if (!is_name && !MatchesKeyword(label, "lib-ver")) {
    return call.reply.AddError(fmt::format("ERR Unrecognized option '{}'", EscapeArgument(label)));
  }
  if (!CheckAttribute(call, label, call.arguments[3])) return;
  ClientState& client = GetClient(call);
  (is_name ? client.library_name : client.library_version) = call.arguments[3];
  call.reply.AddSimpleString("OK");
}

void ExecuteClientId(CommandCall& call) { call.reply.AddInteger(GetClient(call).id); }

void ExecuteClientInfo(CommandCall& call) {
  const ClientState& client = GetClient(call);
  Connection& connection = call.session.GetConnection();
  call.reply.AddText(fmt::format(
      "id={} name={} age={} idle=0 flags={} db=0 sub=0 psub=0 multi=-1 qbuf=0 qbuf-free=0 "
      "argv-mem=0 obl=0 oll=0 omem={} tot-mem={} cmd=client|info user={} resp={} lib-name={} "
      "lib-ver={} role={} tls={:d} core={}\n",
      client.id, client.name,
      (connection.GetArrivalTime() - client.connect_time) / std::chrono::seconds(1),
      client.allows_follower_reads ? 'r' : 'N', connection.GetStream().GetOutputBytes(),
      connection.GetFlowControl().GetMemoryBytes(),
      client.identity.credential != nullptr ? client.identity.GetName() : kDefaultUser,
      static_cast<int>(client.resp_version), client.library_name, client.library_version,
      client.identity.GetName(), client.transport == Transport::kTls,
      GetCore(call).GetLoop().GetIndex()));
}

}  // namespace slotkv::frontend
