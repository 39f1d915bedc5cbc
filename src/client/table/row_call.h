#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/core/batch_access.h"
#include "client/table/merged_operands.h"
#include "protocol/catalog/row_key.h"
#include "slotkv/table.h"

namespace slotkv::client {

// One get, put, delete or update of the rows of any number of tables, as a sequence of batches that
// the tables share. slotkv/table.h has the contract. Threads: one at a time.
class RowCall {
 public:
  enum class Type : uint8_t { kGet, kPut, kDelete, kAdd, kApplyGradients };
  enum class TimeoutScope : uint8_t { kBatch, kCall };

  struct Options {
    Type type = Type::kGet;
    TimeoutScope timeout_scope = TimeoutScope::kBatch;
    Client::Timeout timeout;  // nullopt: the client's default, for each batch.
    std::chrono::milliseconds time_to_live{};
    // The rows of a get are zeros already. Writing gigabytes of them would delay a failed call.
    bool is_output_zeroed = false;
    float learning_rate = 0;  // For kApplyGradients.
    // For a put or delete. kConditionFailed is the status of a row, but no failure of the call.
    Condition condition = Condition::kNone;
    std::span<const char> expected_rows;  // For Condition::kIfEqual, which requires one request.
  };

  // Throws TableError if a table belongs to another client or a span has the wrong size.
  // Requires: a get has RowsToGet. A delete ignores `rows`.
  template <typename Byte>
  RowCall(Client& client, std::span<const TableRows<Byte>> requests, const Options& options)
      : client_(client), options_(options) {
    parts_.reserve(requests.size());
    for (const TableRows<Byte>& request : requests) {
      AddPart({request.table, request.ids, request.rows, request.statuses});
      if constexpr (!std::is_const_v<Byte>) parts_.back().output_rows = request.rows;
    }
    if (parts_.size() > 1) CheckTableIds();
    if (IsUpdate()) MergeOperands();
  }

  // Call one of these, once.
  Status Execute();
  void Submit(Table::Completion on_done) &&;

 private:
  // The progress of one request.
  struct Part {
    size_t GetRowCount() const { return statuses.size(); }
    std::span<const uint64_t> GetId(size_t row) const {
      return ids.subspan(row * id_word_count, id_word_count);
    }

    std::shared_ptr<const TableInfo> info;
    std::span<const uint64_t> ids;
    std::span<const char> input_rows;
    std::span<char> output_rows;
    std::span<Status> statuses;
    size_t id_word_count = 1;
    size_t row_bytes = 0;        // For an update, the size of an operand.
    size_t first_row_index = 0;  // Among the rows of all requests.
    uint64_t table_checksum = 0;
    size_t sent_count = 0;
    size_t finished_count = 0;
  };

  static void SubmitNextBatch(const std::shared_ptr<RowCall>& call, Table::Completion on_done);

  bool IsGet() const { return options_.type == Type::kGet; }
  bool IsUpdate() const { return options_.type >= Type::kAdd; }
  // Returns whether the row has no item, because an earlier one carries its operand.
  bool IsOmitted(const Part& part, size_t row) const {
    return IsUpdate() && operands_.IsOmitted(part.first_row_index + row);
  }
  protocol::RowUpdate GetRowUpdate() const;
  Batch GetBatch() {
    return {.gets = gets_,
            .writes = writes_,
            .has_row_keys = true,
            .row_update = GetRowUpdate(),
            .table_runs = table_runs_};
  }

  void AddPart(const RowsToPut& request);
  // Throws TableError if two different tables have one ID, since their rows would be merged.
  void CheckTableIds() const;
  void MergeOperands();
  // Takes the results of the previous batch. Returns false if the call is finished.
  bool PrepareNextBatch();
  void UpdateTimeout();
  void BuildItems();
  WriteItem MakeWriteItem(const Part& part, size_t row, std::string_view key) const;
  void CollectResults();
  void FailUnsentRows(Part& part, Status status);
  void SetStatus(const Part& part, size_t row, Status status) const;
  Status ComputeResult() const;

  Client& client_;
  const Options options_;
  const Instant start_time_ = std::chrono::steady_clock::now();
  Client::Timeout batch_timeout_ = options_.timeout;
  std::vector<Part> parts_;
  MergedOperands operands_;
  size_t unsent_count_ = 0;
  Status unsent_status_ = Status::kOk;  // Any other value: no further row is sent.
  // The current batch is the gets or the writes.
  std::vector<GetItem> gets_;
  std::vector<WriteItem> writes_;
  std::vector<protocol::RowKeyBuffer> keys_;
  absl::InlinedVector<TableRun, 1> table_runs_;
};

}  // namespace slotkv::client
