// The RESP commands. One table drives dispatch, arity checks, key limits and COMMAND.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "frontend/auth/credentials.h"
#include "protocol/resp_request.h"
#include "protocol/resp_writer.h"

namespace slotkv::frontend {

class RespSession;

using Arguments = std::span<const std::string_view>;  // The first is the command's name.

// One execution of a command. The handler adds the reply to `reply`, starts an operation that
// replies later, or stalls the connection without any effect; it is then called again.
struct CommandCall {
  RespSession& session;
  Arguments arguments;
  protocol::RespWriter reply;
};

struct CommandSpec {
  // The permission that a command needs. A table with a kUnspecified row does not compile.
  enum class Access : uint8_t {
    kUnspecified,
    kBeforeAuthentication,
    kAnyRole,
    kRead,   // Every role has it.
    kWrite,  // The read-write and admin roles.
    kAdmin,
  };

  Role GetRequiredRole() const {
    if (access == Access::kAdmin) return Role::kAdmin;
    return access == Access::kWrite ? Role::kReadWrite : Role::kReadOnly;
  }

  bool AcceptsArgumentCount(size_t count) const {
    return arity >= 0 ? count == static_cast<size_t>(arity) : count >= static_cast<size_t>(-arity);
  }

  std::string_view name;  // In lower case; "container|subcommand" for a subcommand.
  int arity;              // Counts the name. If negative, its magnitude is the minimum.
  void (*handler)(CommandCall&);
  std::string_view group;
  std::string_view summary;
  Access access = Access::kUnspecified;
  protocol::KeyLayout keys;
  std::span<const CommandSpec> subcommands;
};

// Ignores case. Returns null if there is no such command.
const CommandSpec* FindCommand(std::string_view name);
protocol::KeyLayout GetKeyLayout(std::string_view name);

// Returns the command or subcommand that `arguments` call, or null after adding an error to `reply`
// if it is unknown or has the wrong number of arguments.
const CommandSpec* ResolveCommand(Arguments arguments, protocol::RespWriter& reply);

// Returns whether the command runs between MULTI and EXEC. All others are refused there.
bool IsAllowedInTransaction(const CommandSpec& spec);

std::string FormatArityError(std::string_view name);
// Returns the start of `argument`, escaped for an error message.
std::string EscapeArgument(std::string_view argument);
// Requires: `lower_case` has no upper-case letter.
bool MatchesKeyword(std::string_view argument, std::string_view lower_case);

}  // namespace slotkv::frontend
