#include "calls.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "gil.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;

// A view costs a third of an array of its own, but keeps the rows of other requests allocated.
constexpr size_t kMaxSharedRequestBytes = 16 * kKiB;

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

py::object TakeResult(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

py::object SliceArray(py::handle array, size_t start, size_t count) {
  return TakeResult(PySequence_GetSlice(array.ptr(), static_cast<Py_ssize_t>(start),
                                        static_cast<Py_ssize_t>(start + count)));
}

// Returns a NumPy array of zeros with the shape (*id_shape, dimension).
py::object AllocateRows(std::span<const Py_ssize_t> id_shape, size_t dimension, py::handle dtype) {
  // An import may release the GIL, which could deadlock in a static initializer.
  static py::handle create_array;
  if (!create_array)
    create_array = py::object(py::module_::import("numpy").attr("zeros")).release();
  const py::tuple shape(id_shape.size() + 1);
  for (size_t axis = 0; axis < id_shape.size(); ++axis) shape[axis] = id_shape[axis];
  shape[id_shape.size()] = dimension;
  const std::array arguments = {shape.ptr(), dtype.ptr()};
  PyObject* rows = nullptr;
  CallInterpreter([&] {
    rows = PyObject_Vectorcall(create_array.ptr(), arguments.data(), arguments.size(), nullptr);
  });
  return TakeResult(rows);
}

py::object CopyBuffer(py::handle object, std::string_view parameter) {
  static py::handle copy_bytes;  // As in AllocateRows().
  if (!copy_bytes)
    copy_bytes = py::object(py::module_::import("slotkv._requests").attr("copy_bytes")).release();
  PyObject* result = nullptr;
  CallInterpreter([&] { result = PyObject_CallOneArg(copy_bytes.ptr(), object.ptr()); });
  py::object bytes = TakeResult(result);
  if (PyBytes_Check(result)) return bytes;
  throw py::type_error(
      fmt::format("{} must be bytes, str, bytearray, memoryview or an array of numbers with a "
                  "dimension, not {}",
                  parameter, Py_TYPE(object.ptr())->tp_name));
}

void VisitItems(const py::iterable& iterable, absl::FunctionRef<void(py::handle)> visit) {
  PyObject* result = nullptr;
  CallInterpreter([&] { result = PyObject_GetIter(iterable.ptr()); });
  const py::object iterator = TakeResult(result);
  while (true) {
    CallInterpreter([&] { result = PyIter_Next(iterator.ptr()); });
    if (result == nullptr && PyErr_Occurred() == nullptr) return;
    visit(TakeResult(result));
  }
}

}  // namespace

std::string_view BytesPins::Pin(py::handle object, std::string_view parameter) {
  PyObject* const pointer = object.ptr();
  if (PyBytes_Check(pointer)) {
    objects_.push_back(py::reinterpret_borrow<py::object>(object));
  } else if (PyUnicode_Check(pointer)) {
    objects_.push_back(py::reinterpret_steal<py::object>(PyUnicode_AsUTF8String(pointer)));
  } else {
    objects_.push_back(CopyBuffer(object, parameter));
  }
  PyObject* const bytes = objects_.back().ptr();
  if (bytes == nullptr) throw py::error_already_set();
  return {PyBytes_AS_STRING(bytes), static_cast<size_t>(PyBytes_GET_SIZE(bytes))};
}

GetCall::GetCall(const py::iterable& keys) {
  VisitItems(keys, [&](py::handle key) { items_.push_back({.key = pins_.Pin(key, "key")}); });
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

void GetCall::Fail(Status status) {
  for (auto& item : items_) item.status = status;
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
                     WriteItem prototype, const std::optional<py::list>& expected_values) {
  VisitItems(keys, [&](py::handle key) {
    prototype.key = pins_.Pin(key, "key");
    if (values) prototype.value = pins_.Pin((*values)[items_.size()], "value");
    if (expected_values) {
      prototype.expected_value = pins_.Pin((*expected_values)[items_.size()], "if_equal");
    }
    items_.push_back(prototype);
  });
}

void WriteCall::Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) {
  Client& client = connection.GetClient();
  RunWithoutGil([&] {
    on_done ? client.WriteBatchAsync(items_, std::move(on_done), timeout)
            : client.WriteBatch(items_, timeout);
  });
}

void WriteCall::Fail(Status status) {
  for (auto& item : items_) item.status = status;
}

py::bytes WriteCall::GetStatuses() const { return ListStatuses(items_); }

Status WriteCall::GetFailure() const { return FindFailure(items_); }

Py_buffer& RowCall::BufferView::Export(py::handle object, int flags) {
  if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw py::error_already_set();
  return view_;
}

