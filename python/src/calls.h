// The arguments and results of one call, which own or pin all memory that the client accesses.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>
#include <vector>

#include "connection.h"

namespace slotkv::python {

// Runs once. Threads: every method requires the GIL.
class Call {
 public:
  virtual ~Call() = default;

  // Blocks if `on_done` is empty. Otherwise the call must outlive the invocation of `on_done`.
  virtual void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) = 0;

  // Returns the status of each item, one byte each.
  virtual pybind11::bytes GetStatuses() const = 0;
  // Returns kUnknownOutcome if any item has it, and otherwise the first failure or kOk. kNotFound
  // and kConditionFailed are not failures.
  virtual Status GetFailure() const = 0;
};

// Provides views of keys and values that stay valid and unchanged for its lifetime.
class BytesPins {
 public:
  // Throws TypeError, naming `parameter`, unless `object` is str, bytes, bytearray or memoryview.
  std::string_view Pin(pybind11::handle object, std::string_view parameter);

 private:
  std::vector<pybind11::object> objects_;
};

class GetCall final : public Call {
 public:
  explicit GetCall(const pybind11::iterable& keys);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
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
  // other fields of every item, and `expected_value` is None unless its condition is kIfEqual.
  WriteCall(const pybind11::iterable& keys, const std::optional<pybind11::list>& values,
            WriteItem prototype, pybind11::handle expected_value);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
  pybind11::bytes GetStatuses() const override;
  Status GetFailure() const override;

 private:
  BytesPins pins_;
  std::vector<WriteItem> items_;
};

class RowCall final : public Call {
 public:
  enum class Type : uint8_t { kGet, kPut, kDelete };

  // `ids` has aligned 64-bit elements. Both buffers are C-contiguous; a delete has no `rows`.
  RowCall(Type type, TableInfo info, const pybind11::buffer& ids,
          const std::optional<pybind11::buffer>& rows, std::chrono::milliseconds time_to_live);

  void Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) override;
  pybind11::bytes GetStatuses() const override;
  Status GetFailure() const override { return failure_; }

 private:
  // An exported buffer, which its owner can neither resize nor free.
  class BufferView {
   public:
    BufferView(pybind11::handle object, int flags);
    BufferView(const BufferView&) = delete;
    ~BufferView() { PyBuffer_Release(&view_); }

    template <typename Element>
    std::span<Element> GetElements() const {
      return {static_cast<Element*>(view_.buf), view_.len / sizeof(Element)};
    }

   private:
    Py_buffer view_;
  };

  const Type type_;
  const TableInfo info_;
  const std::chrono::milliseconds time_to_live_;
  const BufferView ids_;
  std::optional<BufferView> rows_;
  std::vector<Status> statuses_;
  Status failure_ = Status::kOk;
};

}  // namespace slotkv::python
