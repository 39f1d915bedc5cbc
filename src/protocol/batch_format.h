// The native batch protocol. Each direction carries frames: a FrameHeader and `body_size` bytes.
// Replies may arrive in any order, and the results of one request may span several frames.
#pragma once

#include <cstdint>

#include "base/types.h"
#include "protocol/mutation.h"

namespace slotkv::protocol {

inline constexpr uint8_t kBatchMagic = 0xB5;  // Distinguishes the protocol from RESP.
// Replaces it in the frame that opens a tunnel. The tag is the target node, and the body a
// password.
inline constexpr uint8_t kTunnelMagic = 0xB6;
inline constexpr uint8_t kBatchVersion = 3;

enum class FrameType : uint8_t {
  kHello = 1,      // Body: the password. Required first only if the server has a password.
  kGetRoutes = 2,  // Body: the MapVersion that the client has, or 0.
  kGet = 3,        // Body: `item_count` times a uint16_t key size and the key.
  kWrite = 4,      // Body: `item_count` times a WriteItemHeader and one mutation.
  kScan = 5,       // Body: `item_count` times a ScanItemHeader and a key prefix.
  // Like kGet. The payload of each kOk is the value and its uint64_t expiry time, or zero.
  kGetWithExpiry = 6,
  kReadCatalog = 7,    // Body: a CatalogQuery.
  kChangeCatalog = 8,  // Body: a ChangeRequest.
  kStream = 9,         // Body: `item_count` times a StreamItem.

  kHelloReply = 129,    // Body: HelloReply and the cluster's ID.
  kRoutes = 130,        // Body: an encoded RoutingTable, or nothing if the server's is not newer.
  kResults = 131,       // Body: `item_count` times a ResultHeader and its payload.
  kError = 132,         // Body: an ErrorCode and a message. Nothing of the request took effect.
  kCatalogReply = 133,  // Body: a CatalogReply.
  kKeepAlive = 134,     // No body, and no request. See kKeepAliveFlag.
};

// FrameHeader::flags. Of kHelloReply: the node accepts this flag. Of kGet and kGetWithExpiry: a
// follower may answer. Of kGetRoutes: the routing table is to include the followers.
inline constexpr uint8_t kFollowerReadsFlag = 1;
// Of kHello: while the node does not read this connection, it sends kKeepAlive at this interval.
inline constexpr uint8_t kKeepAliveFlag = 1;
inline constexpr Duration kKeepAliveInterval = std::chrono::milliseconds(400);
// Of a get, write or scan: the body begins with a RequestTiming.
inline constexpr uint8_t kTimingFlag = 2;
// Of kResults: the node has nearly all of its values in memory, also those that it only follows,
// and CPU time to spare for the cost that follower reads add to writes.
inline constexpr uint8_t kFollowerReadyFlag = 4;
// Of kGet and kGetWithExpiry: the client may send any later get to a follower, so the node should
// hold read leases for the slots that it follows.
inline constexpr uint8_t kHedgingFlag = 4;
// Of kWrite: the writes may wait for the commit windows of their replicas.
inline constexpr uint8_t kDelayableFlag = 4;
// Of kGet and kGetWithExpiry: the keys' leaders do not respond to the client, so their followers
// should prepare to answer without them.
inline constexpr uint8_t kLeaderlessFlag = 8;
// Of kGet and kGetWithExpiry: a ClockClaim precedes the items. Of kHelloReply: the node's leases
// rely on such claims. Of kResults: the body begins with the node's monotonic time in ns, as a
// uint64_t that was read after the request arrived. That holds from a connection's first claim on,
// or from a kHello with kKeepAliveFlag.
inline constexpr uint8_t kClockFlag = 32;
// Of kResults: the node has ignored a claim for its `map_version`, so the client should request a
// new routing table.
inline constexpr uint8_t kOutdatedRoutesFlag = 8;
// Of kGet and kGetWithExpiry: the client could not prove the claim of an earlier attempt. The node
// only counts it.
inline constexpr uint8_t kRepeatedGetFlag = 16;
// FrameHeader::flags of kWrite: the writes yield to all other requests while the node serves
// lookups.
inline constexpr uint8_t kLowPriorityFlag = 128;
// Of kGet and kGetWithExpiry: each key is that of a row, so the node checks its table.
inline constexpr uint8_t kRowKeysFlag = 64;
// Of a get, write, scan or stream request: a uint32_t count and that many TableChecks precede the
// items. No bit is free in both gets and writes.
constexpr uint8_t GetTableChecksFlag(FrameType type) {
  return type == FrameType::kWrite ? 64 : 128;
}

struct FrameHeader {
  uint8_t magic = kBatchMagic;
  uint8_t version = kBatchVersion;
  FrameType type{};
  uint8_t flags = 0;
  uint32_t body_size = 0;  // A whole frame has at most kMaxRequestBytes in either direction.
  uint32_t tag = 0;        // Chosen by the client and echoed in every reply frame.
  uint32_t item_count = 0;
};
static_assert(sizeof(FrameHeader) == 16);

struct HelloReply {
  uint64_t unix_time_ms;
  MapVersion map_version;
  uint64_t monotonic_time_ns;
};

struct RequestTiming {
  // On the client's monotonic clock, after the call began and before the frame is sent. Zero: none.
  uint64_t send_time_ns = 0;
  uint64_t timeout_ns = 0;  // For how much longer the client waits for the results. Zero: no limit.
};

inline constexpr Duration kMaxAnchorAge = std::chrono::seconds(10);

// For each earlier request whose send time is lower by an `age` below `max_anchor_age_ns`, the call
// began at most `age` + `max_lost_time_ns` after that request was sent. The client must discard the
// results unless the clocks of other nodes prove this. See docs/architecture.md.
struct ClockClaim {
  uint64_t max_anchor_age_ns = 0;  // At most kMaxAnchorAge is used.
  uint64_t max_lost_time_ns = 0;
  MapVersion map_version = 0;  // Of the routing table from which the client takes its witnesses.
};

// What the client expects of a table. A cluster that has returned to an older copy can have given
// the ID to another one.
struct TableCheck {
  uint64_t table_id = 0;
  uint64_t checksum = 0;  // Of ComputeTableChecksum().

