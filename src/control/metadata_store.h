// The subset of etcd that the cluster relies on: transactions. The simulator implements it too.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace slotkv::control {

struct KeyValue {
  std::string key;
  std::string value;
};

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.
};

// Executes atomically: if all conditions hold, the deletes and puts; in either case, the reads.
struct Transaction {
  struct Condition {
    std::string key;
    std::optional<std::string> expected_value;  // nullopt: the key must not exist.
  };

  std::vector<Condition> conditions;
  std::vector<KeyRange> deletes;  // They must not overlap the puts.
  std::vector<KeyValue> puts;
  std::vector<KeyRange> reads;
};

struct TransactionResult {
  bool is_committed = false;     // Whether all conditions held.
  std::vector<KeyValue> values;  // Of all reads, each in key order.
};

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Calls `on_done` once, later, on the calling event loop, within a bounded time. After an error
  // the transaction may have executed, or may still execute.
  virtual void Execute(Transaction transaction,
                       Callback<void(absl::StatusOr<TransactionResult>)> on_done) = 0;
};

}  // namespace slotkv::control
