#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "protocol/catalog/table_view.h"
#include "replication/core_services.h"
#include "replication/replica.h"
#include "replication/write/value_loader.h"

namespace slotkv::replication {

// Resolves the *operators*, which are conditions and row updates, into plain mutations. It reads
// the end of a slot's log: its committed contents, overlaid by its uncommitted entries
// (journal/decisions/replication/row-updates.md). Threads: the owner core.
class WriteEvaluator {
 public:
  enum class Verdict : uint8_t { kResolved, kAwaitsValue, kAwaitsClock, kCongested, kUnreadable };

  struct Result {
    Verdict verdict = Verdict::kResolved;
    protocol::KeyStatus status = protocol::KeyStatus::kOk;
    // What to append; valid until the next call. After a failure, it deletes an expired key or is
    // empty.
    std::string_view mutations;
  };

  WriteEvaluator(const CoreServices& core, const ValueLoader& loader)
      : core_(core), loader_(loader) {}

  // Loads the index entries and cached values that up to kPrefetchBatchSize `writes` will read.
  void PrefetchValues(std::span<const WriteOperation* const> writes) const;
  // `confirm_clock` returns whether the clock is confirmed, and otherwise requests that.
  // Requires: `replica` is serving. For an update, `tables` serves the row, and `expiry_stamp` is
  // set if its table has a time to live.
  Result Evaluate(Replica& replica, WriteOperation& operation, const protocol::TableView& tables,
                  absl::FunctionRef<bool()> confirm_clock);
  // Applies the update `operation` in place to the mutations of the last result, which must be a
  // successful update of the same row. Returns false, and changes nothing, if it fails.
  bool ApplyNextUpdate(const WriteOperation& operation, const protocol::TableView& tables);
  // Frees the mutations of the last result, if they are large.
  void ReleaseResult();

 private:
  // An expired key is absent, but only the commit of its delete makes that final.
  struct KeyState {
    bool is_present = false;
    bool is_expired = false;
    uint64_t expiry_time_ms = 0;
    std::optional<std::string_view> value;  // nullopt if it is absent, on flash or unreadable.
    bool is_unreadable = false;
    bool awaits_clock = false;  // It is present only by an unconfirmed time.
  };

  static Result AwaitValue(const KeyState& state) {
    return {state.is_unreadable ? Verdict::kUnreadable : Verdict::kAwaitsValue};
  }

  std::optional<protocol::Mutation> FindUncommittedMutation(Replica& replica,
                                                            std::string_view key) const;
  KeyState FindKeyState(Replica& replica, std::string_view key,
                        absl::FunctionRef<bool()> confirm_clock) const;
  Result EvaluateSeveralKeys(Replica& replica, const WriteOperation& operation,
                             absl::FunctionRef<bool()> confirm_clock) const;
  // In both, `mutation` is that of `operation`, and `state` that of its key.
  Result ResolveCondition(WriteOperation& operation, protocol::Mutation mutation,
                          const KeyState& state);
  Result ResolveUpdate(const WriteOperation& operation, const protocol::Mutation& mutation,
                       const KeyState& state, const protocol::TableDefinition& table);
  std::string_view EncodeResult(const protocol::Mutation& mutation);

  const CoreServices core_;
  const ValueLoader& loader_;
  std::string result_;
  uint64_t update_count_ = 0;  // Varies the rounding of updates that have no nonce.
};

}  // namespace slotkv::replication
