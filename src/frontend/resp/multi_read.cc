#include "frontend/resp/multi_read.h"

#include <fmt/core.h>

#include "base/instrumentation.h"
#include "frontend/core.h"
#include "frontend/resp/read_replies.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::frontend {
namespace {

using protocol::KeyStatus;
using protocol::kRespLineEnd;

constexpr Duration kCatalogPollInterval = std::chrono::milliseconds(1);

// Returns the valid bulk string at `offset` of `input`, and moves `offset` past it.
std::string_view ReadBulkString(std::string_view input, size_t& offset) {
  size_t size = 0;
  for (++offset; input[offset] != '\r'; ++offset) size = 10 * size + (input[offset] - '0');
  const size_t begin = offset + kRespLineEnd.size();
  offset = begin + size + kRespLineEnd.size();
  return input.substr(begin, size);
}

}  // namespace

MultiRead::MultiRead(Connection& connection, std::string_view command, Arguments items,
                     std::optional<TableReference> table)
    : connection_(connection),
      core_(connection.GetCore()),
      table_(std::move(table)),
      command_size_(command.size()),
      item_count_(items.size()) {
  if (command.front() == '*') {
    first_offset_ = command.rfind('$', items.front().data() - command.data() - 1);
  } else {
    protocol::RespWriter writer(inline_items_, protocol::RespVersion::kResp2);
    for (const std::string_view item : items) writer.AddBulkString(item);
  }
  BeginArray();
}

MultiRead::~MultiRead() { connection_.ChargeOperation(charge_, 0, /*is_held=*/false); }

size_t MultiRead::FillStage(std::string_view command, ReadStage& stage) const {
  if (has_failed_ || (table_ && !has_resolved_name_)) return offset_;
  if (table_ && !is_version_pinned_ && offset_ > first_offset_) return offset_;
  const std::string_view items =
      inline_items_.empty() ? command.substr(0, command_size_) : inline_items_;
  const size_t max_count = table_ && !is_version_pinned_ ? ComputeFirstRowCount() : SIZE_MAX;
  for (size_t offset = offset_;
       offset < items.size() && !stage.IsFull() && stage.size < max_count;) {
    std::string_view key = ReadBulkString(items, offset);
    if (table_) {
      const protocol::RowId id = protocol::ParseRowId(key).value_or(protocol::RowId());
      key = protocol::EncodeRowKey(table_id_, id.GetWords(), stage.row_keys[stage.size]);
    }
    // For an unknown table, one read shows whether another node has a later catalog.
    if (table_ && table_id_ == 0) offset = items.size();
    stage.AddKey(key, offset);
  }
  return offset_;
}

size_t MultiRead::ComputeFirstRowCount() const {
  const MemoryLimits& limits = core_.GetLimits();
  const size_t bytes = core_.GetSemaphore().CanAcquire(limits.backlog_bytes, MemoryPriority::kLow)
                           ? limits.backlog_bytes / 4
                           : limits.small_bytes / 2;
  return std::max<size_t>(bytes / (row_layout_.row_bytes + protocol::kMaxBulkOverheadBytes), 1);
}

void MultiRead::OmitOptimizerStates(std::span<storage::Lookup> lookups) const {
  if (!table_) return;
  for (storage::Lookup& lookup : lookups)
    lookup.value = row_layout_.OmitOptimizerState(lookup.value);
}

void MultiRead::AddLookups(std::span<const storage::Lookup> lookups) {
  if (has_failed_) return;
  AppendValues(reply_, lookups, connection_.GetClient().resp_version);
  FlushIfLarge();
}

void MultiRead::AddEncodedValues(std::string_view values) {
  if (has_failed_) return;
  reply_.append(values);
  FlushIfLarge();
}

void MultiRead::AddRead(const PendingRead& read) {
  storage::Lookup lookup = read.lookups.front();
  if (read.forwarding.is_forwarded) {
    RecordCatalog(read.state.catalog_map_version);
    const std::string_view reply(read.values.data(), read.values.size());
    const size_t begin = reply.find('\n') + 1;
    if (begin + kRespLineEnd.size() > reply.size()) return AddEncodedValues(reply);  // A null.
    lookup.result = storage::Lookup::Result::kCached;
    lookup.value = reply.substr(begin, reply.size() - begin - kRespLineEnd.size());
  }
  OmitOptimizerStates({&lookup, 1});
  AddLookups({&lookup, 1});
}

