#pragma once

#include <pybind11/pybind11.h>

#include "connection.h"
#include "slotkv/scan.h"

namespace slotkv::python {

pybind11::bytearray ConvertIds(std::span<const uint64_t> ids);

// A scan of all slots. It is bound to no connection, so it can continue in a forked child.
// Threads: one at a time; every method requires the GIL.
class Scan {
 public:
  explicit Scan(ScanOptions options) : options_(std::move(options)) {}

  bool IsDone() const { return is_done_; }

  // Each reads the next pages, and returns the status and a result that is valid if it is kOk.
  // The result is a list of (key, value).
  pybind11::tuple ReadEntries(Connection& connection, Client::Timeout timeout);
  // The result is two bytearrays: the IDs and the rows of the entries that belong to `info`.
  pybind11::tuple ReadRows(Connection& connection, Client::Timeout timeout, const TableInfo& info);

 private:
  Status ReadPages(Scanner& scanner, Client::Timeout timeout);

  const ScanOptions options_;
  ScanState state_;
  bool is_done_ = false;
};

}  // namespace slotkv::python
