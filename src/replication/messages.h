// The messages between the replicas of a slot. Each is one fixed struct and an optional payload.
// The peer transport's handshake carries the format version and the sender's identity.
#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "protocol/mutation.h"
#include "replication/clock/slot_time.h"
#include "storage/space_usage.h"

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
  // Each of these five is a ReadLeaseMessage, and concerns the sending core, not a slot.
  kLeaseRequest = 13,  // From a follower. The payload is the SlotIds for which it asks grants.
  kLeaseReply = 14,    // From the leader, like the next two. The payload is GrantUpdates.
  kRevalidate = 16,
  kInvalidate = 17,  // In place of either of those two, if an update awaits its confirmation.
  kInvalidateReply = 18,
  // These four concern the sending core, not a slot. See stream_sender.h.
  kStreamBlock = 21,     // StreamBlock, from the leader.
  kDurableRange = 22,    // StreamRange, from the follower.
  kCommittedRange = 23,  // StreamRange, from the leader.
  kStampEcho = 24,       // StampEcho, from the follower.

  kRepairRequest = 30,      // RepairRequest, between the leader and a voter. See record_repairer.h.
  kRepairReply = 31,        // RepairReply.
  kTakeoverRequest = 33,    // MessageHeader alone, from a former leader. See write_outcome.h.
  kHolderRequest = 34,      // HolderRequest, between two followers. See replica_disposal.h.
  kHolderReply = 35,        // MessageHeader alone.
  kPromiseRequest = 36,     // MessageHeader alone. See provisional_activation.h.
  kPromise = 37,            // The same.
  kCacheStateRequest = 40,  // MessageHeader alone. Concerns the receiving core, not a slot.
  kCacheStateReply = 41,    // The same. Its flags are a CacheState.
  // See leaderless_sessions.h. Only the last of these five concerns a slot.
  kLeaderProbe = 50,  // MessageHeader alone, from a follower.
  kLeaderProbeReply = 51,
  kLeaderlessRequest = 52,  // LeaderlessMessage, between two followers.
  kLeaderlessReply = 53,
  kForwardedEntry = 54,       // AppendMessage, between two followers.
  kConfirmationRequest = 60,  // ConfirmationMessage. Concerns the sending core, not a slot.
  kConfirmationReply = 61,
  kDeliveryQuery = 70,  // DeliveryMessage, between any two cores.
  kDeliveryReport = 71,
  kDelayProbe = 86,  // DelayProbe, between any two cores. See server/delay_meter.h.
  kDelayProbeReply = 87,
  kDigestRequest = 90,  // DigestMessage, with a zero epoch.
  kDigestReply = 91,
  kPlacementProbe = 32,  // PlacementProbe, from the leader.
};

// MessageHeader::flags of kAppend: see protocol::LogEntry::is_delayable.
inline constexpr uint8_t kDelayableEntryFlag = 2;
// MessageHeader::flags of kAppendReply.
inline constexpr uint8_t kGapFlag = 1;           // The append did not follow `matched_sequence`.
inline constexpr uint8_t kRefusedFlag = 2;       // No room for the entry. Also of kCopyReply.
inline constexpr uint8_t kNeedsCopyFlag = 4;     // The follower's contents must be replaced.
inline constexpr uint8_t kAwaitsCommitFlag = 8;  // The follower holds uncommitted entries.
// MessageHeader::flags of kFetchReply and kCopyChunk: the sender now waits for the receiver.
inline constexpr uint8_t kEndOfBatchFlag = 1;
// MessageHeader::flags of kSeal: the old leader may go on reading. If it does, its kSealReply has
// the flag too, and is no answer to the seal.
inline constexpr uint8_t kSharedLeaseFlag = 1;
// MessageHeader::flags of kCommitNotice: the first entry of `epoch` follows `committed`.
inline constexpr uint8_t kTakeoverFlag = 1;
// MessageHeader::flags of kSealReply: the followers may have committed more than their leader.
inline constexpr uint8_t kCommitOfferedFlag = 2;
// MessageHeader::flags of kSealReply: a pending leader may have committed without the sender.
inline constexpr uint8_t kPromisedFlag = 4;
// MessageHeader::flags of kSealReply: the sender's replica is unverified. See content_verifier.h.
inline constexpr uint8_t kUnverifiedFlag = 128;
// MessageHeader::flags of kPressure.
inline constexpr uint8_t kDiskFullFlag = 1;
inline constexpr uint8_t kIndexFullFlag = 2;
inline constexpr uint8_t kRepairingFlag = 4;

struct MessageHeader {
  MessageType type{};
  uint8_t flags = 0;
  SlotId slot = 0;
  protocol::EntryType entry_type{};  // Both are zero unless the message has an entry.
  uint8_t absorbed_count = 0;
  uint16_t reserved = 0;
  Epoch epoch = 0;  // The receiver applies this map version before it handles the message.
};

// The payload is the absorbed requests and the mutations of the entry at `previous_sequence` + 1.
struct AppendMessage {
  MessageHeader header;
  LogPosition committed;  // The sender's.
  Sequence previous_sequence = 0;
  Epoch entry_epoch = 0;  // Zero for a probe, which has no entry.
  protocol::RequestId request;
  SlotTimeStamp stamp;  // See LogEntry::NeedsTimeStamp().
};

// A probe that a learner answers only once it has reserved space for the slot.
struct PlacementProbe {
  AppendMessage probe;
  storage::SpaceUsage usage;  // The leader's.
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

// The payload is up to kMaxBlockEntryCount entries with consecutive indexes, each a
// StreamEntryHeader, any SlotTimeStamp, and its payload.
struct StreamBlock {
  MessageHeader header;
  uint64_t first_index = 0;
};
inline constexpr size_t kMaxBlockEntryCount = 32;

// A compact AppendMessage.
struct StreamEntryHeader {
  static constexpr Sequence kMaxCommitDistance = (1 << 14) - 1;

