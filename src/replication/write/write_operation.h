#pragma once

#include <span>
#include <string_view>

#include "base/types.h"
#include "protocol/batch_format.h"
#include "protocol/catalog/row_key.h"
#include "protocol/mutation.h"
#include "protocol/row/row_update.h"
#include "replication/clock/slot_time.h"
#include "replication/write/conditional_write.h"

namespace slotkv::protocol {
class TableView;
}  // namespace slotkv::protocol

namespace slotkv::replication {

class DeliveryReporter;
struct WriteOperation;

// The bytes that follow a WriteOperation and are prefetched with it, for its observer's state.
inline constexpr size_t kObserverStateBytes = 40;

class WriteObserver {
 public:
  virtual ~WriteObserver() = default;

  // Optional. Announces a likely call of OnWriteDone().
  virtual void PrefetchWrite(const WriteOperation& /*operation*/) const {}
  // Optional. Returns whether the result of `operation` may hold a value of `size` bytes now.
  virtual bool ReservePreviousValue(WriteOperation& /*operation*/, size_t /*size*/) { return true; }
  // Optional. The operation waits for other clients, which may need to start writes meanwhile.
  virtual void OnWriteParked(WriteOperation& /*operation*/) {}
  // Called exactly once per operation, on the owner core, possibly before FlushWrites() returns.
  // It must not submit another write.
  virtual void OnWriteDone(WriteOperation& operation) = 0;
};

// One atomic write to one slot. The submitter keeps it and its mutations alive until it is done.
struct WriteOperation {
  bool LogsFailure() const { return is_retry || has_successor; }
  bool HasOperator() const { return conditional != nullptr || update.IsSet(); }

  SlotId slot = 0;
  bool is_retry = false;
  protocol::RequestId request;
  // Valid, not empty, and at most kMaxEntryBytes. Only a single one may have an expiry time.
  std::string_view mutations;
  WriteObserver* observer = nullptr;
  ConditionalWrite* conditional = nullptr;
  // If it is set, `mutations` is one put of the operand, and `catalog_checks` has kRowFlag.
  protocol::RowUpdate update;
  uint64_t catalog_checks = 0;  // The item's flags within protocol::kCatalogCheckMask.
  const protocol::WriteOrigin* resp_origin = nullptr;  // Null for a native write.
  protocol::WritePosition resp_position;
  Instant client_deadline = Instant::max();  // From then on it is refused instead of appended.
  // The replicator replaces the expiry time in `mutations`, which must then be writable, by a slot
  // time. It computes that from the first of these two that is not zero. If both are, it first
  // moves the time in `mutations` to `unix_expiry_time_ms`.
  uint64_t time_to_live_ms = 0;
  uint64_t unix_expiry_time_ms = 0;
  // A later write of its client may be appended before this one's result has arrived. A failure is
  // then logged, so that a retry is not evaluated after that write.
  bool has_successor = false;
  bool is_delayable = false;  // See CommitWindow.
  // It gets kUnavailable if a key belongs to a table with a higher ID.
  protocol::TableId last_authorized_table_id = protocol::kMaxTableId;

  // The result: kOk, kMoved, kUnavailable, kUnknownOutcome, kRequestIdRejected, kDiskFull,
  // kIndexFull, kConditionFailed, kPossibleResend, a refusal by the catalog or a failure of
  // `update`. For a retry, kDiskFull and kIndexFull also decide every other attempt.
  protocol::KeyStatus status = protocol::KeyStatus::kOk;
  bool is_duplicate = false;           // An earlier attempt has decided `status`.
  NodeId leader = kNoNode;             // For kMoved.
  uint32_t deleted_key_count = 0;      // For kOk, unless the write was deduplicated.
  uint64_t accepted_timestamp_ms = 0;  // For kRequestIdRejected.

  // For the replicator's use.
  WriteOperation* next = nullptr;
  protocol::KeyStatus status_on_commit = protocol::KeyStatus::kOk;
  LogPosition position;  // Of the entry whose commit it awaits.
  Instant deadline;
  SlotTimeStamp expiry_stamp;  // The reading from which its expiry time was computed, if any.
  uint64_t expired_by_ms = 0;  // For a delete: the slot time at its append. See SlotTimeStamp.
};

// Accepts the writes to the slots that one core owns. Threads: that core.
class WriteSink {
 public:
  virtual ~WriteSink() = default;

  // Writes to one slot are appended in the order of submission. A write is held while its slot is
  // being reconfigured, its leader has no lease, the log is congested or its condition awaits
  // a value or a clock, for at most kHoldTimeout. `now` was read after the write was received.
  virtual void SubmitWrite(WriteOperation& operation, Instant now) = 0;
  // Admits the submitted writes as one block, at once unless all are delayable. It must follow them
  // within the same task.
  virtual void FlushWrites(Instant /*now*/) {}

  // Returns the tables as this core knows them. The result is valid during the current task.
  virtual const protocol::TableView& GetTables() const = 0;

  // Returns the highest timestamp of the requests that the core's slots remember or have forgotten.
  virtual uint64_t GetMaxRequestTimestampMs() const { return 0; }

  // Optional. Connects the core's frontend, and passes on a message that a frontend has posted.
  virtual void SetDeliveryReporter(DeliveryReporter& /*reporter*/) {}
  virtual void HandleDeliveryMessage(std::string_view /*message*/) {}

  // Starts to delete those of `keys` that have expired, if that is possible now. The caller looks
  // them up again later, and repeats the call until they are gone.
  virtual void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) = 0;
};

}  // namespace slotkv::replication
