#include "slotkv/table.h"

#include <gmock/gmock.h>

#include <future>

#include "tests/unit/client/scripted_server.h"

namespace slotkv::client {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class MultiTableTest : public testing::Test {
 protected:
  ScriptedServer server_;
  Client client_{server_.MakeClientOptions()};
  const Table users_{client_, {{"users", DataType::kUint8, 1}, /*table_id=*/1}};
  const Table items_{client_, {{"items", DataType::kUint8, 2}, /*table_id=*/2}};
  std::vector<uint64_t> ids_{1, 2};
  std::vector<Status> user_statuses_{2};
  std::vector<Status> item_statuses_{2};
  std::string user_rows_ = "ab";
  std::string item_rows_ = "ccdd";
};

TEST_F(MultiTableTest, AsynchronousCallOutlivesItsRequests) {
  const std::vector<RowsToPut> puts = {{users_, ids_, user_rows_, user_statuses_},
                                       {items_, ids_, item_rows_, item_statuses_}};
  ASSERT_EQ(PutRows(client_, puts, std::chrono::microseconds::max()), Status::kOk);
  ids_ = {2, 3};
  std::promise<Status> result;
  GetRowsAsync(client_,
               std::vector<RowsToGet>{{items_, ids_, item_rows_, item_statuses_},
                                      {users_, ids_, user_rows_, user_statuses_}},
               [&](Status status) { result.set_value(status); });
  EXPECT_EQ(result.get_future().get(), Status::kOk);
  EXPECT_THAT(user_rows_, ElementsAre('b', 0));
  EXPECT_THAT(item_rows_, ElementsAre('d', 'd', 0, 0));
  EXPECT_THAT(item_statuses_, ElementsAre(Status::kOk, Status::kNotFound));
  client_.Close();
}

TEST_F(MultiTableTest, InvalidRequestNamesItsTableAndNothingIsWritten) {
  Client other_client(server_.MakeClientOptions());
  const Table other_items(other_client, items_.GetInfo());
  const std::vector<std::pair<RowsToPut, std::string>> test_cases = {
      {{items_, ids_, user_rows_, item_statuses_}, "rows has 2 bytes; 2 IDs need 4"},
      {{items_, ids_, item_rows_, {}}, "statuses has 0 elements"},
      {{other_items, ids_, item_rows_, item_statuses_}, "the handle belongs to another client"}};
  for (const auto& [request, expected_message] : test_cases) {
    const std::vector<RowsToPut> puts = {{users_, ids_, user_rows_, user_statuses_}, request};
    EXPECT_THAT([&] { PutRows(client_, puts); },
                ThrowsMessage<TableError>(HasSubstr("table \"items\": " + expected_message)));
  }
  EXPECT_EQ(users_.GetRows(ids_, user_rows_, user_statuses_), Status::kOk);
  EXPECT_THAT(user_statuses_, testing::Each(Status::kNotFound));
}

TEST_F(MultiTableTest, OneDeadlineCoversAllBatches) {
  server_.SetReplyDelay(milliseconds(100));
  const std::vector<uint64_t> ids(16384 + 1);
  std::string rows(ids.size(), 'a');
  std::vector<Status> statuses(ids.size());
  const RowsToGet request{users_, ids, rows, statuses};
  EXPECT_EQ(GetRows(client_, {&request, 1}, milliseconds(150)), Status::kTimeout);
  EXPECT_EQ(statuses.back(), Status::kTimeout);
  EXPECT_THAT(rows, testing::Each(0));
}

TEST_F(MultiTableTest, AnsweredRowsKeepTheirResultsAtATimeout) {
  ASSERT_EQ(users_.PutRows(ids_, user_rows_, user_statuses_), Status::kOk);
  const RowKey late_key = users_.GetInfo().EncodeKey(ids_[1]);
  server_.SetSilentKey({late_key.data(), late_key.size()});
  const RowsToGet request{users_, ids_, user_rows_, user_statuses_};
  EXPECT_EQ(GetRows(client_, {&request, 1}, std::chrono::seconds(5)), Status::kTimeout);
  EXPECT_THAT(user_statuses_, ElementsAre(Status::kOk, Status::kTimeout));
  EXPECT_THAT(user_rows_, ElementsAre('a', 0));
}

}  // namespace
}  // namespace slotkv::client
