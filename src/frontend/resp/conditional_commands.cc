#include "frontend/resp/conditional_commands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>

#include "frontend/core.h"
#include "frontend/resp/commands.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using protocol::Mutation;
using protocol::MutationType;
using protocol::WriteCondition;
using replication::ConditionalWrite;
using Retention = ConditionalWrite::Retention;

// The options of SET or GETEX.
struct Options {
  ConditionalWrite rule;
  bool removes_expiry = false;
  std::optional<TimeFormat> time_format;
  std::string_view time;
};

struct Expiry {
  uint64_t time_ms = 0;          // Zero for none.
  uint64_t time_to_live_ms = 0;  // If not zero, it replaces `time_ms`.
};

// Like Redis, accepts only the shortest decimal form.
std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  const fmt::format_int canonical(value);
  if (text != std::string_view(canonical.data(), canonical.size())) return std::nullopt;
  return value;
}

// Returns the expiry time that `text` states, with 1 for any earlier one, or nullopt after adding
// an error to the reply.
std::optional<Expiry> ParseExpiryTime(CommandCall& call, std::string_view text, TimeFormat format,
                                      bool must_be_positive) {
  const std::optional<int64_t> count = ParseInteger(text);
  if (!count) {
    call.reply.AddError("ERR value is not an integer or out of range");
    return std::nullopt;
  }
  int64_t time_ms = 0;
  if ((must_be_positive && *count <= 0) ||
      __builtin_mul_overflow(*count, format.unit_ms, &time_ms) ||
      time_ms > static_cast<int64_t>(protocol::kMaxExpiryMs)) {
    call.reply.AddError(fmt::format("ERR invalid expire time in '{}' command{}",
                                    absl::AsciiStrToLower(std::string(call.arguments.front())),
                                    *count > 0
                                        ? fmt::format(": {} exceeds the limit of {}", *count,
                                                      protocol::kMaxExpiryMs / format.unit_ms)
                                        : ""));
    return std::nullopt;
  }
  if (time_ms <= 0) return Expiry{1};
  const auto stated_ms = static_cast<uint64_t>(time_ms);
  if (format.is_absolute) return Expiry{stated_ms};
  return Expiry{protocol::kMaxExpiryMs, stated_ms};
}

std::optional<TimeFormat> FindTimeFormat(std::string_view option) {
  if (MatchesKeyword(option, "ex")) return kSeconds;
  if (MatchesKeyword(option, "px")) return kMilliseconds;
  if (MatchesKeyword(option, "exat")) return kUnixSeconds;
  if (MatchesKeyword(option, "pxat")) return kUnixMilliseconds;
  return std::nullopt;
}

// Applies the option with which `arguments` begin. Returns how many arguments it takes, or zero if
// it is unknown, lacks its argument or conflicts with an earlier one.
size_t ParseOption(Arguments arguments, bool is_set, Options& options) {
  const std::string_view name = arguments.front();
  ConditionalWrite& rule = options.rule;
  if (const std::optional<TimeFormat> format = FindTimeFormat(name)) {
    if (arguments.size() < 2 || options.time_format.value_or(*format) != *format ||
        options.removes_expiry || rule.retention == Retention::kExpiryTime) {
      return 0;
    }
    options.time_format = format;
    options.time = arguments[1];
    return 2;
  }
  if (MatchesKeyword(name, is_set ? "keepttl" : "persist")) {
    if (is_set) rule.retention = Retention::kExpiryTime;
    options.removes_expiry = !is_set;
    return options.time_format ? 0 : 1;
  }
  if (!is_set) return 0;
  if (MatchesKeyword(name, "get")) {
    rule.returns_value = true;
    return 1;
  }
  const WriteCondition earlier_condition = rule.condition;
  if (MatchesKeyword(name, "ifeq")) {
    if (arguments.size() < 2 || earlier_condition != WriteCondition::kNone) return 0;
    rule.condition = WriteCondition::kIfEqual;
    rule.expected_value = arguments[1];
    return 2;
  }
  if (!MatchesKeyword(name, "nx") && !MatchesKeyword(name, "xx")) return 0;
  rule.condition =
      MatchesKeyword(name, "nx") ? WriteCondition::kIfAbsent : WriteCondition::kIfPresent;
  return earlier_condition == WriteCondition::kNone || earlier_condition == rule.condition ? 1 : 0;
}

