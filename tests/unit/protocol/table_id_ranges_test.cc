#include "protocol/catalog/table_id_ranges.h"

#include <gtest/gtest.h>

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/name_index.h"

namespace slotkv::protocol {
namespace {

TEST(TableIdRangesTest, MergesOnlyCloseIds) {
  TableIdRanges ranges;
  for (const TableId table_id : {9000, 3000, 1000, 2000, 1500}) ranges.AddId(table_id);
  for (const TableId table_id : {1000, 1001, 2999, 3000, 9000}) {
    EXPECT_TRUE(ranges.Contains(table_id)) << table_id;
  }
  for (const TableId table_id : {999, 3001, 8999, 9001}) {
    EXPECT_FALSE(ranges.Contains(table_id)) << table_id;
  }
}

TEST(TableIdRangesTest, ForgottenTableIsKnownAfterTheGapsOfManyControllers) {
  Catalog catalog;
  catalog.GetRequests().AddResult(1, {{.version = 1}});
  for (TableId index = 0; index <= TableIdRanges::kMaxRangeCount; ++index) {
    catalog.AddTable({1 + index * kMaxTableIdGap, {"items"}});
    catalog.RemoveTable(catalog.GetLastTableId());
  }
  const NameIndex names(catalog);
  EXPECT_FALSE(names.IsRecentlyForgotten(1));
  EXPECT_TRUE(names.IsRecentlyForgotten(1 + kMaxTableIdGap));
  EXPECT_FALSE(names.IsRecentlyForgotten(2 + kMaxTableIdGap));
}

}  // namespace
}  // namespace slotkv::protocol
