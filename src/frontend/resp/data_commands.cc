// The commands that read and write keys.
#include <fmt/core.h>

#include <optional>

#include "frontend/resp/commands.h"
#include "frontend/resp/conditional_commands.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

// Returns the slot of every `step`th of `items`, or nullopt if they are in several slots.
std::optional<SlotId> FindCommonSlot(Arguments items, size_t step) {
  const SlotId slot = protocol::ComputeSlot(items.front());
  for (size_t index = step; index < items.size(); index += step) {
    if (protocol::ComputeSlot(items[index]) != slot) return std::nullopt;
  }
  return slot;
}

// The same for the arguments after the name. With nullopt, it adds an error to the reply.
std::optional<SlotId> RequireCommonSlot(CommandCall& call, size_t step) {
  const std::optional<SlotId> slot = FindCommonSlot(call.arguments.subspan(1), step);
  if (!slot) call.reply.AddError("CROSSSLOT Keys in request don't hash to the same slot");
  return slot;
}

void StartRead(CommandCall& call, OperationType type) {
  const std::optional<SlotId> slot = RequireCommonSlot(call, 1);
  if (slot.has_value()) call.session.StartRead(type, *slot, call.arguments.subspan(1));
}

void StartWrite(CommandCall& call, OperationType type,
                const replication::ConditionalWrite* rule = nullptr) {
  const bool is_put = type == OperationType::kPut;
  const size_t step = is_put ? 2 : 1;
  const std::optional<SlotId> slot = RequireCommonSlot(call, step);
  if (!slot.has_value()) return;
  const Arguments items = call.arguments.subspan(1);
  size_t bytes = items.size() / step * sizeof(protocol::MutationHeader);
  for (const std::string_view item : items) bytes += item.size();
  if (bytes > protocol::kMaxEntryBytes) {
    return call.reply.AddError(
        fmt::format("ERR an atomic write of {} bytes exceeds the limit of {} bytes", bytes,
                    protocol::kMaxEntryBytes));
  }
  PendingWrite* const write = call.session.StartWrite({type, *slot, bytes, rule});
  if (write == nullptr) return;
  if (rule != nullptr) write->reply_format = ReplyFormat::kBoolean;
  for (size_t index = 0; index < items.size(); index += step) {
    write->AddMutation(
        is_put ? protocol::Mutation{protocol::MutationType::kPut, items[index], items[index + 1]}
               : protocol::Mutation{protocol::MutationType::kDelete, items[index]});
  }
}

}  // namespace

// Only for a GET that the session could not stage.
void ExecuteGet(CommandCall& call) { StartRead(call, OperationType::kGet); }

void ExecuteMultiGet(CommandCall& call) {
  const Arguments keys = call.arguments.subspan(1);
  if (const std::optional<SlotId> slot = FindCommonSlot(keys, 1)) {
    return call.session.StartRead(OperationType::kMultiGet, *slot, keys);
  }
  call.session.StartMultiRead(keys);
}

void ExecuteGetRows(CommandCall& call) {
  const std::string_view table = call.arguments[2];
  const protocol::TableReference reference = protocol::ParseTableReference(table);
  if (table.size() > protocol::kMaxKeyBytes || reference.name.find('@') != std::string::npos) {
    return call.reply.AddError(fmt::format("ERR no such table '{}'", EscapeArgument(table)));
  }
  const Arguments ids = call.arguments.subspan(3);
  if (ids.size() > protocol::kMaxBatchKeys) {
    return call.reply.AddError(fmt::format("ERR a batch of {} rows exceeds the limit of {} rows",
                                           ids.size(), protocol::kMaxBatchKeys));
  }
  // The longest decimal ID has 20 characters.
  const protocol::RowId likely_id{.word_count = ids.front().size() > 24 ? 2U : 1U};
  const size_t word_count = protocol::ParseRowId(ids.front()).value_or(likely_id).word_count;
  for (const std::string_view text : ids) {
    if (const auto id = protocol::ParseRowId(text); id && id->word_count == word_count) continue;
    return call.reply.AddError(fmt::format("ERR row ID '{}' is not {}", EscapeArgument(text),
                                           DescribeIdSyntax(word_count)));
  }
  call.session.StartMultiRead(
      ids, TableReference{std::string(reference.name), reference.table_id, word_count});
}

void ExecuteExists(CommandCall& call) { StartRead(call, OperationType::kExists); }

void ExecuteSet(CommandCall& call) {
  if (call.arguments.size() > 3) return ExecuteSetWithOptions(call);
  StartWrite(call, OperationType::kPut);
}

void ExecuteMultiSet(CommandCall& call) {
  if (call.arguments.size() % 2 == 0) return call.reply.AddError(FormatArityError("mset"));
  StartWrite(call, OperationType::kPut);
}

void ExecuteMultiSetIfAbsent(CommandCall& call) {
  if (call.arguments.size() % 2 == 0) return call.reply.AddError(FormatArityError("msetnx"));
  const replication::ConditionalWrite rule{protocol::WriteCondition::kIfAbsent};
  StartWrite(call, OperationType::kPut, &rule);
}

void ExecuteDelete(CommandCall& call) { StartWrite(call, OperationType::kDelete); }

}  // namespace slotkv::frontend
