// One step of a scan over the committed contents of a slot.
#pragma once

#include <absl/status/status.h>

#include <string_view>

#include "protocol/limits.h"
#include "storage/index/index.h"

namespace slotkv::storage {

enum class ScanSource : uint8_t {
  kFlash,
  kCacheOrFlash,  // Reads no record whose key and value are both in memory.
  kIntactFlash,   // Like kFlash, but omits corrupt records instead of failing.
};

struct ScanQuery {
  ScanSource source = ScanSource::kCacheOrFlash;
  // The reads of a client's scan yield to catch-up and cleaning.
  bool is_for_client = false;
  // Larger steps, and a larger share of the disk, at the cost of the lookups' latency.
  bool is_urgent = false;
  bool includes_values = true;
  bool includes_uncached_keys = true;
  // If not zero, only the keys that expire by this time match. See
  // PartitionIndex::ScanExpiredKeys().
  uint64_t expired_by_ms = 0;
  std::string_view key_prefix;  // Must stay valid until the result.
  size_t max_key_size = protocol::kMaxKeyBytes;
  // Of the entries that may match. Above zero. Only keys with equal hashes exceed it.
  size_t max_entry_count = SIZE_MAX;
  size_t max_put_bytes = SIZE_MAX;  // Never exceeded.
};

struct ScanResult {
  absl::Status status;
  std::string_view puts;  // Valid during the callback.
  ScanCursor next_cursor;
  size_t entry_count = 0;  // Examined, whether or not they matched.
  // If `max_put_bytes` ended the step, an upper bound on the size of the puts of the next hash.
  size_t next_put_bytes = 0;
};

}  // namespace slotkv::storage
