#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "replication/core_services.h"
#include "replication/replica.h"
#include "storage/read/reader.h"

namespace slotkv::replication {

// Resolves conditional writes against the end of a slot's log: its committed contents, overlaid by
// its uncommitted entries. A write that needs a value from flash is held meanwhile, and with it the
// later writes of its slot, so the value cannot change
// (journal/decisions/replication/conditional-writes.md). Threads: the owner core.
class ConditionEvaluator final : private storage::FlashReadHandler {
 public:
  enum class Verdict : uint8_t {
    kPassed,
    kFailed,
    kAwaitsValue,
    kAwaitsClock,
    kCongested,
    kUnreadable
  };

  struct Result {
    Verdict verdict;
    // What to append; valid until the next call. After kFailed, it deletes an expired key or is
    // empty.
    std::string_view mutations;
  };

  // `on_value_read` must evaluate the held writes of its replica again. It follows kAwaitsValue.
  ConditionEvaluator(const CoreServices& core, Callback<void(Replica&)> on_value_read)
      : core_(core), on_value_read_(std::move(on_value_read)) {}

  // `confirm_clock` returns whether the clock is confirmed, and otherwise requests that.
  // Requires: `replica` is serving, and no earlier write of it is held.
  Result Evaluate(Replica& replica, WriteOperation& operation,
                  absl::FunctionRef<bool()> is_log_congested,
                  absl::FunctionRef<bool()> confirm_clock);
  // Frees the mutations of the last result, if they are large.
  void ReleaseResult();

 private:
  // An expired key is absent, but only the commit of its delete makes that final.
  struct KeyState {
    bool is_present = false;
    bool is_expired = false;
    uint64_t expiry_time_ms = 0;
    std::optional<std::string_view> value;  // nullopt if it is absent or on flash.
    bool awaits_clock = false;              // It is present only by an unconfirmed time.
  };

  // A value that has just been read for `operation`.
  struct FlashValue {
    const WriteOperation* operation = nullptr;
    std::optional<std::string_view> value;
  };

  KeyState FindKeyState(Replica& replica, std::string_view key,
                        absl::FunctionRef<bool()> confirm_clock) const;
  Result EvaluateSeveralKeys(Replica& replica, const WriteOperation& operation,
                             absl::FunctionRef<bool()> confirm_clock) const;
  void StartFlashRead(const Replica& replica, ConditionalWrite& write, std::string_view key);
  void OnFlashRead(uint32_t tag, std::optional<std::string_view> value) override;
  std::string_view EncodeResult(const protocol::Mutation& mutation);

  const CoreServices core_;
  Callback<void(Replica&)> on_value_read_;
  std::string result_;
  FlashValue flash_value_;
  uint32_t flash_read_count_ = 0;
};

}  // namespace slotkv::replication
