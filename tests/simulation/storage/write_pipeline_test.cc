// How the log, the preparation of segments and the cleaner share the device.
#include <gtest/gtest.h>

#include "io/loop/scheduler.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kSlot = 1;
constexpr StoreOptions kOptions{.memory_bytes = 28 * kMiB, .disk_bytes = 128 * kMiB};

// Returns the number of allocations without zeros while 20 MiB are written.
uint64_t CountAllocations(Duration write_interval) {
  TestNode node;
  node.options = kOptions;
  const uint64_t initial_count = GetProbeCount("storage.segments_allocated");
  const std::string value(256 * kKiB, 'v');
  for (int i = 0; i < 80; ++i) {
    node.Write(kSlot, EncodePut(std::to_string(i), value));
    node.world.RunFor(write_interval);
  }
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot).size(), 80);
  return GetProbeCount("storage.segments_allocated") - initial_count;
}

TEST(WritePipelineTest, OnlyFastLogSkipsZeros) {
  EXPECT_EQ(CountAllocations(50ms), 0);
  EXPECT_GT(CountAllocations(0ms), 0);
}

// Returns the simulated time of five writes, each of which waits for the one before.
Duration TimeSerialWrites(bool is_core_busy, size_t value_bytes) {
  TestNode node;
  node.options = kOptions;
  node.Write(kSlot, EncodePut("key", "value"));
  node.world.RunFor(2s);
  node.GetDisk().GetConditions().latency = {100us, 100us};
  io::Scheduler& scheduler = node.GetLoop().GetScheduler();
  scheduler.UpdateTime();
  node.world.RunFor(100ms);
  if (is_core_busy) scheduler.FinishTask(io::WorkClass::kRead);
  EXPECT_EQ(scheduler.GetBatchInterval() > Duration::zero(), is_core_busy);

  const Instant start_time = node.world.GetTime();
  for (int i = 0; i < 5; ++i) node.Write(kSlot, EncodePut("key", std::string(value_bytes, 'v')));
  return node.world.GetTime() - start_time;
}

TEST(WritePipelineTest, OnlyBusyCoreDelaysSmallCommits) {
  EXPECT_LT(TimeSerialWrites(/*is_core_busy=*/false, 100), 1ms);
  EXPECT_GT(TimeSerialWrites(/*is_core_busy=*/true, 100), 4ms);
  EXPECT_LT(TimeSerialWrites(/*is_core_busy=*/true, 260 * kKiB), 1ms);
}

TEST(WritePipelineTest, EntryThatIsReplacedAfterFormattingIsNotRecovered) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().latency = {1ms, 1ms};
  Partition& partition = node.GetPartition();
  const auto append = [&](LogPosition position, std::string_view value) {
    const std::string put = EncodePut("key", value);
    ASSERT_EQ(partition.ReserveSpace(kSlot, put, WriteOrigin::kFollower).admission,
              Admission::kAdmitted);
    node.AppendUnchecked(kSlot, {.position = position, .mutations = put});
  };
  append({1, 2}, "2");
  node.world.RunFor(500us);
  const uint64_t initial_count = GetProbeCount("storage.entry_formatted_during_write");
  append({1, 3}, "3");
  append({2, 2}, "4");
  EXPECT_EQ(GetProbeCount("storage.entry_formatted_during_write"), initial_count + 2);
  EXPECT_EQ(partition.GetLogState(kSlot).last, (LogPosition{2, 2}));

  node.world.RunFor(1ms);
  EXPECT_EQ(partition.GetLogState(kSlot).durable_sequence, 1);
  node.world.RunFor(1ms);
  EXPECT_EQ(partition.GetLogState(kSlot).durable_sequence, 2);
  node.Restart();
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last, (LogPosition{2, 2}));
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "4"}}));
}

}  // namespace
}  // namespace slotkv::storage
