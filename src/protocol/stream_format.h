// The items and results of a kStream frame of the batch protocol, from which a client builds change
// streams and cuts. docs/formats/batch-protocol.md describes them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "protocol/catalog/row_key.h"
#include "protocol/slot_map.h"

namespace slotkv::protocol {

// A node holds writes for at most this long. The rest of the promised 20 ms is for admitting them.
inline constexpr Duration kMaxCutHoldDuration = std::chrono::milliseconds(18);
// Returns for how long after a hold of `hold_duration` a node refuses the next one.
constexpr Duration ComputeCutHoldInterval(Duration hold_duration) {
  return 9 * std::clamp<Duration>(hold_duration, std::chrono::milliseconds(1), kMaxCutHoldDuration);
}

enum class StreamItemType : uint8_t {
  // The list has PositionQuerys, and the result a SlotPosition for each that the node can answer.
  kLeaderPositions = 1,   // Linearizable. The argument is zero, or the token of a released cut.
  kReplicaPositions = 2,  // Of any voter.
  // The result is a StreamPageHeader, and StreamEntryHeaders with their mutations.
  kSlotEntries = 3,  // The argument is the first sequence.
  kLogEntries = 4,   // The argument is an address in the log, and the list a slot bitmap.
  // The result is a token. It is zero if the node refuses the hold, or the hold had ended before.
  kHoldWrites = 5,     // The argument is for how many nanoseconds the client has tried to cut.
  kReleaseWrites = 6,  // The argument of this type and the next is the token.
  kEndCut = 7,
};

// The key prefix and the list follow it.
struct StreamItemHeader {
  // The prefix starts with that of a table, which the node checks.
  static constexpr uint8_t kTableFlag = 128;
  // The prefix is a list of the prefixes of tables, and a key may have any of them. Not together
  // with kTableFlag.
  static constexpr uint8_t kTableListFlag = 64;

  StreamItemType type{};
  uint8_t flags = 0;
  SlotId slot = 0;
  uint16_t prefix_size = 0;
  uint16_t list_size = 0;  // In bytes.
  uint64_t argument = 0;
  uint64_t max_page_bytes = 0;  // For entries.
};
static_assert(sizeof(StreamItemHeader) == 24);

inline constexpr size_t kMaxPositionQueryCount = 64;
inline constexpr size_t kMaxStreamPageBytes = 3 * kMiB;
inline constexpr size_t kSlotBitmapBytes = kSlotCount / 8;

inline bool IsSlotInBitmap(std::string_view bitmap, SlotId slot) {
  return (bitmap[slot / 8] >> slot % 8 & 1) != 0;
}
inline void AddSlotToBitmap(std::string& bitmap, SlotId slot) {
  bitmap[slot / 8] = static_cast<char>(bitmap[slot / 8] | 1 << slot % 8);
}

struct PositionQuery {
  uint64_t slot = 0;
  Sequence located_sequence = 0;  // Zero for none.
};

struct SlotPosition {
  SlotId slot = 0;
  uint16_t partition_index = 0;
  NodeId node = kNoNode;  // The one that answers.
  std::array<NodeId, kReplicaCount> voters{kNoNode, kNoNode, kNoNode};
  uint32_t is_cut_void = 0;  // The token is not that of a released cut of this node.
  LogPosition committed;
  Epoch recovery_epoch = 0;
  // At or before the entry `located_sequence`. Zero unless kSlotEntries can read that entry.
  uint64_t log_address = 0;
};
static_assert(sizeof(SlotPosition) == 48);

struct StreamPageHeader {
  uint64_t required_page_bytes = 0;  // Not zero if `max_page_bytes` allowed no progress.
  uint64_t next_log_address = 0;     // Zero if the log has nothing at or after the argument.
  uint64_t remaining_log_bytes = 0;
};

struct StreamEntryHeader {
  LogPosition position;
  Epoch previous_epoch = 0;  // Valid if it is the first entry of its epoch.
  uint32_t slot = 0;
  uint32_t mutations_size = 0;  // Of those with the key prefix. Their expiry times are Unix times.
};
static_assert(sizeof(StreamEntryHeader) == 32);

struct StreamItem {
  bool ReadsPositions() const { return header.type <= StreamItemType::kReplicaPositions; }
  bool ControlsCut() const { return header.type >= StreamItemType::kHoldWrites; }
  // Both require ReadsPositions().
  size_t GetQueryCount() const { return list.size() / sizeof(PositionQuery); }
  PositionQuery GetQuery(size_t index) const {
    return LoadFixed<PositionQuery>(list.data() + index * sizeof(PositionQuery));
  }
  bool HasTableList() const { return header.flags == StreamItemHeader::kTableListFlag; }
  // The item selects each key that has one of these prefixes.
  size_t GetPrefixCount() const {
    return HasTableList() ? key_prefix.size() / kRowKeyPrefixBytes : 1;
  }
  std::string_view GetPrefix(size_t index) const {
    return HasTableList() ? key_prefix.substr(index * kRowKeyPrefixBytes, kRowKeyPrefixBytes)
                          : key_prefix;
  }
  bool SelectsKey(std::string_view key) const;

  StreamItemHeader header;
  std::string_view key_prefix;
  std::string_view list;
};

// Decodes one item of a kStream frame, or fails `reader`.
StreamItem ReadStreamItem(ByteReader& reader);
// It sets the two sizes of the header.
std::string EncodeStreamItem(StreamItem item);

}  // namespace slotkv::protocol
