// The messages between the replicas of a slot. Each is one fixed struct and an optional payload.
// The peer transport's handshake carries the format version and the sender's identity.
#pragma once

#include <cstdint>

#include "base/types.h"
#include "protocol/mutation.h"

namespace slotkv::replication {

enum class MessageType : uint8_t {
  kAppend = 1,        // AppendMessage, from the leader.
  kAppendReply = 2,   // AppendReply.
  kCommitNotice = 3,  // CommitNotice.
  kSeal = 4,          // MessageHeader alone, from the pending leader.
  kSealReply = 5,     // SealReply.
  kFetch = 6,         // FetchRequest, from the pending leader.
  kFetchReply = 7,    // AppendMessage. Without an entry, the requested one is not retained.
  kCopyChunk = 8,     // CopyChunk, from the leader.
  kCopyEnd = 9,       // CopyChunk, from the leader.
  kCopyReply = 10,    // CopyReply.
  kPressure = 11,     // MessageHeader alone. Concerns the sending core, not a slot.
  kCacheFill = 12,    // CommitNotice, from the leader. The payload is puts of its cached values.
  // Each of the following is a ReadLeaseMessage. Its epoch need not be applied first.
  kLeaseRequest = 13,  // From a follower. Concerns the sending core, not a slot.
  kLeaseReply = 14,
  kGrantRequest = 15,  // From a follower.
  kGrantReply = 16,
  kInvalidate = 17,  // From the leader.
  kInvalidateReply = 18,
  kRevoke = 19,   // From the leader.
  kRelease = 20,  // From a follower, which no longer reads under this grant or an earlier one.
};

// MessageHeader::flags of kAppendReply.
inline constexpr uint8_t kGapFlag = 1;           // The append did not follow `matched_sequence`.
inline constexpr uint8_t kRefusedFlag = 2;       // No room for the entry. Also of kCopyReply.
inline constexpr uint8_t kNeedsCopyFlag = 4;     // The follower's contents must be replaced.
inline constexpr uint8_t kAwaitsCommitFlag = 8;  // The follower holds uncommitted entries.
inline constexpr uint8_t kInvalidatedFlag = 16;  // Through `durable_sequence`. See read_lease.h.
// MessageHeader::flags of kFetchReply and kCopyChunk: the sender now waits for the receiver.
inline constexpr uint8_t kEndOfBatchFlag = 1;
// MessageHeader::flags of kPressure.
inline constexpr uint8_t kDiskFullFlag = 1;
inline constexpr uint8_t kIndexFullFlag = 2;
inline constexpr uint8_t kRepairingFlag = 4;

struct MessageHeader {
  MessageType type{};
  uint8_t flags = 0;
  SlotId slot = 0;
  uint32_t reserved = 0;
  Epoch epoch = 0;  // The receiver applies this map version before it handles the message.
};

// The payload is the mutations of the entry at `previous_sequence` + 1.
struct AppendMessage {
  MessageHeader header;
  LogPosition committed;  // The sender's.
  Sequence previous_sequence = 0;
  Epoch entry_epoch = 0;  // Zero for a probe, which has no entry.
  protocol::RequestId request;
};

struct AppendReply {
  MessageHeader header;
  Sequence matched_sequence = 0;  // The follower's log equals the leader's through this sequence.
  Sequence durable_sequence = 0;  // At most `matched_sequence`.
};

struct CommitNotice {
  MessageHeader header;
  LogPosition committed;
};

struct SealReply {
  MessageHeader header;
  LogPosition last;
  LogPosition committed;
  uint64_t remaining_support_ns = 0;  // For the leader of the active configuration.
  // See lease_handover.h. Only the leader of the active configuration sets these.
  uint64_t passed_lease_ns = 0;   // For how long the receiver may serve reads at `committed`.
  uint64_t earlier_lease_ns = 0;  // For how long an earlier pending leader may.
};

struct FetchRequest {
  MessageHeader header;
  Sequence first_sequence = 0;
};

// The payload of kCopyChunk is mutations; that of kCopyEnd is an exported RequestHistory.
struct CopyChunk {
  MessageHeader header;
  uint64_t copy_id = 0;  // Increases with each copy that a leader starts.
  uint64_t chunk_index = 0;
  LogPosition committed;  // For kCopyEnd: the position that the copy reflects.
};

// Answers a chunk with kEndOfBatchFlag, or kCopyEnd once the copy is installed.
struct CopyReply {
  MessageHeader header;
  uint64_t copy_id = 0;
  uint64_t chunk_index = 0;
  uint64_t delay_ns = 0;  // Until the receiving core accepts more without exceeding its rate.
};

// A reply repeats its request, with kRefusedFlag if it refuses a lease or a grant.
struct ReadLeaseMessage {
  MessageHeader header;
  uint64_t lease_id = 0;
  uint64_t grant_id = 0;
  // kLeaseRequest: the follower's count of such requests. kGrantReply: no later entry has
  // committed. kInvalidate: the last entry to invalidate.
  Sequence sequence = 0;
  // The follower's, which tells it the IDs of its own process from those of an earlier one.
  Incarnation incarnation = 0;
};

static_assert(sizeof(MessageHeader) == 16 && sizeof(AppendMessage) == 64);

}  // namespace slotkv::replication
