// One batch of gets or writes, from its submission until every item has a status.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "client/core/cluster_view.h"
#include "client/core/node_clock.h"
#include "client/core/random_source.h"
#include "protocol/batch_format.h"
#include "protocol/catalog/catalog_records.h"
#include "protocol/row/row_update.h"
#include "slotkv/client.h"
#include "slotkv/scan.h"

namespace slotkv::client {

// A query or a command for the table catalog. Any node answers it, and repeating it does no harm.
struct CatalogRequest {
  protocol::FrameType type = protocol::FrameType::kReadCatalog;
  std::string body;
  Status status = Status::kOk;
  protocol::CatalogReply reply;  // The latest. With kOk, its status is not kUnavailable.
};

// One item of a kStream frame. Repeating it does no harm.
struct StreamRequest {
  SlotId slot = 0;
  NodeId node = kNoNode;  // kNoNode: the leader of `slot`.
  std::string item;
  Status status = Status::kOk;
  std::string result;
  Instant reply_time;
};

// The table of the items of a batch from the end of the previous run up to `end_index`.
struct TableRun {
  protocol::TableCheck check;
  size_t end_index = 0;  // Exclusive.
};

// Returns the check of the table whose rows have `key_prefix`, or nullopt if `checksum` is zero.
std::optional<protocol::TableCheck> MakeTableCheck(std::string_view key_prefix, uint64_t checksum);

// What a caller submits. It has only one of gets, writes, scans, stream requests and a catalog
// request.
struct Batch {
  std::span<GetItem> gets;
  std::span<WriteItem> writes;
  Duration timeout{};
  std::span<ExpiryTime> expiry_times;  // Empty, or receives the expiry time of each get.
  std::span<ScanItem> scans;
  const ScanOptions* scan_options = nullptr;
  std::span<StreamRequest> stream_requests;
  CatalogRequest* catalog_request = nullptr;
  bool has_row_keys = false;  // If so, nodes refuse the gets or writes of a dropped table.
  protocol::WriterToken writer_token = 0;  // If not zero, nodes refuse writes once it is revoked.
  // If it is set, each write has a distinct row key, an operand as its value, and no options.
  protocol::RowUpdate row_update;
  // Empty, or covers all items. Scans and stream requests have `table_check` instead.
  std::span<const TableRun> table_runs;
  std::optional<protocol::TableCheck> table_check;

  size_t GetItemCount() const {
    return gets.size() + writes.size() + scans.size() + stream_requests.size() +
           (catalog_request != nullptr ? 1 : 0);
  }
  void SetAllStatuses(Status status) const;
};

class BatchObserver {
 public:
  virtual ~BatchObserver() = default;

  // Every item has its status and is not accessed again. Must not call the core.
  virtual void OnBatchDone() = 0;

  // When the last request of the batch was passed to its socket. A driver whose sends take time
  // sets it to Instant::max() until then.
  std::atomic<Instant> send_time{Instant::min()};
};

using ItemIndex = uint32_t;

// The schedule of the hedges of a get call. See read_router.h.
struct Hedge {
  Instant time = Instant::max();  // Of the next round.
  Duration delay{};               // From the last send until a reply is late.
  Duration initial_delay{};
  int replies_until_median = 0;  // Of the first attempts.
  bool uses_fewest_nodes = false;
};

// The evidence that the client's clock has not stopped before a get call. See clock_verifier.h.
struct ClockCheck {
  // How the first attempt is to become valid.
  enum class Plan : uint8_t {
    kReplies,
    kProbes,
    kConfirmations,  // Only the requests to followers use `claim`.
  };

  struct Evidence {
    NodeId node = kNoNode;
    StartBound bound;  // What the node's clock proves.
  };

  // Keeps the capacity of the vectors.
  void Reset() {
    claim.reset();
    evidence.clear();
    time = early_probe_time = Instant::max();
    timeout_time.reset();
    has_revoked_results = false;
    plan = Plan::kReplies;
  }

