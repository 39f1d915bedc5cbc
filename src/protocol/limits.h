// The size limits of the client and peer protocols.
#pragma once

#include "base/types.h"

namespace slotkv::protocol {

inline constexpr size_t kMaxKeyBytes = kKiB;
inline constexpr size_t kMaxValueBytes = kMiB;
// The operand of an update has 32 bits for each element of a 16-bit row. It is not logged.
inline constexpr size_t kMaxOperandBytes = 2 * kMaxValueBytes;
inline constexpr size_t kMaxBatchKeys = 65536;
inline constexpr size_t kMaxRequestBytes = 4 * kMiB;   // One RESP command or one batch frame.
inline constexpr size_t kMaxEntryBytes = 2 * kMiB;     // The mutations of one atomic write.
inline constexpr size_t kMaxMultiGetBytes = 4 * kMiB;  // The values of one MGET.
inline constexpr size_t kMaxInlineCommandBytes = 64 * kKiB;
// Of an expiry time and of a time to live: about two million years. Their sum fits in the index.
inline constexpr uint64_t kMaxExpiryMs = (uint64_t{1} << 56) - 1;

}  // namespace slotkv::protocol
