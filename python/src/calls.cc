#include "calls.h"

#include <fmt/core.h>

#include <algorithm>

#include "gil.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;

template <typename Item>
py::bytes ListStatuses(const std::vector<Item>& items) {
  std::string statuses;
  for (const Item& item : items) statuses.push_back(static_cast<char>(item.status));
  return statuses;
}

template <typename Item>
Status FindFailure(const std::vector<Item>& items) {
  Status failure = Status::kOk;
  for (const Item& item : items) {
    if (item.status == Status::kUnknownOutcome) return item.status;
    if (item.status == Status::kNotFound || item.status == Status::kConditionFailed) continue;
    if (failure == Status::kOk) failure = item.status;
  }
  return failure;
}

}  // namespace

std::string_view BytesPins::Pin(py::handle object, std::string_view parameter) {
  PyObject* const pointer = object.ptr();
  if (PyBytes_Check(pointer)) {
    objects_.push_back(py::reinterpret_borrow<py::object>(object));
  } else if (PyUnicode_Check(pointer)) {
    objects_.push_back(py::reinterpret_steal<py::object>(PyUnicode_AsUTF8String(pointer)));
  } else if (PyByteArray_Check(pointer) || PyMemoryView_Check(pointer)) {
    objects_.push_back(py::reinterpret_steal<py::object>(PyBytes_FromObject(pointer)));
  } else {
    throw py::type_error(fmt::format("{} must be bytes, str, bytearray or memoryview, not {}",
                                     parameter, Py_TYPE(pointer)->tp_name));
  }
  PyObject* const bytes = objects_.back().ptr();
  if (bytes == nullptr) throw py::error_already_set();
  return {PyBytes_AS_STRING(bytes), static_cast<size_t>(PyBytes_GET_SIZE(bytes))};
}

GetCall::GetCall(const py::iterable& keys) {
  for (const py::handle key : keys) items_.push_back({.key = pins_.Pin(key, "key")});
  values_.resize(items_.size());
  for (size_t index = 0; index < items_.size(); ++index) {
    items_[index].value_output = &values_[index];
  }
}

void GetCall::Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) {
  Client& client = connection.GetClient();
  RunWithoutGil([&] {
    on_done ? client.GetBatchAsync(items_, std::move(on_done), timeout)
            : client.GetBatch(items_, timeout);
  });
}

py::bytes GetCall::GetStatuses() const { return ListStatuses(items_); }

Status GetCall::GetFailure() const { return FindFailure(items_); }

py::list GetCall::GetValues() const {
  py::list values(items_.size());
  for (size_t index = 0; index < items_.size(); ++index) {
    values[index] =
        items_[index].status == Status::kOk ? py::object(py::bytes(values_[index])) : py::none();
  }
  return values;
}

WriteCall::WriteCall(const py::iterable& keys, const std::optional<py::list>& values,
                     WriteItem prototype, py::handle expected_value) {
  if (!expected_value.is_none()) prototype.expected_value = pins_.Pin(expected_value, "if_equal");
  for (const py::handle key : keys) {
    prototype.key = pins_.Pin(key, "key");
    if (values) prototype.value = pins_.Pin((*values)[items_.size()], "value");
    items_.push_back(prototype);
  }
}

void WriteCall::Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) {
  Client& client = connection.GetClient();
  RunWithoutGil([&] {
    on_done ? client.WriteBatchAsync(items_, std::move(on_done), timeout)
            : client.WriteBatch(items_, timeout);
  });
}

py::bytes WriteCall::GetStatuses() const { return ListStatuses(items_); }

Status WriteCall::GetFailure() const { return FindFailure(items_); }

RowCall::BufferView::BufferView(py::handle object, int flags) {
  if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw py::error_already_set();
}

RowCall::RowCall(Type type, TableInfo info, const py::buffer& ids,
                 const std::optional<py::buffer>& rows, std::chrono::milliseconds time_to_live)
    : type_(type), info_(std::move(info)), time_to_live_(time_to_live), ids_(ids, PyBUF_SIMPLE) {
  if (rows) rows_.emplace(*rows, type == Type::kGet ? PyBUF_WRITABLE : PyBUF_SIMPLE);
  statuses_.resize(ids_.GetElements<uint64_t>().size());
}

void RowCall::Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) {
  const Table& table = connection.GetTable(info_);
  const auto ids = ids_.GetElements<const uint64_t>();
  const auto rows = rows_ ? rows_->GetElements<char>() : std::span<char>();
  RunWithoutGil([&] {
    if (!on_done) {
      failure_ = type_ == Type::kGet   ? table.GetRows(ids, rows, statuses_, timeout)
                 : type_ == Type::kPut ? table.PutRows(ids, rows, statuses_, timeout, time_to_live_)
                                       : table.DeleteRows(ids, statuses_, timeout);
      return;
    }
    Table::Completion finish = [this, on_done = std::move(on_done)](Status failure) {
      failure_ = failure;
      on_done();
    };
    switch (type_) {
      case Type::kGet:
        return table.GetRowsAsync(ids, rows, statuses_, std::move(finish), timeout);
      case Type::kPut:
        return table.PutRowsAsync(ids, rows, statuses_, std::move(finish), timeout, time_to_live_);
      case Type::kDelete:
        return table.DeleteRowsAsync(ids, statuses_, std::move(finish), timeout);
    }
  });
}

py::bytes RowCall::GetStatuses() const {
  return {reinterpret_cast<const char*>(statuses_.data()), statuses_.size()};
}

}  // namespace slotkv::python
