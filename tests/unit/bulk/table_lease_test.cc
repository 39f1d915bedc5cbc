#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <ctime>

#include "base/bytes.h"
#include "client/table/table_format.h"
#include "slotkv/table.h"
#include "tests/unit/client/scripted_server.h"

namespace {

std::atomic<time_t> suspended_seconds{0};

}  // namespace

// NOLINTBEGIN: the linker's --wrap requires these names.
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int result = __real_clock_gettime(clock, time);
  if (clock == CLOCK_BOOTTIME) time->tv_sec += suspended_seconds;
  return result;
}
// NOLINTEND

namespace slotkv::client {
namespace {

class TableLeaseTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(other_client_.Put(shard_key_, shard_.Encode()), Status::kOk);
    ASSERT_EQ(table_.PutRows(ids_, rows_, statuses_), Status::kOk);
  }

  // Stores `shard_` while the machine of `client_` is suspended for longer than a lease.
  void UpdateCatalogDuringSuspend() {
    ASSERT_EQ(other_client_.Put(shard_key_, shard_.Encode()), Status::kOk);
    suspended_seconds += 6;
  }

  // Returns the status of a get of the row, after a put that was in flight during that update.
  Status GetRowAfterDelayedPut() {
    std::optional<Status> result;
    table_.PutRowsAsync(ids_, rows_, statuses_, [&](Status status) { result = status; });
    UpdateCatalogDuringSuspend();
    while (!result) client_.Poll(std::chrono::milliseconds(1));
    EXPECT_EQ(result, Status::kTableDropped);
    std::string value;
    return client_.Get(AsBytes(table_.GetInfo().EncodeKey(ids_[0])), value);
  }

  ScriptedServer server_;
  Client client_{server_.MakeClientOptions(/*io_thread_count=*/0)};
  Client other_client_{server_.MakeClientOptions()};
  CatalogShard shard_;
  const std::string shard_key_ = GetCatalogShardKey(GetCatalogShardIndex("items"));
  const Table table_{client_, shard_.AddTable({"items", DataType::kUint8, 1}, 1)};
  const std::array<uint64_t, 1> ids_ = {1};
  std::array<char, 1> rows_ = {'a'};
  std::array<Status, 1> statuses_{};
};

TEST_F(TableLeaseTest, ExpiresWhileTheMachineIsSuspended) {
  shard_.tables.clear();
  UpdateCatalogDuringSuspend();
  EXPECT_EQ(table_.GetRows(ids_, rows_, statuses_), Status::kTableDropped);
}

TEST_F(TableLeaseTest, PutThatOutlastsADropDeletesItsRow) {
  shard_.tables.clear();
  EXPECT_EQ(GetRowAfterDelayedPut(), Status::kNotFound);
}

TEST_F(TableLeaseTest, PutThatFollowsTheStartOfADropsScanDeletesItsRow) {
  shard_.tables.front().is_dropped = true;
  shard_.unused_table_ids.insert(table_.GetInfo().table_id);
  EXPECT_EQ(GetRowAfterDelayedPut(), Status::kNotFound);
}

// Other handles may still have a lease, and must not find the row absent.
TEST_F(TableLeaseTest, PutLeavesItsRowToADropThatStillWaits) {
  shard_.tables.front().is_dropped = true;
  EXPECT_EQ(GetRowAfterDelayedPut(), Status::kOk);
}

}  // namespace
}  // namespace slotkv::client
