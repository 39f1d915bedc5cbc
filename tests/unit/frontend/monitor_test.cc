// Latency histograms, the slow-request log, and hot keys and slots.
#include "frontend/monitoring/hot_key_table.h"
#include "frontend/monitoring/latency_histogram.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class MonitorTest : public FrontendTest {
 protected:
  MonitorTest() { options_.slow_request_threshold = 5ms; }
};

TEST(LatencyHistogramTest, UpperBoundsAreInclusive) {
  for (const auto& [latency, bucket] : std::vector<std::pair<Duration, size_t>>{
           {0ns, 0}, {1us, 0}, {1001ns, 1}, {1024us, 10}, {1025us, 11}, {1h, 23}}) {
    LatencyHistogram histogram;
    histogram.Record(latency, 3);
    EXPECT_EQ(histogram.buckets[bucket].Get(), 3) << latency.count();
  }
}

TEST(HotKeyTableTest, FindsOnePercentKeyAmongUniqueKeysAndForgetsIt) {
  const auto table = std::make_unique<HotKeyTable>();
  const Instant start(100 * HotKeyTable::kWindow);
  for (int index = 0; index < 100'000; ++index) {
    table->RecordSample(index % 100 == 0 ? "hot" : std::to_string(index), 1, false, start);
  }
  const std::vector<HotKey> keys = table->ListHotKeys(start + HotKeyTable::kWindow);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys.front().key.GetBytes(), "hot");
  EXPECT_THAT(keys.front().read_count, AllOf(testing::Ge(950), testing::Le(1000)));
  EXPECT_TRUE(table->ListHotKeys(start + 2 * HotKeyTable::kWindow).empty());
}

TEST_F(MonitorTest, SlowBatchIsOneEntryWithItsCause) {
  GetNode().flash_delay = 10ms;
  GetNode().entries = {{"cached", {"1"}}, {"a", {"1", true}}, {"b", {"1", true}}};
  TestClient& batch_client = Connect();
  batch_client.Send(EncodeGets(1, {"cached", "a", "b"}));
  batch_client.ReadResults(1, 3);
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"SLOWLOG", "GET"}),
              AllOf(StartsWith("*1\r\n*6\r\n"),
                    HasSubstr(EncodeBulk("... (1 more)") + EncodeBulk("(cause: flash)"))));
  EXPECT_EQ(GetStatistic("slow_requests"), 1);
}

TEST_F(MonitorTest, HeldReadIsLoggedWithEscapedAndTruncatedKey) {
  const std::string key = "\r\n" + std::string(100, 'k');
  GetNode().SetRoute(key, RouteKind::kHold);
  TestClient& client = Connect();
  client.Send(EncodeCommand({"GET", key}));
  world_.RunFor(20ms);
  GetNode().SetRoute(key, RouteKind::kServe);
  client.ReadReply();
  EXPECT_THAT(client.Execute({"SLOWLOG", "GET", "-1"}),
              HasSubstr(EncodeBulk("\\r\\n" + std::string(62, 'k') + "... (38 more bytes)") +
                        EncodeBulk("(cause: held)")));
}

TEST_F(MonitorTest, SlowLogIsBoundedAndListsNewestFirst) {
  GetNode().write_delay = 6ms;
  TestClient& client = Connect();
  for (int index = 0; index < 200; ++index) client.Execute({"SET", std::to_string(index), "1"});
  EXPECT_EQ(client.Execute({"SLOWLOG", "LEN"}), ":128\r\n");
  EXPECT_THAT(client.Execute({"SLOWLOG", "GET"}), StartsWith("*10\r\n*6\r\n:199\r\n"));
  EXPECT_EQ(client.Execute({"SLOWLOG", "GET", "0"}), "*0\r\n");
  EXPECT_THAT(client.Execute({"SLOWLOG", "GET", "-2"}), StartsWith("-ERR count"));
  EXPECT_EQ(client.Execute({"SLOWLOG", "RESET"}), "+OK\r\n");
  EXPECT_EQ(client.Execute({"SLOWLOG", "LEN"}), ":0\r\n");
}

TEST_F(MonitorTest, HotSlotsComeFromTheLoadReport) {
  GetNode().load_report.slots = {{7, {1000, 20}}, {3, {64, 0}}};
  EXPECT_EQ(Connect().Execute({"SLOTKV", "HOTSLOTS"}), EncodeBulk("7 1000 20\n3 64 0\n"));
}

}  // namespace
}  // namespace slotkv::frontend
