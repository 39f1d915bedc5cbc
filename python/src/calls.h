// The arguments and results of one call, which own or pin all memory that the client accesses.
#pragma once

#include <pybind11/pybind11.h>

#include <forward_list>
#include <optional>
#include <string>
#include <vector>

#include "client/table/row_call.h"
#include "connection.h"

namespace slotkv::python {

// Runs once. Threads: every method requires the GIL.
class Call {
 public:
  virtual ~Call() = default;

  // Blocks if `on_done` is empty. Otherwise the call must outlive the invocation of `on_done`.
  virtual void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) = 0;
  // Instead of Run(): gives every item `status`.
  virtual void Fail(Status status) = 0;

  // Returns the status of each item, one byte each.
  virtual pybind11::bytes GetStatuses() const = 0;
  // Returns kUnknownOutcome if any item has it, and otherwise the first failure or kOk. kNotFound
  // and kConditionFailed are not failures.
  virtual Status GetFailure() const = 0;
};

// Provides views of keys and values that stay valid and unchanged for its lifetime.
class BytesPins {
 public:
  // Throws TypeError, naming `parameter`, unless `object` is str, bytes or a buffer.
  std::string_view Pin(pybind11::handle object, std::string_view parameter);

 private:
  std::vector<pybind11::object> objects_;
};

class GetCall final : public Call {
 public:
  explicit GetCall(const pybind11::iterable& keys);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
  void Fail(Status status) override;
  pybind11::bytes GetStatuses() const override;
  Status GetFailure() const override;

  // Returns None for each item whose status is not kOk.
  pybind11::list GetValues() const;

 private:
  BytesPins pins_;
  std::vector<GetItem> items_;
  std::vector<std::string> values_;
};

class WriteCall final : public Call {
 public:
  // `values` is nullopt for deletes, or has one element for each key. `prototype` provides the
  // other fields of every item, and `expected_values` is like `values` if its condition is
  // kIfEqual.
  WriteCall(const pybind11::iterable& keys, const std::optional<pybind11::list>& values,
            WriteItem prototype, const std::optional<pybind11::list>& expected_values);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
  void Fail(Status status) override;
  pybind11::bytes GetStatuses() const override;
  Status GetFailure() const override;

 private:
  BytesPins pins_;
  std::vector<WriteItem> items_;
};

class RowCall final : public Call {
 public:
  // Each request is (TableInfo, ids, rows, the table's cluster ID). `ids` is a buffer of the
  // table's IDs, which is copied. `rows` is a C-contiguous buffer, or None for a delete, or for a
  // get the dtype of an array to allocate. Run() provides `options.timeout`. `expected_rows` is a
  // C-contiguous buffer or None.
  RowCall(const pybind11::list& requests, const client::RowCall::Options& options,
          pybind11::handle expected_rows);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
  void Fail(Status status) override;
  pybind11::bytes GetStatuses() const override;
  Status GetFailure() const override { return failure_; }

  // Returns for each request its rows, and its part of the flat array `found` in the shape of
  // `ids`.
  pybind11::list SplitResults(pybind11::handle found) const;

 private:
  // An exported buffer, which its owner can neither resize nor free.
  class BufferView {
   public:
    BufferView() = default;
    BufferView(const BufferView&) = delete;
    ~BufferView() { PyBuffer_Release(&view_); }

    // Call it at most once.
    Py_buffer& Export(pybind11::handle object, int flags);
    const Py_buffer& Get() const { return view_; }
    std::span<char> GetBytes() const {
      return {static_cast<char*>(view_.buf), static_cast<size_t>(view_.len)};
    }

   private:
    Py_buffer view_{};
  };

  // An array with the rows of one request, or of several small gets whose results are views of it.
  struct RowArray {
    BufferView view;
    size_t row_count = 0;
    size_t request_count = 0;
  };

  struct Request {
    pybind11::object info_object;
    const TableInfo* info = nullptr;  // Owned by `info_object`.
    pybind11::bytes cluster_id;
    size_t row_count = 0;
    RowArray* array = nullptr;
    size_t first_row = 0;  // In `array`.
  };

  // Appends the elements of `ids` to `ids_`, and returns their number.
  size_t CopyIds(Py_buffer& ids, size_t id_bytes);
  static std::span<char> GetRowBytes(const Request& request);

  client::RowCall::Options options_;
  std::vector<Request> requests_;
  std::forward_list<RowArray> arrays_;
  BufferView expected_rows_;
  std::vector<uint64_t> ids_;  // Of all requests in order, like `statuses_`.
  std::vector<Status> statuses_;
  Status failure_ = Status::kOk;
};

}  // namespace slotkv::python
