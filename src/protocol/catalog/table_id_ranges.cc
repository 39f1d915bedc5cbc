#include "protocol/catalog/table_id_ranges.h"

#include <algorithm>

namespace slotkv::protocol {

bool TableIdRanges::Contains(TableId table_id) const {
  const auto range = std::ranges::lower_bound(ranges_, table_id, {}, &Range::last_id);
  return range != ranges_.end() && range->first_id <= table_id;
}

void TableIdRanges::AddId(TableId table_id) {
  Range merged{table_id, table_id};
  std::erase_if(ranges_, [&](const Range& range) {
    if (range.last_id + kMaxMergedDistance < table_id ||
        table_id + kMaxMergedDistance < range.first_id) {
      return false;
    }
    merged = {std::min(merged.first_id, range.first_id), std::max(merged.last_id, range.last_id)};
    return true;
  });
  ranges_.insert(std::ranges::lower_bound(ranges_, table_id, {}, &Range::last_id), merged);
  if (ranges_.size() > kMaxRangeCount) ranges_.erase(ranges_.begin());
}

}  // namespace slotkv::protocol
