#include "protocol/catalog/slot_task.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/catalog/catalog_commands.h"

namespace slotkv::protocol {
namespace {

using testing::Contains;

class SlotTaskTest : public testing::Test {
 protected:
  void Execute(CatalogCommand command) {
    const std::string bytes = EncodeRecord(LoggedCommand{0, std::move(command)});
    ExecuteBatch(MakeBatch({}, catalog_.GetVersion(), {bytes}), catalog_,
                 [](uint64_t, const CommandResult&) {});
  }
  void ExecuteRequest(ClientCommand command) {
    Execute(IdentifiedCommand{{catalog_.GetVersion() + 1}, std::move(command)});
  }
  TableId CreateAndDropTable(uint64_t max_delete_rate) {
    ExecuteRequest(CreateTable{{"items", {}, 1}, catalog_.GetLastTableId()});
    ExecuteRequest(DropTable{catalog_.GetLastTableId(), max_delete_rate});
    return catalog_.GetLastTableId();
  }
  std::vector<SlotTaskId> ListTaskIds() const {
    std::vector<SlotTaskId> task_ids;
    for (const SlotTask& task : ListSlotTasks(catalog_)) task_ids.push_back(task.id);
    return task_ids;
  }

  Catalog catalog_;
};

TEST_F(SlotTaskTest, SlowDropsDelayNoFasterOne) {
  const TableId first_id = CreateAndDropTable(10);
  for (int count = 0; count < 20; ++count) CreateAndDropTable(10);
  const TableId faster_id = CreateAndDropTable(1000);
  const TableId unlimited_id = CreateAndDropTable(0);
  Execute(CompleteBarrier{catalog_.GetVersion()});
  for (const TableId table_id : {first_id, faster_id, unlimited_id}) {
    EXPECT_THAT(ListTaskIds(), Contains(SlotTaskId{.table_id = table_id}));
  }
}

TEST_F(SlotTaskTest, LaterRevocationDoesNotRestartTheBarrier) {
  CreateAndDropTable(0);
  const CatalogVersion first_version = catalog_.GetVersion();
  CreateAndDropTable(0);
  const CatalogVersion second_version = catalog_.GetVersion();
  EXPECT_THAT(ListTaskIds(), testing::ElementsAre(SlotTaskId{first_version}));
  Execute(CompleteBarrier{first_version});
  CreateAndDropTable(0);
  EXPECT_THAT(ListTaskIds(), Contains(SlotTaskId{second_version}));
}

}  // namespace
}  // namespace slotkv::protocol
