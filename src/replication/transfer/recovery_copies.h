#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "replication/replica.h"

namespace slotkv::replication {

// Returns a sum over the keys of `puts`, which does not depend on their order.
uint64_t SumKeyChecksums(std::string_view puts);

// Keeps the copies of a damaged leader equal from a forced recovery on. Those omit the records
// whose reads fail, which need not be the same each time.
class RecoveryCopies {
 public:
  // Returns whether a copy whose scan has ended may be installed. `key_sum` is SumKeyChecksums() of
  // what it has scanned during a forced recovery, or nullopt if it began afterwards.
  bool AdmitCopy(const protocol::SlotAssignment& assignment, const Replica& replica,
                 std::optional<uint64_t> key_sum);

 private:
  struct Copy {
    Epoch recovery_epoch = 0;
    std::optional<uint64_t> key_sum;
    bool was_damaged = false;
  };

  absl::flat_hash_map<SlotId, Copy> copies_;  // The one that the others must equal.
};

}  // namespace slotkv::replication
