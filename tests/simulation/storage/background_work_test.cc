// The progress of background reads beside other work.
#include <gtest/gtest.h>

#include "storage/direct_buffer.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kSlot = 1;

TEST(BackgroundWorkTest, LogReadDoesNotWaitForTheBuffersOfAnotherClass) {
  TestNode node;
  for (int index = 0; index < 10; ++index) {
    node.Write(kSlot, EncodePut(std::to_string(index), std::string(500, 'v')));
  }
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().latency = {10ms, 10ms};
  int scan_count = 0;
  for (int count = 0; count < 100; ++count) {
    node.GetPartition().QuerySlot(kSlot, {}, {.source = ScanSource::kFlash, .is_for_client = true},
                                  [&](const ScanResult&) { ++scan_count; });
  }
  node.world.RunFor(1ms);
  size_t entry_count = 0;
  node.GetPartition().ReadLog(
      {}, [&](const LogReadResult& result) { entry_count = result.entries.size(); },
      ReadPriority::kClient);
  node.world.RunFor(11ms);
  EXPECT_GT(entry_count, 0);
  EXPECT_LT(scan_count, 10);
  node.WaitUntil([&] { return scan_count == 100; }, "all scans end");
}

TEST(BackgroundWorkTest, SlowStepsDoNotLengthenTheScrubPeriod) {
  const auto count_passes = [](Duration latency) {
    TestNode node;
    node.options.scrub_period = 10s;
    for (int index = 0; index < 60; ++index) {
      node.Write(kSlot, EncodePut(std::to_string(index), std::string(900, 'v')));
    }
    node.GetDisk().GetConditions().latency = {latency, latency};
    node.world.RunFor(300s);
    return node.GetPartition().GetStats().scrub_pass_count.Get();
  };
  EXPECT_GE(count_passes(60ms), 29);
  EXPECT_LE(count_passes(100us), 30);
}

TEST(BackgroundWorkTest, SlowLookupsDoNotLengthenTheScrubPeriod) {
  TestNode node;
  node.options = {.memory_bytes = 28 * kMiB, .disk_bytes = 128 * kMiB, .scrub_period = 2s};
  for (int index = 0; index < 500; ++index) {
    node.Write(kSlot, EncodePut(std::to_string(index), std::string(100 * kKiB, 'v')));
  }
  node.GetDisk().GetConditions().latency = {100us, 100us};
  node.world.RunFor(3s);
  node.GetDisk().GetConditions().latency = {1ms, 1ms};
  const auto read_flash = [&](Duration duration) {
    const DirectBuffer buffer(4 * kKiB);
    const io::FileHandle file = node.GetFileSystem().OpenFile(TestNode::kFileName, 0).value();
    for (const Instant end_time = node.world.GetTime() + duration;
         node.world.GetTime() < end_time;) {
      bool is_done = false;
      node.GetStore().GetScheduler(0).Read(IoClass::kLookup, file, 0, buffer.GetSpan(),
                                           [&](const absl::Status&) { is_done = true; });
      node.WaitUntil([&] { return is_done; }, "a lookup ends");
    }
  };
  const Counter& pass_count = node.GetPartition().GetStats().scrub_pass_count;
  const uint64_t initial_count = pass_count.Get();
  read_flash(10s);
  EXPECT_GE(pass_count.Get() - initial_count, 4);
}

}  // namespace
}  // namespace slotkv::storage
