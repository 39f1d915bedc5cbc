#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "protocol/write_origin.h"

namespace slotkv::protocol {

// Selects the origins of a log that the resend guard still needs. Recovery passes all settlements
// first, and then all origins in log order. Threads: one.
class OriginCollector {
 public:
  void AddSettlement(const WriteOrigin& origin);
  void AddOrigin(const WriteOrigin& origin);
  // Returns the encoded origins that no settlement covers, and then the latest settled writes of
  // unfinished series as OriginKind::kSettledWrite.
  std::string TakeOrigins();

 private:
  static constexpr size_t kMaxSettledWriteCount = 65536;

  struct Settlement {
    uint64_t sequence = 0;
    uint64_t finished_series_sequence = 0;
  };

  absl::flat_hash_map<uint64_t, Settlement> settlements_;  // By connection ID.
  std::deque<WriteOrigin> settled_writes_;
  std::string unsettled_origins_;
};

}  // namespace slotkv::protocol
