#include "client/table/row_call.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "client/table/table_format.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv::client {
namespace {

// A get of 65,536 rows in one batch costs 1.8 times as much per row. See
// journal/decisions/client/python-client.md.
constexpr size_t kMaxBatchRowCount = 16384;
constexpr size_t kMaxBatchRowBytes = size_t{8} << 20;

bool IsFailure(Status status) {
  return status != Status::kOk && status != Status::kNotFound && status != Status::kConditionFailed;
}

// Such a failure does not affect the other rows of the call.
bool IsCausedByValue(Status status) {
  return status == Status::kRowSizeMismatch || status == Status::kResultOutOfRange;
}

std::string_view GetRow(std::span<const char> rows, size_t row, size_t row_bytes) {
  return {&rows[row * row_bytes], row_bytes};
}

}  // namespace

void RowCall::AddPart(const RowsToPut& request) {
  const Table& table = request.table;
  const TableSchema& schema = table.GetInfo().schema;
  const auto throw_error = [&schema](const std::string& problem) {
    throw TableError(TableError::Code::kInvalidArgument,
                     fmt::format("table \"{}\": {}", schema.name, problem));
  };
  const size_t id_word_count = schema.GetIdWordCount();
  const size_t row_count = request.ids.size() / id_word_count;
  if (request.ids.size() != row_count * id_word_count) {
    throw_error(fmt::format("ids has {} elements; each 16-byte ID needs two", request.ids.size()));
  }
  const size_t row_bytes =
      schema.dimension * GetElementBytes(IsUpdate() ? schema.GetOperandType() : schema.dtype);
  if (options_.type == Type::kApplyGradients && schema.optimizer.type == Optimizer::Type::kNone) {
    throw_error("gradients need an optimizer, and the table was created without one");
  }
  if (options_.condition == Condition::kIfEqual &&
      options_.expected_rows.size() != row_count * row_bytes) {
    throw_error("expected_rows must have one row for each ID");
  }
  if (table.client_ != &client_) {
    throw_error("the handle belongs to another client; open the table with the calling one");
  }
  if (options_.type != Type::kDelete && request.rows.size() != row_count * row_bytes) {
    throw_error(fmt::format("rows has {} bytes; {} IDs need {}", request.rows.size(), row_count,
                            row_count * row_bytes));
  }
  if (request.statuses.size() != row_count) {
    throw_error(fmt::format("statuses has {} elements; ids has {} IDs", request.statuses.size(),
                            row_count));
  }
  parts_.push_back({table.info_,
                    request.ids,
                    request.rows,
                    {},
                    request.statuses,
                    id_word_count,
                    row_bytes,
                    unsent_count_,
                    table.checksum_});
  unsent_count_ += row_count;
}

void RowCall::CheckTableIds() const {
  absl::InlinedVector<std::pair<uint64_t, uint64_t>, 64> checksums;  // Each follows its table's ID.
  for (const Part& part : parts_) {
    // The tables of other clusters share the ID 0, and every row of theirs fails.
    if (part.info->table_id != 0) checksums.emplace_back(part.info->table_id, part.table_checksum);
  }
  std::ranges::sort(checksums);
  const auto* const conflict = std::ranges::adjacent_find(
      checksums, [](auto left, auto right) { return left.first == right.first && left != right; });
  if (conflict == checksums.end()) return;
  throw TableError(TableError::Code::kInvalidArgument,
                   fmt::format("two different tables have the version {}; the cluster has returned "
                               "to an older copy, so open them again",
                               conflict->first));
}

protocol::RowUpdate RowCall::GetRowUpdate() const {
  if (!IsUpdate()) return {};
  if (options_.type == Type::kAdd) return {protocol::RowOperator::kAdd};
  return protocol::RowUpdate::MakeGradientStep(options_.learning_rate);
}

void RowCall::MergeOperands() {
  if (!GetRowUpdate().IsValid()) {
    throw TableError(TableError::Code::kInvalidArgument,
                     fmt::format("learning_rate is {}; it must be finite and not negative",
                                 options_.learning_rate));
  }
  operands_.Reserve(unsent_count_);
  for (const Part& part : parts_) {
    for (size_t row = 0; row < part.GetRowCount(); ++row) {
      operands_.AddRow(*part.info, part.GetId(row), GetRow(part.input_rows, row, part.row_bytes),
                       part.statuses[row]);
    }
  }
  operands_.FinishSums();
}

Status RowCall::Execute() {
  while (PrepareNextBatch()) {
    BatchAccess::Execute(client_, GetBatch(), batch_timeout_);
    if (unsent_count_ > 0 && client_.IsInterrupted()) {
      unsent_status_ = Status::kCancelled;
    }
  }
  return ComputeResult();
}

void RowCall::Submit(Table::Completion on_done) && {
  SubmitNextBatch(std::make_shared<RowCall>(std::move(*this)), std::move(on_done));
}

void RowCall::SubmitNextBatch(const std::shared_ptr<RowCall>& call, Table::Completion on_done) {
  if (!call->PrepareNextBatch()) return on_done(call->ComputeResult());
  auto resume = [call, on_done = std::move(on_done)]() mutable {
    SubmitNextBatch(call, std::move(on_done));
  };
  BatchAccess::Submit(call->client_, call->GetBatch(), std::move(resume), call->batch_timeout_);
}

bool RowCall::PrepareNextBatch() {
  CollectResults();
  if (unsent_count_ == 0) return false;
  UpdateTimeout();
  if (unsent_status_ == Status::kOk) {
    // A whole batch of an update can be omitted.
    while (unsent_count_ > 0 && gets_.empty() && writes_.empty()) BuildItems();
    return !gets_.empty() || !writes_.empty();
  }
  for (Part& part : parts_) FailUnsentRows(part, unsent_status_);
  return false;
}

