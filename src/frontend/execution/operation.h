// Requests that do not complete during the call that starts them.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sanitizer/asan_interface.h>

#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "base/fifo_queue.h"
#include "base/prefetch.h"
#include "base/transient_allocator.h"
#include "io/loop/event_loop.h"
#include "replication/lease/read_authority.h"
#include "replication/write/write_operation.h"
#include "storage/read/reader.h"

namespace slotkv::frontend {

class RequestContext;
class ReadPath;
class WritePath;

enum class OperationType : uint8_t {
  kGet,
  kMultiGet,
  kExists,
  kPut,
  kDelete,
  kControl,
  kScan,
  // *Queries* about the cluster. Each is a PendingRead that is always forwarded, and whose keys are
  // its arguments.
  kClusterScan,
  kKeyCount,
  kPrimarySearch,
  kCatalog,
  kStream,
};

constexpr bool IsKeyRead(OperationType type) { return type <= OperationType::kExists; }
constexpr bool IsWrite(OperationType type) {
  return type == OperationType::kPut || type == OperationType::kDelete;
}
constexpr bool IsQuery(OperationType type) {
  return type >= OperationType::kClusterScan && type <= OperationType::kPrimarySearch;
}

// For the operations whose type does not decide the form of their reply.
enum class ReplyFormat : uint8_t {
  kDefault,
  kBoolean,  // Whether the condition has passed.
  kPreviousValue,
  kValueWithExpiry,  // Batch protocol.
  kKeyspaceSection,
  kSecondsToLive,
  kMillisecondsToLive,
  kExpirySeconds,
  kExpiryMilliseconds,
};

struct ForwardingState {
  uint32_t reserved_bytes = 0;  // For the reply, on the node of the client.
  uint32_t required_bytes = 0;  // What the next attempt needs as `reserved_bytes`.
  bool is_forwarded = false;    // Its result is from a link; that of a read is an encoded reply.
  bool is_resp3 = false;        // On the leader.
};

// Belongs to the core of its connection. Only that core uses these members, even while another
// loop works on the derived object.
struct Operation {
  OperationType type = OperationType::kGet;
  bool is_held = false;  // Its memory is charged as held, not as part of the backlog.
  bool is_done = false;
  bool is_queued = false;  // Only a CommandRouter holds it, so no completion is to come.
  ReplyFormat reply_format = ReplyFormat::kDefault;
  uint16_t item_index = 0;         // Batch protocol.
  bool needs_table_check = false;  // Batch protocol: of a get or a scan, when it is answered.
  uint32_t tag = 0;                // In RESP, its position among those of its connection.
  uint32_t charged_bytes = 0;
  uint32_t pool_index = 0;
  ForwardingState forwarding;
  RequestContext* context = nullptr;
  Operation* next_reply = nullptr;
  std::string following_replies;  // RESP: those between this operation's and the next one's.
};

enum class ReadStatus : uint8_t {
  kReady,    // Each lookup is kAbsent or has its value.
  kOnFlash,  // Valid, but flash reads are needed.
  kHeld,     // To be repeated.
  kMoved,
  kUnavailable,
  kTableDropped,  // Batch protocol.
  kTooLarge,      // A key, or the values of an MGET.
  kOvertaken,     // RESP: it has failed, and a retry would see a later write of its connection.
};

// A read of one or more keys of one slot, at one instant.
struct PendingRead final : Operation, io::Task, storage::FlashReadHandler {
  void Run() override;
  void OnFlashRead(uint32_t lookup_index, std::optional<std::string_view> value) override;
  bool IsBulk() const override { return state.is_bulk; }

  size_t GetMemoryBytes() const {
    return sizeof(*this) + following_replies.capacity() + keys.capacity() + values.capacity() +
           lookups.capacity() * sizeof(storage::Lookup);
  }
  SlotId GetSlot() const { return lookups.front().slot; }
  bool ReportsTimeToLive() const {
    return (reply_format == ReplyFormat::kSecondsToLive ||
            reply_format == ReplyFormat::kMillisecondsToLive) &&
           lookups.front().expiry_time_ms != 0;
  }

