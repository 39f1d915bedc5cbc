#include "slotkv/table.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/table_lease.h"

namespace slotkv {
namespace {

using client::TableLease;

// A get of 65,536 rows in one batch costs 1.8 times as much per row. See journal/python-client.md.
constexpr size_t kMaxBatchRowCount = 16384;
constexpr size_t kMaxBatchRowBytes = size_t{8} << 20;

struct RowRequest {
  enum class Type : uint8_t { kGet, kPut, kDelete };

  Type type = Type::kGet;
  std::span<const uint64_t> ids;
  std::span<char> output_rows;
  std::span<const char> input_rows;
  std::span<Status> statuses;
  Client::Timeout timeout;
  std::chrono::milliseconds time_to_live{};
};

// One call of a Table: a sequence of batches of rows. The lease is checked before and after each,
// and a renewal is inserted wherever it has expired.
class RowCall {
 public:
  RowCall(std::shared_ptr<TableLease> lease, const RowRequest& request)
      : lease_(std::move(lease)),
        request_(request),
        row_bytes_(lease_->GetInfo().schema.GetRowBytes()) {
    const size_t row_count = request.ids.size();
    const size_t buffer_bytes = request.output_rows.size() + request.input_rows.size();
    if (request.type != RowRequest::Type::kDelete && buffer_bytes != row_count * row_bytes_) {
      throw TableError(
          TableError::Code::kInvalidArgument,
          fmt::format("rows has {} bytes; {} IDs of table \"{}\" need {}", buffer_bytes, row_count,
                      lease_->GetInfo().schema.name, row_count * row_bytes_));
    }
    if (request.statuses.size() != row_count) {
      throw TableError(
          TableError::Code::kInvalidArgument,
          fmt::format("statuses has {} elements; ids has {}", request.statuses.size(), row_count));
    }
  }

  Status Execute() {
    Client& client = lease_->GetClient();
    while (PrepareNextBatch()) {
      if (writes_.empty()) {
        client.GetBatch(GetReadItems(), request_.timeout);
      } else {
        client.WriteBatch(writes_, request_.timeout);
      }
      is_interrupted_ = !renewal_ && sent_count_ < request_.ids.size() && client.IsInterrupted();
    }
    return result_;
  }

  static void Submit(const std::shared_ptr<RowCall>& call, Table::Completion on_done) {
    if (!call->PrepareNextBatch()) return on_done(call->result_);
    Client& client = call->lease_->GetClient();
    auto resume = [call, on_done = std::move(on_done)]() mutable {
      Submit(call, std::move(on_done));
    };
    if (call->writes_.empty()) {
      client.GetBatchAsync(call->GetReadItems(), std::move(resume), call->request_.timeout);
    } else {
      client.WriteBatchAsync(call->writes_, std::move(resume), call->request_.timeout);
    }
  }

 private:
  bool IsGet() const { return request_.type == RowRequest::Type::kGet; }
  std::span<GetItem> GetReadItems() { return renewal_ ? renewal_->GetItems() : gets_; }

  // Takes the results of the previous batch. Returns false if the call is finished.
  bool PrepareNextBatch() {
    if (renewal_) {
      const Status status = renewal_->Finish();
      renewal_.reset();
      if (status != Status::kOk) RevokeResults(status);
    } else {
      CollectResults();
      if (is_interrupted_ && result_ == Status::kOk) result_ = Status::kCancelled;
      if (!lease_->CheckAndRenew()) {
        renewal_.emplace(*lease_);
        return true;
      }
    }
    confirmed_count_ = sent_count_;
    if (result_ == Status::kOk && sent_count_ < request_.ids.size()) {
      BuildItems();
      return true;
    }
    const Status unsent_status = result_ == Status::kUnknownOutcome ? Status::kTimeout : result_;
    for (size_t row = sent_count_; row < request_.ids.size(); ++row) SetStatus(row, unsent_status);
    return false;
  }

  void BuildItems() {
    const size_t row_count = std::min(
        {request_.ids.size() - sent_count_, kMaxBatchRowCount, kMaxBatchRowBytes / row_bytes_});
    keys_.resize(row_count);
    IsGet() ? gets_.reserve(row_count) : writes_.reserve(row_count);
    for (RowKey& row_key : keys_) {
      const size_t row = sent_count_++;
      row_key = lease_->GetInfo().EncodeKey(request_.ids[row]);
      const std::string_view key(row_key.data(), row_key.size());
      if (IsGet()) {
        gets_.push_back({.key = key, .buffer = GetOutputRow(row)});
      } else if (request_.type == RowRequest::Type::kPut) {
        writes_.push_back(
            {.key = key,
             .value = std::string_view(&request_.input_rows[row * row_bytes_], row_bytes_),
             .time_to_live = request_.time_to_live});
      } else {
        writes_.push_back({.key = key});
      }
    }
  }

