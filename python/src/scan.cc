#include "scan.h"

#include "gil.h"

namespace slotkv::python {

namespace py = pybind11;

py::bytearray ConvertIds(std::span<const uint64_t> ids) {
  return {reinterpret_cast<const char*>(ids.data()), ids.size_bytes()};
}

Status Scan::ReadPages(Scanner& scanner, Client::Timeout timeout) {
  Status status = Status::kOk;
  RunWithoutGil([&] { status = scanner.ReadPages(timeout); });
  state_ = scanner.GetState();
  is_done_ = scanner.IsDone();
  return status;
}

py::tuple Scan::ReadEntries(Connection& connection, Client::Timeout timeout) {
  Scanner scanner(connection.GetClient(), options_, state_);
  const Status status = ReadPages(scanner, timeout);
  py::list entries;
  for (const ScanItem& page : scanner.GetPages()) {
    for (const ScanEntry& entry : page.entries) {
      entries.append(py::make_tuple(py::bytes(entry.key), py::bytes(entry.value)));
    }
  }
  return py::make_tuple(static_cast<int>(status), entries);
}

py::tuple Scan::ReadRows(Connection& connection, Client::Timeout timeout, const TableInfo& info) {
  Scanner scanner(connection.GetClient(), options_, state_);
  Status status = ReadPages(scanner, timeout);
  std::vector<uint64_t> ids;
  std::string rows;
  RunWithoutGil([&] {
    for (const ScanItem& page : scanner.GetPages()) {
      for (const ScanEntry& entry : page.entries) {
        if (status != Status::kOk || !info.DecodeKey(entry.key, ids)) continue;
        const std::optional<std::string_view> row = info.schema.ExtractRow(entry.value);
        if (!row) status = Status::kRowSizeMismatch;
        rows += row.value_or("");
      }
    }
  });
  return py::make_tuple(static_cast<int>(status), ConvertIds(ids), py::bytearray(rows));
}

}  // namespace slotkv::python
