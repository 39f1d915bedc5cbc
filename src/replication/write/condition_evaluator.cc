#include "replication/write/condition_evaluator.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using protocol::Mutation;
using protocol::MutationType;
using protocol::WriteCondition;
using Retention = ConditionalWrite::Retention;

constexpr size_t kMaxRetainedResultBytes = 16 * kKiB;

bool IsMet(WriteCondition condition, bool is_present) {
  return condition == WriteCondition::kNone ||
         is_present != (condition == WriteCondition::kIfAbsent);
}

bool IsMet(ExpiryCondition condition, uint64_t old_time_ms, uint64_t new_time_ms) {
  const bool has_expiry = old_time_ms != 0;
  return !(condition.requires_none && has_expiry) && !(condition.requires_any && !has_expiry) &&
         !(condition.requires_extension && (!has_expiry || new_time_ms <= old_time_ms)) &&
         !(condition.requires_reduction && has_expiry && new_time_ms >= old_time_ms);
}

}  // namespace

ConditionEvaluator::Result ConditionEvaluator::Evaluate(Replica& replica, WriteOperation& operation,
                                                        absl::FunctionRef<bool()> is_log_congested,
                                                        absl::FunctionRef<bool()> confirm_clock) {
  ConditionalWrite& write = *operation.conditional;
  if (write.flash_tag != 0) return {Verdict::kAwaitsValue};
  ByteReader reader(operation.mutations);
  Mutation mutation = protocol::ReadMutation(reader);
  if (!reader.IsAtEnd()) return EvaluateSeveralKeys(replica, operation, confirm_clock);

  KeyState state = FindKeyState(replica, mutation.key, confirm_clock);
  if (state.awaits_clock) return {Verdict::kAwaitsClock};
  const bool has_new_time_passed =
      mutation.HasExpiry() &&
      mutation.expiry_time_ms <= core_.ReadSlotClock(replica.slot).GetExpiredByMs();
  const bool may_pass =
      IsMet(write.condition, state.is_present) &&
      IsMet(write.expiry_condition, state.expiry_time_ms, mutation.expiry_time_ms);
  if (has_new_time_passed) {
    mutation = {MutationType::kDelete, mutation.key};
  }
  const bool is_put = mutation.type == MutationType::kPut;
  const bool needs_value = write.returns_value || write.condition == WriteCondition::kIfEqual ||
                           (may_pass && is_put && write.retention == Retention::kValue);
  if (state.is_present && !state.value && needs_value) {
    if (flash_value_.operation != &operation) {
      // A write that is held after the read has to repeat it.
      if (is_log_congested()) return {Verdict::kCongested};
      StartFlashRead(replica, write, mutation.key);
      return {Verdict::kAwaitsValue};
    }
    if (!flash_value_.value) return {Verdict::kUnreadable};
    state.value = flash_value_.value;
  }
  if (write.returns_value && state.is_present &&
      !operation.observer->ReservePreviousValue(operation, state.value->size())) {
    return {Verdict::kCongested};
  }
  write.has_previous_value = write.returns_value && state.is_present;
  if (write.has_previous_value) write.previous_value = *state.value;

  if (!may_pass ||
      (write.condition == WriteCondition::kIfEqual && state.value != write.expected_value)) {
    if (!state.is_expired || SLOTKV_PLANTED_BUG("condition_keeps_expired_key"))
      return {Verdict::kFailed};
    SLOTKV_PROBE("replication.condition_deleted_expired_key");
    return {Verdict::kFailed, EncodeResult({MutationType::kDelete, mutation.key})};
  }
  if (!is_put) return {Verdict::kPassed, EncodeResult(mutation)};
  if (write.retention == Retention::kNothing) return {Verdict::kPassed, operation.mutations};
  if (write.retention == Retention::kValue) {
    mutation.value = *state.value;
  } else {
    mutation.expiry_time_ms = state.expiry_time_ms;
  }
  return {Verdict::kPassed, EncodeResult(mutation)};
}

