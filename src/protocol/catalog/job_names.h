// The names of restore jobs and the keys of checkpoints. Each states which tables it belongs to,
// so that a node can authorize it. See docs/formats/dump.md.
#pragma once

#include <vector>

#include "protocol/catalog/row_key.h"

namespace slotkv::protocol {

// The keys of all checkpoints begin with it.
inline constexpr std::string_view kCheckpointKeyPrefix = "slotkv:checkpoint:";

// TableRecord::attributes of an importing table that the job name of its restore lists. A
// credential for that table alone may have created it, so it belongs to no restore without such a
// list.
inline constexpr std::string_view kListedAttribute = "listed";

// Returns the job name of a restore of selected tables. Requires: `table_names` is sorted.
std::string FormatRestoreName(std::span<const std::string_view> table_names);
// Returns the table names in a result of FormatRestoreName(). There are none if they did not fit,
// or for any other `job_name`.
std::vector<std::string> ParseRestoreName(std::string_view job_name);

struct CheckpointOwner {
  TableId table_id = 0;           // Of an import.
  std::string_view restore_name;  // Of a restore of selected tables.
};

std::string FormatCheckpointKey(const CheckpointOwner& owner, uint64_t input_id);
// The result is empty for a restore of the cluster, and for a malformed `key`.
CheckpointOwner ParseCheckpointKey(std::string_view key);

}  // namespace slotkv::protocol
