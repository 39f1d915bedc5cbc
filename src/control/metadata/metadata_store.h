// The subset of etcd that the cluster relies on: transactions and the member list. The
// simulator implements it too.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "control/metadata/etcd_topology.h"

namespace slotkv::control {

// Leaves room for a few more operations within etcd's default limit of 128 per transaction.
inline constexpr size_t kMaxTransactionKeyCount = 100;

struct KeyValue {
  std::string key;
  std::string value;
};

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.
};

// Executes atomically: if all conditions hold, the deletes and puts, and otherwise the fallback
// puts; in either case, the reads.
struct Transaction {
  struct Condition {
    std::string key;
    std::optional<std::string> expected_value;  // nullopt: the key must not exist.
  };

  std::vector<Condition> conditions;
  std::vector<KeyRange> deletes;  // They must not overlap the puts.
  std::vector<KeyValue> puts;
  std::vector<KeyValue> fallback_puts;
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
  // the transaction may have executed, or may still execute. While etcd is at its space quota, a
  // transaction with any put fails with kResourceExhausted, whether or not its conditions hold.
  virtual void Execute(Transaction transaction,
                       Callback<void(absl::StatusOr<TransactionResult>)> on_done) = 0;
  // Calls `on_done` as Execute() does.
  virtual void ReadTopology(Callback<void(absl::StatusOr<EtcdTopology>)> on_done) = 0;
};

}  // namespace slotkv::control
