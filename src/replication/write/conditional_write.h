#pragma once

#include <string>
#include <string_view>

#include "base/types.h"
#include "protocol/batch_format.h"

namespace slotkv::replication {

// What a key's expiry time must be. No expiry time counts as later than any other.
struct ExpiryCondition {
  bool requires_none = false;
  bool requires_any = false;
  bool requires_extension = false;  // The time of the put is later than the key's.
  bool requires_reduction = false;
};

// The part of a write that depends on the state of its keys. The leader resolves it into plain
// mutations, so the log holds no conditions. Requires: a write of several keys has only the
// condition kIfAbsent.
struct ConditionalWrite {
  enum class Retention : uint8_t {
    kNothing,
    kExpiryTime,  // The key's replaces that of the put.
    kValue,       // The key's replaces that of the put. Requires: kIfPresent.
  };

  protocol::WriteCondition condition = protocol::WriteCondition::kNone;  // For every key.
  ExpiryCondition expiry_condition;
  Retention retention = Retention::kNothing;
  bool returns_value = false;
  std::string_view expected_value;

  // The result of `returns_value`, for kOk and kConditionFailed.
  bool has_previous_value = false;
  std::string previous_value;
};

}  // namespace slotkv::replication
