#include "replication/write/write_evaluator.h"

#include <absl/container/inlined_vector.h>

#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv::replication {
namespace {

using protocol::KeyStatus;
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

void WriteEvaluator::PrefetchValues(std::span<const WriteOperation* const> writes) const {
  absl::InlinedVector<storage::Lookup, kPrefetchBatchSize> lookups;
  for (const WriteOperation* const write : writes) {
    if (!write->HasOperator()) continue;
    ByteReader reader(write->mutations);
    lookups.push_back({.key = protocol::ReadMutation(reader).key, .slot = write->slot});
  }
  if (lookups.size() < 2) return;
  core_.options.index->LookUp(lookups);
  for (const storage::Lookup& lookup : lookups) {
    PrefetchBuffer(lookup.value.data(), lookup.value.size());
  }
}

WriteEvaluator::Result WriteEvaluator::Evaluate(Replica& replica, WriteOperation& operation,
                                                const protocol::TableView& tables,
                                                absl::FunctionRef<bool()> confirm_clock) {
  ByteReader reader(operation.mutations);
  const Mutation mutation = protocol::ReadMutation(reader);
  if (!reader.IsAtEnd()) return EvaluateSeveralKeys(replica, operation, confirm_clock);
  KeyState state = FindKeyState(replica, mutation.key, confirm_clock);
  if (state.awaits_clock) return {Verdict::kAwaitsClock};
  if (operation.update.IsSet()) {
    return ResolveUpdate(operation, mutation, state, tables.GetDefinition(mutation.key));
  }
  // A job's condition includes the optimizer's state, which its put would reset.
  if (state.value && operation.catalog_checks == protocol::kRowFlag &&
      !SLOTKV_PLANTED_BUG("write_skips_table_check")) {
    state.value = tables.GetRowLayout(mutation.key).OmitOptimizerState(*state.value);
  }
  return ResolveCondition(operation, mutation, state);
}

WriteEvaluator::Result WriteEvaluator::ResolveUpdate(const WriteOperation& operation,
                                                     const Mutation& mutation,
                                                     const KeyState& state,
                                                     const protocol::TableDefinition& table) {
  if (state.is_present && !state.value) return AwaitValue(state);
  Mutation put{MutationType::kPut, mutation.key, {}, state.expiry_time_ms};
  if (table.time_to_live_ms != 0) {
    put.expiry_time_ms = std::min(operation.expiry_stamp.GetTimeMs() + table.time_to_live_ms,
                                  protocol::kMaxExpiryMs);
  }
  protocol::MutationHeader header = put.GetHeader();
  header.value_size = protocol::GetStoredBytes(table);
  result_.resize(put.GetEncodedSize() + header.value_size);
  char* const value = protocol::StoreMutation(result_.data(), put);
  StoreFixed(result_.data(), header);
  const KeyStatus status =
      protocol::ApplyRowUpdate(table,
                               {operation.update, mutation.key, mutation.value, state.value,
                                operation.request.nonce + ++update_count_},
                               value);
  if (status != KeyStatus::kOk) return {.status = status};
  return {.mutations = result_};
}

bool WriteEvaluator::ApplyNextUpdate(const WriteOperation& operation,
                                     const protocol::TableView& tables) {
  ByteReader reader(operation.mutations);
  const Mutation mutation = protocol::ReadMutation(reader);
  const protocol::TableDefinition& table = tables.GetDefinition(mutation.key);
  const size_t value_offset = result_.size() - protocol::GetStoredBytes(table);
  const protocol::RowUpdateInput input{operation.update, mutation.key, mutation.value,
                                       std::string_view(result_).substr(value_offset),
                                       operation.request.nonce + ++update_count_};
  return protocol::ApplyRowUpdate(table, input, &result_[value_offset]) == KeyStatus::kOk;
}

WriteEvaluator::Result WriteEvaluator::ResolveCondition(WriteOperation& operation,
                                                        Mutation mutation, const KeyState& state) {
  ConditionalWrite& write = *operation.conditional;
  const bool has_new_time_passed =
      mutation.HasExpiry() &&
      mutation.expiry_time_ms <= core_.ReadSlotClock(operation.slot).GetExpiredByMs();
  // A job's put of an equal value must neither add nor remove an expiry time.
  const bool changes_equal_row = write.condition == WriteCondition::kIfEqual &&
                                 operation.catalog_checks >> protocol::kWriterTokenShift != 0 &&
                                 (state.expiry_time_ms != 0) != mutation.HasExpiry();
  const bool may_pass =
      IsMet(write.condition, state.is_present) && !changes_equal_row &&
      IsMet(write.expiry_condition, state.expiry_time_ms, mutation.expiry_time_ms);
  if (has_new_time_passed) {
    mutation = {MutationType::kDelete, mutation.key};
  }
  const bool is_put = mutation.type == MutationType::kPut;
  const bool needs_value = write.returns_value || write.condition == WriteCondition::kIfEqual ||
                           (may_pass && is_put && write.retention == Retention::kValue);
  if (state.is_present && !state.value && needs_value) return AwaitValue(state);
  if (write.returns_value && state.is_present &&
      !operation.observer->ReservePreviousValue(operation, state.value->size())) {
    return {Verdict::kCongested};
  }
  write.has_previous_value = write.returns_value && state.is_present;
  if (write.has_previous_value) write.previous_value = *state.value;

  if (!may_pass ||
      (write.condition == WriteCondition::kIfEqual && state.value != write.expected_value)) {
    if (!state.is_expired || SLOTKV_PLANTED_BUG("condition_keeps_expired_key"))
      return {.status = KeyStatus::kConditionFailed};
    SLOTKV_PROBE("replication.condition_deleted_expired_key");
    return {.status = KeyStatus::kConditionFailed,
            .mutations = EncodeResult({MutationType::kDelete, mutation.key})};
  }
  if (!is_put) return {.mutations = EncodeResult(mutation)};
  if (write.retention == Retention::kNothing) return {.mutations = operation.mutations};
  if (write.retention == Retention::kValue) {
    mutation.value = *state.value;
  } else {
    mutation.expiry_time_ms = state.expiry_time_ms;
  }
  return {.mutations = EncodeResult(mutation)};
}

void WriteEvaluator::ReleaseResult() {
  if (result_.capacity() > kMaxRetainedResultBytes) std::string().swap(result_);
}

std::optional<Mutation> WriteEvaluator::FindUncommittedMutation(Replica& replica,
                                                                std::string_view key) const {
  // A short search leaves a compact replica compact.
  const UncommittedKeys::SearchResult result =
      UncommittedKeys::SearchLastEntries(replica.partition, replica.slot, key);
  if (result.is_complete) return result.mutation;
  core_.sweeps.ScheduleRetry(replica);  // The tick frees the index.
  return replica.GetLeadership()->uncommitted_keys.FindLastMutation(replica.partition, replica.slot,
                                                                    key);
}

WriteEvaluator::KeyState WriteEvaluator::FindKeyState(
    Replica& replica, std::string_view key, absl::FunctionRef<bool()> confirm_clock) const {
  const std::optional<Mutation> uncommitted = FindUncommittedMutation(replica, key);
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
    if (lookup.result == storage::Lookup::Result::kCached) {
      state.value = lookup.value;
    } else if (const ValueLoader::LoadedValue* const loaded = loader_.FindValue(lookup)) {
      state.value = loaded->value;
      state.is_unreadable = !loaded->value;
    }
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
WriteEvaluator::Result WriteEvaluator::EvaluateSeveralKeys(
    Replica& replica, const WriteOperation& operation,
    absl::FunctionRef<bool()> confirm_clock) const {
  for (ByteReader reader(operation.mutations); !reader.IsAtEnd();) {
    const KeyState state = FindKeyState(replica, protocol::ReadMutation(reader).key, confirm_clock);
    if (state.awaits_clock) return {Verdict::kAwaitsClock};
    if (state.is_present) return {.status = KeyStatus::kConditionFailed};
  }
  return {.mutations = operation.mutations};
}

std::string_view WriteEvaluator::EncodeResult(const Mutation& mutation) {
  result_.clear();
  protocol::AppendMutation(result_, mutation);
  return result_;
}

}  // namespace slotkv::replication