  struct State {
    ReadPath* origin = nullptr;
    ReadPath* executor = nullptr;  // The origin, or the read path of the slot's owner core.
    ReadStatus status = ReadStatus::kHeld;
    bool has_met_corruption = false;
    bool has_met_expired_key = false;
    bool has_requested_confirmation = false;
    replication::ReadScope scope{};
    bool needs_leader = false;  // Under a grant, it has met an expired key or needs a time to live.
    bool is_bulk = false;
    // It gets kUnavailable if a key belongs to a table with a higher ID.
    protocol::TableId last_authorized_table_id = protocol::kMaxTableId;
    replication::SlotRoute route;  // Of the last attempt. For kMoved, it names the leader.
    uint32_t contention_count = 0;
    uint32_t flash_read_count = 0;      // Outstanding, or yet to start.
    uint32_t next_flash_index = 0;      // The lookups from this one on have started no flash read.
    size_t required_bytes = 0;          // For the values, as of the last attempt.
    size_t admitted_bytes = 0;          // For the values.
    size_t max_value_bytes = SIZE_MAX;  // A higher `required_bytes` ends it with kUnavailable.
    replication::ReadTime time;
    // Of the last attempt, if that has to wait for its slot. See ReadWaiters::Waiter.
    std::optional<replication::SlotRoute> awaited_route;
    replication::ReadProgress progress;
    uint64_t expired_by_ms = UINT64_MAX;  // The lowest of its attempts. See ExpiryClock.
    uint64_t reply_time_ms = 0;  // The time to live or the Unix time that `reply_format` asks for.
    MapVersion catalog_map_version = 0;  // If forwarded: the leader's Core::GetCatalogMapVersion().
    std::optional<Instant> hold_time;
    Instant client_deadline = Instant::max();
  } state;
  Callback<void()> release_locations;  // Set if the flash reads start in several windows.
  std::string keys;
  std::vector<char> values;
  absl::InlinedVector<storage::Lookup, 1> lookups;  // Refer to `keys` and `values`.
};

struct PendingWrite;
struct WritePart;

// The writes in flight of one connection to one slot. Once one is interrupted, the later ones are
// cancelled, unless they are appended already.
struct WriteChain {
  // Threads: the connection's core.
  uint32_t write_count = 0;
  bool is_interrupted = false;
  // Threads: the owner core.
  protocol::KeyStatus refusal = protocol::KeyStatus::kOk;  // For the cancelled writes.
  NodeId leader = kNoNode;                                 // For kMoved.
  WritePart* last = nullptr;
};

// One atomic write of a PendingWrite.
struct WritePart : replication::WriteOperation {
  PendingWrite* parent = nullptr;
  WriteChain* chain = nullptr;
  WritePart* predecessor = nullptr;  // In `chain`. Threads: the owner core.
  WritePart* successor = nullptr;
  uint16_t frame_item_index = 0;  // Batch protocol.
  uint8_t part_index = 0;
};
using WritePartSet = std::bitset<kPrefetchBatchSize>;

// Writes of one request to the slots of one owner core. It is itself the first part. The first
// PendingWrite of a batch is the task that carries the batch to the owner core, or back.
struct PendingWrite final : Operation, io::Task, WritePart {
  struct Rule : replication::ConditionalWrite {
    size_t GetMemoryBytes() const {
      return sizeof(*this) + expected_bytes.capacity() + previous_value.capacity();
    }

    std::string expected_bytes;  // Holds `expected_value`.
    size_t reserved_bytes = 0;   // For `previous_value`.
    size_t extra_bytes = 0;      // The part of them that the owner core has added.
    // A larger `previous_value` ends the write with kUnavailable, and sets `refused_value_bytes`.
    size_t max_value_bytes = SIZE_MAX;
    size_t refused_value_bytes = 0;
  };

  void Run() override;

  size_t GetPartCount() const { return 1 + other_parts.size(); }
  WritePart& GetPart(size_t index) { return index == 0 ? *this : other_parts[index - 1]; }

  void SetOrigin(const protocol::WriteOrigin& new_origin) {
    write_origin = new_origin;
    resp_origin = &write_origin;
  }
  // Requires: it has one part, and `buffer` has room for `mutation`.
  void AddMutation(const protocol::Mutation& mutation) {
    mutations = {buffer.get(), protocol::StoreMutation(buffer.get() + mutations.size(), mutation)};
  }
  size_t GetMemoryBytes() const {
    return sizeof(*this) + following_replies.capacity() + buffer_bytes +
           (rule == nullptr ? 0 : rule->GetMemoryBytes());
  }

