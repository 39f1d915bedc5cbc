#pragma once

#include <string_view>

#include "frontend/execution/read_path.h"

namespace slotkv::frontend {

// A frame of few keys has too few cache misses to overlap. If `input` begins with several such
// frames of gets, this fetches the memory for all of them together. It has no other effect, and the
// frames need not be valid. Returns the size of those frames. Requires: `stage` is empty.
size_t PrefetchSmallFrames(std::string_view input, ReadStage& stage, storage::Reader& reader);

}  // namespace slotkv::frontend