// Parses the options of SET or GETEX, and returns the expiry time that they state, or zero. Returns
// nullopt after adding an error to the reply.
std::optional<Expiry> ParseOptions(CommandCall& call, bool is_set, Options& options) {
  for (Arguments rest = call.arguments.subspan(is_set ? 3 : 2); !rest.empty();) {
    const size_t count = ParseOption(rest, is_set, options);
    if (count == 0) {
      call.reply.AddError(fmt::format(
          "ERR syntax error: option '{}' is not supported, lacks its argument or conflicts with "
          "another",
          EscapeArgument(rest.front())));
      return std::nullopt;
    }
    rest = rest.subspan(count);
  }
  if (!options.time_format) return Expiry{};
  return ParseExpiryTime(call, options.time, *options.time_format, /*must_be_positive=*/true);
}

// Returns the options of EXPIRE, or nullopt after adding an error to the reply.
std::optional<replication::ExpiryCondition> ParseExpiryCondition(CommandCall& call) {
  replication::ExpiryCondition condition;
  for (const std::string_view option : call.arguments.subspan(3)) {
    bool* const flag = MatchesKeyword(option, "nx")   ? &condition.requires_none
                       : MatchesKeyword(option, "xx") ? &condition.requires_any
                       : MatchesKeyword(option, "gt") ? &condition.requires_extension
                       : MatchesKeyword(option, "lt") ? &condition.requires_reduction
                                                      : nullptr;
    if (flag == nullptr) {
      call.reply.AddError(fmt::format("ERR Unsupported option {}", EscapeArgument(option)));
      return std::nullopt;
    }
    *flag = true;
  }
  if (condition.requires_none &&
      (condition.requires_any || condition.requires_extension || condition.requires_reduction)) {
    call.reply.AddError("ERR NX and XX, GT or LT options at the same time are not compatible");
  } else if (condition.requires_extension && condition.requires_reduction) {
    call.reply.AddError("ERR GT and LT options at the same time are not compatible");
  } else {
    return condition;
  }
  return std::nullopt;
}

void StartWrite(CommandCall& call, const Mutation& mutation, const ConditionalWrite& rule,
                ReplyFormat format, uint64_t time_to_live_ms = 0) {
  const SlotId slot = protocol::ComputeSlot(mutation.key);
  WriteRequest request{
      .type = mutation.type == MutationType::kPut ? OperationType::kPut : OperationType::kDelete,
      .slot = slot,
      .mutation_bytes = mutation.GetEncodedSize(),
      .rule = NeedsEvaluation(rule, mutation, call.session.GetConnection().GetCore()) ? &rule
                                                                                      : nullptr};
  EstimateValue(call.session.GetConnection().GetCore(), mutation.key,
                call.session.GetLargestWriteBytes(), request);
  PendingWrite* const write = call.session.StartWrite(request);
  if (write == nullptr) return;
  write->reply_format = rule.returns_value ? ReplyFormat::kPreviousValue : format;
  if (HasVariableReplyType(*write, call.session.GetConnection().GetClient().resp_version))
    write->write_origin.flags |= protocol::kVariableReplyFlag;
  write->AddMutation(mutation);
  write->time_to_live_ms = time_to_live_ms;
}

Mutation MakePut(const CommandCall& call, size_t value_index, uint64_t expiry_time_ms = 0) {
  return {MutationType::kPut, call.arguments[1], call.arguments[value_index], expiry_time_ms};
}

// Rewrites the key with its present value.
void StartExpiryChange(CommandCall& call, Expiry expiry, replication::ExpiryCondition condition,
                       bool returns_value = false) {
  StartWrite(call, {.key = call.arguments[1], .expiry_time_ms = expiry.time_ms},
             {WriteCondition::kIfPresent, condition, Retention::kValue, returns_value},
             ReplyFormat::kBoolean, expiry.time_to_live_ms);
}

}  // namespace

void ExecuteSetWithOptions(CommandCall& call) {
  Options options;
  const std::optional<Expiry> expiry = ParseOptions(call, /*is_set=*/true, options);
  if (!expiry) return;
  StartWrite(call, MakePut(call, 2, expiry->time_ms), options.rule, ReplyFormat::kDefault,
             expiry->time_to_live_ms);
}

