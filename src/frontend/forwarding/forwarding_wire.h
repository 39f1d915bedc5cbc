// The requests that a node forwards to a slot's leader for its RESP clients, and their replies.
// docs/formats/forwarding.md specifies them.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "frontend/execution/operation.h"
#include "protocol/resp_writer.h"

namespace slotkv::frontend {

// A *run* is consecutive commands of one client for one slot: only reads, or only writes. The
// leader executes it in order.
inline constexpr size_t kMaxRunSize = 128;

// The body of a write is WriteFields, the expected value and the mutations. Any other body is
// `key_count` uint16_t sizes and then the keys, or the arguments of a query.
struct ForwardedHeader {
  static constexpr uint8_t kContinuesRunFlag = 1;  // The previous request is of the same run.
  static constexpr uint8_t kResp3Flag = 2;
  static constexpr uint8_t kTableIdFlag = 4;  // The body begins with `last_authorized_table_id`.
  static constexpr size_t kMaxBodyBytes = protocol::kMaxRequestBytes;

  OperationType type{};  // Never protocol::kBatchMagic, with which a FetchLink begins.
  ReplyFormat reply_format{};
  SlotId slot = 0;
  uint32_t body_size = 0;
  uint32_t tag = 0;              // One higher than that of the connection's previous request.
  uint32_t max_reply_bytes = 0;  // What the sender has reserved for the body of the reply.
  uint32_t key_count = 0;
  uint32_t flags = 0;
  protocol::RequestTiming timing;
};
static_assert(sizeof(ForwardedHeader) == 40);

// The inputs of a replication::WriteOperation and of its ConditionalWrite.
struct WriteFields {
  protocol::RequestId request;
  protocol::WriteOrigin origin;
  protocol::WritePosition position;
  uint64_t time_to_live_ms = 0;
  uint64_t unix_expiry_time_ms = 0;
  uint32_t expected_value_size = 0;
  uint16_t flags = 0;  // See ListWriteFlags().
  protocol::WriteCondition condition{};
  replication::ConditionalWrite::Retention retention{};
};

// The body follows it: the RESP reply of a read, the result of a query, or a previous value.
struct ForwardedReply {
  static constexpr uint8_t kDuplicateFlag = 1;  // See WriteOperation::is_duplicate.
  static constexpr uint8_t kPreviousValueFlag = 2;

  uint32_t body_size = 0;
  uint32_t tag = 0;
  protocol::KeyStatus status = protocol::KeyStatus::kUnavailable;
  uint8_t flags = 0;
  NodeId leader = kNoNode;  // For kMoved.
  // For kUnavailable: if not zero, the request needs this `max_reply_bytes`.
  uint32_t required_bytes = 0;
  // For kOk: the number of deleted keys, or Core::GetCatalogMapVersion() for a read. For
  // kRequestIdRejected: an accepted timestamp.
  uint64_t result = 0;
};
static_assert(sizeof(ForwardedReply) == 24);

// Bounds what the RESP reply to a read of `key_count` keys has beside their values, and an error.
constexpr size_t GetReplyOverheadBytes(size_t key_count) {
  return 96 + key_count * protocol::kMaxBulkOverheadBytes;
}

// Returns whether the sender reserves the size of the key's value for a write with `rule`. A write
// that only stores the value again does so too, which limits its client's share of the link.
inline bool NeedsValueReservation(const replication::ConditionalWrite& rule) {
  return rule.returns_value || rule.retention == replication::ConditionalWrite::Retention::kValue;
}

struct ForwardedWrite {
  replication::WriteOperation operation;  // `conditional` is null, and `mutations` are in the body.
  bool has_rule = false;
  replication::ConditionalWrite rule;
  protocol::WriteOrigin origin;
};

WriteFields EncodeWriteFields(const replication::WriteOperation& operation);

bool IsValidHeader(const ForwardedHeader& header);
// Returns nullopt unless `body` is a write that the replicator accepts for `header.slot`.
std::optional<ForwardedWrite> DecodeWrite(const ForwardedHeader& header, std::string_view body);
// Replaces `keys` by those of `body`. Returns false if it is malformed.
bool DecodeKeys(const ForwardedHeader& header, std::string_view body,
                std::vector<std::string_view>& keys);

}  // namespace slotkv::frontend