  void CollectResults() {
    size_t row = confirmed_count_;
    for (const GetItem& item : gets_) {
      const bool has_value = item.status == Status::kOk || item.status == Status::kBufferTooSmall;
      SetStatus(row++, has_value && item.value_size != row_bytes_ ? Status::kRowSizeMismatch
                                                                  : item.status);
    }
    for (const WriteItem& item : writes_) SetStatus(row++, item.status);
    gets_.clear();
    writes_.clear();
  }

  // The lease could not be renewed, so the latest batch may have used a dropped table.
  void RevokeResults(Status cause) {
    if (result_ == Status::kOk || cause == Status::kTableDropped) result_ = cause;
    for (size_t row = confirmed_count_; row < sent_count_; ++row) {
      if (IsGet() || cause == Status::kTableDropped) {
        SetStatus(row, cause);
      } else if (request_.statuses[row] == Status::kOk) {
        SetStatus(row, Status::kUnknownOutcome);
      }
    }
  }

  void SetStatus(size_t row, Status status) {
    request_.statuses[row] = status;
    if (status == Status::kOk) return;
    if (IsGet()) std::ranges::fill(GetOutputRow(row), 0);
    if (status == Status::kNotFound) return;
    if (result_ == Status::kOk || status == Status::kUnknownOutcome) result_ = status;
  }

  std::span<char> GetOutputRow(size_t row) const {
    return request_.output_rows.subspan(row * row_bytes_, row_bytes_);
  }

  const std::shared_ptr<TableLease> lease_;
  const RowRequest request_;
  const size_t row_bytes_;
  size_t sent_count_ = 0;
  size_t confirmed_count_ = 0;  // Rows that were finished while the table was known to be live.
  Status result_ = Status::kOk;
  bool is_interrupted_ = false;
  // The current batch is the renewal, the gets or the writes.
  std::optional<TableLease::Renewal> renewal_;
  std::vector<GetItem> gets_;
  std::vector<WriteItem> writes_;
  std::vector<RowKey> keys_;
};

void SubmitRequest(const std::shared_ptr<TableLease>& lease, const RowRequest& request,
                   Table::Completion on_done) {
  RowCall::Submit(std::make_shared<RowCall>(lease, request), std::move(on_done));
}

}  // namespace

Table::Table(Client& client, TableInfo info)
    : lease_(std::make_shared<TableLease>(client, std::move(info))) {}

const TableInfo& Table::GetInfo() const { return lease_->GetInfo(); }

Status Table::GetRows(std::span<const uint64_t> ids, std::span<char> rows,
                      std::span<Status> statuses, Client::Timeout timeout) const {
  return RowCall(lease_, {RowRequest::Type::kGet, ids, rows, {}, statuses, timeout}).Execute();
}

Status Table::PutRows(std::span<const uint64_t> ids, std::span<const char> rows,
                      std::span<Status> statuses, Client::Timeout timeout,
                      std::chrono::milliseconds time_to_live) const {
  return RowCall(lease_, {RowRequest::Type::kPut, ids, {}, rows, statuses, timeout, time_to_live})
      .Execute();
}

Status Table::DeleteRows(std::span<const uint64_t> ids, std::span<Status> statuses,
                         Client::Timeout timeout) const {
  return RowCall(lease_, {RowRequest::Type::kDelete, ids, {}, {}, statuses, timeout}).Execute();
}

void Table::GetRowsAsync(std::span<const uint64_t> ids, std::span<char> rows,
                         std::span<Status> statuses, Completion on_done,
                         Client::Timeout timeout) const {
  SubmitRequest(lease_, {RowRequest::Type::kGet, ids, rows, {}, statuses, timeout},
                std::move(on_done));
}

void Table::PutRowsAsync(std::span<const uint64_t> ids, std::span<const char> rows,
                         std::span<Status> statuses, Completion on_done, Client::Timeout timeout,
                         std::chrono::milliseconds time_to_live) const {
  SubmitRequest(lease_, {RowRequest::Type::kPut, ids, {}, rows, statuses, timeout, time_to_live},
                std::move(on_done));
}

void Table::DeleteRowsAsync(std::span<const uint64_t> ids, std::span<Status> statuses,
                            Completion on_done, Client::Timeout timeout) const {
  SubmitRequest(lease_, {RowRequest::Type::kDelete, ids, {}, {}, statuses, timeout},
                std::move(on_done));
}

}  // namespace slotkv
