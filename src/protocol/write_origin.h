// Where a RESP write comes from. The slot's replicas keep it until the client has the reply, and so
// recognize a resend (docs/commands.md).
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"

namespace slotkv::protocol {

enum class OriginKind : uint8_t {
  kWrite = 0,
  // Stands for any write of the connection through `sequence`, to the slot of `fingerprint`.
  kSlotSummary = 1,
  kSummary = 2,  // The same for all slots.
  // No write of the connection through `sequence` needs a record, and none through the sequence in
  // `fingerprint` has to be remembered for its series.
  kSettled = 3,
  kAcknowledged =
      4,  // The client's host has the replies through `sequence`, and a later pipeline has begun.
  kListSummary = 5,  // Like kSummary, for only the writes of all kList origins.
  kList = 6,         // Its first 24 bytes are six short fingerprints.
  kPipeline =
      7,  // A pipeline that the connection may have in progress (docs/formats/replication.md).
  kSettledWrite = 8,  // A settled write of an unfinished series.
};

// WriteOrigin::flags.
inline constexpr uint8_t kHungUpFlag = 1;         // The client had already closed its side.
inline constexpr uint8_t kVariableReplyFlag = 2;  // The type of the reply depends on the key.
inline constexpr uint8_t kAcknowledgedFlag = 4;   // It also stands for OriginKind::kAcknowledged.
inline constexpr uint8_t kFirstPipelineFlag = 8;  // It outdates the earlier kPipeline origins.
// The write is in a *series*: pipelines that may be the pieces of one, because none of them is
// short enough to show that the client has awaited its replies.
inline constexpr uint8_t kSeriesFlag = 16;
inline constexpr uint8_t kNewWriteFlag = 32;  // The leader has found that it is no resend.

struct WriteOrigin {
  static constexpr int kSlotShift = 50;
  static constexpr int kShortSlotShift = 18;
  static constexpr int kSourceShift = 40;
  static constexpr uint64_t kSourceCount = uint64_t{1} << (kSlotShift - kSourceShift);
  // The leader sets it in the fingerprint of a write that has changed nothing.
  static constexpr uint64_t kNoEffectBit = 1;

  static constexpr Duration kSilenceUnit = std::chrono::milliseconds(100);

  static uint64_t MakeFingerprint(SlotId slot, uint64_t source_id, uint64_t command_hash) {
    return uint64_t{slot} << kSlotShift | source_id % kSourceCount << kSourceShift |
           (command_hash >> (64 - kSourceShift) & ~kNoEffectBit);
  }
  // Returns the fingerprint without the source, which is equal for equal commands from any address.
  uint64_t GetCommandHash() const { return fingerprint & ~((kSourceCount - 1) << kSourceShift); }
  SlotId GetSlot() const { return fingerprint >> kSlotShift; }
  // Returns the slot and 18 bits of the hash of the command.
  uint32_t GetShortFingerprint() const {
    return uint32_t{GetSlot()} << kShortSlotShift | (fingerprint >> 1) % (1U << kShortSlotShift);
  }
  uint16_t GetSource() const { return (fingerprint >> kSourceShift) % kSourceCount; }

  bool operator==(const WriteOrigin&) const = default;

  uint64_t fingerprint = 0;    // Equal for equal commands from one client address.
  uint64_t connection_id = 0;  // Unique in the cluster.
  uint64_t sequence = 0;  // Its start in ns of the clock of `node`. Increases within a connection.
  NodeId node = 0;        // With `core`, it has the connection.
  LoopIndex core = 0;
  OriginKind kind = OriginKind::kWrite;
  uint8_t flags = 0;
  // If not zero, the client was last known to be connected at most this many kSilenceUnit
  // before `sequence`. UINT16_MAX is any time.
  uint16_t silence = 0;
};
static_assert(sizeof(WriteOrigin) == 32);

// Equal for pipelines that begin with the same writes.
struct PipelineId {
  static constexpr uint32_t kPrefixWriteCount = 16;

  bool operator==(const PipelineId&) const = default;

  uint32_t first_hash = 0;   // Of the first write.
  uint32_t prefix_hash = 0;  // Of the first kPrefixWriteCount writes.
};

// The index of a write within its connection, and the writes with which a resend that contains it
// may have begun. Indexes wrap around.
struct WritePosition {
  struct Start {
    PipelineId id;
    uint32_t index = 0;
  };

  uint32_t index = 0;
  std::array<Start, 3> starts{};
  uint64_t pipeline_sequence = 0;  // Of the first write of its pipeline.
};

// Calls `visit(origin)` for each whole WriteOrigin in `origins`.
template <typename Visitor>
void VisitOrigins(std::string_view origins, Visitor visit) {
  for (; origins.size() >= sizeof(WriteOrigin); origins.remove_prefix(sizeof(WriteOrigin))) {
    visit(LoadFixed<WriteOrigin>(origins.data()));
  }
}

}  // namespace slotkv::protocol
