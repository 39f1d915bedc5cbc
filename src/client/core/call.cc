#include "client/core/call.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/instrumentation.h"
#include "client/core/scan_codec.h"
#include "protocol/catalog/row_key.h"
#include "protocol/slot_hash.h"

namespace slotkv::client {
namespace {

protocol::Mutation MakeMutation(const WriteItem& item) {
  if (!item.value) return {protocol::MutationType::kDelete, item.key, {}};
  return {protocol::MutationType::kPut, item.key, *item.value};
}

int CountExpiryFields(const WriteItem& item) {
  return (item.should_keep_expiry ? 1 : 0) + (item.time_to_live.count() != 0 ? 1 : 0) +
         (item.expiry_time != ExpiryTime{} ? 1 : 0);
}

bool HasOptions(const WriteItem& item) {
  return item.condition != Condition::kNone || CountExpiryFields(item) > 0;
}

// A negative duration or time becomes one above every limit.
protocol::WriteOptions MakeOptions(const WriteItem& item) {
  using protocol::ExpiryMode;
  protocol::WriteOptions options{
      .condition = static_cast<protocol::WriteCondition>(item.condition),
      .expiry_mode = item.should_keep_expiry ? ExpiryMode::kKeep : ExpiryMode::kNone,
      .expected_value_size = static_cast<uint32_t>(item.expected_value.size())};
  if (item.time_to_live.count() != 0) {
    options.expiry_mode = ExpiryMode::kRelative;
    options.expiry_ms = item.time_to_live.count();
  } else if (item.expiry_time != ExpiryTime{}) {
    options.expiry_mode = ExpiryMode::kAbsolute;
    options.expiry_ms = item.expiry_time.time_since_epoch().count();
  }
  return options;
}

bool IsRepeated(const GetItem& /*item*/) { return false; }

bool IsRepeated(const WriteItem& item) { return item.id.nonce != 0 && item.id.is_repeated; }

// Returns the status of an item that this call has not sent, but that an earlier one may have.
template <typename UserItem>
Status GetUnsentStatus(const UserItem& item, Status status) {
  return IsRepeated(item) && status != Status::kOk ? Status::kUnknownOutcome : status;
}

// Each returns whether `item` can share one request with other items of its key. A write cannot if
// its effect depends on the writes before it, or if its slot has to record its ID.
bool IsMergeable(const GetItem& /*item*/) { return true; }

bool IsMergeable(const WriteItem& item) {
  return item.condition == Condition::kNone && !item.should_keep_expiry && item.id.nonce == 0;
}

size_t ComputeEncodedSize(const GetItem& item) { return sizeof(uint16_t) + item.key.size(); }

size_t ComputeEncodedSize(const WriteItem& item) {
  return sizeof(protocol::WriteItemHeader) + MakeMutation(item).GetEncodedSize() +
         (HasOptions(item) ? sizeof(protocol::WriteOptions) + item.expected_value.size() : 0);
}

// Each resets the result of `item` and returns whether it is within the size limits.
bool ValidateItem(GetItem& item, const Batch& /*batch*/) {
  item.value_size = 0;
  item.status = item.key.size() > protocol::kMaxKeyBytes ? Status::kKeyTooLarge : Status::kOk;
  return item.status == Status::kOk;
}

bool ValidateItem(WriteItem& item, const Batch& batch) {
  item.status = Status::kOk;
  if (item.condition > Condition::kIfEqual || CountExpiryFields(item) > (item.value ? 1 : 0) ||
      MakeOptions(item).expiry_ms > protocol::kMaxExpiryMs ||
      (item.condition != Condition::kIfEqual && !item.expected_value.empty())) {
    item.status = Status::kInvalidItem;
  }
  if (std::max(item.value.value_or("").size(), item.expected_value.size()) >
      (batch.row_update.IsSet() ? protocol::kMaxOperandBytes : protocol::kMaxValueBytes)) {
    item.status = Status::kValueTooLarge;
  }
  if (item.key.size() > protocol::kMaxKeyBytes) item.status = Status::kKeyTooLarge;
  return item.status == Status::kOk;
}

}  // namespace

std::optional<protocol::TableCheck> MakeTableCheck(std::string_view key_prefix, uint64_t checksum) {
  if (checksum == 0) return std::nullopt;
  return protocol::TableCheck{protocol::DecodeRowKeyPrefix(key_prefix), checksum};
}

void Batch::SetAllStatuses(Status status) const {
  for (GetItem& item : gets) {
    item.status = status;
    item.value_size = 0;
  }
  for (WriteItem& item : writes) item.status = GetUnsentStatus(item, status);
  for (ScanItem& item : scans) {
    ValidateScanItem(*scan_options, item);
    item.status = status;
  }
  for (StreamRequest& request : stream_requests) request.status = status;
  if (catalog_request != nullptr) catalog_request->status = status;
}

void Call::Start(const Batch& batch, std::vector<ItemIndex>& hash_table) {
  batch_ = batch;
  items_.clear();
  AbandonAttempts();
  hedge = {};
  retry_count = 0;
  write_states_.clear();
  for (const WriteItem& item : batch.writes) {
    write_states_.push_back({.request = {item.id.nonce, item.id.timestamp_ms},
                             .open_attempt_count = IsRepeated(item) ? 1U : 0U});
  }
  if (IsWrite()) {
    AddItems(batch.writes, hash_table);
    if (batch.row_update.IsSet()) {
      for (Item& item : items_) item.encoded_size += sizeof(protocol::RowUpdate);
    }
  } else if (IsScan()) {
    batch_.table_check =
        MakeTableCheck(batch.scan_options->key_prefix, batch.scan_options->table_checksum);
    AddScans();
  } else if (IsStream()) {
    for (const StreamRequest& request : batch.stream_requests) {
      items_.push_back({.encoded_size = static_cast<uint32_t>(request.item.size()),
                        .slot = request.slot,
                        .is_unfinished = true});
    }
  } else if (IsCatalogRequest()) {
    open_command_count_ = 0;
    items_.assign(1, {.encoded_size = static_cast<uint32_t>(GetCatalogRequest().body.size()),
                      .is_unfinished = true});
  } else {
    AddItems(batch.gets, hash_table);
  }
  for (ItemIndex index = 0; index < items_.size(); ++index) {
    if (items_[index].is_unfinished) unrouted_items.push_back(index);
  }
  unfinished_count_ = unrouted_items.size();
}

template <typename UserItem>
void Call::AddItems(std::span<UserItem> user_items, std::vector<ItemIndex>& hash_table) {
  items_.assign(user_items.size(), {});
  // A load factor below 1/8 keeps the probe loop's branch predictable.
  hash_table.assign(std::bit_ceil(8 * user_items.size()), kNoItem);
  const size_t mask = hash_table.size() - 1;
  for (ItemIndex index = 0; index < user_items.size(); ++index) {
    UserItem& user_item = user_items[index];
    if (!ValidateItem(user_item, batch_)) continue;
    size_t bucket = ComputeChecksum(user_item.key) & mask;
    while (hash_table[bucket] != kNoItem && user_items[hash_table[bucket]].key != user_item.key) {
      bucket = (bucket + 1) & mask;
    }
    const ItemIndex duplicate = hash_table[bucket];
    if (duplicate != kNoItem) {
      if (!IsMergeable(user_item) || !IsMergeable(user_items[duplicate])) {
        user_item.status = GetUnsentStatus(user_item, Status::kInvalidItem);
        continue;
      }
      items_[duplicate].is_unfinished = false;
    }
    hash_table[bucket] = index;
    items_[index] = {.previous_duplicate = duplicate,
                     .encoded_size = static_cast<uint32_t>(ComputeEncodedSize(user_item)),
                     .slot = protocol::ComputeSlot(user_item.key),
                     .is_unfinished = true};
  }
}

void Call::AddScans() {
  for (ScanItem& item : batch_.scans) {
    items_.push_back(
        {.encoded_size = static_cast<uint32_t>(GetEncodedScanSize(*batch_.scan_options)),
         .slot = item.cursor.slot,
         .is_unfinished = ValidateScanItem(*batch_.scan_options, item)});
  }
}

std::optional<protocol::TableCheck> Call::FindTableCheck(ItemIndex index) const {
  return batch_.table_runs.empty() ? batch_.table_check : FindTableRun(index).check;
}

char* Call::StoreTableChecks(char* destination, std::span<const ItemIndex> items) const {
  if (batch_.table_check)
    return StoreFixed(StoreFixed(destination, uint32_t{1}), *batch_.table_check);
  absl::InlinedVector<const TableRun*, 64> runs;
  size_t begin_index = 0;
  size_t end_index = 0;
  for (const ItemIndex index : items) {
    if (index >= begin_index && index < end_index) continue;
    begin_index = index;
    end_index = runs.emplace_back(&FindTableRun(index))->end_index;
  }
  // The items of a retry are in any order.
  std::ranges::sort(runs);
  runs.erase(std::ranges::unique(runs).begin(), runs.end());
  destination = StoreFixed(destination, static_cast<uint32_t>(runs.size()));
  for (const TableRun* const run : runs) destination = StoreFixed(destination, run->check);
  return destination;
}

char* Call::StoreGet(char* destination, ItemIndex index) const {
  const std::string_view key = batch_.gets[index].key;
  return StoreBytes(StoreFixed(destination, static_cast<uint16_t>(key.size())), key);
}

char* Call::StoreScan(char* destination, ItemIndex index) const {
  return StoreScanItem(destination, *batch_.scan_options, batch_.scans[index]);
}

char* Call::StoreWrite(char* destination, ItemIndex index, uint64_t time_ms,
                       uint64_t clock_offset_ms, RandomSource& random) {
  WriteState& state = write_states_[index];
  const bool is_retry =
      state.open_attempt_count++ > 0 && !SLOTKV_PLANTED_BUG("retry_without_deduplication");
  if (is_retry) {
    SLOTKV_PROBE("client.write_retried_after_unknown_outcome");
  } else if (batch_.writes[index].id.nonce == 0) {
    state.request = {.nonce = random.DrawNonZero(),
                     .timestamp_ms = time_ms + state.clock_offset_ms.value_or(clock_offset_ms)};
  }
  const WriteItem& item = batch_.writes[index];
  // A slot remembers only the failure of a retry, and the caller may repeat its ID after any
  // result.
  const bool needs_logged_failure = item.id.nonce != 0 && item.condition != Condition::kNone;
  const uint64_t flags = (is_retry || needs_logged_failure ? protocol::kRetryFlag : 0) |
                         (HasOptions(item) ? protocol::kOptionsFlag : 0) |
                         (HasRowKeys() ? protocol::kRowFlag : 0) |
                         (batch_.row_update.IsSet() ? protocol::kUpdateFlag : 0) |
                         batch_.writer_token << protocol::kWriterTokenShift;
  destination = StoreFixed(destination, protocol::WriteItemHeader{state.request, flags});
  if (HasOptions(item)) {
    destination = StoreBytes(StoreFixed(destination, MakeOptions(item)), item.expected_value);
  }
  if (batch_.row_update.IsSet()) destination = StoreFixed(destination, batch_.row_update);
  return protocol::StoreMutation(destination, MakeMutation(item));
}

void Call::RecordRefusal(ItemIndex index) {
  if (IsWrite()) --write_states_[index].open_attempt_count;
  if (IsCatalogRequest()) --open_command_count_;
}

void Call::CloseEarlierAttempts(ItemIndex index) {
  if (IsWrite()) write_states_[index].open_attempt_count = 1;
}

bool Call::CorrectClock(ItemIndex index, uint64_t clock_offset_ms) {
  write_states_[index].clock_offset_ms = clock_offset_ms;
  return write_states_[index].open_attempt_count == 0 && batch_.writes[index].id.nonce == 0;
}

void Call::FinishWithValue(ItemIndex index, std::string_view value) {
  items_[index].is_unfinished = false;
  --unfinished_count_;
  for (; index != kNoItem; index = items_[index].previous_duplicate) {
    GetItem& item = batch_.gets[index];
    item.value_size = static_cast<uint32_t>(value.size());
    if (item.value_output != nullptr) {
      item.value_output->assign(value);
    } else if (value.size() <= item.buffer.size()) {
      StoreBytes(item.buffer.data(), value);
    } else {
      item.status = Status::kBufferTooSmall;
    }
  }
}

void Call::FinishWithPage(ItemIndex index, std::string_view payload) {
  Finish(index, DecodeScanPage(payload, batch_.scans[index]));
}

bool Call::TakeExpiryTime(ItemIndex index, std::string_view& payload) {
  if (payload.size() < sizeof(int64_t)) return false;
  payload.remove_suffix(sizeof(int64_t));
  const std::chrono::milliseconds time(LoadFixed<int64_t>(payload.data() + payload.size()));
  for (; index != kNoItem; index = items_[index].previous_duplicate) {
    batch_.expiry_times[index] = ExpiryTime(time);
  }
  return true;
}

void Call::Finish(ItemIndex index, Status status) {
  items_[index].is_unfinished = false;
  --unfinished_count_;
  if (IsCatalogRequest()) {
    const bool may_take_effect = GetFrameType() == protocol::FrameType::kChangeCatalog &&
                                 status != Status::kOk && open_command_count_ > 0;
    GetCatalogRequest().status = may_take_effect ? Status::kUnknownOutcome : status;
    return;
  }
  if (IsStream()) {
    GetStreamRequest(index).status = status;
    return;
  }
  if (IsWrite() && status != Status::kOk && status != Status::kConditionFailed &&
      status != Status::kResultOutOfRange && write_states_[index].open_attempt_count > 0) {
    status = Status::kUnknownOutcome;
  }
  if (IsWrite()) {
    for (; index != kNoItem; index = items_[index].previous_duplicate) {
      batch_.writes[index].status = status;
    }
    return;
  }
  for (; index != kNoItem; index = items_[index].previous_duplicate) {
    (IsScan() ? batch_.scans[index].status : batch_.gets[index].status) = status;
  }
}

void Call::AbandonAttempts() {
  ++generation_;
  ClearAwaitedNodes();
  unrouted_items.clear();
}

void Call::ClearAwaitedNodes() {
  for (Item& item : items_) item.awaited_nodes = kNoReplicas;
}

void Call::RevokeResult(ItemIndex index) {
  items_[index].is_unfinished = true;
  ++unfinished_count_;
  unrouted_items.push_back(index);
  for (; index != kNoItem; index = items_[index].previous_duplicate) {
    GetItem& item = batch_.gets[index];
    if (item.status == Status::kOk && item.value_output != nullptr) {
      item.value_output->clear();
    } else if (item.status == Status::kOk) {
      std::ranges::fill(item.buffer.first(item.value_size), 0);
    }
    item.status = Status::kOk;
    item.value_size = 0;
    if (HasExpiryTimes()) batch_.expiry_times[index] = {};
  }
}

void Call::FinishRemainingItems(Status status) {
  for (ItemIndex index = 0; index < items_.size(); ++index) {
    if (items_[index].is_unfinished) Finish(index, status);
  }
}

}  // namespace slotkv::client
