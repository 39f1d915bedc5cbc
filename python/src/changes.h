#pragma once

#include <pybind11/pybind11.h>

#include "connection.h"
#include "slotkv/changes.h"

namespace slotkv::python {

// Returns the status, the message of a failure, and the encoded cut. Requires the GIL.
pybind11::tuple TakeEncodedCut(Connection& connection, Client::Timeout timeout);

// The changes of one table. `connection` must outlive it.
// Threads: one at a time; every method requires the GIL.
class RowStream {
 public:
  // The cursors are encoded.
  RowStream(Connection& connection, const TableInfo& info, std::string_view cluster_id,
            std::string_view since, std::optional<std::string_view> until);

  bool IsDone() const { return stream_.IsDone(); }
  size_t CountAccumulators() const;  // Of one row.
  // Returns the status, the encoded cursor, and five bytearrays: the fields of Changes in
  // python/slotkv/changes.py.
  pybind11::tuple ReadRows(Client::Timeout timeout);

 private:
  const TableInfo info_;
  ChangeStream stream_;
};

}  // namespace slotkv::python
