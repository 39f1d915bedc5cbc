#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tests/simulation/cluster/run_context.h"
#include "tools/checker/linearizability.h"

namespace slotkv::simulation {

// Requires: `slot` is below kMaxUsedSlotCount.
const std::string& GetHashTag(SlotId slot);

// One key, or several keys of one slot that are only ever written together by MSET and DEL. If
// those commands are atomic, a get of any of the keys is a get of one linearizable register.
struct Register {
  SlotId slot = 0;
  std::vector<std::string> keys;
  std::vector<checker::Operation> operations;
  uint64_t likely_value = 0;  // The latest that a client has seen or written.
};

// Refers to one operation of a History.
struct OperationHandle {
  Register* target = nullptr;
  size_t index = 0;

  checker::Operation& GetOperation() const { return target->operations[index]; }
};

// The keys of a run, their self-verifying values, and everything that clients have observed.
class History {
 public:
  explicit History(RunContext& context);

  std::vector<Register>& GetRegisters() { return registers_; }

  // These draw from the scenario's workload.
  Register& DrawRegister();
  // Returns null unless the next request is to be a get or a conditional write of the result.
  Register* DrawConditionalRegister();
  checker::OperationType DrawWriteType();
  Duration DrawThinkTime();

  // Records an invocation, whose outcome is unknown until it ends. A put gets a new value ID.
  OperationHandle BeginOperation(Register& target, checker::OperationType type, uint32_t client);
  OperationHandle BeginConditionalWrite(Register& target, bool is_native, uint32_t client);
  void EndOperation(OperationHandle handle, checker::Outcome outcome);
  // Ends a get successfully. Fails the run unless `value` is whole and belongs to `key`.
  void EndGet(OperationHandle handle, std::string_view key, std::optional<std::string_view> value);

  // Returns the ID of `value`. Fails the run unless it is whole and belongs to `key`.
  uint64_t ParseValue(std::string_view key, std::string_view value);
  // Returns the bytes of value `value_id` for `key`. The first eight are `value_id`.
  std::string MakeValue(std::string_view key, uint64_t value_id) const;

  // Fails the run unless every register is linearizable.
  void CheckLinearizability();
  size_t CountSuccessfulOperations() const { return successful_count_; }

 private:
  RunContext& context_;
  std::vector<Register> registers_;  // The conditional ones are last.
  uint64_t next_value_id_ = 1;
  size_t successful_count_ = 0;
};

}  // namespace slotkv::simulation
