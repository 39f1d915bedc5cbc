#pragma once

#include "bulk/restore/restore_input.h"
#include "bulk/write_checkpoint.h"

namespace slotkv::bulk {

// Writes the records of `input` from the position of `checkpoint` to the end. `tables` has the
// cluster's table for each of the input's. Returns the count of the records that had expired.
uint64_t WriteRecords(Client& record_client, const RestoreInput& input,
                      std::span<const protocol::TableRecord> tables, WriteCheckpoint& checkpoint,
                      const RestoreOptions& options);

}  // namespace slotkv::bulk
