#pragma once

#include "bulk/write_checkpoint.h"
#include "protocol/catalog/legacy_catalog.h"

namespace slotkv::bulk {

// Returns whether `key` is of a checkpoint, or of the catalog of data formats 1 to 3.
inline bool IsReservedKey(std::string_view key) {
  return key.starts_with(kCheckpointKeyPrefix) ||
         key.starts_with(protocol::kLegacyImportListKeyPrefix) ||
         protocol::ParseLegacyShardKey(key);
}

}  // namespace slotkv::bulk