void ExecuteSetIfAbsent(CommandCall& call) {
  StartWrite(call, MakePut(call, 2), {WriteCondition::kIfAbsent}, ReplyFormat::kBoolean);
}

void ExecuteGetAndSet(CommandCall& call) {
  StartWrite(call, MakePut(call, 2), {.returns_value = true}, ReplyFormat::kPreviousValue);
}

void ExecuteGetAndDelete(CommandCall& call) {
  StartWrite(call, {MutationType::kDelete, call.arguments[1]},
             {.condition = WriteCondition::kIfPresent, .returns_value = true},
             ReplyFormat::kPreviousValue);
}

void ExecuteGetAndExpire(CommandCall& call) {
  if (call.arguments.size() == 2) return ExecuteGet(call);
  Options options;
  const std::optional<Expiry> expiry = ParseOptions(call, /*is_set=*/false, options);
  if (!expiry) return;
  StartExpiryChange(call, *expiry, {.requires_any = options.removes_expiry},
                    /*returns_value=*/true);
}

void ExecuteDeleteIfEqual(CommandCall& call) {
  StartWrite(call, {MutationType::kDelete, call.arguments[1]},
             {.condition = WriteCondition::kIfEqual, .expected_value = call.arguments[2]},
             ReplyFormat::kBoolean);
}

void ExecutePersist(CommandCall& call) { StartExpiryChange(call, {}, {.requires_any = true}); }

void SetWithTimeToLive(CommandCall& call, TimeFormat format) {
  const auto expiry = ParseExpiryTime(call, call.arguments[2], format, /*must_be_positive=*/true);
  if (!expiry) return;
  StartWrite(call, MakePut(call, 3, expiry->time_ms), {}, ReplyFormat::kDefault,
             expiry->time_to_live_ms);
}

void ChangeExpiry(CommandCall& call, TimeFormat format) {
  const auto condition = ParseExpiryCondition(call);
  if (!condition) return;
  const auto expiry = ParseExpiryTime(call, call.arguments[2], format, /*must_be_positive=*/false);
  if (expiry) StartExpiryChange(call, *expiry, *condition);
}

void ReadExpiry(CommandCall& call, ReplyFormat format) {
  call.session.StartRead(OperationType::kExists, protocol::ComputeSlot(call.arguments[1]),
                         call.arguments.subspan(1), format);
}

void AddWriteReply(const PendingWrite& write, protocol::RespWriter& reply) {
  const bool has_passed = write.status == protocol::KeyStatus::kOk;
  if (write.reply_format == ReplyFormat::kBoolean) {
    reply.AddInteger(has_passed ? 1 : 0);
  } else if (!has_passed || write.reply_format == ReplyFormat::kPreviousValue) {
    reply.AddNull();
  } else if (write.type == OperationType::kPut) {
    reply.AddSimpleString("OK");
  } else {
    reply.AddInteger(write.deleted_key_count);
  }
}

char GetSuccessReplyType(const PendingWrite& write, bool has_previous_value,
                         protocol::RespVersion version) {
  if (write.reply_format == ReplyFormat::kPreviousValue) {
    return has_previous_value || version == protocol::RespVersion::kResp2 ? '$' : '_';
  }
  return write.type == OperationType::kPut && write.reply_format != ReplyFormat::kBoolean ? '+'
                                                                                          : ':';
}

bool HasVariableReplyType(const PendingWrite& write, protocol::RespVersion version) {
  if (write.reply_format == ReplyFormat::kPreviousValue)
    return version == protocol::RespVersion::kResp3;
  return GetSuccessReplyType(write, false, version) == '+' && write.conditional != nullptr &&
         write.conditional->condition != protocol::WriteCondition::kNone;
}

int64_t GetExpiryReply(const PendingRead& read) {
  const storage::Lookup& lookup = read.lookups.front();
  if (lookup.result == storage::Lookup::Result::kAbsent) return -2;
  if (lookup.expiry_time_ms == 0) return -1;
  const ReplyFormat format = read.reply_format;
  const uint64_t time_ms = read.state.reply_time_ms;
  const bool is_rounded =
      format == ReplyFormat::kSecondsToLive || format == ReplyFormat::kExpirySeconds;
  return static_cast<int64_t>(is_rounded ? (time_ms + 500) / 1000 : time_ms);
}

}  // namespace slotkv::frontend