  std::optional<StartBound> claim;  // Constant within a generation of the call.
  Duration offset{};                // Of the send clock, when the call began.
  Duration delay_allowance{};       // The part of `claim` for the delays of requests.
  std::vector<Evidence> evidence;
  std::vector<NodeId> answering_nodes;  // By item. kNoNode unless its result rests on `claim`.
  Instant time = Instant::max();        // Of the next ClockVerifier::ContinueCheck().
  std::optional<Instant> timeout_time;  // Set once all other replicas have been probed.
  Instant early_probe_time = Instant::max();  // Of ClockVerifier::ProbeBeforeTimeout().
  bool has_revoked_results = false;
  Plan plan = Plan::kReplies;
};

// The progress of one batch. Calls are pooled, so that their vectors keep their capacity.
// Of the items that share a key only the last is sent, and all get its result.
class Call {
 public:
  // Checks the size limits, merges duplicate keys and lists the rest in `unrouted_items`.
  // `hash_table` is scratch space. Requires: `batch` has at most kMaxBatchKeys items.
  void Start(const Batch& batch, std::vector<ItemIndex>& hash_table);

  bool IsWrite() const { return !batch_.writes.empty(); }
  bool IsGet() const { return !batch_.gets.empty(); }
  bool IsScan() const { return !batch_.scans.empty(); }
  bool IsStream() const { return !batch_.stream_requests.empty(); }
  StreamRequest& GetStreamRequest(ItemIndex index) const { return batch_.stream_requests[index]; }
  bool IsCatalogRequest() const { return batch_.catalog_request != nullptr; }
  CatalogRequest& GetCatalogRequest() const { return *batch_.catalog_request; }
  bool HasRowKeys() const { return batch_.has_row_keys; }
  // Returns the size that StoreTableChecks() needs at most, or 0 if the batch has no checks.
  size_t GetMaxTableCheckBytes() const {
    const size_t count = batch_.table_check ? 1 : batch_.table_runs.size();
    return count == 0 ? 0 : sizeof(uint32_t) + count * sizeof(protocol::TableCheck);
  }
  // Returns nullopt if the batch has no checks.
  std::optional<protocol::TableCheck> FindTableCheck(ItemIndex index) const;
  protocol::FrameType GetFrameType() const {
    if (IsCatalogRequest()) return GetCatalogRequest().type;
    if (IsScan()) return protocol::FrameType::kScan;
    if (IsStream()) return protocol::FrameType::kStream;
    if (IsWrite()) return protocol::FrameType::kWrite;
    return HasExpiryTimes() ? protocol::FrameType::kGetWithExpiry : protocol::FrameType::kGet;
  }
  bool HasExpiryTimes() const { return !batch_.expiry_times.empty(); }
  bool IsFinished() const { return unfinished_count_ == 0; }
  bool IsUnfinished(ItemIndex index) const { return items_[index].is_unfinished; }
  size_t GetItemCount() const { return items_.size(); }
  // The results of a request count only in the generation in which it was queued.
  uint64_t GetGeneration() const { return generation_; }
  // Begins a new generation, as Start() does.
  void AbandonAttempts();
  SlotId GetSlot(ItemIndex index) const { return items_[index].slot; }
  // A catalog request is one item, which goes to the leader of `slot`.
  void SetCatalogSlot(SlotId slot) { items_.front().slot = slot; }
  size_t GetEncodedSize(ItemIndex index) const { return items_[index].encoded_size; }

  // Returns when the first attempts had all been sent, or `now`. Requires: it is not released.
  Instant GetSendTime(Instant now) const {
    return std::max(start_time, std::min(observer->send_time.load(std::memory_order_relaxed), now));
  }
  // Returns the nodes whose links hold an attempt of a get, the latest first.
  const Replicas& GetAwaitedNodes(ItemIndex index) const { return items_[index].awaited_nodes; }
  void AddAwaitedNode(ItemIndex index, NodeId node) {
    Replicas& nodes = items_[index].awaited_nodes;
    nodes = {node, nodes[0], nodes[1]};
  }
  void RemoveAwaitedNode(ItemIndex index, NodeId node) {
    std::ranges::fill(std::ranges::remove(items_[index].awaited_nodes, node), kNoNode);
  }
  void ClearAwaitedNodes();

