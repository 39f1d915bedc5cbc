#include "frontend/forwarding/forwarding_wire.h"

#include <algorithm>
#include <array>

#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using protocol::WriteCondition;
using Retention = replication::ConditionalWrite::Retention;

// Returns the variables of the bits of WriteFields::flags, from the lowest.
auto ListWriteFlags(ForwardedWrite& write) {
  replication::ExpiryCondition& expiry = write.rule.expiry_condition;
  return std::array{
      &write.operation.is_retry,  &write.operation.has_successor, &write.has_rule,
      &write.rule.returns_value,  &expiry.requires_none,          &expiry.requires_any,
      &expiry.requires_extension, &expiry.requires_reduction};
}

bool IsKeyOfSlot(std::string_view key, SlotId slot) {
  return key.size() <= protocol::kMaxKeyBytes && protocol::ComputeSlot(key) == slot;
}

// Checks the preconditions of WriteOperation and ConditionalWrite.
bool IsValidWrite(const ForwardedWrite& write) {
  const std::string_view mutations = write.operation.mutations;
  if (mutations.empty() || mutations.size() > protocol::kMaxEntryBytes ||
      !protocol::AreMutationsValid(mutations)) {
    return false;
  }
  size_t mutation_count = 0;
  bool has_expiry = false;
  for (ByteReader reader(mutations); !reader.IsAtEnd(); ++mutation_count) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (!IsKeyOfSlot(mutation.key, write.operation.slot)) return false;
    has_expiry |= mutation.HasExpiry();
  }
  const replication::ConditionalWrite& rule = write.rule;
  if (mutation_count > 1 &&
      (has_expiry || (write.has_rule && rule.condition != WriteCondition::kIfAbsent))) {
    return false;
  }
  return (has_expiry || write.operation.time_to_live_ms == 0) &&
         std::max(write.operation.time_to_live_ms, write.operation.unix_expiry_time_ms) <=
             protocol::kMaxExpiryMs &&
         rule.condition <= WriteCondition::kIfEqual && rule.retention <= Retention::kValue &&
         (rule.retention != Retention::kValue || rule.condition == WriteCondition::kIfPresent);
}

}  // namespace

WriteFields EncodeWriteFields(const replication::WriteOperation& operation) {
  ForwardedWrite write{operation, operation.conditional != nullptr};
  if (write.has_rule) write.rule = *operation.conditional;
  WriteFields fields{.request = operation.request,
                     .position = operation.resp_position,
                     .time_to_live_ms = operation.time_to_live_ms,
                     .unix_expiry_time_ms = operation.unix_expiry_time_ms,
                     .expected_value_size = static_cast<uint32_t>(write.rule.expected_value.size()),
                     .condition = write.rule.condition,
                     .retention = write.rule.retention};
  if (operation.resp_origin != nullptr) fields.origin = *operation.resp_origin;
  const auto flags = ListWriteFlags(write);
  for (size_t index = 0; index < flags.size(); ++index) {
    fields.flags |= *flags[index] ? 1 << index : 0;
  }
  return fields;
}

bool IsValidHeader(const ForwardedHeader& header) {
  return header.body_size <= ForwardedHeader::kMaxBodyBytes && header.slot < kSlotCount &&
         (IsKeyRead(header.type) || IsWrite(header.type) || IsQuery(header.type)) &&
         header.reply_format <= ReplyFormat::kExpiryMilliseconds;
}

std::optional<ForwardedWrite> DecodeWrite(const ForwardedHeader& header, std::string_view body) {
  ByteReader reader(body);
  const auto fields = reader.ReadFixed<WriteFields>();
  ForwardedWrite write;
  write.rule.condition = fields.condition;
  write.rule.retention = fields.retention;
  write.rule.expected_value = reader.ReadBytes(fields.expected_value_size);
  write.origin = fields.origin;
  write.operation.resp_position = fields.position;
  write.operation.slot = header.slot;
  write.operation.request = fields.request;
  write.operation.mutations = reader.GetRemainder();
  write.operation.time_to_live_ms = fields.time_to_live_ms;
  write.operation.unix_expiry_time_ms = fields.unix_expiry_time_ms;
  const auto flags = ListWriteFlags(write);
  for (size_t index = 0; index < flags.size(); ++index) {
    *flags[index] = (fields.flags >> index & 1) != 0;
  }
  if (!reader.IsValid() || !IsValidWrite(write)) return std::nullopt;
  return write;
}

bool DecodeKeys(const ForwardedHeader& header, std::string_view body,
                std::vector<std::string_view>& keys) {
  keys.clear();
  if (header.key_count == 0 || header.key_count > protocol::kMaxBatchKeys) return false;
  ByteReader reader(body);
  for (ByteReader sizes(reader.ReadBytes(header.key_count * sizeof(uint16_t))); !sizes.IsAtEnd();) {
    keys.push_back(reader.ReadBytes(sizes.ReadFixed<uint16_t>()));
  }
  const auto is_key_of_slot = [&](std::string_view key) { return IsKeyOfSlot(key, header.slot); };
  return reader.IsValid() && reader.IsAtEnd() &&
         (IsQuery(header.type) || std::ranges::all_of(keys, is_key_of_slot));
}

}  // namespace slotkv::frontend
