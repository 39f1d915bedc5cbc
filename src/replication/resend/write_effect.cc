#include "replication/resend/write_effect.h"

namespace slotkv::replication {
namespace {

using protocol::Mutation;
using protocol::MutationType;

constexpr Duration kMaxRenewal = std::chrono::milliseconds(100);
constexpr uint64_t kMaxWriteDurationMs = 10'000;  // Exceeds the timeout of a RESP command.

// Returns the mutation that gives `key` its present state, or nullopt if its value is on flash.
std::optional<Mutation> FindCurrentState(const CoreServices& core, const Replica& replica,
                                         std::string_view key) {
  if (const auto mutation = replica.GetLeadership()->uncommitted_keys.FindLastMutation(
          replica.partition, replica.slot, key)) {
    return mutation;
  }
  storage::Lookup lookup{.key = key, .slot = replica.slot};
  core.options.index->LookUp({&lookup, 1});
  if (lookup.result == storage::Lookup::Result::kAbsent) return {{MutationType::kDelete, key}};
  if (lookup.result != storage::Lookup::Result::kCached) return std::nullopt;
  return {{MutationType::kPut, key, lookup.value, lookup.expiry_time_ms}};
}

}  // namespace

WriteEffect ClassifyWrite(const CoreServices& core, const Replica& replica,
                          const WriteOperation& operation, const WriteDecision& decision,
                          Duration age) {
  if (decision.status != protocol::KeyStatus::kOk) return WriteEffect::kNone;
  // Both expiry times are rounded.
  const uint64_t max_renewal_ms =
      std::chrono::ceil<std::chrono::milliseconds>(std::min(age, kMaxRenewal)).count() + 1;
  const ConditionalWrite* const rule = operation.conditional;
  bool has_same_reply = rule == nullptr || !rule->returns_value ||
                        rule->retention == ConditionalWrite::Retention::kValue;
  bool is_renewal = false;
  for (ByteReader reader(decision.mutations); !reader.IsAtEnd();) {
    const Mutation mutation = protocol::ReadMutation(reader);
    const std::optional<Mutation> current = FindCurrentState(core, replica, mutation.key);
    if (!current || current->type != mutation.type || current->value != mutation.value ||
        mutation.expiry_time_ms < current->expiry_time_ms ||
        mutation.expiry_time_ms > current->expiry_time_ms + max_renewal_ms) {
      return WriteEffect::kChange;
    }
    is_renewal |= mutation.expiry_time_ms != current->expiry_time_ms;
    has_same_reply &= mutation.type == MutationType::kPut;
  }
  if (is_renewal) {
    return has_same_reply && operation.time_to_live_ms != 0 ? WriteEffect::kRenewal
                                                            : WriteEffect::kChange;
  }
  return has_same_reply ? WriteEffect::kRepetition : WriteEffect::kNone;
}

bool IsKeyExpiring(const CoreServices& core, const Replica& replica, std::string_view key,
                   Instant now) {
  const std::optional<Mutation> current = FindCurrentState(core, replica, key);
  if (!current) return true;
  const uint64_t expired_by_ms = core.clocks.ReadClock(replica.slot, now).GetExpiredByMs();
  return current->expiry_time_ms > expired_by_ms &&
         current->expiry_time_ms <= expired_by_ms + kMaxWriteDurationMs;
}

}  // namespace slotkv::replication