RowCall::RowCall(const py::list& requests, const client::RowCall::Options& options,
                 py::handle expected_rows)
    : options_(options), requests_(requests.size()) {
  options_.is_output_zeroed = true;
  if (!expected_rows.is_none()) {
    expected_rows_.Export(expected_rows, PyBUF_SIMPLE);
    options_.expected_rows = expected_rows_.GetBytes();
  }
  const bool is_get = options.type == client::RowCall::Type::kGet;
  absl::flat_hash_map<std::pair<PyObject*, size_t>, RowArray*>
      shared_arrays;                               // By dtype, dimension.
  py::detail::make_caster<TableInfo> info_caster;  // Its construction looks the type up.
  size_t total_row_count = 0;
  for (size_t index = 0; index < requests_.size(); ++index) {
    const py::tuple fields = requests[index];
    Request& request = requests_[index];
    request.info_object = fields[0];
    request.info = py::detail::load_type(info_caster, request.info_object);
    request.cluster_id = fields[3];
    BufferView id_view;
    Py_buffer& ids = id_view.Export(fields[1], PyBUF_STRIDES);
    const TableSchema& schema = request.info->schema;
    request.row_count = CopyIds(ids, schema.id_bytes);
    total_row_count += request.row_count;
    py::object rows = fields[2];
    const bool is_dtype = is_get && PyObject_CheckBuffer(rows.ptr()) == 0;
    if (is_dtype && ids.ndim == 1 && requests_.size() > 1 &&
        request.row_count * schema.GetRowBytes() <= kMaxSharedRequestBytes) {
      RowArray*& array = shared_arrays[{rows.ptr(), schema.dimension}];
      if (array == nullptr) array = &arrays_.emplace_front();
      request.array = array;
    } else {
      request.array = &arrays_.emplace_front();
      if (is_dtype) rows = AllocateRows(std::span(ids.shape, ids.ndim), schema.dimension, rows);
      if (!rows.is_none()) request.array->view.Export(rows, is_get ? PyBUF_CONTIG : PyBUF_SIMPLE);
      options_.is_output_zeroed &= is_dtype;
    }
    request.first_row = request.array->row_count;
    request.array->row_count += request.row_count;
    ++request.array->request_count;
  }
  for (const auto& [key, array] : shared_arrays) {
    const auto row_count = static_cast<Py_ssize_t>(array->row_count);
    array->view.Export(AllocateRows({&row_count, 1}, key.second, key.first), PyBUF_CONTIG);
  }
  statuses_.resize(total_row_count);
}

size_t RowCall::CopyIds(Py_buffer& ids, size_t id_bytes) {
  if (std::cmp_not_equal(ids.itemsize, id_bytes)) {
    throw py::type_error(fmt::format("ids must have elements of {} bytes", id_bytes));
  }
  const size_t first_word = ids_.size();
  ids_.resize(first_word + ids.len / sizeof(uint64_t));
  if (ids.len > 0 && PyBuffer_ToContiguous(&ids_[first_word], &ids, ids.len, 'C') != 0) {
    throw py::error_already_set();
  }
  return ids.len / id_bytes;
}

std::span<char> RowCall::GetRowBytes(const Request& request) {
  const std::span<char> bytes = request.array->view.GetBytes();
  if (request.array->request_count == 1) return bytes;
  const size_t row_bytes = request.info->schema.GetRowBytes();
  return bytes.subspan(request.first_row * row_bytes, request.row_count * row_bytes);
}

void RowCall::Run(Connection& connection, Client::Timeout timeout, Client::Completion on_done) {
  std::vector<TableRows<char>> table_rows;
  table_rows.reserve(requests_.size());
  size_t first_row = 0;
  std::span<const uint64_t> remaining_ids = ids_;
  for (const Request& request : requests_) {
    const size_t word_count = request.row_count * request.info->schema.GetIdWordCount();
    table_rows.push_back({connection.GetTable(*request.info, std::string_view(request.cluster_id)),
                          remaining_ids.first(word_count), GetRowBytes(request),
                          std::span(statuses_).subspan(first_row, request.row_count)});
    first_row += request.row_count;
    remaining_ids = remaining_ids.subspan(word_count);
  }
  options_.timeout = timeout;
  client::RowCall call(connection.GetClient(), std::span(std::as_const(table_rows)), options_);
  RunWithoutGil([&] {
    if (!on_done) {
      failure_ = call.Execute();
      return;
    }
    std::move(call).Submit([this, on_done = std::move(on_done)](Status failure) {
      failure_ = failure;
      on_done();
    });
  });
}

void RowCall::Fail(Status status) {
  failure_ = status;
  std::ranges::fill(statuses_, status);
  if (options_.type != client::RowCall::Type::kGet || options_.is_output_zeroed) return;
  for (const Request& request : requests_) std::ranges::fill(GetRowBytes(request), 0);
}

py::bytes RowCall::GetStatuses() const {
  return {reinterpret_cast<const char*>(statuses_.data()), statuses_.size()};
}

py::list RowCall::SplitResults(py::handle found) const {
  py::list results(requests_.size());
  size_t first_row = 0;
  for (size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    const Py_buffer& buffer = request.array->view.Get();
    const py::object rows = request.array->request_count == 1
                                ? py::reinterpret_borrow<py::object>(buffer.obj)
                                : SliceArray(buffer.obj, request.first_row, request.row_count);
    py::object mask = SliceArray(found, first_row, request.row_count);
    first_row += request.row_count;
    if (buffer.ndim != 2) mask = mask.attr("reshape")(rows.attr("shape")[py::slice(0, -1, 1)]);
    results[index] = py::make_tuple(rows, mask);
  }
  return results;
}

}  // namespace slotkv::python
