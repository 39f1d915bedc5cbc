// The parameters with which tests and fuzzers encode the storage formats.
#pragma once

#include "storage/format/log_format.h"

namespace slotkv::storage {

inline constexpr Geometry kGeometry{.manifest_region_bytes = 512,
                                    .partition_count = 1,
                                    .block_bytes = 512,
                                    .page_bytes = 512,
                                    .segment_bytes = 8192,
                                    .segment_count = 12,
                                    .max_record_bytes = 2048,
                                    .max_batch_bytes = 4096};
inline constexpr PartitionId kPartitionId = 7;
inline constexpr Salt kSalt{.generation = 5, .offset = 1024};

}  // namespace slotkv::storage
