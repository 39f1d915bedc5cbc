// The RESP commands with a condition or an expiry time. The command table has checked their arity.
#pragma once

#include "frontend/execution/operation.h"
#include "frontend/resp/command_table.h"

namespace slotkv::frontend {

// How a command counts time.
struct TimeFormat {
  int64_t unit_ms;
  bool is_absolute;

  bool operator==(const TimeFormat&) const = default;
};

inline constexpr TimeFormat kSeconds{1000, false};
inline constexpr TimeFormat kMilliseconds{1, false};
inline constexpr TimeFormat kUnixSeconds{1000, true};
inline constexpr TimeFormat kUnixMilliseconds{1, true};

void ExecuteSetWithOptions(CommandCall& call);
void ExecuteSetIfAbsent(CommandCall& call);
void ExecuteGetAndSet(CommandCall& call);
void ExecuteGetAndDelete(CommandCall& call);
void ExecuteGetAndExpire(CommandCall& call);
void ExecuteDeleteIfEqual(CommandCall& call);
void ExecutePersist(CommandCall& call);

void SetWithTimeToLive(CommandCall& call, TimeFormat format);
void ChangeExpiry(CommandCall& call, TimeFormat format);
void ReadExpiry(CommandCall& call, ReplyFormat format);

// Makes a command handler of one of the three functions above.
template <auto kFunction, auto kFormat>
void ExecuteInFormat(CommandCall& call) {
  kFunction(call, kFormat);
}

// Adds the reply to a write whose status is kOk or kConditionFailed, unless it is a value.
void AddWriteReply(const PendingWrite& write, protocol::RespWriter& reply);
// Returns the first byte of the reply that the unfinished `write` gets if it succeeds.
char GetSuccessReplyType(const PendingWrite& write, bool has_previous_value,
                         protocol::RespVersion version);
// Returns whether that byte depends on the state of the key.
bool HasVariableReplyType(const PendingWrite& write, protocol::RespVersion version);
// Returns the reply of TTL or one of its relatives.
int64_t GetExpiryReply(const PendingRead& read);

}  // namespace slotkv::frontend
