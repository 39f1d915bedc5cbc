#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/core/batch_access.h"
#include "slotkv/table.h"

namespace slotkv::client {

// One get, put or delete of the rows of any number of tables, as a sequence of batches that the
// tables share. slotkv/table.h has the contract. Threads: one at a time.
class RowCall {
 public:
  enum class Type : uint8_t { kGet, kPut, kDelete };
  enum class TimeoutScope : uint8_t { kBatch, kCall };

  struct Options {
    Type type = Type::kGet;
    TimeoutScope timeout_scope = TimeoutScope::kBatch;
    Client::Timeout timeout;  // nullopt: the client's default, for each batch.
    std::chrono::milliseconds time_to_live{};
    // The rows of a get are zeros already. Writing gigabytes of them would delay a failed call.
    bool is_output_zeroed = false;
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
  }

  // Call one of these, once.
  Status Execute();
  void Submit(Table::Completion on_done) &&;

 private:
  // The progress of one request.
  struct Part {
    std::shared_ptr<const TableInfo> info;
    std::span<const uint64_t> ids;
    std::span<const char> input_rows;
    std::span<char> output_rows;
    std::span<Status> statuses;
    size_t row_bytes = 0;
    size_t sent_count = 0;
    size_t finished_count = 0;
  };

  static void SubmitNextBatch(const std::shared_ptr<RowCall>& call, Table::Completion on_done);

  bool IsGet() const { return options_.type == Type::kGet; }
  Batch GetBatch() { return {.gets = gets_, .writes = writes_, .has_row_keys = true}; }

  void AddPart(const RowsToPut& request);
  // Takes the results of the previous batch. Returns false if the call is finished.
  bool PrepareNextBatch();
  void UpdateTimeout();
  void BuildItems();
  void CollectResults();
  void FailUnsentRows(Part& part, Status status);
  void SetStatus(const Part& part, size_t row, Status status) const;
  Status ComputeResult() const;

  Client& client_;
  const Options options_;
  const Instant start_time_ = std::chrono::steady_clock::now();
  Client::Timeout batch_timeout_ = options_.timeout;
  std::vector<Part> parts_;
  size_t unsent_count_ = 0;
  Status unsent_status_ = Status::kOk;  // Any other value: no further row is sent.
  // The current batch is the gets or the writes.
  std::vector<GetItem> gets_;
  std::vector<WriteItem> writes_;
  std::vector<RowKey> keys_;
};

}  // namespace slotkv::client
