#pragma once

#include <string_view>

#include "storage/read/extent_reader.h"

namespace slotkv::storage {

// Implements Partition::ReadCurrentPut().
void ReadCurrentPut(PartitionContext& context, const SegmentTable& segments, ExtentReader& reader,
                    SlotId slot, std::string_view key, Callback<void(std::string_view)> on_done);

}  // namespace slotkv::storage
