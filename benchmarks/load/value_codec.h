// Self-verifying, incompressible values.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace slotkv::bench {

// Identifies the write that produced a value.
struct ValueStamp {
  uint32_t version = 0;     // Counts the writes of one key within one history, from 1.
  uint32_t floor = 0;       // Every lower version completed before this write began.
  uint32_t history_id = 0;  // See KeyHistory.
  uint64_t key_id = 0;

  bool operator==(const ValueStamp&) const = default;
};

inline constexpr size_t kMinValueBytes = 8;
// A smaller value stores only its version. Its key and history are implied by its checksum.
inline constexpr size_t kFullStampBytes = 24;

// Fills `value`. Requires: its size is at least kMinValueBytes.
void EncodeValue(const ValueStamp& stamp, std::span<char> value);

// Returns the stamp of `value`, or nullopt if its checksum is wrong. `key_id` and `history_id` are
// used only for a value below kFullStampBytes.
std::optional<ValueStamp> DecodeValue(std::string_view value, uint64_t key_id, uint32_t history_id);

}  // namespace slotkv::bench
