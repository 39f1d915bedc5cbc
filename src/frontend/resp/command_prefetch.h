#pragma once

#include <string_view>

#include "frontend/execution/read_path.h"
#include "protocol/resp_request.h"

namespace slotkv::frontend {

// Returns whether `command` is an MGET whose keys have too few cache misses to overlap. A cluster
// client splits a batch by slot, and so sends a pipeline of these.
bool IsSmallMultiGet(const protocol::RespCommand& command);

// Fetches the memory for the small MGETs with which `input` begins, all at once. It has no
// other effect, except that it overwrites `command`. Returns the size of those commands.
// Requires: `stage` is empty.
size_t PrefetchMultiGets(std::string_view input, protocol::RespCommand& command, ReadStage& stage,
                         storage::Reader& reader);

}  // namespace slotkv::frontend
