#pragma once

#include <tuple>
#include <vector>

#include "protocol/catalog/row_key.h"

namespace slotkv::protocol {

// A set of table IDs in bounded space. It also has the IDs between two close ones, and loses the
// lowest range at its limit.
class TableIdRanges {
 public:
  static constexpr size_t kMaxRangeCount = 1024;
  static constexpr TableId kMaxMergedDistance = 1024;

  static auto GetFields(auto& self) { return std::tie(self.ranges_); }
  bool operator==(const TableIdRanges&) const = default;

  bool Contains(TableId table_id) const;
  void AddId(TableId table_id);

 private:
  struct Range {
    static auto GetFields(auto& self) { return std::tie(self.first_id, self.last_id); }
    bool operator==(const Range&) const = default;

    TableId first_id = 0;
    TableId last_id = 0;
  };

  std::vector<Range> ranges_;  // Sorted and disjoint.
};

}  // namespace slotkv::protocol