  bool operator==(const TableCheck&) const = default;
};

enum class ErrorCode : uint8_t {
  kMalformed = 1,
  kUnsupportedVersion = 2,
  kUnauthenticated = 3,
  kLimitExceeded = 4,
  kOverloaded = 5,  // Retryable.
  kPermissionDenied = 6,
  kTlsRequired = 7,
  kWrongCluster = 8,  // The password is pinned to another cluster.
  kOtherTable = 9,    // The TableCheck that has failed precedes the message.
};

struct WriteItemHeader {
  RequestId request;
  uint64_t flags;  // kRetryFlag and kOptionsFlag.
};
// An earlier attempt with the same RequestId may have taken effect.
inline constexpr uint64_t kRetryFlag = 1;
// WriteOptions and the expected value precede the mutation.
inline constexpr uint64_t kOptionsFlag = 2;
// The key is that of a row, so the slot's leader checks its table.
inline constexpr uint64_t kRowFlag = 128;
// The bits from this one up hold a WriterToken, which the slot's leader checks unless it is zero.
inline constexpr int kWriterTokenShift = 16;
inline constexpr uint64_t kCatalogCheckMask = kRowFlag | UINT64_MAX << kWriterTokenShift;

enum class WriteCondition : uint8_t { kNone, kIfAbsent, kIfPresent, kIfEqual };

// Which expiry time a put gives its key.
enum class ExpiryMode : uint8_t { kNone, kKeep, kRelative, kAbsolute };

struct WriteOptions {
  WriteCondition condition = WriteCondition::kNone;
  ExpiryMode expiry_mode = ExpiryMode::kNone;
  uint16_t reserved = 0;
  uint32_t expected_value_size = 0;  // Zero unless the condition is kIfEqual.
  uint64_t expiry_ms = 0;            // From 1 to kMaxExpiryMs for kRelative and kAbsolute, or zero.
};
static_assert(sizeof(WriteOptions) == 16);

// The result for one key. After any status but kOk and kUnknownOutcome, this attempt of a write has
// not been appended and never takes effect.
enum class KeyStatus : uint8_t {
  kOk = 0,  // Payload of a get: the value. A delete is kOk also if the key was absent.
  kNotFound = 1,
  kMoved = 2,        // Payload: MovedPayload.
  kUnavailable = 3,  // Retryable: the slot did not become available within the hold timeout.
  kUnknownOutcome = 4,
  kRequestIdRejected = 5,  // The timestamp is outside the slot's deduplication window.
                           // Payload: a uint64_t timestamp that the slot accepts.
  kKeyTooLarge = 6,
  kValueTooLarge = 7,
  kDiskFull = 8,
  kIndexFull = 9,
  kConditionFailed = 10,  // Also decides every other attempt of the write.
  kTableDropped = 12,
  kTokenRevoked = 13,
  kPossibleResend = 14,  // Only for a write with a WriteOrigin, and never sent in this protocol.
  kTableReplaced = 15,
  // The failures of a row update.
  kRowSizeMismatch = 16,
  kResultOutOfRange = 17,
  kInvalidUpdate = 18,  // The operand has the wrong size, or the table has no optimizer.
};

// ResultHeader::flags of a get: its slot dominates the node's load, so followers should share it.
inline constexpr uint8_t kHotSlotFlag = 1;
// ResultHeader::flags of kDiskFull and kIndexFull: no other attempt of the write takes effect.
inline constexpr uint8_t kFinalRefusalFlag = 2;

struct ResultHeader {
  uint16_t item_index;
  KeyStatus status;
  uint8_t flags;
  uint32_t payload_size;
};
static_assert(sizeof(ResultHeader) == 8);

struct MovedPayload {
  MapVersion map_version;  // The server's.
  uint64_t leader;         // A NodeId.
};

}  // namespace slotkv::protocol