void ConditionEvaluator::ReleaseResult() {
  if (result_.capacity() > kMaxRetainedResultBytes) std::string().swap(result_);
}

ConditionEvaluator::KeyState ConditionEvaluator::FindKeyState(
    Replica& replica, std::string_view key, absl::FunctionRef<bool()> confirm_clock) const {
  const std::optional<Mutation> uncommitted =
      replica.GetLeadership()->uncommitted_keys.FindLastMutation(replica.partition, replica.slot,
                                                                 key);
  KeyState state;
  if (uncommitted && !SLOTKV_PLANTED_BUG("condition_ignores_uncommitted")) {
    SLOTKV_PROBE("replication.condition_on_uncommitted");
    if (uncommitted->type == MutationType::kDelete) return {};
    state = {true, false, uncommitted->expiry_time_ms, uncommitted->value};
  } else {
    // Only this core frees the cached value.
    storage::Lookup lookup{.key = key, .slot = replica.slot};
    core_.options.index->LookUp({&lookup, 1});
    if (lookup.result == storage::Lookup::Result::kAbsent) return {};
    state = {true, false, lookup.expiry_time_ms};
    if (lookup.result == storage::Lookup::Result::kCached) state.value = lookup.value;
  }
  if (state.expiry_time_ms == 0) return state;
  // After a pause, the key may have expired although this node's clocks do not show it.
  const bool is_confirmed = confirm_clock();
  if (state.expiry_time_ms > core_.ReadSlotClock(replica.slot).GetExpiredByMs()) {
    state.awaits_clock = !is_confirmed;
    return state;
  }
  return {.is_expired = true};
}

// A failure shows only the state of the key that causes it, which is present.
ConditionEvaluator::Result ConditionEvaluator::EvaluateSeveralKeys(
    Replica& replica, const WriteOperation& operation,
    absl::FunctionRef<bool()> confirm_clock) const {
  for (ByteReader reader(operation.mutations); !reader.IsAtEnd();) {
    const KeyState state = FindKeyState(replica, protocol::ReadMutation(reader).key, confirm_clock);
    if (state.awaits_clock) return {Verdict::kAwaitsClock};
    if (state.is_present) return {Verdict::kFailed};
  }
  return {Verdict::kPassed, operation.mutations};
}

void ConditionEvaluator::StartFlashRead(const Replica& replica, ConditionalWrite& write,
                                        std::string_view key) {
  storage::Reader& reader = *core_.options.reader;
  SLOTKV_PROBE("replication.condition_reads_flash");
  // The tag holds the slot, and tells the read from one whose write has timed out.
  flash_read_count_ = flash_read_count_ % (UINT32_MAX / kSlotCount) + 1;
  write.flash_tag = flash_read_count_ * kSlotCount + replica.slot;
  write.flash_epoch = replica.GetEpoch();
  const storage::Reader::Scope scope(reader);
  storage::Lookup lookup{.key = key, .slot = replica.slot};
  core_.options.index->LookUp({&lookup, 1});
  reader.ReadFromFlash(lookup, *this, write.flash_tag);
}

void ConditionEvaluator::OnFlashRead(uint32_t tag, std::optional<std::string_view> value) {
  Replica* const replica = core_.replicas.FindReplica(tag % kSlotCount);
  if (replica == nullptr || replica->held_writes->IsEmpty()) return;
  const WriteOperation& operation = replica->held_writes->GetFirst();
  if (ConditionalWrite* const write = operation.conditional; write && write->flash_tag == tag) {
    write->flash_tag = 0;
    // In between, another leader may have changed the key.
    if (write->flash_epoch == replica->GetEpoch()) flash_value_ = {&operation, value};
  }
  on_value_read_(*replica);
  flash_value_ = {};
}

std::string_view ConditionEvaluator::EncodeResult(const Mutation& mutation) {
  result_.clear();
  protocol::AppendMutation(result_, mutation);
  return result_;
}

}  // namespace slotkv::replication