  // Encodes the checks of the tables of `items`, and returns the address that follows them.
  char* StoreTableChecks(char* destination, std::span<const ItemIndex> items) const;
  // Each encodes one attempt and returns the address that follows it.
  char* StoreGet(char* destination, ItemIndex index) const;
  char* StoreScan(char* destination, ItemIndex index) const;
  // `time_ms` is the client's clock, and `time_ms` + `clock_offset_ms` the server's.
  char* StoreWrite(char* destination, ItemIndex index, uint64_t time_ms, uint64_t clock_offset_ms,
                   RandomSource& random);

  // Call it for each attempt of a catalog request that is sent.
  void RecordSentCommand() { ++open_command_count_; }
  // Records that the latest attempt of the item never takes effect.
  void RecordRefusal(ItemIndex index);
  // Records that no attempt of the item before the latest one takes effect.
  void CloseEarlierAttempts(ItemIndex index);
  // Returns that of the write's latest RequestId.
  uint64_t GetTimestampMs(ItemIndex index) const {
    return write_states_[index].request.timestamp_ms;
  }
  // Makes the next RequestId of a write use `clock_offset_ms`. Returns false if it has to keep its
  // present one, because an attempt may have taken effect or the caller has chosen it.
  bool CorrectClock(ItemIndex index, uint64_t clock_offset_ms);

  void FinishWithValue(ItemIndex index, std::string_view value);
  void FinishWithPage(ItemIndex index, std::string_view payload);
  // Removes the expiry time from the end of `payload` and stores it. Returns false if it has none.
  bool TakeExpiryTime(ItemIndex index, std::string_view& payload);
  // A write or a catalog command that fails although an attempt may take effect gets
  // kUnknownOutcome instead.
  void Finish(ItemIndex index, Status status);
  void FinishRemainingItems(Status status);
  // Erases the result of a finished get, and lists the item in `unrouted_items`.
  void RevokeResult(ItemIndex index);

  // For the core's use.
  BatchObserver* observer = nullptr;
  size_t pool_index = 0;
  Instant start_time;
  Instant deadline;
  std::vector<ItemIndex> unrouted_items;  // Unfinished items that no link holds.
  Instant retry_time;                     // When `unrouted_items` are routed again.
  uint32_t retry_count = 0;
  bool is_delayable = false;  // See WriteDelayPolicy.
  Hedge hedge;
  ClockCheck clock_check;

 private:
  static constexpr ItemIndex kNoItem = UINT32_MAX;

  struct Item {
    ItemIndex previous_duplicate = kNoItem;
    uint32_t encoded_size = 0;
    SlotId slot = 0;
    Replicas awaited_nodes = kNoReplicas;
    bool is_unfinished = false;  // False also for an item that a later duplicate stands for.
  };

  struct WriteState {
    protocol::RequestId request;
    uint32_t open_attempt_count = 0;  // Attempts that were sent and not refused.
    std::optional<uint64_t> clock_offset_ms;
  };

  template <typename UserItem>
  void AddItems(std::span<UserItem> user_items, std::vector<ItemIndex>& hash_table);
  void AddScans();
  // Requires: the batch has `table_runs`.
  const TableRun& FindTableRun(ItemIndex index) const {
    return *std::ranges::upper_bound(batch_.table_runs, index, {}, &TableRun::end_index);
  }

  Batch batch_;
  std::vector<Item> items_;
  std::vector<WriteState> write_states_;  // Empty for gets.
  size_t unfinished_count_ = 0;
  uint32_t open_command_count_ =
      0;  // Attempts of a catalog command that were sent and not refused.
  uint64_t generation_ = 0;
};

}  // namespace slotkv::client