  SlotId slot = 0;
  // From the sender's commit, which is of the same epoch, to `position`. Zero if that does not fit.
  uint16_t commit_distance : 14 = 0;
  uint16_t is_delayable : 1 = 0;
  uint16_t has_stamp : 1 = 0;
  uint32_t payload_bytes : 23 = 0;
  uint32_t entry_type : 3 = 0;
  uint32_t absorbed_count : 6 = 0;
  LogPosition position;  // Its epoch is the sender's current one.
  protocol::RequestId request;
};

struct StreamRange {
  MessageHeader header;
  Incarnation leader = 0;  // The process that has assigned the indexes.
  uint64_t first_index = 0;
  uint64_t end_index = 0;     // Exclusive.
  uint64_t credit_bytes = 0;  // Of kDurableRange: the limit on uncommitted entries, or 0 for none.
};

// Tells the leader that it has sent a stamp before any later pause. See PeerClocks.
struct StampEcho {
  MessageHeader header;
  Incarnation leader = 0;
  Instant stamp_time;    // The stamp's `monotonic_time`.
  Instant arrival_time;  // On the follower's clock.
};

struct SealReply {
  MessageHeader header;
  LogPosition last;
  LogPosition committed;
  uint64_t remaining_support_ns = 0;  // For the leader of the active configuration.
  // See lease_handover.h. Only the leader of the active configuration passes a lease.
  uint64_t passed_lease_ns = 0;   // For how long the receiver may serve reads at `committed`.
  uint64_t earlier_lease_ns = 0;  // For how long an earlier pending leader may.
  SlotTimeStamp stamp;
  uint64_t unix_time_ms = 0;
};

struct ContentDigest {
  LogPosition position;
  uint64_t digest = 0;  // Of the contents that the log has through `position`.
};

struct DigestMessage {
  MessageHeader header;
  ContentDigest committed;  // Both describe the log with which the sender has started.
  ContentDigest last;
  Incarnation verified_incarnation =
      0;                   // kDigestReply: that of the requester, if a digest matched.
  uint64_t file_salt = 0;  // Of the sender's partition file.
};

struct HolderRequest {
  MessageHeader header;
  LogPosition last;  // Of the log that the sender is about to drop.
};

struct FetchRequest {
  MessageHeader header;
  Sequence first_sequence = 0;
};

// The payload of kCopyChunk is mutations; that of kCopyEnd is a uint32_t size, that many
// bytes of protocol::WriteOrigins, and an exported RequestHistory.
struct CopyChunk {
  MessageHeader header;
  uint64_t copy_id = 0;  // Increases with each copy that a leader starts.
  uint64_t chunk_index = 0;
  LogPosition committed;  // For kCopyEnd: the position that the copy reflects.
  SlotTimeStamp stamp;    // For kCopyEnd.
};

// Answers a chunk with kEndOfBatchFlag, or kCopyEnd once the copy is installed.
struct CopyReply {
  MessageHeader header;
  uint64_t copy_id = 0;
  uint64_t chunk_index = 0;
  uint64_t delay_ns = 0;  // Until the receiving core accepts more without exceeding its rate.
};

// See read_lease.h. A kLeaseReply with kRefusedFlag ends the lease, and has no `update_index`.
// A kInvalidateReply with that flag releases it.
struct ReadLeaseMessage {
  MessageHeader header;
  // The follower's, which tells it the IDs of its own process from those of an earlier one.
  Incarnation incarnation = 0;
  uint64_t lease_id = 0;
  // The leader numbers its messages from 1. The follower confirms those through this one.
  uint64_t update_index = 0;
  uint64_t request_index = 0;  // Of the renewal that the message requests or grants, or zero.
  Instant reply_time;          // With a granted renewal, on the leader's clock.
};

struct GrantUpdate {
  // A refusal also ends the slot's grant.
  bool IsRefusal() const { return limit.epoch == 0; }

  SlotId slot = 0;
  uint16_t reserved = 0;
  uint32_t uncommitted_count = 0;  // From the leader's commit sequence to `limit`.
  LogPosition limit;               // Its epoch is the leader's current one.
};

// A reply repeats its request, with the sender's highest map version as the epoch.
struct ConfirmationMessage {
  MessageHeader header;
  int64_t request_time_ns = 0;   // On the requester's clock.
  Incarnation incarnation = 0;   // The requester's.
  uint64_t commit_offer_id = 0;  // Of a reply: for the requester's entries. See CommitOfferId.
  int64_t reply_time_ns = 0;     // On the replier's clock.
};

// The payload is FollowerLogs. A reply repeats its request, with kRefusedFlag if the session has
// ended.
struct LeaderlessMessage {
  MessageHeader header;
  uint64_t leader_node = 0;
  Incarnation leader_incarnation = 0;
  Incarnation requester = 0;
  uint64_t session_id = 0;
  uint64_t request_index = 0;  // From 1 in each session.
};

// The log of one slot at the sender. See follower_committer.h.
struct FollowerLog {
  // A refusal in a reply also ends the slot's grant.
  bool IsRefusal() const { return last.epoch == 0; }

  SlotId slot = 0;
  std::array<uint16_t, 3> reserved{};
  LogPosition last;  // Its epoch is the active one, and that of the committed entry.
  Sequence commit_sequence = 0;
  Sequence offered_sequence = 0;  // Zero without an offer.
};

static_assert(sizeof(MessageHeader) == 16 && sizeof(AppendMessage) == 80);

struct DelayProbe {
  MessageHeader header;
  int64_t request_time_ns = 0;  // By the requester's clock. The reply repeats it.
};

}  // namespace slotkv::replication
