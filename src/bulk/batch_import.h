// Imports a sequence of batches, which may be readable only once. See docs/bulk-data.md.
#pragma once

#include "bulk/import.h"

namespace slotkv::bulk {

struct BatchReader {
  std::function<Rows()> read_batch;  // Returns no rows only at the end.
  std::function<bool()> rewind;      // Returns false if the batches cannot be read again.
};

// The job's identity is `options.job_name`, or else the first ID. Ignores `schema.name`.
// Requires: each batch has one row of `schema` for each ID.
ImportResult ImportBatches(Client& client, Client& row_client, const TableSchema& schema,
                           const BatchReader& reader, const ImportOptions& options);

}  // namespace slotkv::bulk
