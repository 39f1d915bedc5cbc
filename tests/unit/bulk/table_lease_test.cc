#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <ctime>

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

TEST(TableLeaseTest, ExpiresWhileTheMachineIsSuspended) {
  ScriptedServer server;
  Client client(server.MakeClientOptions());
  CatalogShard shard;
  const Table table(client, shard.AddTable({"items", DataType::kUint8, 1}, 1));
  const std::string shard_key = GetCatalogShardKey(GetCatalogShardIndex("items"));
  ASSERT_EQ(client.Put(shard_key, shard.Encode()), Status::kOk);
  const std::array<uint64_t, 1> ids = {1};
  std::array<char, 1> rows = {'a'};
  std::array<Status, 1> statuses{};
  ASSERT_EQ(table.PutRows(ids, rows, statuses), Status::kOk);

  shard.tables.clear();
  ASSERT_EQ(client.Put(shard_key, shard.Encode()), Status::kOk);
  suspended_seconds += 6;
  EXPECT_EQ(table.GetRows(ids, rows, statuses), Status::kTableDropped);
}

}  // namespace
}  // namespace slotkv::client