void MultiRead::Fail(std::string_view error) {
  if (std::exchange(has_failed_, true)) return;
  if (!is_streaming_) {
    reply_.clear();
    protocol::RespWriter(reply_, connection_.GetClient().resp_version).AddError(error);
    connection_.GetStream().Write(reply_);
  } else if (connection_.IsOpen()) {
    connection_.CloseAfterReplies();
  }
}

bool MultiRead::Finish() {
  if (has_failed_) return true;
  if (table_ && !CheckTable()) return has_failed_;
  if (offset_ < (inline_items_.empty() ? command_size_ : inline_items_.size())) return false;
  connection_.GetStream().WriteDirectly(reply_);
  return true;
}

// A publication or a drop takes effect only once every voter has it. So the nodes that have read
// the rows knew each one that precedes the command or has deleted a row.
bool MultiRead::CheckTable() {
  const protocol::TableView& tables = core_.GetTables();
  const auto [status, id] =
      tables.FindTable(table_->name, is_version_pinned_ ? table_id_ : table_->version);
  const bool is_current =
      status != KeyStatus::kUnavailable &&
      (std::max(core_.GetMap().version, tables.GetMapVersion()) >= catalog_map_version_ ||
       SLOTKV_PLANTED_BUG("get_rows_trusts_old_catalog"));
  if (!std::exchange(has_resolved_name_, true)) {
    if (status == KeyStatus::kOk) SelectTable(tables, id);
    return false;
  }
  if (is_current && status == KeyStatus::kOk) {
    const auto& definition = tables.GetDefinition(protocol::EncodeRowKeyPrefix(id));
    if (protocol::GetIdWordCount(definition) != table_->id_word_count) {
      Fail(fmt::format("ERR a row ID of table '{}' must be {}", EscapeArgument(table_->name),
                       DescribeIdSyntax(protocol::GetIdWordCount(definition))));
      return false;
    }
    is_version_pinned_ = id == table_id_;
    if (is_version_pinned_) return true;
    SelectTable(tables, id);
    BeginArray();
    return false;
  }
  if (is_current && !is_streaming_ && std::exchange(is_version_pinned_, false)) return false;
  const std::string name = EscapeArgument(table_->name) +
                           (table_->version == 0 ? "" : fmt::format("@{}", table_->version));
  const Instant now = core_.GetLoop().GetTime();
  if (is_current) {
    Fail(fmt::format("ERR no such table '{}'", name));
  } else if (now >= catalog_deadline_.emplace(
                        catalog_deadline_.value_or(now + replication::kHoldTimeout))) {
    Fail(fmt::format("UNAVAILABLE this node lacks the current definition of table '{}'", name));
  } else {
    connection_.SetStall(Stall::kOperation);
    catalog_timer_ = core_.GetLoop().CreateTimer([this] { connection_.Resume(); });
    catalog_timer_->Start(kCatalogPollInterval);
  }
  return false;
}

void MultiRead::SelectTable(const protocol::TableView& tables, protocol::TableId table_id) {
  table_id_ = table_id;
  row_layout_ = tables.GetRowLayout(protocol::EncodeRowKeyPrefix(table_id));
}

void MultiRead::BeginArray() {
  offset_ = first_offset_;
  reply_.clear();
  protocol::RespWriter(reply_, connection_.GetClient().resp_version).BeginArray(item_count_);
}

void MultiRead::FlushIfLarge() {
  const auto update_charge = [this] {
    connection_.ChargeOperation(charge_, reply_.capacity() + inline_items_.capacity(),
                                /*is_held=*/true);
  };
  update_charge();
  const bool may_restart = table_ && !is_version_pinned_;
  if (!is_streaming_ && (may_restart || connection_.GetFlowControl().CanHoldOperation())) return;
  is_streaming_ = true;
  connection_.GetStream().Write(std::string_view(reply_).substr(0, reply_.size() - 1));
  std::string(1, reply_.back()).swap(reply_);
  update_charge();
}

}  // namespace slotkv::frontend