  WritePath* origin = nullptr;
  WritePath* owner = nullptr;  // Null on the way back.
  PendingWrite* next_in_batch = nullptr;
  size_t window_bytes = 0;
  Instant arrival_time;
  protocol::WriteOrigin write_origin;  // Holds `resp_origin`.
  bool is_stopped = false;             // It has started after WritePath::StopWrites().
  size_t buffer_bytes = 0;
  TransientAllocator::Block buffer;  // Holds `other_parts` and all mutations.
  std::span<WritePart> other_parts;
  WritePartSet answered_parts;  // Their results were sent ahead of the others.
  // For the owner core.
  struct Progress {
    WritePartSet done_parts;
    uint32_t list_index = 0;  // In WritePath::partial_writes_, while `has_unreported_parts`.
    uint8_t done_count = 0;
    bool has_unreported_parts = false;
    bool is_report_due = false;
    bool was_parked = false;
  } progress;
  std::unique_ptr<Rule> rule;  // Holds `conditional`, if this or an earlier write has used it.
};

// Both require a PendingWrite or a PendingRead.
inline SlotId GetSlot(const Operation& operation) {
  return IsWrite(operation.type) ? static_cast<const PendingWrite&>(operation).slot
                                 : static_cast<const PendingRead&>(operation).GetSlot();
}
// A read has kOk unless its slot has refused it.
inline protocol::KeyStatus GetStatus(const Operation& operation) {
  using protocol::KeyStatus;
  if (IsWrite(operation.type)) return static_cast<const PendingWrite&>(operation).status;
  const ReadStatus status = static_cast<const PendingRead&>(operation).state.status;
  if (status == ReadStatus::kMoved) return KeyStatus::kMoved;
  return status == ReadStatus::kUnavailable ? KeyStatus::kUnavailable : KeyStatus::kOk;
}

// A RESP command that runs on the control loop.
struct ControlOperation final : Operation {
  size_t GetMemoryBytes() const { return sizeof(*this) + reply.capacity(); }

  bool is_administrative = false;
  std::string reply;
};

// Owns all operations of one type of a core, and keeps unused ones with their buffers.
template <typename T>
class OperationPool {
 public:
  explicit OperationPool(size_t max_unused_bytes) : max_unused_bytes_(max_unused_bytes) {}
  ~OperationPool() {
    for (T* const operation : unused_) ASAN_UNPOISON_MEMORY_REGION(operation, sizeof(T));
  }

  // Only the members of Operation are initialized.
  T& Acquire(OperationType type, RequestContext& context) {
    if (unused_.empty()) {
      operations_.push_back(std::make_unique<T>());
      operations_.back()->pool_index = operations_.size() - 1;
      AddUnused(*operations_.back());
    }
    T& operation = *unused_.back();
    ASAN_UNPOISON_MEMORY_REGION(&operation, sizeof(T));
    unused_.pop_back();
    unused_bytes_ -= operation.GetMemoryBytes();
    operation.type = type;
    operation.reply_format = ReplyFormat::kDefault;
    operation.is_held = operation.is_done = operation.is_queued = false;
    operation.forwarding = {};
    operation.charged_bytes = 0;
    operation.context = &context;
    operation.next_reply = nullptr;
    operation.following_replies.clear();
    return operation;
  }

  // Returns what Acquire() is likely to return after `call_count` other calls, or null.
  const T* PeekUnused(size_t call_count) const {
    return call_count < unused_.size() ? unused_[unused_.size() - 1 - call_count] : nullptr;
  }

  size_t GetUnusedBytes() const { return unused_bytes_; }

  void Release(T& operation) {
    const size_t size = operation.GetMemoryBytes();
    if (size <= kMaxReusedBytes && unused_bytes_ + size <= max_unused_bytes_) {
      return AddUnused(operation);
    }
    const uint32_t index = operation.pool_index;
    SetPoolIndex(operations_.back().get(), index);
    std::swap(operations_[index], operations_.back());
    operations_.pop_back();
  }

 private:
  // A larger buffer would be wasted on the small operations that reuse it.
  static constexpr size_t kMaxReusedBytes = 8 * kKiB;

  // An unused operation is poisoned.
  [[gnu::no_sanitize_address]] static void SetPoolIndex(T* operation, uint32_t index) {
    operation->pool_index = index;
  }

  void AddUnused(T& operation) {
    unused_.push_back(&operation);
    unused_bytes_ += operation.GetMemoryBytes();
    ASAN_POISON_MEMORY_REGION(&operation, sizeof(T));
  }

  size_t max_unused_bytes_;
  size_t unused_bytes_ = 0;
  std::vector<std::unique_ptr<T>> operations_;
  std::vector<T*> unused_;
};

using ReplyQueue = IntrusiveQueue<Operation, &Operation::next_reply>;

}  // namespace slotkv::frontend