void RowCall::UpdateTimeout() {
  if (options_.timeout_scope == TimeoutScope::kBatch || !options_.timeout) return;
  const auto elapsed =
      std::chrono::floor<std::chrono::microseconds>(std::chrono::steady_clock::now() - start_time_);
  batch_timeout_ = std::max(*options_.timeout, elapsed) - elapsed;
  if (elapsed >= *options_.timeout && unsent_status_ == Status::kOk) {
    unsent_status_ = Status::kTimeout;
  }
}

void RowCall::BuildItems() {
  table_runs_.clear();
  keys_.resize(std::min(unsent_count_, kMaxBatchRowCount));
  IsGet() ? gets_.reserve(keys_.size()) : writes_.reserve(keys_.size());
  std::span<protocol::RowKeyBuffer> free_keys = keys_;
  size_t free_bytes = kMaxBatchRowBytes;
  for (Part& part : parts_) {
    const size_t row_bytes = part.row_bytes;
    const size_t row_count =
        std::min({part.GetRowCount() - part.sent_count, free_keys.size(), free_bytes / row_bytes});
    for (protocol::RowKeyBuffer& buffer : free_keys.first(row_count)) {
      const size_t row = part.sent_count++;
      if (IsOmitted(part, row)) continue;
      const std::string_view key =
          protocol::EncodeRowKey(part.info->table_id, part.GetId(row), buffer);
      if (IsGet()) {
        gets_.push_back(
            {.key = key, .buffer = part.output_rows.subspan(row * row_bytes, row_bytes)});
      } else {
        writes_.push_back(MakeWriteItem(part, row, key));
      }
    }
    if (row_count > 0) {
      table_runs_.push_back(
          {{part.info->table_id, part.table_checksum}, gets_.size() + writes_.size()});
    }
    unsent_count_ -= row_count;
    // A later request for the same table must not overtake the remaining rows.
    if (part.sent_count < part.GetRowCount()) return;
    free_keys = free_keys.subspan(row_count);
    free_bytes -= row_count * row_bytes;
  }
}

WriteItem RowCall::MakeWriteItem(const Part& part, size_t row, std::string_view key) const {
  if (IsUpdate()) return {.key = key, .value = operands_.GetOperand(part.first_row_index + row)};
  WriteItem item{.key = key, .condition = options_.condition};
  if (item.condition == Condition::kIfEqual) {
    item.expected_value = GetRow(options_.expected_rows, row, part.row_bytes);
  }
  if (options_.type == Type::kPut) {
    item.value = GetRow(part.input_rows, row, part.row_bytes);
    item.time_to_live =
        options_.time_to_live.count() != 0 ? options_.time_to_live : part.info->schema.time_to_live;
  }
  return item;
}

void RowCall::CollectResults() {
  const auto get_status = [this](size_t index, size_t row_bytes) {
    if (!IsGet()) return writes_[index].status;
    const GetItem& item = gets_[index];
    const bool has_value = item.status == Status::kOk || item.status == Status::kBufferTooSmall;
    return has_value && item.value_size != row_bytes ? Status::kRowSizeMismatch : item.status;
  };
  size_t index = 0;
  for (Part& part : parts_) {
    Status table_status = Status::kOk;
    for (size_t row = part.finished_count; row < part.sent_count; ++row) {
      if (IsOmitted(part, row)) continue;
      const Status status = get_status(index++, part.row_bytes);
      SetStatus(part, row, status);
      if (!IsFailure(status) || IsCausedByValue(status)) continue;
      if (status == Status::kTableDropped || status == Status::kTableReplaced) {
        table_status = status;
      } else if (unsent_status_ == Status::kOk) {
        unsent_status_ = status == Status::kUnknownOutcome ? Status::kTimeout : status;
      }
    }
    if (table_status != Status::kOk) FailUnsentRows(part, table_status);
    part.finished_count = part.sent_count;
  }
  gets_.clear();
  writes_.clear();
}

void RowCall::FailUnsentRows(Part& part, Status status) {
  unsent_count_ -= part.GetRowCount() - part.sent_count;
  for (size_t row = part.sent_count; row < part.GetRowCount(); ++row) SetStatus(part, row, status);
  part.sent_count = part.GetRowCount();
}

void RowCall::SetStatus(const Part& part, size_t row, Status status) const {
  part.statuses[row] = status;
  const bool is_zeroed = options_.is_output_zeroed && row >= part.sent_count;
  if (status == Status::kNotFound && part.info->schema.initializer != Initializer{}) {
    protocol::RowKeyBuffer buffer;
    protocol::StoreInitialRow(ConvertOption<protocol::Initializer>(part.info->schema.initializer),
                              static_cast<protocol::ElementType>(part.info->schema.dtype),
                              protocol::EncodeRowKey(part.info->table_id, part.GetId(row), buffer),
                              part.output_rows.subspan(row * part.row_bytes, part.row_bytes));
  } else if (status != Status::kOk && IsGet() && !is_zeroed) {
    std::ranges::fill(part.output_rows.subspan(row * part.row_bytes, part.row_bytes), 0);
  }
}

Status RowCall::ComputeResult() const {
  operands_.CopyStatuses();
  Status result = Status::kOk;
  for (const Part& part : parts_) {
    for (const Status status : part.statuses) {
      if (status == Status::kUnknownOutcome) return status;
      if (!IsFailure(status)) continue;
      // A caller that skips invalid rows must still learn that other rows have failed.
      if (result == Status::kOk || (IsCausedByValue(result) && !IsCausedByValue(status))) {
        result = status;
      }
    }
  }
  return result;
}

}  // namespace slotkv::client
