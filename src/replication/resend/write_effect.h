#pragma once

#include "replication/core_services.h"
#include "replication/write/write_decision.h"

namespace slotkv::replication {

// What a write would do if it were a resend.
enum class WriteEffect : uint8_t {
  kRepetition,  // It leaves the keys as they are, and has the reply of an attempt that changed
                // them.
  kRenewal,     // The same, but it restarts a time to live that an equal write has just started.
  kNone,        // It leaves the keys as they are, but its reply could hide an earlier attempt.
  kChange,      // Also if that is unknown, because a value is not in memory.
};

// Compares `decision`, which resolves `operation`, with the end of the log of `replica`. An equal
// write was last seen `age` ago. Requires: `replica` is serving.
WriteEffect ClassifyWrite(const CoreServices& core, const Replica& replica,
                          const WriteOperation& operation, const WriteDecision& decision,
                          Duration age);

// Returns whether `key` exists, and may expire before a RESP write of it would time out.
// Requires: `replica` is serving.
bool IsKeyExpiring(const CoreServices& core, const Replica& replica, std::string_view key,
                   Instant now);

}  // namespace slotkv::replication
